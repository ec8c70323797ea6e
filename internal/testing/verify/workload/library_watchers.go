package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

const (
	// A slow handler blocks for handlerBlockDuration in handlerBlockShare of its calls, which makes the queued events stale.
	handlerBlockDuration = time.Second
	handlerBlockShare    = 0.005
)

func (w *Workload) startLibraryWatchers(ctx context.Context, group *sync.WaitGroup) {
	for index, blockShare := range []float64{0, handlerBlockShare} {
		// A generator from newRandom would change the other clients' choices for a seed.
		random := rand.New(rand.NewPCG(^w.header.Seed, ^uint64(index)))
		group.Go(func() {
			for Sleep(ctx, failureDelay) {
				if target := w.targets[Choose(random, w.tiles)]; len(target.overlaps) > 0 {
					runForRandomDuration(ctx, random, func(ctx context.Context) {
						w.recordLibraryWatch(ctx, w.newWatchRequest(target), func() bool { return random.Float64() < blockShare })
					})
				}
			}
		})
	}
}

// recordLibraryWatch is recordWatch for one call of the Go client's Watch, with all of its streams.
func (w *Workload) recordLibraryWatch(ctx context.Context, request *sheafv1.WatchRequest, shouldBlock func() bool) {
	stream, returnedAt := w.streamCount.Add(1), w.history.Now()
	appendRecord := func(record *history.Record) {
		record.Node, record.Stream, record.Start = history.LibraryNode, stream, returnedAt
		w.history.Append(record)
	}
	appendRecord(&history.Record{Kind: history.KindWatchOpen, Request: request})
	err := w.library.Watch(ctx, request, func(event *sheafv1.WatchEvent) error {
		appendRecord(&history.Record{Kind: history.KindWatchEvents, Response: &sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{event}}})
		if shouldBlock() {
			Sleep(ctx, handlerBlockDuration)
		}
		returnedAt = w.history.Now()
		return nil
	})
	appendRecord(&history.Record{Kind: history.KindWatchClose, Failure: describeError(err)})
}
