package codec

import "github.com/sarnhold-transit/sheafstore/internal/core/prefetch"

// PrefetchStepCount is the longest chain of pointers from an event to the values of its cells.
const PrefetchStepCount = 5

// maxPrefetchedCellCount limits the cells of one event. Further ones mostly have the same strip.
const maxPrefetchedCellCount = 4

// Prefetch takes one of PrefetchStepCount steps towards what the encoding of the event reads, as package prefetch describes. It
// leaves out the names of the topology, which multiplex.ChangesField omits.
func (e *WatchEvent) Prefetch(step int) {
	cells := e.Cells[:min(len(e.Cells), maxPrefetchedCellCount)]
	switch overlap := e.Overlap; {
	case len(cells) == 0:
		if step == 0 {
			prefetch.LoadObject(&overlap.Index)
		}
	case step == 0:
		prefetch.LoadObject(overlap)
		prefetch.LoadSlice(cells)
	case step == 1:
		prefetch.LoadSlice(overlap.Strips)
		prefetch.LoadSlice(overlap.ToOverlap)
	case step == 2:
		for _, maps := range overlap.ToOverlap {
			prefetch.LoadSlice(maps)
		}
	}
	for index := range cells {
		switch content := &cells[index]; {
		case step == 1:
			prefetch.LoadObject(content.Strip)
			prefetch.LoadString(content.Name)
			prefetch.LoadString(content.Register)
		case index > 0 && content.Strip == cells[index-1].Strip:
		case step == 2:
			prefetch.LoadObject(&content.Strip.Members)
		case step == 3:
			prefetch.LoadSlice(content.Strip.Members)
		case step == 4:
			for _, member := range content.Strip.Members[:min(len(content.Strip.Members), 2)] {
				prefetch.LoadSlice(member.ToRoot)
			}
		}
	}
}
