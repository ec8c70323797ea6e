package reconcile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// PrefetchEntries loads the first entries of the set.
func (b *Backlog) PrefetchEntries() { prefetch.LoadSlice(b.entries) }

// AppendFirstCells appends up to maxCount cells of the set.
func (b *Backlog) AppendFirstCells(cells []*section.Cell, maxCount int) []*section.Cell {
	for index := range min(len(b.entries), maxCount) {
		cells = append(cells, b.entries[index].cell)
	}
	return cells
}
