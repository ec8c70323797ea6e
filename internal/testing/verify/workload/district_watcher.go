package workload

import (
	"context"
	"math/rand/v2"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// maxDistrictTileCount bounds the cost of judging a district's events.
const maxDistrictTileCount = 8

// runDistrictWatcher watches random connected tiles, and most of their strips, through a random node.
func (w *Workload) runDistrictWatcher(ctx context.Context) {
	// A generator from newRandom would change the other clients' choices for a seed.
	random := rand.New(rand.NewPCG(^w.header.Seed, 1))
	for !w.header.IsUnfinalized && Sleep(ctx, failureDelay) {
		request := &sheafv1.WatchRequest{HeartbeatIntervalMs: uint32(w.options.HeartbeatInterval.Milliseconds())}
		current := w.targets[Choose(random, w.tiles)]
		for range maxDistrictTileCount {
			request.Tiles = append(request.Tiles, current.Name)
			for _, strip := range current.strips {
				if len(request.Strips) == 0 || random.IntN(4) > 0 {
					request.Strips = append(request.Strips, strip.Name)
				}
			}
			if len(current.overlaps) > 0 {
				current = w.targets[Choose(random, current.overlaps).FindNeighbour(current.Tile)]
			}
		}
		if len(request.Strips) > 0 {
			runForRandomDuration(ctx, random, func(ctx context.Context) {
				w.recordDistrictWatch(ctx, route{nodeClient: w.chooseLiveNode(random)}, request)
			})
		}
	}
}

func (w *Workload) recordDistrictWatch(ctx context.Context, route route, request *sheafv1.WatchRequest) {
	ctx, _, opening := route.newCall(ctx, history.KindWatchOpen)
	opening.Stream, opening.Request = w.streamCount.Add(1), request
	w.history.Append(opening)
	stream, err := route.grpc.Watch(ctx, request)
	if err == nil {
		defer stream.Close()
		for stream.Receive() {
			w.history.Append(&history.Record{
				Kind: history.KindWatchEvents, Node: opening.Node, Stream: opening.Stream, Start: opening.Start, Response: stream.Msg(),
			})
		}
		err = stream.Err()
	}
	w.history.Append(&history.Record{
		Kind: history.KindWatchClose, Node: opening.Node, Stream: opening.Stream, Start: w.history.Now(), Failure: describeError(err),
	})
}
