package reconcile

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// PrefetchEntries loads the first entries of the set.
func (b *Backlog) PrefetchEntries() { prefetch.LoadSlice(b.entries) }

// AcknowledgeCells calls Acknowledge for each of cells. It also loads the last cells of the set, which Remove moves.
func (b *Backlog) AcknowledgeCells(cells []*section.Cell, view *section.View) {
	for batch := range slices.Chunk(cells, prefetch.BatchSize) {
		for index := 0; len(cells) > 1 && index < len(batch); index++ {
			if prefetch.LoadObject(batch[index]); index < len(b.entries) {
				prefetch.LoadObject(b.entries[len(b.entries)-1-index].cell)
			}
		}
		for _, c := range batch {
			b.Acknowledge(c, view)
		}
	}
}

// AppendFirstCells appends up to maxCount cells of the set.
func (b *Backlog) AppendFirstCells(cells []*section.Cell, maxCount int) []*section.Cell {
	for index := range min(len(b.entries), maxCount) {
		cells = append(cells, b.entries[index].cell)
	}
	return cells
}
