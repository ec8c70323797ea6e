package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// writeRelay forwards the requests of one writePipeline that this node cannot commit.
//
// Each such tile has a queue and a goroutine, with one batch in flight. While a tile has a queue, all of its
// requests join it. After the first request, only the event loop chooses between the queue and the node, so the
// requests of one tile keep their order through any change of owner.
type writeRelay struct {
	pipeline *writePipeline
	// ctx is that of the pipeline's call.
	ctx context.Context
	// isForClaims makes the queues those of deciding tiles; see claim_relay.go.
	isForClaims bool
	// queueCount is len(queues), which spares the requests for this node's own tiles the mutex.
	queueCount atomic.Int32

	mutex  sync.Mutex
	queues map[*owners.Tile][]*pendingWrite
}

// divert queues write, and reports so, unless it should go to this node.
func (r *writeRelay) divert(write *pendingWrite) bool {
	table, tile, definition := r.pipeline.server.owners, write.tile, write.request.Tile
	isLocal := definition != nil && definition == tile.Definition.Load() && table.IsSelfNode(table.SelectTarget(tile, tile.View.Load()))
	return (!isLocal || r.queueCount.Load() > 0) && r.enqueue(write, !isLocal)
}

// enqueue adds write to the queue of its tile, and reports whether there is one.
func (r *writeRelay) enqueue(write *pendingWrite, createsQueue bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue, exists := r.queues[write.tile]
	if !exists {
		if !createsQueue {
			return false
		}
		if err := r.pipeline.server.limits.forwardedTiles.Reserve(1); err != nil {
			write.finish(err)
			return true
		}
		if r.queues == nil {
			r.queues = map[*owners.Tile][]*pendingWrite{}
		}
		r.queueCount.Add(1)
		go r.forwardQueue(write.tile)
	}
	r.queues[write.tile] = append(queue, write)
	return true
}

// takeWrites removes the first batch of the tile's queue, or with takesAll the whole queue. The queue ceases
// to exist if it was empty or takesAll is set.
func (r *writeRelay) takeWrites(tile *owners.Tile, takesAll bool) []*pendingWrite {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[tile]
	// A deposed owner fails its pending writes after it has refused later ones.
	slices.SortFunc(queue, func(a, b *pendingWrite) int { return cmp.Compare(a.ordinal, b.ordinal) })
	if takesAll || len(queue) == 0 {
		delete(r.queues, tile)
		r.queueCount.Add(-1)
		r.pipeline.server.limits.forwardedTiles.Release(1)
		return queue
	}
	count, _ := measureBatch(queue[:min(len(queue), forward.MaxBatchCount)], forward.MaxBatchBytes, func(write **pendingWrite) int { return len((*write).Data) })
	r.queues[tile] = queue[count:]
	return queue[:count]
}

// forwardQueue returns when the tile's queue has ceased to exist.
func (r *writeRelay) forwardQueue(tile *owners.Tile) {
	s := r.pipeline.server
	for {
		batch := r.takeWrites(tile, false)
		if len(batch) == 0 {
			return
		}
		if r.isForClaims {
			r.forwardClaims(tile, batch)
			continue
		}
		forwarded := make([]*forward.Write, len(batch))
		for index, write := range batch {
			forwarded[index] = &write.Write
		}
		err := s.newForwardCall(r.ctx, tile).Write(r.ctx, forwarded, s.runRelayedWrites)
		isOwner := slices.ContainsFunc(batch, func(write *pendingWrite) bool { return s.owners.IsSelfNode(write.Owner.Node) })
		for _, write := range batch {
			write.finish(forward.HideRedirection(tile, write.Err))
		}
		switch {
		case err != nil:
			refusal := &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: fmt.Sprintf("an earlier request of this stream failed: %v", err)}
			for _, write := range r.takeWrites(tile, true) {
				write.finish(refusal)
			}
			return
		case isOwner:
			s.backend.Submit(func(n *node.Node) { r.pipeline.startWrites(n, r.takeWrites(tile, true)) })
			return
		}
	}
}
