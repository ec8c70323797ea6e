package section

import (
	"iter"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
)

// Using a cell reads a slot, an element of Strip.Cells, the cell and its register, each through the one before. The functions
// here take those steps as package prefetch describes, and change nothing.

func loadCells(cells []*Cell) {
	for _, c := range cells {
		prefetch.LoadObject(c)
	}
	for _, c := range cells {
		c.PrefetchContent()
	}
}

// PrefetchContent loads the key and the register.
func (c *Cell) PrefetchContent() {
	prefetch.LoadString(c.Key)
	prefetch.LoadString(c.register)
}

// PrefetchChanges loads what View.VisitChanges reads of a small strip, apart from the changed cells.
func (s *Strip) PrefetchChanges() { prefetch.LoadSlice(s.changes.sequences) }

// LocateCopy returns the element of Cells in which CreateUpdate first looks for source, or nil.
func (s *Strip) LocateCopy(source *Cell) **Cell {
	if int(source.position) >= len(s.Cells) {
		return nil
	}
	return &s.Cells[source.position]
}

// GetPrefetched returns cells[index] for a caller that visits cells in order, and loads the following
// cells into the processor's cache ahead of their turn.
func GetPrefetched(cells []*Cell, index int) *Cell {
	if index%prefetch.BatchSize == 0 && len(cells) > 1 {
		loadCells(cells[index:min(index+prefetch.BatchSize, len(cells))])
	}
	return cells[index]
}

// PrefetchUpdates iterates over updates, and loads their cells ahead of their turn.
func PrefetchUpdates(updates []Update) iter.Seq[Update] {
	return func(yield func(Update) bool) {
		for index, update := range updates {
			if index%prefetch.BatchSize == 0 && len(updates) > 1 {
				loadUpdates(updates[index:min(index+prefetch.BatchSize, len(updates))])
			}
			if !yield(update) {
				return
			}
		}
	}
}

func loadUpdates(updates []Update) {
	for _, update := range updates {
		prefetch.LoadObject(update.Cell)
		prefetch.LoadString(update.Register)
	}
	for _, update := range updates {
		update.Cell.PrefetchContent()
	}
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
		hash := hashKey(key)
		prefetch.LoadObject(&strip.index[hash&uint32(len(strip.index)-1)])
		p.lookups = append(p.lookups, lookup{strip, hash})
	}
}

// LoadCells loads the cells of the queued keys and empties the queue.
func (p *Prefetcher) LoadCells() {
	for lookups := range slices.Chunk(p.lookups, prefetch.BatchSize) {
		elements := make([]**Cell, 0, prefetch.BatchSize)
		for _, l := range lookups {
			if slot := l.strip.index[l.strip.index.findSlot(l.hash, l.hash)]; slot.hash != 0 {
				prefetch.LoadObject(&l.strip.Cells[slot.position])
				elements = append(elements, &l.strip.Cells[slot.position])
			}
		}
		for _, element := range elements {
			prefetch.LoadObject(*element)
		}
		for _, element := range elements {
			(*element).PrefetchContent()
		}
	}
	clear(p.lookups)
	p.lookups = p.lookups[:0]
}
