package tile

import (
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// minSharedCellCount is the length from which building a list costs far more than remembering it.
const minSharedCellCount = 256

// overlapContent identifies the cells of one state of one overlap.
type overlapContent struct {
	overlap *topology.LocalOverlap
	// strips is the HashStrips of the view.
	strips uint64
	digest cell.Digest
	// isDifference selects the cells that have changed after the state with the digest since.
	isDifference bool
	since        cell.Digest
}

// listing builds the list of a large view over several calls of Flush.
type listing struct {
	overlapContent
	view    section.View
	scan    section.Scan
	cells   []Cell
	waiting []listCallback
}

// listCallback receives the cells of a view. replacement is nil, or the later view that they belong to instead.
type listCallback func(cells []Cell, replacement *section.View)

// listCells passes done every cell of a view of overlap, at once unless there are many. The reads that end together
// share one list, so that the event loop's time and memory are not the product of the reads and the cells.
func (c *tileContent) listCells(overlap *topology.LocalOverlap, view section.View, done listCallback) {
	h, content := c.host, overlapContent{overlap: overlap, strips: view.HashStrips(), digest: view.Digest}
	if cells, isShared := h.sharedCells[content]; isShared {
		done(cells, nil)
		return
	}
	if index := slices.IndexFunc(h.listings, func(l *listing) bool { return l.overlapContent == content }); index >= 0 {
		h.listings[index].waiting = append(h.listings[index].waiting, done)
		return
	}
	if view.CountCells() > h.Store.ScanCellCount && !h.Node.IsStopped() {
		h.listings = append(h.listings, &listing{overlapContent: content, view: view, scan: view.BeginScan(), waiting: []listCallback{done}})
		return
	}
	cells := appendChanges(make([]Cell, 0, view.CountCells()), &view, &section.View{})
	if len(cells) >= minSharedCellCount {
		h.sharedCells[content] = cells
	}
	done(cells, nil)
}

// listChanges returns the cells of view that have changed since previous. The watches of an overlap share a long list.
func (h *Host) listChanges(overlap *topology.LocalOverlap, view, previous *section.View) []Cell {
	content := overlapContent{overlap: overlap, digest: view.Digest, isDifference: true, since: previous.Digest}
	cells, isShared := h.sharedCells[content]
	if !isShared {
		if cells = appendChanges(nil, view, previous); len(cells) >= minSharedCellCount || h.isLargeChange(len(cells)) {
			h.sharedCells[content] = cells
		}
	}
	return cells
}

// maxKeptListCount bounds the shared lists that outlast a Flush.
const maxKeptListCount = 4

// DropSharedCells ends a Flush. It keeps a few lists of changes while paced watchers may still ask for them.
func (h *Host) DropSharedCells() {
	if len(h.snapshotPacer.turns) == 0 || len(h.sharedCells) > maxKeptListCount {
		clear(h.sharedCells)
	} else {
		maps.DeleteFunc(h.sharedCells, func(content overlapContent, _ []Cell) bool { return !content.isDifference })
	}
}

// advanceListings takes one step of the oldest listing.
func (h *Host) advanceListings() {
	if len(h.listings) == 0 {
		return
	}
	var replacement *section.View
	l := h.listings[0]
	if l.cells == nil {
		l.cells = make([]Cell, 0, l.view.CountCells())
	}
	if !l.view.IsReadable() {
		replacement = new(h.Store.RetakeView(&l.view))
		l.cells = appendChanges(l.cells[:0], replacement, &section.View{})
	} else if !l.scan.Continue(h.Store.ScanCellCount, l.addCell) {
		return
	}
	h.listings[0], h.listings = nil, h.listings[1:]
	for _, done := range l.waiting {
		done(l.cells, replacement)
	}
}

func (l *listing) addCell(c *section.Cell) {
	if register := l.view.GetRegister(c); !register.IsEmpty() {
		l.cells = append(l.cells, describeCell(c, register))
	}
}

// withdrawAgreement describes cells that are later than the state's version.
func (s *OverlapState) withdrawAgreement() {
	if s.Status == StatusAgreed {
		s.Status, s.Version, s.Reason, s.HasResidual = StatusUnsettled, 0, agreement.ReasonTimeout, false
	}
}
