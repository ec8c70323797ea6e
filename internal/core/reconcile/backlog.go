// Package reconcile tracks which cells of an overlap the neighbour may lack, and finds them again
// after that knowledge is lost. Gossip and agreement share it.
package reconcile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// maxSpareFactor bounds the capacity of an empty backlog, in units of its recent length.
const maxSpareFactor = 8

// Backlog is the set of cells of one overlap that the neighbour has not acknowledged. It holds each
// key once however often it is written, so its size is bounded by the overlap's.
//
// Invariant: unless either side has restarted, the neighbour durably holds every cell outside the set.
type Backlog struct {
	// FindStaged, unless nil, returns what the search must join into a cell before it compares that, or "".
	FindStaged func(*section.Cell) cell.Register
	// Strips lists the overlap's strips in the tile's order.
	Strips []*section.Strip

	entries []entry
	// positions holds, for each cell of a strip that has several overlaps, the position in entries plus one.
	positions  map[*section.Cell]int32
	byteCount  int
	eagerCount int
	// ambiguousCount is the number of eager entries that have a broadcastBaseline.
	ambiguousCount int
	// eagerWideCount is the number of eager entries whose strips have more than two tiles.
	eagerWideCount int
	// lazyPurgedCount is the number of lazy entries whose cells are purged.
	lazyPurgedCount int
	// peakCount is the greatest recent length of entries. It decays in trimCapacity.
	peakCount int32
	blocks    []blockSummary
	wide      wideCells
}

type entry struct {
	cell *section.Cell
	// baseline is the register that the neighbour is believed to hold.
	baseline cell.Register
	// broadcastBaseline, unless empty, is the last state that was left to a broadcast. Nothing tells whether the
	// neighbour holds it, baseline, or a state between them.
	broadcastBaseline cell.Register
	energy            float64
	markedAt          time.Duration
	size              int32
	// wideIndex is the index in wideCells.cells, if the cell is there.
	wideIndex int32
	// isLazy is set while a broadcast is expected to deliver the cell. It then causes no message and
	// adds no residual, but any message of the overlap carries it.
	isLazy bool
	// isSent is set once a message has carried the cell's current state.
	isSent bool
	// isPurged reports that the cell's register was empty at the last Add.
	isPurged bool
}

// NewBacklog returns an empty backlog.
func NewBacklog(strips []*section.Strip) Backlog {
	return Backlog{Strips: strips}
}

// CountCells returns the number of cells in the set.
func (b *Backlog) CountCells() int { return len(b.entries) }

// CountDueCells returns the number of cells that cause a message: the eager and the purged ones. The others may stay
// in the set until the overlap's next probe, although a broadcast has delivered them.
func (b *Backlog) CountDueCells() int { return b.eagerCount + b.lazyPurgedCount }

// CountBytes returns the approximate encoded size of the set.
func (b *Backlog) CountBytes() int { return b.byteCount }

// HasEagerCells reports whether some cell relies on this overlap for its delivery.
func (b *Backlog) HasEagerCells() bool { return b.eagerCount > 0 }

// HasLazyCells reports whether some cell relies on a broadcast for its delivery.
func (b *Backlog) HasLazyCells() bool { return b.eagerCount < len(b.entries) }

// IsEnergyAmbiguous reports that the energy depends on whether an unacknowledged broadcast has arrived.
func (b *Backlog) IsEnergyAmbiguous() bool { return b.ambiguousCount > 0 }

// HasEagerWideCells reports whether the energy includes a cell that a third tile can deliver to the neighbour.
func (b *Backlog) HasEagerWideCells() bool { return b.eagerWideCount > 0 }

// AppendCells appends every cell of the set.
func (b *Backlog) AppendCells(cells []*section.Cell) []*section.Cell {
	for index := range b.entries {
		cells = append(cells, b.entries[index].cell)
	}
	return cells
}

// Has reports whether c is in the set.
func (b *Backlog) Has(c *section.Cell) bool { return b.getPosition(c) != 0 }

func (b *Backlog) getPosition(c *section.Cell) int32 {
	if len(c.Strip.Overlaps) == 1 {
		return c.BacklogPosition // saves a cache miss
	}
	return b.positions[c]
}

