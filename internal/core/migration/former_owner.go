package migration

import (
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The controller may prefer another node before a tile has an epoch, and a later generation may name another. Neither
// therefore shows which node owned the tile in format 1.

// isFormerOwner reports whether there is proof that the adopted log is that of the tile of route. The log does not
// name a tile that was never written.
func (r *recovery) isFormerOwner(route *topology.Route) bool {
	m := r.migrator
	return r.tiles[route.ID] || route.Revision <= 1 && route.Node == m.Topology.Self ||
		m.Topology.Generation == r.greatest.reply.generation && m.isNamedInFile(route.ID)
}

// mayBeFormerOwner is false only if the node's log, adopted or not, is evidently not that of the tile of route.
func (r *recovery) mayBeFormerOwner(route *topology.Route) bool {
	m := r.migrator
	return route.CreatedRevision == 0 && (r.tiles[route.ID] || route.Node == m.Topology.Self || m.Topology.IsPlaced(route.ID) && m.isNamedInFile(route.ID))
}

// isNamedInFile reports that the present generation's file gives tile to this node.
func (m *Migrator) isNamedInFile(tile cell.TileID) bool {
	if m.outline == nil || m.outline.Generation != m.Topology.Generation {
		var err error
		if m.outline, err = m.Host.LoadOutline(); err != nil {
			m.Logger.Error("cannot load the topology of the cluster state", "error", err)
			return false
		}
	}
	return m.outline.RoutesByID[tile].Node.ID == m.Topology.Self.ID
}

// findFrozenOwner returns the node whose frozen log on this node has records of tile, or nil.
func (m *Migrator) findFrozenOwner(tile cell.TileID) *topology.Peer {
	for _, owner := range slices.Sorted(maps.Keys(m.replicas)) {
		if owner != learnedCellsOwner && m.replicas[owner].tiles[tile] {
			return m.Topology.NodesByID[owner]
		}
	}
	return nil
}
