package codec

import "github.com/sarnhold-transit/sheafstore/internal/core/prefetch"

// PrefetchStepCount is the longest chain of pointers from an event to what Append reads.
const PrefetchStepCount = 5

// maxPrefetchedCellCount limits the cells of one event. Further ones mostly have the same strip.
const maxPrefetchedCellCount = 4

// Prefetch takes one of PrefetchStepCount steps towards what Append reads, as package prefetch describes.
func (e *WatchEvent) Prefetch(step int) {
	cells := e.Cells[:min(len(e.Cells), maxPrefetchedCellCount)]
	switch overlap := e.Overlap; {
	case step == 0 && len(cells) == 0:
		prefetch.LoadObject(&overlap.Name)
	case step == 0:
		prefetch.LoadObject(overlap)
		prefetch.LoadSlice(cells)
	case step == 1:
		prefetch.LoadString(overlap.Name)
		if len(cells) > 0 {
			prefetch.LoadSlice(overlap.Strips)
			prefetch.LoadSlice(overlap.ToOverlap)
		}
	case step == 2 && len(cells) > 0:
		for _, maps := range overlap.ToOverlap {
			prefetch.LoadSlice(maps)
		}
		for _, strip := range overlap.Strips {
			prefetch.LoadObject(&strip.Index)
		}
	}
	for index := range cells {
		switch content := &cells[index]; step {
		case 1:
			prefetch.LoadObject(content.Strip)
			prefetch.LoadString(content.Name)
			prefetch.LoadString(content.Register)
		case 2:
			prefetch.LoadFields(&content.Strip.Name, &content.Strip.Members)
		case 3:
			prefetch.LoadString(content.Strip.Name)
			prefetch.LoadSlice(content.Strip.Members)
		case 4:
			for index := range min(len(content.Strip.Members), 2) {
				member := &content.Strip.Members[index]
				prefetch.LoadString(member.Name)
				prefetch.LoadSlice(member.ToRoot)
			}
		}
	}
}
