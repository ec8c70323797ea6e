package replication

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A directory that a restore has left out descends from the restored ones, as does the last copy of a rolling backup. The
// nonces in the two earlier copies tell them apart, because a rolling backup restarts the first node before it stops the second:
//
//	                  header on a   header on b   header on c
//	rolling backup    a  b  c       a' b  c       a' b' c       c is adopted
//	one stop          a  b  c       a  b  c       a' b' c'      the election waits

// describeLaterCopy returns a wait reason if both other voters are copies from one stop that greatest has outlived, and otherwise "".
func (e *election) describeLaterCopy(greatest *vote) string {
	h := e.log.host
	if !e.isLaterCopy(greatest) || h.TrustLocalDisk && greatest.Process == h.self {
		return ""
	}
	return fmt.Sprintf("%s may be of another history, since it is later than the backup from which both other replicas were restored; restore every machine "+
		"from one backup again or, to keep the later data, restart that node with --trust-local-disk", h.describeNodes([]topology.NodeID{greatest.Node}))
}

func (b *ballot) isLaterCopy(greatest *vote) bool {
	header := &greatest.Log.Header
	if greatest.HasHadOwner || !b.haveAllRestarted(header) {
		return false
	}
	copies := slices.DeleteFunc(slices.Clone(b.votes), func(v vote) bool { return !v.isRolledBack(header) })
	if len(copies) != 2 {
		return false
	}
	first, second := &copies[0], &copies[1]
	// The node that stopped first may have been excluded. So may one that was still catching up in a rolling backup, which adds no branch.
	toleratesExclusion := findBranch(header, header.Epoch.Number).Number > max(first.Fence.Number, second.Fence.Number)
	return first.listsProcessOf(second, toleratesExclusion) && second.listsProcessOf(first, toleratesExclusion)
}

// getStoredNonce returns the nonce that the header of v has for its own node, or 0 if that is no member.
func (v *vote) getStoredNonce() uint64 { return v.Log.Header.GetMember(v.Node).Nonce }

// isRolledBack reports that header lists a later process of the voter v, although the disk of v lacks the fence for that election.
func (v *vote) isRolledBack(header *stored.Header) bool {
	member, number := header.GetMember(v.Node), v.Log.Header.Epoch.Number
	return member.IsVoter && number != 0 && member.Nonce != v.getStoredNonce() &&
		(v.Fence.Number == number || v.Fence.Number < findBranch(header, header.Epoch.Number).Number)
}

// listsProcessOf reports that the header of v lists the process that last ran on the disk of other.
func (v *vote) listsProcessOf(other *vote, toleratesExclusion bool) bool {
	member := v.Log.Header.GetMember(other.Node)
	if member.Node == 0 {
		return toleratesExclusion
	}
	return member.Nonce == other.getStoredNonce()
}

// ListOtherVoters returns nothing unless the replica's header lists its own node as a voter.
func (l *Log) ListOtherVoters() (voters []topology.NodeID) {
	self := l.host.self.Node
	for _, member := range l.header.Members {
		if member.IsVoter && member.Node != self && l.header.GetMember(self).IsVoter {
			voters = append(voters, member.Node)
		}
	}
	return voters
}
