package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// maxReadsInFlight bounds the goroutines of one kind of read: a second of the city's overlap reads.
// At the limit the pacer waits, and the wait is part of the latency of the later reads. A read that has waited for
// maxReadDelay fails unsent, so that a run ends soon after its load however slow the cluster is.
const (
	maxReadsInFlight = 10_000
	maxReadDelay     = 5 * time.Second
)

var errReadNotSent = fmt.Errorf("not sent within %v, because %d earlier reads were unanswered", maxReadDelay, maxReadsInFlight)

// sendUnlessLate returns the result of send, or errReadNotSent.
func sendUnlessLate[Response any](delay time.Duration, send func() (*Response, error)) (*Response, error) {
	if delay > maxReadDelay {
		return nil, errReadNotSent
	}
	return send()
}

// sendReads paces reads at rate. drawRead chooses one, and returns the function that performs it.
func (r *run) sendReads(ctx context.Context, stream uint64, rate float64, drawRead func(*rand.Rand) func(scheduledAt time.Duration)) {
	if rate == 0 {
		return
	}
	var group sync.WaitGroup
	// Workers are reused because growing the stack of a new goroutine is a large part of a call's cost.
	idleWorkers, workerCount := make(chan func()), 0
	random := r.newRandom(stream, 0)
	r.paceArrivals(ctx, random, rate, func(scheduledAt time.Duration) {
		read := drawRead(random)
		task := func() { read(scheduledAt) }
		select {
		case idleWorkers <- task:
			return
		default:
		}
		if workerCount < maxReadsInFlight {
			workerCount++
			group.Go(func() {
				task()
				for next := range idleWorkers {
					next()
				}
			})
			return
		}
		idleWorkers <- task
	}, func() {})
	close(idleWorkers)
	group.Wait()
}

// finishRead returns the latency of a read that has just returned err.
func (r *run) finishRead(scheduledAt time.Duration, reader *tile, err error) time.Duration {
	if err != nil {
		r.errors.addf("read at tile %q: %v", reader.name, err)
		return never
	}
	return r.readClock() - scheduledAt
}

func (p *plan) drawReadSide(random *rand.Rand) side {
	return side{p.readOverlaps[p.overlapSampler.drawIndex(random)], random.IntN(2)}
}

func (r *run) sendOverlapReads(ctx context.Context) {
	r.sendReads(ctx, streamOverlapReads, r.overlapSampler.getTotal(), func(random *rand.Rand) func(time.Duration) {
		read := r.drawReadSide(random)
		return func(scheduledAt time.Duration) {
			if !r.isIdle(read.overlap, scheduledAt) {
				r.readOverlap(ctx, read, scheduledAt)
			}
		}
	})
}

func (r *run) readOverlap(ctx context.Context, read side, scheduledAt time.Duration) {
	request := &sheafv1.ReadOverlapRequest{Tile: read.getTile().name, Overlap: read.overlap.name}
	response, err := sendUnlessLate(r.readClock()-scheduledAt, func() (*sheafv1.ReadOverlapResponse, error) {
		return r.gateways.getClient(read.getTile()).ReadOverlap(ctx, request)
	})
	latency, isAgreed := r.finishRead(scheduledAt, read.getTile(), err), response.GetStatus() == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	r.checkCells(read.getTile(), response.GetCells(), isAgreed)
	second, isMeasured := r.getSecond(scheduledAt)
	if !isMeasured {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Latencies[OverlapRead].Record(latency)
	r.result.Timeline[second].OverlapReads.record(isAgreed)
	r.result.Reads.Overlap.record(isAgreed)
	if !isAgreed {
		r.result.Reads.Unsettled.record(read, response)
	}
	if read.overlap.isBetweenSites() {
		r.result.Latencies[OverlapReadBetweenSites].Record(latency)
	}
	if slices.Contains(r.busiestOverlaps, read.overlap) {
		r.result.Reads.BusiestOverlap.record(isAgreed)
	}
	if r.pauses != nil && r.pauses.areRunning(scheduledAt, latency, read.overlap.tiles[:]...) {
		r.result.Reads.Running.record(isAgreed)
	}
}

func (r *run) sendTileReads(ctx context.Context) {
	r.sendReads(ctx, streamTileReads, r.tileReadRate, func(random *rand.Rand) func(time.Duration) {
		read := r.tiles[random.IntN(len(r.tiles))]
		return func(scheduledAt time.Duration) { r.readTile(ctx, read, scheduledAt) }
	})
}

func (r *run) readTile(ctx context.Context, read *tile, scheduledAt time.Duration) {
	response, err := sendUnlessLate(r.readClock()-scheduledAt, func() (*sheafv1.ReadTileResponse, error) {
		return r.gateways.getClient(read).ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: read.name})
	})
	latency := r.finishRead(scheduledAt, read, err)
	isAgreed := err == nil && !slices.ContainsFunc(response.Overlaps, func(state *sheafv1.OverlapState) bool {
		return state.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	})
	r.checkCells(read, response.GetCells(), isAgreed)
	if _, isMeasured := r.getSecond(scheduledAt); isMeasured {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.Latencies[TileRead].Record(latency)
		r.result.Reads.Tile.record(isAgreed)
	}
}
