package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// isUndefined reports that the tile has been removed, or that the node has yet to fetch the revision that adds it.
// The node ignores every message about such a tile, so it needs no fence for one.
func (h *Host) isUndefined(tile cell.TileID) bool {
	return h.Topology.Revision != 0 && h.Topology.RoutesByID[tile] == nil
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

// recordPairedVoters notes the other voter of each set of two that includes this node. A change of voters has two sets.
func (l *Log) recordPairedVoters() {
	var voters, previousVoters []topology.NodeID
	for _, member := range l.header.Members {
		if member.IsVoter {
			voters = append(voters, member.Node)
		}
		if member.WasVoter {
			previousVoters = append(previousVoters, member.Node)
		}
	}
	for _, set := range [][]topology.NodeID{voters, previousVoters} {
		if index := slices.Index(set, l.host.Topology.Self.ID); len(set) == 2 && index >= 0 {
			l.host.pairedVoters = append(l.host.pairedVoters, set[1-index])
		}
	}
}

// TakePairedVoters returns each node that was the only other voter of a tile which SetTopology has removed since the last call.
func (h *Host) TakePairedVoters() (nodes []topology.NodeID) {
	nodes, h.pairedVoters = h.pairedVoters, nil
	return nodes
}
