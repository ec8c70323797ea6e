package replication

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The two backups of a failed node are in different sites, and each takes a run of its tiles. An overlap between the runs needed no
// message before, and now needs a round trip between those sites. In the order of the tiles' names, that is a sixth of a city's
// overlaps. This order halves them (journal/decisions/site-failover.md).

// maxOrderedTileCount bounds the quadratic work of orderByOverlaps to about a millisecond.
const maxOrderedTileCount = 1024

// orderDesignations follows designateBackups, and renumbers each group of the tiles of node that this one holds.
func (h *Host) orderDesignations(node *topology.Peer) {
	if node.Site == "" || !h.Topology.ClusterVersion.Supports(version.NeighbourRuns) {
		return
	}
	groups := map[[2]topology.NodeID][]cell.TileID{}
	for _, route := range h.Topology.PlacedRoutes {
		if d := h.designatedBackups[route.ID]; route.Node == node && d.tileCount > 0 {
			if groups[d.backups] == nil {
				groups[d.backups] = make([]cell.TileID, d.tileCount)
			}
			groups[d.backups][d.index] = route.ID
		}
	}
	for _, tiles := range groups {
		for index, tile := range orderByOverlaps(tiles, h.Topology.TilesByID) {
			d := h.designatedBackups[tile]
			d.index = index
			h.designatedBackups[tile] = d
		}
	}
}

// orderByOverlaps returns tiles in an order of which each prefix has few overlaps with the rest. It begins with the first, and then always
// takes the adjacent tile that adds the fewest. It returns nil if definitions lacks one, or if there are too many.
func orderByOverlaps(tiles []cell.TileID, definitions map[cell.TileID]*topology.LocalTile) []cell.TileID {
	neighbours := listNeighbourIndexes(tiles, definitions)
	if neighbours == nil {
		return nil
	}
	// takenCounts counts each tile's overlaps with the prefix.
	takenCounts, isTaken := make([]int, len(tiles)), make([]bool, len(tiles))
	countAddedOverlaps := func(index int) int { return len(neighbours[index]) - 2*takenCounts[index] }
	ordered := make([]cell.TileID, 0, len(tiles))
	for range tiles {
		best := -1
		for index := range tiles {
			isAdjacent := takenCounts[index] > 0
			if !isTaken[index] && (best < 0 || isAdjacent && (takenCounts[best] == 0 || countAddedOverlaps(index) < countAddedOverlaps(best))) {
				best = index
			}
		}
		ordered, isTaken[best] = append(ordered, tiles[best]), true
		for _, neighbour := range neighbours[best] {
			takenCounts[neighbour]++
		}
	}
	return ordered
}

// listNeighbourIndexes returns, for each of tiles, the index of the neighbour at each of its overlaps with the others, or nil.
func listNeighbourIndexes(tiles []cell.TileID, definitions map[cell.TileID]*topology.LocalTile) [][]int {
	if len(tiles) > maxOrderedTileCount {
		return nil
	}
	indexes := make(map[cell.TileID]int, len(tiles))
	for index, tile := range tiles {
		if definitions[tile] == nil {
			return nil
		}
		indexes[tile] = index
	}
	neighbours := make([][]int, len(tiles))
	for index, tile := range tiles {
		for _, overlap := range definitions[tile].Overlaps {
			if neighbour, isListed := indexes[overlap.NeighbourID]; isListed {
				neighbours[index] = append(neighbours[index], neighbour)
			}
		}
	}
	return neighbours
}
