package section

import (
	"iter"
	"slices"
)

// Using a cell reads a slot, an element of Strip.Cells, the cell and its register, each through
// the one before. In a large section each is a cache miss. The functions here take one step
// for many cells before the next, so that the processor waits for those misses together. They change
// nothing (journal/decisions/cell-layout.md).

// prefetchCount exceeds the misses that a core can have outstanding, and its cells fit in the L1 cache.
const prefetchCount = 64

// discard keeps the compiler from removing the loads that produced its argument.
//
//go:noinline
func discard(uint64) {}

func loadCells(cells []*Cell) {
	var sum uint64
	for _, c := range cells {
		sum += uint64(c.Serial) + uint64(len(c.register))
	}
	for _, c := range cells {
		if register := c.Register(); register != "" {
			sum += uint64(register[0]) + uint64(register[len(register)-1])
		}
	}
	discard(sum)
}

// GetPrefetched returns cells[index] for a caller that visits cells in order, and loads the following
// cells into the processor's cache ahead of their turn.
func GetPrefetched(cells []*Cell, index int) *Cell {
	if index%prefetchCount == 0 && len(cells) > 1 {
		loadCells(cells[index:min(index+prefetchCount, len(cells))])
	}
	return cells[index]
}

// PrefetchUpdates iterates over updates, and loads their cells ahead of their turn.
func PrefetchUpdates(updates []Update) iter.Seq[Update] {
	return func(yield func(Update) bool) {
		for index, update := range updates {
			if index%prefetchCount == 0 && len(updates) > 1 {
				loadUpdates(updates[index:min(index+prefetchCount, len(updates))])
			}
			if !yield(update) {
				return
			}
		}
	}
}

func loadUpdates(updates []Update) {
	var cells [prefetchCount]*Cell
	var sum uint64
	for index, update := range updates {
		if cells[index] = update.Cell; update.Register != "" {
			sum += uint64(update.Register[0])
		}
	}
	loadCells(cells[:len(updates)])
	discard(sum)
}

// Prefetcher loads the cells of keys that are about to be looked up. The zero value is ready to use.
type Prefetcher struct {
	lookups []lookup
}

type lookup struct {
	strip *Strip
	hash  uint32
}

// AddKey queues a key made by AppendKey.
func (p *Prefetcher) AddKey(strip *Strip, key []byte) {
	if len(strip.index) > 0 {
		p.lookups = append(p.lookups, lookup{strip, hashKey(key)})
	}
}

// LoadCells loads the cells of the queued keys and empties the queue.
func (p *Prefetcher) LoadCells() {
	for lookups := range slices.Chunk(p.lookups, prefetchCount) {
		var sum uint64
		for _, l := range lookups {
			sum += uint64(l.strip.index[l.hash&uint32(len(l.strip.index)-1)].hash)
		}
		discard(sum)
		cells := make([]*Cell, 0, prefetchCount)
		for _, l := range lookups {
			if slot := l.strip.index[l.strip.index.findSlot(l.hash, l.hash)]; slot.hash != 0 {
				cells = append(cells, l.strip.Cells[slot.position])
			}
		}
		loadCells(cells)
	}
	clear(p.lookups)
	p.lookups = p.lookups[:0]
}
