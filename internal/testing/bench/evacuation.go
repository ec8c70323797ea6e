package bench

import (
	"context"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// The other replicas of a failed node's tiles report which of them they have taken. Polling them instead cost each successor
// about 20 ms of CPU time in the failover that it timed (journal/decisions/takeover-cost.md).

// ownerWatchRetryDelay applies after a replica has ended its stream.
const ownerWatchRetryDelay = 100 * time.Millisecond

// evacuationWatch follows the tiles of one failed node.
type evacuationWatch struct {
	*run
	fault Fault
	// cancel ends all streams, which group waits for.
	cancel context.CancelFunc
	group  sync.WaitGroup

	stateMutex sync.Mutex
	// remainingTiles holds those that no node outside the fault has reported as its own.
	remainingTiles map[string]bool
	isWatched      map[*node]bool
}

// timeEvacuation records when each of the node's tiles has an owner that the fault does not affect.
func (r *run) timeEvacuation(ctx context.Context, faultIndex int, failed *node, getRouting func() (*sheafv1.GetTopologyResponse, error)) {
	f, evacuation := r.Faults[faultIndex], never
	ctx, cancel := context.WithDeadline(ctx, r.startAt.Add(r.Warmup+f.End))
	defer cancel()
	routing, err := getRouting()
	w := &evacuationWatch{run: r, fault: f, remainingTiles: map[string]bool{}, isWatched: map[*node]bool{}}
	for _, route := range routing.GetTiles() {
		if route.GetNode() == failed.name {
			w.remainingTiles[route.GetName()] = true
		}
	}
	_ = sleepUntil(ctx, r.startAt.Add(r.getWindowStart(f))) // A cancellation also ends the streams.
	var streamContext context.Context
	streamContext, w.cancel = context.WithCancel(ctx)
	w.applyUpdate(streamContext, &sheafv1.WatchOwnersResponse{Routes: routing.GetTiles()})
	w.group.Wait()
	_ = sleepUntil(ctx, r.startAt.Add(r.Warmup+f.Start))
	if err == nil && len(w.remainingTiles) == 0 {
		evacuation = r.readClock() - r.Warmup - f.Start
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Faults[faultIndex].merge(FaultResult{Evacuation: evacuation})
}

// applyUpdate also watches the further replicas that update names for the remaining tiles.
func (w *evacuationWatch) applyUpdate(ctx context.Context, update *sheafv1.WatchOwnersResponse) {
	w.stateMutex.Lock()
	defer w.stateMutex.Unlock()
	for _, owner := range update.GetOwners() {
		delete(w.remainingTiles, owner.GetTile())
	}
	if len(w.remainingTiles) == 0 {
		w.cancel()
	}
	for _, route := range update.GetRoutes() {
		for _, name := range route.GetReplicas() {
			replica := w.model.nodesByName[name]
			if w.remainingTiles[route.GetName()] && replica != nil && !w.fault.affects(replica) && !w.isWatched[replica] {
				w.isWatched[replica] = true
				w.group.Go(func() { w.watchReplica(ctx, replica) })
			}
		}
	}
}

func (w *evacuationWatch) watchReplica(ctx context.Context, replica *node) {
	for ctx.Err() == nil {
		if stream, err := w.store.Service(replica.address).WatchOwners(ctx, &sheafv1.WatchOwnersRequest{}); err == nil {
			for stream.Receive() {
				w.applyUpdate(ctx, stream.Msg())
			}
			_ = stream.Close() // The next stream repeats what this one may have missed.
		}
		_ = wait.Sleep(ctx, ownerWatchRetryDelay) // The loop checks the context.
	}
}
