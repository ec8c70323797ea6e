package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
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
