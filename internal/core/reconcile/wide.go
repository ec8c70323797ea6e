package reconcile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// A message with only a part of the wide strips' backlog can leave its receiver with a gap (package order), which unsettles
// that tile's other overlaps too. Those cells can therefore go first, however large the backlog of the overlap's other strips is.

// wideCells lists the entries whose strips have more than two tiles.
type wideCells struct {
	cells     []*section.Cell
	byteCount int
}

func isWide(c *section.Cell) bool { return len(c.Strip.Members) > 2 }

func (b *Backlog) addWideCell(e *entry) {
	if isWide(e.cell) {
		e.wideIndex, b.wide.cells = int32(len(b.wide.cells)), append(b.wide.cells, e.cell)
	}
}

func (b *Backlog) removeWideCell(e *entry) {
	if !isWide(e.cell) {
		return
	}
	cells, last := b.wide.cells, len(b.wide.cells)-1
	b.entries[b.getPosition(cells[last])-1].wideIndex = e.wideIndex
	cells[e.wideIndex], cells[last] = cells[last], nil
	b.wide.cells = cells[:last]
}

// selectWideCells appends all of them to cells, and marks them as sent.
func (b *Backlog) selectWideCells(cells []*section.Cell, now time.Duration) []*section.Cell {
	for _, c := range b.wide.cells {
		index := int(b.getPosition(c) - 1)
		b.entries[index].markedAt, b.entries[index].isSent = now, true
		b.invalidate(index)
	}
	return append(cells, b.wide.cells...)
}

// AreAllWideCellsIn reports whether selected, a result of Select, has every cell of the set whose strip has more than two tiles.
func (b *Backlog) AreAllWideCellsIn(selected []*section.Cell) bool {
	wideCount := 0
	for _, c := range selected {
		if isWide(c) {
			wideCount++
		}
	}
	return wideCount == len(b.wide.cells)
}

// ExtendToWholeStrip adds every cell of strip if the set has one, and all take at most maxBytes. It reports whether it has.
func (b *Backlog) ExtendToWholeStrip(strip *section.Strip, maxBytes int, now time.Duration) bool {
	byteCount, hasCell := 0, false
	for _, c := range strip.Cells {
		byteCount += section.EstimateCellSize(c)
		if byteCount > maxBytes {
			return false
		}
		hasCell = hasCell || b.Has(c)
	}
	for index := 0; hasCell && index < len(strip.Cells); index++ {
		if c := strip.Cells[index]; !c.Register().IsEmpty() && !b.Has(c) {
			b.Add(c, "", true, now)
		}
	}
	return hasCell
}
