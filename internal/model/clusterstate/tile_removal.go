package clusterstate

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/paged"
)

// maxRemovalCount keeps Document.Removals, which travels with each generation, below 1 kB. A node that has missed more
// gets every placement.
const maxRemovalCount = 64

// TileRemoval lets a delta remove a placement without listing all others.
type TileRemoval struct {
	Tile     cell.TileID
	Revision uint64
}

// recordRemovals sets the Removals of the document of s, which follows previous.
func (s *State) recordRemovals(previous *State) {
	removals, since := slices.Clone(previous.Document.Removals), previous.Document.RemovalsSince
	if previous.Document.Indexed == nil {
		since = previous.Document.Revision
	}
	for placement := range previous.Placements.Values() {
		if s.Find(placement.Tile) == nil {
			removals = append(removals, TileRemoval{placement.Tile, s.Revision})
		}
	}
	if excessCount := len(removals) - maxRemovalCount; excessCount > 0 {
		since = removals[excessCount-1].Revision
		removals = slices.Clone(removals[excessCount:])
	}
	s.Document.Removals, s.Document.RemovalsSince = removals, since
}

// mergePlacements returns base without removals, and with changed, which is in order, in place of or beside its own.
func mergePlacements(base paged.List[*Placement], removals []TileRemoval, changed []*Placement) paged.List[*Placement] {
	isRemoved := make(map[cell.TileID]bool, len(removals))
	for _, removal := range removals {
		isRemoved[removal.Tile] = true
	}
	merged := make([]*Placement, 0, base.Len()+len(changed))
	for placement := range base.Values() {
		for len(changed) > 0 && changed[0].Tile <= placement.Tile {
			merged, changed = append(merged, changed[0]), changed[1:]
		}
		if isReplaced := len(merged) > 0 && merged[len(merged)-1].Tile == placement.Tile; !isReplaced && !isRemoved[placement.Tile] {
			merged = append(merged, placement)
		}
	}
	return paged.NewList(append(merged, changed...))
}
