package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// InspectCell returns the register that an owned tile holds for key now, for the simulator's measurements.
func (h *Host) InspectCell(key Key) cell.Register {
	if t := h.tiles[key.Strip.Tile.ID]; t != nil && t.section.LocalTile == key.Strip.Tile && t.findCell(key) != nil {
		return t.findCell(key).Register()
	}
	return ""
}

// InspectStrip returns the cells that an owned tile holds now, for the simulator's measurements.
func (h *Host) InspectStrip(strip *topology.LocalStrip) []Cell {
	t := h.getTile(strip.Tile)
	if t == nil {
		return nil
	}
	view := h.Store.TakeView(t.section.Strips[strip.Index : strip.Index+1])
	return appendChanges(nil, &view, &section.View{})
}

// InspectVersion is InspectStrip for a version that overlap has just agreed.
func (h *Host) InspectVersion(overlap *topology.LocalOverlap, version uint64, strip *topology.LocalStrip) (cells []Cell, isFound bool) {
	t := h.getTile(strip.Tile)
	if t == nil {
		return nil, false
	}
	view, isFound := t.endpoints.Endpoints[overlap.Index].FindVersion(version)
	if !isFound {
		return nil, false
	}
	view = view.Select(t.section.Strips[strip.Index : strip.Index+1])
	return appendChanges(nil, &view, &section.View{}), true
}

// InspectLacksCells reports that an owned tile has joined strip and has not received its cells, for the simulator's checks.
func (h *Host) InspectLacksCells(strip *topology.LocalStrip) bool {
	t := h.getTile(strip.Tile)
	return t != nil && t.purger.LacksCells(t.section.Strips[strip.Index])
}

// InspectIsStale reports that an owned tile may lack cells of strip which an earlier owner has shown, for the simulator's checks.
func (h *Host) InspectIsStale(strip *topology.LocalStrip) bool {
	t := h.getTile(strip.Tile)
	return t != nil && t.strips[strip.Index].isStale
}

// InspectAwaitsNeighbour reports that an owned tile's log marks the wide strip as open towards the neighbour of overlap, with
// which its new owner has not synchronized, for the simulator's checks.
func (h *Host) InspectAwaitsNeighbour(strip *topology.LocalStrip, overlap *topology.LocalOverlap) bool {
	t := h.getTile(strip.Tile)
	return t != nil && len(strip.Members) >= gossip.MinWideStripSize && t.strips[strip.Index].isStale && t.mayLackCells(strip, overlap)
}
