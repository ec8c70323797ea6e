package replication

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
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
func (e *election) describeLaterCopy(greatest *quorum.Vote) string {
	h := e.log.host
	if !isLaterCopy(&e.Ballot, greatest) || greatest.IsDiskTrusted {
		return ""
	}
	return fmt.Sprintf("%s may be of another history, since it is later than the backup from which both other replicas were restored; copy its directory "+
		"elsewhere, since it may hold the only copy of some writes, and restore every machine from one backup again", h.describeNodes([]topology.NodeID{greatest.Node}))
}

func isLaterCopy(b *quorum.Ballot, greatest *quorum.Vote) bool {
	header := &greatest.Log.Header
	if greatest.HasHadOwner || !b.HaveAllRestarted(header) {
		return false
	}
	copies := slices.DeleteFunc(slices.Clone(b.Votes), func(v quorum.Vote) bool { return !isRolledBack(&v, header) })
	if len(copies) != 2 {
		return false
	}
	first, second := &copies[0], &copies[1]
	// The two voters of one site are one disk fault.
	if header.GetMember(first.Node).IsGroupedWith(header.GetMember(second.Node)) {
		return false
	}
	return listsNoLaterProcessOf(first, second) && listsNoLaterProcessOf(second, first) && hasRestartedSince(greatest, first) && hasRestartedSince(greatest, second)
}

// getStoredNonce returns the nonce that the header of v has for its own node, or 0 if that is no member.
func getStoredNonce(v *quorum.Vote) uint64 { return v.Log.Header.GetMember(v.Node).Nonce }

// isRolledBack reports that header lists a later process of the voter v, although the disk of v lacks the fence for that election.
func isRolledBack(v *quorum.Vote, header *stored.Header) bool {
	member, number := header.GetMember(v.Node), v.Log.Header.Epoch.Number
	return member.IsVoter && number != 0 && member.Nonce != getStoredNonce(v) && (v.Fence.Number == number || precedesLatestBranch(v, header))
}

// listsNoLaterProcessOf reports that the header of v lists the process that last ran on the disk of other, has excluded
// it, or precedes its header.
func listsNoLaterProcessOf(v *quorum.Vote, other *quorum.Vote) bool {
	member := v.Log.Header.GetMember(other.Node)
	return member.Node == 0 || member.Nonce == getStoredNonce(other) || v.Log.Header.Epoch.Number < other.Log.Header.Epoch.Number
}

// hasRestartedSince is false for the last copy of a rolling backup, even if the stops of the first two nodes overlapped.
func hasRestartedSince(v *quorum.Vote, earlier *quorum.Vote) bool {
	previousNonce, nonce := earlier.Log.Header.GetMember(v.Node).Nonce, getStoredNonce(v)
	return precedesLatestBranch(earlier, &v.Log.Header) || previousNonce != 0 && nonce != 0 && nonce != previousNonce
}

func precedesLatestBranch(v *quorum.Vote, header *stored.Header) bool {
	return v.Fence.Number < findBranch(header, header.Epoch.Number).Number
}
