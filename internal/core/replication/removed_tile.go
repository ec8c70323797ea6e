package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// isUndefined reports that the tile has been removed, or that the node has yet to fetch the revision that adds it.
// The node ignores every message about such a tile, so it needs no fence for one. A frozen replica does the same.
func (h *Host) isUndefined(tile cell.TileID) bool {
	if l := h.logsByTile[tile]; l != nil && l.route != nil {
		// The routes of a large cluster are not in the processor's cache.
		return h.isFrozen[tile]
	}
	return h.Topology.Revision != 0 && h.Topology.GetRoute(tile) == nil || h.isFrozen[tile]
}

// ForgetRemovedTiles frees the replicas that SetTopology has emptied. No later tile has the ID of a removed one.
func (h *Host) ForgetRemovedTiles() {
	h.logs = slices.DeleteFunc(h.logs, func(l *Log) bool {
		isForgotten := l.route == nil && l.holdsNothing()
		if isForgotten {
			l.electionTimer.Stop()
			delete(h.logsByTile, l.tile)
		}
		return isForgotten
	})
}

// recordPairedVoters notes the result of listPairedVoters.
// It records nothing unless an owner has listed this process in the header, since another copy of the disk may have a later one.
// A replica that is still copying the log has that header only in staged. One that this process has seen placed is paired with none
// until a header lists it.
func (l *Log) recordPairedVoters(tileName string) {
	header, self := &l.header, l.host.self
	if header.GetMember(self.Node).Process != self && l.staged != nil {
		header = &l.staged.header
	}
	member := header.GetMember(self.Node)
	isListed, isNew := l.hasHadOwner && member.Process == self, l.hasSeenPlacement && member.Node == 0
	if !isListed && !isNew {
		return
	}
	if l.host.pairedVoters == nil {
		l.host.pairedVoters = map[string][]topology.NodeID{}
	}
	l.host.pairedVoters[tileName] = listPairedVoters(header, self.Node)
}

// listPairedVoters returns the voters with which an old copy of the disk of self would be all voters of a set: its only other voter,
// or the only other group. The disks of a group may be rolled back together, so it counts as one voter. A change of voters has two sets.
func listPairedVoters(header *stored.Header, self topology.NodeID) (pairedVoters []topology.NodeID) {
	member := header.GetMember(self)
	for _, isInSet := range []func(stored.Member) bool{func(m stored.Member) bool { return m.IsVoter }, func(m stored.Member) bool { return m.WasVoter }} {
		isOther := func(other stored.Member) bool {
			return isInSet(other) && other.Node != self && !other.IsGroupedWith(member)
		}
		if !isInSet(member) || stored.HasPair(header.Members, isOther) {
			continue
		}
		for _, other := range header.Members {
			if isOther(other) {
				pairedVoters = append(pairedVoters, other.Node)
			}
		}
	}
	return pairedVoters
}

// RecordAllPairedVoters replaces SetTopology for a node that has been removed, and so installs no further topology.
func (h *Host) RecordAllPairedVoters() {
	for _, l := range h.logs {
		if l.route != nil {
			l.recordPairedVoters(l.route.Tile)
		}
	}
}

// TakePairedVoters returns, by name of each tile that SetTopology has removed since the last call, its paired voters.
// A tile whose voters are unknown has no entry.
func (h *Host) TakePairedVoters() (votersByTile map[string][]topology.NodeID) {
	votersByTile, h.pairedVoters = h.pairedVoters, nil
	return votersByTile
}
