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

// listChangedCells yields, in the order of Cells, those whose last change is above sequence. It loads those of a large strip in batches.
func (s *Strip) listChangedCells(sequence uint64) iter.Seq[*Cell] {
	return func(yield func(*Cell) bool) {
		if len(s.Cells) >= changeBlockSize {
			s.visitChangedBatches(sequence, yield)
			return
		}
		for position := range s.changes.listChangedSince(sequence) {
			if !yield(s.Cells[position]) {
				return
			}
		}
	}
}

func (s *Strip) visitChangedBatches(sequence uint64, yield func(*Cell) bool) {
	elements := make([]**Cell, 0, prefetch.BatchSize)
	yieldBatch := func() bool {
		for _, element := range elements {
			prefetch.LoadObject(*element)
		}
		for _, element := range elements {
			if !yield(*element) {
				return false
			}
		}
		elements = elements[:0]
		return true
	}
	for position := range s.changes.listChangedSince(sequence) {
		prefetch.LoadObject(&s.Cells[position])
		if elements = append(elements, &s.Cells[position]); len(elements) == prefetch.BatchSize && !yieldBatch() {
			return
		}
	}
	yieldBatch()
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
		// A removed cell has no position, and the sequences of a small strip share a few cache lines.
		c := update.Cell
		if c.PrefetchContent(); !c.isRemoved && len(c.Strip.Cells) >= changeBlockSize {
			prefetch.LoadObject(&c.Strip.changes.sequences[c.position])
		}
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
