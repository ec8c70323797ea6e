package tile

import (
	"slices"
	"sync"
)

// The cell lists of reads were a ninth of what a node allocates. Pages are far longer than most overlaps, so each has its pool.
var overlapBuffers, pageBuffers sync.Pool

// cellBuffer is the reusable array behind the cells of one result. Its elements are zero while it is in its pool.
type cellBuffer struct {
	pool  *sync.Pool
	cells []Cell
}

// takeCellBuffer returns an empty buffer with room for cellCount cells.
func takeCellBuffer(pool *sync.Pool, cellCount int) *cellBuffer {
	buffer, isReused := pool.Get().(*cellBuffer)
	if !isReused {
		buffer = &cellBuffer{pool: pool}
	}
	buffer.cells = slices.Grow(buffer.cells, cellCount)
	return buffer
}

// release returns a buffer, unless it is nil, to its pool. cells is what was appended to it.
func (b *cellBuffer) release(cells []Cell) {
	if b != nil {
		clear(cells)
		b.cells = cells[:0]
		b.pool.Put(b)
	}
}

// Release lets the node reuse the memory of Cells, which no copy of the result may read afterwards. Calling it is optional.
func (r *OverlapResult) Release() {
	r.buffer.release(r.Cells)
	*r = OverlapResult{}
}

// Release is like OverlapResult.Release.
func (r *ReadTileResult) Release() {
	r.buffer.release(r.Cells)
	*r = ReadTileResult{}
}
