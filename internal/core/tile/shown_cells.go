package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Each cell of an exchange must be in its sender's or its receiver's log, or a failover of both could undo an agreed
// version. A tile that shows one neighbour's cell of a wide strip at once therefore commits it before a view leaves for
// another. For a strip over X - Y - Z that is open at Y towards X, with Y' a backup of Y:
//
//	X -> Y    Exchange(cell)    Y shows the cell, and takes a view for each neighbour
//	Y -> X    Exchange          X - Y is agreed
//	Y -> Y'   Append(cell)
//	Y' -> Y   AppendAck
//	Y -> Z    Exchange(cell)    the view that has waited

// While more than maxShownPendingBytes wait for their commit, a neighbour's cells commit before they are shown. Its next
// message then waits too, and cannot fill the log faster than the backups take it.
const maxShownPendingBytes = 256 << 10

// shownCells tracks the cells of wide strips that the tile shows before their commit.
type shownCells struct {
	// appendedCount numbers the records of those cells, and the first committedCount have committed.
	appendedCount, committedCount uint64
	// barriers holds, by overlap index, the number of the last record that the overlap's views wait for.
	barriers []uint64
	// aborted lists the cells that an abort has removed from the log. The next records include them, one step of
	// maxLogStepBytes at a time, since more could miss the commit timeout again.
	aborted       []*section.Cell
	isStepPending bool
}

// appendShownCells logs those of updates that belong to wide strips. The tile is about to show them, and has them from neighbour.
func (t *ownedTile) appendShownCells(updates []section.Update, neighbour cell.TileID) {
	h, s := t.host, &t.shown
	var cells []*section.Cell
	number := s.appendedCount + 1
	s.appendedCount, h.record = number, append(h.record[:0], byte(stored.RecordCells))
	for ; len(s.aborted) > 0 && !s.isStepPending && len(h.record) < maxLogStepBytes; s.aborted = s.aborted[1:] {
		c := s.aborted[0]
		cells, h.record = append(cells, c), section.AppendStoredCell(h.record, c, c.Register())
	}
	// The record completes the earlier ones only if it has the last of their aborted cells.
	isComplete, isStep := len(s.aborted) == 0, len(cells) > 0
	if s.isStepPending = s.isStepPending || isStep; isComplete {
		s.aborted = nil
	}
	for _, update := range updates {
		if !isWide(update.Cell.Strip) {
			continue
		}
		if cells = append(cells, update.Cell); t.findCellCommit(update) == nil {
			h.record = section.AppendStoredCell(h.record, update.Cell, update.Register)
		}
		for _, overlap := range update.Cell.Strip.Overlaps {
			if overlap.NeighbourID != neighbour {
				s.barriers[overlap.Index] = number
			}
		}
	}
	t.Append(h.record, finishFunc(func(err error) {
		s.isStepPending = s.isStepPending && !isStep
		if err == nil {
			if isComplete {
				s.committedCount = number
			} else if isStep {
				t.logTimer.SetAfter(0)
			}
			return
		}
		for _, c := range cells {
			t.markUnlogged(c)
		}
		s.aborted = append(s.aborted, cells...)
		t.purger.HandleAbortedCells()
	}))
}

func (s *shownCells) hasUncommittedCells() bool { return s.appendedCount > s.committedCount }

// appendAbortedCells logs the shown cells that an abort has removed, or the first of them, if the tile is writable.
func (t *ownedTile) appendAbortedCells() {
	if len(t.shown.aborted) > 0 && !t.shown.isStepPending && t.CheckWritable() == nil {
		t.appendShownCells(nil, 0)
	}
}

// HasUncommittedCells implements agreement.Owner.
func (t *ownedTile) HasUncommittedCells(overlap *topology.LocalOverlap) bool {
	return t.shown.hasUncommittedCells() && t.shown.barriers[overlap.Index] > t.shown.committedCount
}

// CommitShownCells implements agreement.Owner.
func (t *ownedTile) CommitShownCells(done func(isCommitted bool)) {
	t.appendAbortedCells()
	count := t.shown.appendedCount
	t.AfterCommit(finishFunc(func(error) { done(t.shown.committedCount >= count) }))
}
