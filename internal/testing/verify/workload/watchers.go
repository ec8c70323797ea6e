package workload

import (
	"context"
	"math/rand/v2"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

const (
	// meanWatchDuration makes watchers reconnect, so that snapshots are checked throughout a run.
	meanWatchDuration = 15 * time.Second
	// slowWatcherDelay after each response makes a backlog, which the node must coalesce.
	slowWatcherDelay = 100 * time.Millisecond
	// minBlockedDuration tells a Receive that waited for the node from one that decoded a buffered response.
	minBlockedDuration = time.Millisecond
)

func (w *Workload) newWatchRequest(target *target) *sheafv1.WatchRequest {
	request := &sheafv1.WatchRequest{Tile: target.Name, HeartbeatIntervalMs: uint32(w.options.HeartbeatInterval.Milliseconds())}
	for _, overlap := range target.overlaps {
		request.Overlaps = append(request.Overlaps, overlap.Name)
	}
	return request
}

// runForRandomDuration cancels watch after meanWatchDuration on average. A timer, unlike a deadline, is not sent to the node.
func runForRandomDuration(ctx context.Context, random *rand.Rand, watch func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(time.Duration(random.Int64N(int64(2*meanWatchDuration))), cancel).Stop()
	watch(ctx)
}

func (w *Workload) runWatcher(ctx context.Context, random *rand.Rand, target *target, slow bool) {
	request := w.newWatchRequest(target)
	request.ResumeDigests = map[string]uint64{}
	for Sleep(ctx, failureDelay) {
		runForRandomDuration(ctx, random, func(ctx context.Context) {
			if random.IntN(4) == 0 {
				clear(request.GetResumeDigests())
			}
			request.ResumeWithChanges = !request.GetResumeWithChanges()
			w.recordWatch(ctx, w.chooseLiveRoute(random, target), request, slow)
		})
	}
}

// recordWatch records one stream until it ends, and updates the request's resume digests.
func (w *Workload) recordWatch(ctx context.Context, route route, request *sheafv1.WatchRequest, slow bool) {
	ctx, _, opening := route.newCall(ctx, history.KindWatchOpen)
	opening.Stream, opening.Request = w.streamCount.Add(1), request
	w.history.Append(opening)
	drainedAt := opening.Start
	newRecord := func(kind history.Kind) *history.Record {
		return &history.Record{Kind: kind, Node: opening.Node, NeverForward: opening.NeverForward, Stream: opening.Stream, Start: drainedAt}
	}
	ctx, body := trackStreamOrder(ctx)
	stream, err := route.grpc.Watch(ctx, request)
	if err == nil {
		defer stream.Close()
		for {
			calledAt := w.history.Now()
			received := stream.Receive()
			if now := w.history.Now(); !slow && now-calledAt >= minBlockedDuration {
				drainedAt = now
			}
			if !received {
				break
			}
			record := newRecord(history.KindWatchEvents)
			record.WrittenAfter, record.Response = body.writtenAfter, stream.Msg()
			w.history.Append(record)
			for _, event := range stream.Msg().GetEvents() {
				request.ResumeDigests[event.GetOverlap()] = event.GetDigest()
			}
			if slow {
				Sleep(ctx, slowWatcherDelay)
			}
		}
		err = stream.Err()
	}
	closing := newRecord(history.KindWatchClose)
	closing.Failure = describeError(err)
	w.history.Append(closing)
}
