package server

// The owner of a tile forwards a claim to the owner of the strip's deciding tile, whether or not the caller permits
// forwarding, since no node could answer for the called tile otherwise:
//
//	client -> B's owner      Write(tile B)
//	B's owner -> A's owner   ForwardWrites()                          if A is silent, the claim is refused without being sent
//	B's owner -> A's owner   ForwardWrites(tile B, deciding_tile A)
//	A -> B                   the cell, over the overlaps              B waits briefly for it, and then answers
//
// A sets no further deciding_tile, so a claim cannot loop while the tiles' topologies differ.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// maxClaimDeliveryTime bounds the wait for a granted claim to reach the called tile, so that a read or a check there finds it.
// It covers the five hops of a broadcast between sites. The grant stands either way.
const maxClaimDeliveryTime = 250 * time.Millisecond

// forwardClaim reports whether err names a deciding tile, whose queue then has the write. It runs in the event loop.
func (w *pendingWrite) forwardClaim(err error) bool {
	table := w.pipeline.server.owners
	refusal, _ := errors.AsType[*node.Error](err)
	if refusal == nil || refusal.Decider == 0 {
		return false
	}
	route := table.Topology().GetRoute(refusal.Decider)
	if route == nil {
		return false // The tile is about to get another definition, and the refusal causes a retry.
	}
	w.Owner, w.Data = table.GetOwnOwnership(w.tile), codec.AppendDecidingTile(w.Data, route.Tile)
	w.pipeline.mutex.Lock() // expireWrites reads w.tile.
	w.tile = table.Get(route)
	w.pipeline.mutex.Unlock()
	return w.pipeline.claims.enqueue(w, true)
}

// forwardClaims finishes each write of batch.
func (r *writeRelay) forwardClaims(decider *owners.Tile, batch []*pendingWrite) {
	s := r.pipeline.server
	forwarder := forward.Call{Forwarder: s.forwarder, Tile: decider, Authorization: r.pipeline.authorization}
	forwarded, calledOwners := make([]*forward.Write, len(batch)), make([]node.Ownership, len(batch))
	for index, write := range batch {
		forwarded[index], calledOwners[index] = &write.Write, write.Owner
	}
	if err := forwarder.CheckOwnerAnswers(r.ctx); err != nil {
		for _, write := range batch {
			write.RecordFailure(err)
		}
	} else {
		// The deciding tile may be on this node. A multiplexed connection has no call in its context, which the handler needs.
		ctx := context.WithValue(r.ctx, callContextKey{}, &call{authorization: r.pipeline.authorization})
		_ = forwarder.Write(ctx, forwarded, s.runRelayedWrites) // Each write has its error.
	}
	ctx, cancel := context.WithTimeout(r.ctx, min(maxClaimDeliveryTime, batch[0].Deadline-s.backend.Now()))
	defer cancel()
	for index, write := range batch {
		write.Owner = calledOwners[index]
		if write.Err == nil {
			s.waitForClaim(ctx, write)
		}
		write.MapErrors(func(err error) error { return markForwardedClaim(decider, err) })
		write.finish(write.Err)
	}
}

// markForwardedClaim makes a failure at the deciding tile one that the client can take for that of its own request.
func markForwardedClaim(decider *owners.Tile, err error) error {
	code, isRefused := codec.ClassifyError(err)
	marked := node.Error{Code: node.Code(code), IsRefused: isRefused, IsForwardedClaim: true}
	marked.Message = fmt.Sprintf("deciding tile %q: %v", decider.Name, err)
	if failure, isNodeError := errors.AsType[*node.Error](err); isNodeError {
		marked.Expiry = failure.Expiry
	}
	// The called tile has the names, so the two tiles' topologies differ.
	if forward.IsNotOwner(err) || marked.Code == node.CodeNotFound {
		marked.Code = node.CodeUnavailable
	}
	return &marked
}

// waitForClaim returns once the called tile holds the writes of a committed claim, or ctx has ended.
func (s *Server) waitForClaim(ctx context.Context, write *pendingWrite) {
	var response sheafv1.WriteResponse
	if proto.Unmarshal(write.Response, &response) != nil || len(response.Results) != len(write.request.Writes) {
		return
	}
	timestamps := map[node.Key]uint64{}
	read := node.ReadTileRequest{Tile: write.request.Tile, IsLocal: true, Timeout: maxClaimDeliveryTime}
	for index, result := range response.Results {
		if key := write.request.Writes[index].Key; result.Version != nil {
			timestamps[key], read.Keys = result.Version.Timestamp, append(read.Keys, key)
		}
	}
	isOutdated := func(content node.Cell) bool {
		return content.Register.Summarize().MaxTimestamp < timestamps[content.Key]
	}
	for delay := time.Millisecond; len(read.Keys) > 0; delay *= 2 {
		result, err := callNode(ctx, s, func(n *node.Node, done func(node.TileResult, error)) {
			request := read
			request.Done = done
			n.ReadTile(&request)
		})
		if err != nil || !slices.ContainsFunc(result.Cells, isOutdated) || wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}
