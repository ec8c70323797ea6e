package tile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// A write is accepted, committed and agreed at different times, and finds the cache cold at each. The functions here
// prepare the first two steps for a batch, as package prefetch describes.

// MaxPrefetchCount is the number of writes whose cells stay in a core's own cache until they are used.
const MaxPrefetchCount = 256

// writePrefetcher holds the writes whose memory is yet to be loaded.
type writePrefetcher struct {
	cells section.Prefetcher
	// arriving is the scratch buffer of PrefetchWrites.
	arriving []arrivingWrite
	// accepted has the pending requests in the order of their acceptance, until their commit is near. removedCount counts those that have left it.
	accepted     fifo.Queue[acceptedRequest]
	removedCount uint64
	// committing is the scratch buffer of prefetchCommit.
	committing []acceptedWrite
}

// acceptedRequest has the first updates of a request. They are valid until it ends.
type acceptedRequest struct {
	tile       *ownedTile
	updates    []section.Update
	acceptedAt time.Duration
}

type arrivingWrite struct {
	tile  *ownedTile
	write *Write
}

type acceptedWrite struct {
	tile *ownedTile
	cell *section.Cell
}

// PrefetchWrites loads the cells of requests into the processor's cache, which makes the calls of
// Write that follow faster. It has no other effect.
func (h *Host) PrefetchWrites(requests []*WriteRequest) {
	p := &h.prefetcher
	for _, request := range requests {
		t := h.getTile(request.Tile)
		for index := 0; t != nil && request.Refusal == nil && index < min(len(request.Writes), MaxPrefetchCount); index++ {
			p.arriving = append(p.arriving, arrivingWrite{t, &request.Writes[index]})
		}
	}
	for _, w := range p.arriving {
		prefetch.LoadObject(w.write.Strip)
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

// addRequest returns the argument of prefetchCommit for a request that t has accepted.
func (p *writePrefetcher) addRequest(t *ownedTile, updates []section.Update) (end uint64) {
	p.accepted.Push(acceptedRequest{t, updates[:min(len(updates), prefetch.BatchSize)], t.host.Clock.Now})
	return p.removedCount + uint64(p.accepted.Len())
}

// prefetchCommit precedes the end of each request. A backup acknowledges a few writes of each tile at a time, so the
// batch is the writes of all tiles that were accepted at the same time.
func (p *writePrefetcher) prefetchCommit(end uint64) {
	if end <= p.removedCount {
		return
	}
	requests, ownCount := p.accepted.Items(), int(end-p.removedCount)
	count, laterWriteCount := ownCount, 0
	for ; count < len(requests) && laterWriteCount < prefetch.BatchSize && requests[count].acceptedAt == requests[ownCount-1].acceptedAt; count++ {
		laterWriteCount += len(requests[count].updates)
	}
	for _, request := range requests[:count] {
		prefetch.LoadSlice(request.updates)
	}
	for range count {
		request := p.accepted.Pop()
		for _, update := range request.updates[:min(len(request.updates), MaxPrefetchCount-len(p.committing))] {
			prefetch.LoadObject(update.Cell)
			prefetch.LoadString(update.Register)
			p.committing = append(p.committing, acceptedWrite{request.tile, update.Cell})
		}
	}
	loadAcceptedWrites(p.committing)
	clear(p.committing)
	p.committing, p.removedCount = p.committing[:0], p.removedCount+uint64(count)
}

// loadAcceptedWrites takes the steps that follow the cells.
func loadAcceptedWrites(writes []acceptedWrite) {
	isNewStrip := func(index int) bool { return index == 0 || writes[index].cell.Strip != writes[index-1].cell.Strip }
	for index, w := range writes {
		w.cell.PrefetchContent()
		if isNewStrip(index) {
			prefetch.LoadObject(w.cell.Strip)
		}
	}
	for index, w := range writes {
		w.cell.PrefetchChange()
		if isNewStrip(index) {
			w.tile.sequences.PrefetchStrip(w.cell.Strip)
			w.tile.endpoints.PrefetchEndpoint(w.cell.Strip)
		}
	}
	for index, w := range writes {
		if isNewStrip(index) {
			w.tile.endpoints.PrefetchBacklog(w.cell.Strip)
		}
	}
}

// PrefetchStrip implements agreement.Owner.
func (t *ownedTile) PrefetchStrip(strip *section.Strip) { prefetch.LoadObject(&t.strips[strip.Index]) }

func (w *watchSubscriber) PrefetchOverlap(endpoint *agreement.Endpoint) {
	prefetch.LoadObject(&w.overlaps[endpoint.Overlap.Index])
}
