package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A write must supersede everything that its tile has shown for the key. On a strip that the log marks as
// open, an earlier owner may have shown cells that only the neighbour's log has. Such a strip is stale until
// the new owner has synchronized with that neighbour, which takes a few round trips. So is a strip that the tile
// has joined, until it has inherited a cutoff; see package purge. A strip that it joins again is stale until it has the cells.

// maxDeferDuration is how long after a change of owner writes wait for stale strips, instead of being refused.
// It outlasts a failover of the neighbour, and leaves a write time to commit or abort within 2 s.
const maxDeferDuration = 700 * time.Millisecond

// maxBlockDuration replaces it once a request that needs no stale strip waits behind one that does.
const maxBlockDuration = 50 * time.Millisecond

// maxJoinDuration is how long after a change of owner each write to a joined strip may wait so. The neighbours may
// still be compiling the topology that added the tile.
const maxJoinDuration = 10 * time.Second

type staleStrips struct {
	joinDeadline time.Duration
	staleCount   int
	// deferredWrites lists, in order, the requests that met a stale strip, and the later ones that share a producer or a
	// strip with a deferred one. deferTimer is armed while requests may be deferred. The server bounds their memory.
	deferredWrites    []*WriteRequest
	deferredProducers map[string]bool
	deferredStrips    map[*topology.LocalStrip]bool
	deferTimer        timer.Timer
}

func (t *ownedTile) markStaleStrips() {
	for index, strip := range t.section.Strips {
		if !t.hasSynchronized(strip.LocalStrip) {
			t.strips[index].isStale = true
			t.staleCount++
		}
		if t.isAwaitingJoin(strip.LocalStrip) {
			t.joinDeadline = t.host.Clock.Now + maxJoinDuration
		}
	}
	t.host.Clock.Init(&t.deferTimer, t.releaseWrites)
	t.deferTimer.SetAfter(maxDeferDuration)
}

// isAwaitingJoin reports that the tile's join of strip does not permit writes yet.
func (t *ownedTile) isAwaitingJoin(strip *topology.LocalStrip) bool {
	return t.purger.NeedsCutoff(t.section.Strips[strip.Index]) || t.isRejoining(strip)
}

// hasSynchronized reports that the tile has the cells of each neighbour towards which strip is open.
func (t *ownedTile) hasSynchronized(strip *topology.LocalStrip) bool {
	return !slices.ContainsFunc(strip.Overlaps, func(overlap *topology.LocalOverlap) bool { return t.mayLackCells(strip, overlap) })
}

// mayLackCells reports that an earlier owner may have shown cells of strip which only the neighbour of overlap has now.
func (t *ownedTile) mayLackCells(strip *topology.LocalStrip, overlap *topology.LocalOverlap) bool {
	return t.isMarkedOpen(strip, overlap) && !t.endpoints.Endpoints[overlap.Index].IsSynchronized()
}

// HandleSynchronized implements agreement.Owner.
func (t *ownedTile) HandleSynchronized(overlap *topology.LocalOverlap) {
	for _, strip := range overlap.Strips {
		if tree := t.purger.FindTree(strip.Index); tree != nil {
			tree.Poll()
		}
		if logging := &t.strips[strip.Index]; logging.isStale && t.hasSynchronized(strip) {
			logging.isStale = false
			t.staleCount--
		}
	}
	if len(t.openNeighbours) > 0 {
		t.updateSuspensions()
	}
	t.releaseWrites()
}

func (t *ownedTile) findStaleStrip(request *WriteRequest) *topology.LocalStrip {
	for index := 0; (t.staleCount > 0 || t.joinDeadline != 0) && index < len(request.Writes); index++ {
		if strip := request.Writes[index].Strip; t.strips[strip.Index].isStale || t.isAwaitingJoin(strip) {
			return strip
		}
	}
	return nil
}

func (t *ownedTile) admitWrite(request *WriteRequest) {
	if !t.deferTimer.IsArmed() && t.host.Clock.Now < t.joinDeadline {
		if strip := t.findStaleStrip(request); strip != nil && t.isAwaitingJoin(strip) {
			t.deferTimer.SetAfter(maxDeferDuration)
		}
	}
	// A tile that is no longer writable refuses its deferred requests first, so that request does not wait behind them (P5).
	if len(t.deferredWrites) > 0 && !t.waitsForStrip(t.deferredWrites[0]) {
		t.releaseWrites()
	}
	t.deferOrWrite(request)
}

func (t *ownedTile) deferOrWrite(request *WriteRequest) {
	switch {
	case t.waitsForStrip(request):
	case t.followsDeferredWrite(request):
		t.deferTimer.SetNoLaterThan(t.host.Clock.Now + maxBlockDuration)
	default:
		t.write(request)
		return
	}
	if t.deferredWrites = append(t.deferredWrites, request); len(t.deferredWrites) == 1 {
		t.deferredProducers, t.deferredStrips = map[string]bool{}, map[*topology.LocalStrip]bool{}
	}
	t.deferredProducers[request.Producer] = request.Producer != ""
	for index := range request.Writes {
		t.deferredStrips[request.Writes[index].Strip] = true
	}
}

func (t *ownedTile) followsDeferredWrite(request *WriteRequest) bool {
	return len(t.deferredWrites) > 0 && (t.deferredProducers[request.Producer] || slices.ContainsFunc(request.Writes, func(write Write) bool { return t.deferredStrips[write.Strip] }))
}

func (t *ownedTile) waitsForStrip(request *WriteRequest) bool {
	return t.deferTimer.IsArmed() && t.findStaleStrip(request) != nil && t.CheckWritable() == nil
}

func (t *ownedTile) releaseWrites() {
	requests := t.deferredWrites
	t.deferredWrites, t.deferredProducers, t.deferredStrips = nil, nil, nil
	for _, request := range requests {
		t.deferOrWrite(request)
	}
}
