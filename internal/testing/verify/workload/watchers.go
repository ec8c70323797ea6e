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

func (w *Workload) runWatcher(ctx context.Context, random *rand.Rand, target *target, slow bool) {
	request := &sheafv1.WatchRequest{Tile: target.Name, HeartbeatIntervalMs: uint32(w.options.HeartbeatInterval.Milliseconds())}
	for _, overlap := range target.overlaps {
		request.Overlaps = append(request.Overlaps, overlap.Name)
	}
	for Sleep(ctx, failureDelay) {
		// A timer, unlike a deadline, is not sent to the node.
		streamContext, cancel := context.WithCancel(ctx)
		timer := time.AfterFunc(time.Duration(random.Int64N(int64(2*meanWatchDuration))), cancel)
		w.recordWatch(streamContext, target.client, request, slow)
		timer.Stop()
		cancel()
	}
}

// recordWatch records one stream until it ends.
func (w *Workload) recordWatch(ctx context.Context, client *nodeClient, request *sheafv1.WatchRequest, slow bool) {
	id, drainedAt := w.streamCount.Add(1), w.history.Now()
	w.history.Append(&history.Record{Kind: history.KindWatchOpen, Node: client.name, Stream: id, Start: drainedAt, Request: request})
	ctx, body := trackStreamOrder(ctx)
	stream, err := client.grpc.Watch(ctx, request)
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
			w.history.Append(&history.Record{
				Kind: history.KindWatchEvents, Node: client.name, Stream: id, Start: drainedAt, WrittenAfter: body.writtenAfter, Response: stream.Msg(),
			})
			if slow {
				Sleep(ctx, slowWatcherDelay)
			}
		}
		err = stream.Err()
	}
	w.history.Append(&history.Record{Kind: history.KindWatchClose, Node: client.name, Stream: id, Start: drainedAt, Failure: describeError(err)})
}