func (b *Backlog) setPosition(c *section.Cell, position int32) {
	switch {
	case len(c.Strip.Overlaps) == 1:
		c.BacklogPosition = position
	case position == 0:
		delete(b.positions, c)
	case b.positions == nil:
		b.positions = map[*section.Cell]int32{c: position}
	default:
		b.positions[c] = position
	}
}

// account adds an entry to the totals, or with sign -1 removes it.
func (b *Backlog) account(e *entry, sign int) {
	b.byteCount += sign * int(e.size)
	if !e.isLazy {
		b.eagerCount += sign
	} else if e.isPurged {
		b.lazyPurgedCount += sign
	}
	if isWide(e.cell) {
		b.wide.byteCount += sign * int(e.size)
	}
	if !e.isLazy && isWide(e.cell) {
		b.eagerWideCount += sign
	}
	if !e.isLazy && e.broadcastBaseline != "" {
		b.ambiguousCount += sign
	}
}

// Add marks a cell as possibly missing at the neighbour, which is believed to hold baseline.
func (b *Backlog) Add(c *section.Cell, baseline cell.Register, isLazy bool, now time.Duration) {
	position := b.getPosition(c)
	if position == 0 {
		b.entries = append(b.entries, entry{cell: c, baseline: baseline, markedAt: now, isLazy: true})
		position = int32(len(b.entries))
		b.setPosition(c, position)
		b.addWideCell(&b.entries[position-1])
		b.peakCount = max(b.peakCount, position)
	}
	e := &b.entries[position-1]
	b.account(e, -1)
	if e.isLazy && baseline != "" && baseline != e.baseline {
		e.broadcastBaseline = baseline
	} else if isLazy && !e.isLazy && baseline != "" {
		e.broadcastBaseline = c.Register()
	}
	e.size, e.energy, e.isLazy, e.isSent = int32(section.EstimateCellSize(c)), unknownEnergy, e.isLazy && isLazy, false
	e.isPurged = c.Register().IsEmpty()
	b.account(e, 1)
	b.invalidate(int(position - 1))
}

// Promote makes a lazy cell eager.
func (b *Backlog) Promote(c *section.Cell) {
	if b.Has(c) {
		b.Add(c, "", false, 0)
	}
}

// Remove records that the neighbour holds the cell's current state.
func (b *Backlog) Remove(c *section.Cell) {
	position := b.getPosition(c)
	if position == 0 {
		return
	}
	index, last := position-1, len(b.entries)-1
	b.account(&b.entries[index], -1)
	b.removeWideCell(&b.entries[index])
	b.invalidate(int(index))
	b.invalidate(last)
	b.setPosition(b.entries[last].cell, position)
	b.entries[index], b.entries[last] = b.entries[last], entry{}
	b.entries = b.entries[:last]
	if b.setPosition(c, 0); last == 0 && cap(b.entries) > maxCandidates {
		b.entries, b.positions, b.wide.cells = nil, nil, nil
	}
}

// Acknowledge records that the neighbour holds c as it was in view.
func (b *Backlog) Acknowledge(c *section.Cell, view *section.View) {
	if !c.HasChangedSince(view.Sequence) {
		b.Remove(c)
	} else if b.Has(c) {
		b.SetBaseline(c, view.GetRegister(c))
	}
}

// SetBaseline records that the neighbour is known to hold baseline, if c is in the set.
func (b *Backlog) SetBaseline(c *section.Cell, baseline cell.Register) {
	if position := b.getPosition(c); position != 0 {
		e := &b.entries[position-1]
		b.account(e, -1)
		e.baseline, e.broadcastBaseline, e.energy = baseline, "", unknownEnergy
		b.account(e, 1)
		b.invalidate(int(position - 1))
	}
}

// AcknowledgeAll records that the neighbour holds all of view.
func (b *Backlog) AcknowledgeAll(view *section.View) {
	for index := len(b.entries) - 1; index >= 0; index-- {
		b.Acknowledge(b.entries[index].cell, view)
	}
	if len(b.entries) == 0 {
		b.trimCapacity()
	}
}

// trimCapacity frees an array that a past burst has enlarged. The collector scans one for each overlap.
func (b *Backlog) trimCapacity() {
	if cap(b.entries) > maxSpareFactor*int(max(b.peakCount, 1)) {
		b.entries, b.positions, b.wide.cells = nil, nil, nil
	}
	b.peakCount /= 2
}
