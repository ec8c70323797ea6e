package promise

import (
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// District holds watches that the API server would merge. It checks every proof of package coverage between them, also that
// of a source which has long ended or is cut off.
type District struct {
	sources, rest []*coveredCopy
}

// coveredCopy is a stream's state of one wide strip. cells is what the watcher has from a source, or else listRequiredCells.
type coveredCopy struct {
	strip   *topology.LocalStrip
	overlap *topology.LocalOverlap
	state   coverage.State
	cells   Cells
}

// StartPart watches the strips of a tile for which isSelected holds, as its part of a district. It may return nil.
func (c *Checker) StartPart(d *District, n *sim.Node, tileName string, isSelected func(*topology.LocalStrip) bool) *Watch {
	owner, tile := c.getTile(n, tileName)
	if tile == nil {
		return nil
	}
	request := &node.WatchRequest{Tile: tile}
	request.Overlaps, request.Selections = tile.SelectDistrictPart(func(cell.TileID) bool { return false }, isSelected)
	return c.startWatch(owner, request, nil, d)
}

// StartSource watches a wide strip at the first overlap of a tile that carries it. It may return nil.
func (c *Checker) StartSource(d *District, n *sim.Node, tileName, stripName string) *Watch {
	owner, tile := c.getTile(n, tileName)
	if tile == nil || tile.StripsByName[stripName] == nil || !tile.StripsByName[stripName].IsWide() {
		return nil
	}
	strip := tile.StripsByName[stripName]
	selections := []topology.Selection{{Delivered: []*topology.LocalStrip{strip}, IsSource: true}}
	return c.startWatch(owner, &node.WatchRequest{Tile: tile, Overlaps: strip.Overlaps[:1], Selections: selections}, nil, d)
}

// checkCoverage follows an event that view has applied.
func (w *Watch) checkCoverage(view *watchedOverlap, event *node.WatchEvent) {
	const maxKeptCount = 16
	c, d := w.checker, w.district
	for index, report := range event.Coverage {
		if index == len(view.covered) {
			view.covered = append(view.covered, &coveredCopy{strip: event.Overlap.Tile.StripsByName[report.Strip], overlap: event.Overlap})
			kept := &d.rest
			if view.isSource {
				kept = &d.sources
			}
			*kept = append((*kept)[max(len(*kept)-maxKeptCount, 0):], view.covered[index])
		}
		changed := view.covered[index]
		changed.state.Apply(report)
		if view.isSource {
			changed.cells = maps.Clone(view.cells)
		} else {
			changed.cells = c.addCells(Cells{}, w.listRequiredCells(event, changed.strip))
		}
		for _, source := range d.sources {
			for _, required := range d.rest {
				if source == changed || required == changed {
					c.checkProof(source, required)
				}
			}
		}
	}
}

// listRequiredCells returns the cells of strip in the version of an agreed event, and otherwise those that the tile holds.
func (w *Watch) listRequiredCells(event *node.WatchEvent, strip *topology.LocalStrip) []node.Cell {
	tiles := w.owner.StateMachine().InspectTiles()
	if event.Status == node.StatusAgreed {
		if cells, isFound := tiles.InspectVersion(event.Overlap, event.Version, strip); isFound {
			return cells
		}
	}
	return tiles.InspectStrip(strip)
}

func (c *Checker) checkProof(source, required *coveredCopy) {
	if !source.state.Includes(&required.state) || maps.Equal(source.cells, required.cells) {
		return
	}
	c.CoverageProofCount++
	if source.strip.Definition != required.strip.Definition {
		c.cluster.Failf("P3: the copy of %s from %s counts as including %s, which has another definition",
			source.strip.Name, source.overlap.Name, required.overlap.Name)
	}
	for _, history := range listKeysWithField(c.listKeys([]*topology.LocalStrip{source.strip})) {
		held := required.cells[history.Key]
		isMissing := func(entry cell.Entry) bool {
			copied := findEntry(source.cells[history.Key], entry.Origin)
			lacksExpiry := entry.IsExpired && copied.Version == entry.Version && copied.IsLive() && !copied.IsExpired
			return lacksExpiry || entry.IsLive() && !history.covers(source.cells[history.Key], entry.Version)
		}
		if slices.ContainsFunc(slices.Collect(held.Entries()), isMissing) {
			c.cluster.Failf("P3: the copy from %s at %s has %s = %s, and counts as including %s at %s, which holds %s",
				source.overlap.Name, source.overlap.Tile.Name, history.Key, c.formatRegister(source.cells[history.Key]),
				required.overlap.Name, required.overlap.Tile.Name, c.formatRegister(held))
		}
	}
}

// checkPrivateEvent requires an agreed event of a private strip to have what its tile acknowledged before start.
func (c *Checker) checkPrivateEvent(overlap *topology.LocalOverlap, cells Cells, start time.Duration) {
	c.checkNotOverdue(overlap, c.listKeys(overlap.Strips), cells, start)
	for _, history := range c.listKeys(overlap.Strips) {
		write := history.findLastAcknowledged(history.getOrigin(overlap.Tile, overlap.Tile.ID), start)
		if write != nil && !write.isIncludedIn(cells[history.Key]) {
			c.cluster.Failf("P4: the watch of %s at %s is agreed with %s, which lacks %v, acknowledged before %v",
				overlap.Strips[0].Name, overlap.Tile.Name, c.formatRegister(cells[history.Key]), write, start)
		}
	}
}
