package node

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A write must supersede everything that its tile has shown for the key. On a strip that the log marks as
// open, an earlier owner may have shown cells that only the neighbour's log has. Such a strip is stale until
// the new owner has synchronized with that neighbour, which takes a few round trips. So is a strip that the tile
// has joined, until it has inherited a cutoff; see package purge.

// maxHoldDuration is how long after a change of owner writes wait for stale strips, instead of being refused.
// It outlasts a failover of the neighbour, and leaves a write time to commit or abort within 2 s.
const maxHoldDuration = 700 * time.Millisecond

// maxBlockDuration replaces it once a request that needs no stale strip waits behind one that does.
const maxBlockDuration = 50 * time.Millisecond

// maxJoinDuration is how long after a change of owner each write to a joined strip may wait so. The neighbours may
// still be compiling the topology that added the tile.
const maxJoinDuration = 10 * time.Second

type staleStrips struct {
	joinDeadline time.Duration
	staleCount   int
	// heldWrites lists, in order, the requests that met a stale strip, and the later ones that share a producer or a
	// strip with a held one. holdTimer is armed while requests may be held. The server bounds their memory.
	heldWrites    []*WriteRequest
	heldProducers map[string]bool
	heldStrips    map[*topology.LocalStrip]bool
	holdTimer     timer.Timer
}

func (t *ownedTile) markStaleStrips() {
	for index, strip := range t.section.Strips {
		if !t.hasSynchronized(strip.LocalStrip) {
			t.strips[index].isStale = true
			t.staleCount++
		}
		if t.purger.NeedsCutoff(strip) {
			t.joinDeadline = t.node.clock.Now + maxJoinDuration
		}
	}
	t.node.clock.Init(&t.holdTimer, t.releaseWrites)
	t.holdTimer.SetAfter(maxHoldDuration)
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
		if strip := request.Writes[index].Strip; t.strips[strip.Index].isStale || t.purger.NeedsCutoff(t.section.Strips[strip.Index]) {
			return strip
		}
	}
	return nil
}

func (t *ownedTile) admitWrite(request *WriteRequest) {
	if !t.holdTimer.IsArmed() && t.node.clock.Now < t.joinDeadline {
		if strip := t.findStaleStrip(request); strip != nil && t.purger.NeedsCutoff(t.section.Strips[strip.Index]) {
			t.holdTimer.SetAfter(maxHoldDuration)
		}
	}
	// A tile that is no longer writable refuses its held requests first, so that request does not wait behind them (P5).
	if len(t.heldWrites) > 0 && !t.waitsForStrip(t.heldWrites[0]) {
		t.releaseWrites()
	}
	t.holdOrWrite(request)
}

func (t *ownedTile) holdOrWrite(request *WriteRequest) {
	switch {
	case t.waitsForStrip(request):
	case t.followsHeldWrite(request):
		t.holdTimer.SetNoLaterThan(t.node.clock.Now + maxBlockDuration)
	default:
		t.write(request)
		return
	}
	if t.heldWrites = append(t.heldWrites, request); len(t.heldWrites) == 1 {
		t.heldProducers, t.heldStrips = map[string]bool{}, map[*topology.LocalStrip]bool{}
	}
	t.heldProducers[request.Producer] = request.Producer != ""
	for index := range request.Writes {
		t.heldStrips[request.Writes[index].Strip] = true
	}
}

func (t *ownedTile) followsHeldWrite(request *WriteRequest) bool {
	return len(t.heldWrites) > 0 && (t.heldProducers[request.Producer] || slices.ContainsFunc(request.Writes, func(write Write) bool { return t.heldStrips[write.Strip] }))
}

func (t *ownedTile) waitsForStrip(request *WriteRequest) bool {
	return t.holdTimer.IsArmed() && t.findStaleStrip(request) != nil && t.CheckWritable() == nil
}

func (t *ownedTile) releaseWrites() {
	requests := t.heldWrites
	t.heldWrites, t.heldProducers, t.heldStrips = nil, nil, nil
	for _, request := range requests {
		t.holdOrWrite(request)
	}
}
