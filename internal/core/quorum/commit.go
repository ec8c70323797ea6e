package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// CanCommitTogether reports that a record which is durable on both nodes survives the loss of one failure domain.
func CanCommitTogether(a, b *topology.Peer) bool { return a.Machine != b.Machine }

// CountsAcknowledgement reports that an acknowledgement of backup, whose process has nonce and whose entry in the header
// is member, commits the records of owner and renews its lease. A header of an earlier release can list two voters of one machine.
func CountsAcknowledgement(owner, backup *topology.Peer, member stored.Member, nonce uint64) bool {
	return member.IsVoter && member.Nonce == nonce && CanCommitTogether(owner, backup)
}

// CanCommitWithout reports whether a log stays writable once the nodes that isStopped selects have stopped. voters
// lists those that are verified, current and healthy. Every advice to stop a machine uses this rule.
func CanCommitWithout(voters []*topology.Peer, isStopped func(*topology.Peer) bool) bool {
	remaining := slices.DeleteFunc(slices.Clone(voters), isStopped)
	return slices.ContainsFunc(remaining, func(voter *topology.Peer) bool { return CanCommitTogether(remaining[0], voter) })
}
