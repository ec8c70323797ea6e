package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Any two voters on different machines commit, also in a cluster with sites. A record is durable in two sites (P12) because no
// set of voters has two in one site: the controller places one replica in each, and CanVoteTogether keeps an incoming replica
// from joining the outgoing one. During a move within a site both are members, but of different sets, and nothing commits.
// The one exception is a group, whose two voters never commit together; see groups.go.
//
// A cluster that has just been given sites has logs whose voters share one. Those keep the guarantees of machines until the
// controller has moved them, and report no redundancy meanwhile. To refuse their commits would stop them (journal/decisions/sites.md).

// CanVoteTogether reports that the placed node may become a voter beside voter. If isSiteShared, the placement has another replica
// in the site of placed. It then precedes the sites, and the log needs all of its replicas until that has changed. That also holds
// beside an outgoing voter, without which the controller can change nothing.
func CanVoteTogether(placed, voter *topology.Peer, isSiteShared bool) bool {
	return !placed.Domain().FailsWith(voter.Domain()) || isSiteShared && CanCommitTogether(placed, voter)
}

// CanCommitTogether reports that two voters may commit a record without a third.
func CanCommitTogether(a, b *topology.Peer) bool { return a.Machine != b.Machine }

// CountsAcknowledgement reports that an acknowledgement of backup, whose process has nonce and whose entry in the header
// is member, commits the records of owner and renews its lease. A header of an earlier release can list two voters of one machine.
func CountsAcknowledgement(owner, backup *topology.Peer, member stored.Member, nonce uint64) bool {
	return member.IsVoter && member.Nonce == nonce && CanCommitTogether(owner, backup)
}

// CanCommitWithout reports whether a log stays writable once the nodes that isStopped selects have stopped. voters
// lists those that are verified, current and healthy. It knows no groups and no relays; see VoterView.
func CanCommitWithout(voters []*topology.Peer, isStopped func(*topology.Peer) bool) bool {
	remaining := slices.DeleteFunc(slices.Clone(voters), isStopped)
	return slices.ContainsFunc(remaining, func(voter *topology.Peer) bool { return CanCommitTogether(remaining[0], voter) })
}
