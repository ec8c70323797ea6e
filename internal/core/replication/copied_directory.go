package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A node that starts on a copy of its directory draws a new disk ID, and so counts as wiped although it has logs.
//
//	a      b                c         the election
//	copy   original         original  proceeds, as after one wipe
//	copy   copy or empty    original  waits for an acceptance: a and b may have committed without c, or a restore has left c out
//	copy   copy or empty    copy      is a restore, and its epoch begins with the records of LossRestore
//
// A tile is restored only after the cluster state. The last row of any other tile waits for an acceptance too.
// A node of 0971154d keeps its disk ID on a copy. It is no original if its handshake says that its host's record shows the rollback.

// MarkAsCopy reports that the process runs on a copy of its directory. isStateRestored reports whether the cluster state has been
// restored since the copy was taken.
func (h *Host) MarkAsCopy(isStateRestored func() bool) { h.isStateRestored = isStateRestored }

// HasRaisedFence reports that this process has voted in an election, or has followed a new owner.
func (h *Host) HasRaisedFence() bool { return h.hasRaisedFence }

// HasCopiedLog reports that quorum.Vote.IsCopy holds for some replica.
func (h *Host) HasCopiedLog() bool {
	return slices.ContainsFunc(h.logs, func(l *Log) bool { return quorum.ListsOtherDisk(&l.header, h.self.Node, h.diskID) })
}

// mayBeRestore reports that the election repairs one copy, but that the cluster state has gone back too. What passes for an original
// may then be an image, which nothing shows, so the epoch begins with the records of LossRestore.
func (e *election) mayBeRestore() bool {
	h := e.log.host
	return e.log.tile != topology.StateTile && e.HaveAllRestarted(&e.parent) &&
		slices.ContainsFunc(e.Votes, func(v quorum.Vote) bool { return v.IsCopy() }) && h.HasLostState != nil && h.HasLostState()
}

// detectRestore returns quorum.Ballot.IsRestore. The candidate must know its own directory to be a copy, because a node that the
// cluster has fenced or removed has renewed its disk ID too.
func (e *election) detectRestore(header *stored.Header) bool {
	l, h := e.log, e.log.host
	if h.isStateRestored == nil || l.isEmpty() || e.HasOriginal(header, h.Link.IsPeerOnOldCopy) {
		return false
	}
	return l.tile == topology.StateTile || h.isStateRestored()
}

// listOutlivedCopies returns the placed nodes that answer from copies, if those span two failure domains beside an original with the
// greatest log. That log may have excluded one of them, so quorum.Ballot.ListLostDisks can count only the other.
func (e *election) listOutlivedCopies(header *stored.Header) (nodes []topology.NodeID) {
	greatest, _ := e.FindGreatest()
	if greatest.IsCopy() || !e.HaveAllRestarted(header) || len(e.ListWiped(header)) == 0 {
		return nil
	}
	var copies []*topology.Peer
	for _, v := range e.Votes {
		if node := e.log.host.Topology.NodesByID[v.Node]; node != nil && v.IsCopy() && slices.Contains(v.Placement, v.Node) {
			copies, nodes = append(copies, node), append(nodes, v.Node)
		}
	}
	if topology.CountFailureDomains(copies) < 2 {
		return nil
	}
	slices.Sort(nodes)
	return nodes
}
