package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// MaxPrefetchCount is the number of writes whose cells stay in a core's own cache until they are used.
const MaxPrefetchCount = 256

// writePrefetcher holds the scratch buffers of PrefetchWrites.
type writePrefetcher struct {
	cells    section.Prefetcher
	arriving []arrivingWrite
}

type arrivingWrite struct {
	tile  *ownedTile
	write *Write
}

// PrefetchWrites loads the cells of requests into the processor's cache, which makes the calls of
// Write that follow faster. It has no other effect.
func (h *Host) PrefetchWrites(requests []*WriteRequest) {
	p := &h.prefetcher
	for _, request := range requests {
		t := h.getTile(request.Tile)
		for index := 0; t != nil && request.Refusal == nil && index < min(len(request.Writes), MaxPrefetchCount); index++ {
			prefetch.LoadObject(&request.Writes[index])
			p.arriving = append(p.arriving, arrivingWrite{t, &request.Writes[index]})
		}
	}
	for _, w := range p.arriving {
		prefetch.LoadObject(w.write.Strip)
		prefetch.LoadString(w.write.Name)
		prefetch.LoadString(w.write.Value.Text())
	}
	for index, w := range p.arriving {
		if strip := w.write.Strip; index == 0 || strip != p.arriving[index-1].write.Strip {
			prefetch.LoadObject(&strip.Name)
			prefetch.LoadObject(w.tile.section.Strips[strip.Index])
			prefetch.LoadObject(&w.tile.strips[strip.Index])
			w.tile.purger.PrefetchStrip(strip.Index)
		}
	}
	for _, w := range p.arriving {
		prefetch.LoadString(w.write.Strip.Name)
		h.key = section.AppendKey(h.key[:0], w.write.Field, w.write.Name)
		p.cells.AddKey(w.tile.section.Strips[w.write.Strip.Index], h.key)
	}
	p.cells.LoadCells()
	clear(p.arriving)
	p.arriving = p.arriving[:0]
}

// PrefetchStrip implements agreement.Owner.
func (t *ownedTile) PrefetchStrip(strip *section.Strip) { prefetch.LoadObject(&t.strips[strip.Index]) }

func (w *watchSubscriber) PrefetchOverlap(endpoint *agreement.Endpoint) {
	prefetch.LoadObject(&w.overlaps[endpoint.Overlap.Index])
}
