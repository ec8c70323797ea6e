package server

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

const (
	// An owner is suspected after this fraction of the failure timeout, or after maxSuspicionDelay. A wrong
	// suspicion costs a few datagrams.
	suspicionDivisor     = 6
	maxSuspicionDelay    = 25 * time.Millisecond
	defaultLocateTimeout = 100 * time.Millisecond
	// successorSearchInterval is about the duration of a failover.
	successorSearchInterval = 250 * time.Millisecond
)

// claimInterval sets lastTime to the node time, and reports so, unless it was set within minInterval.
func (s *Server) claimInterval(lastTime *atomic.Int64, minInterval time.Duration) bool {
	now, previous := s.backend.Now(), lastTime.Load()
	return (previous == 0 || now-time.Duration(previous) >= minInterval) && lastTime.CompareAndSwap(previous, int64(now))
}

// findSuccessor follows a failure of the call of ctx. If this node takes itself for the tile's owner, it asks the other
// replicas in the background, at their client ports: a node whose peer datagrams are lost learns of no election otherwise.
func (s *Server) findSuccessor(ctx context.Context, tile *tileOwner) {
	if !s.owners.isSelfNode(s.owners.selectTarget(tile, tile.view.Load())) || !s.claimInterval(&tile.searchedAt, successorSearchInterval) {
		return
	}
	for _, replica := range tile.route.Load().Replicas {
		if s.owners.isSelfNode(replica) || s.limits.forwardedCalls.reserve(1) != nil {
			continue
		}
		attempt := s.newRemoteAttempt(ctx, tile, replica)
		go func() {
			defer s.limits.forwardedCalls.release(1)
			ctx, cancel := context.WithTimeout(s.lifetime, minOwnerTimeout)
			defer cancel()
			response, err := s.forwardClients.locateTile.CallUnary(attempt.Attach(ctx), connect.NewRequest(&sheafv1.LocateTileRequest{Tile: tile.name}))
			if err == nil {
				s.owners.learnAddress(tile, response.Msg.Owner.GetClientAddress(), response.Msg.Owner.GetEpoch())
			}
		}()
	}
}

// suspectOwner asks the tile's replicas to check its owner, unless that was done within minInterval.
func (s *Server) suspectOwner(tile *tileOwner, minInterval time.Duration) {
	if s.claimInterval(&tile.suspectedAt, minInterval) && s.limits.nodeCalls.reserve(1) == nil {
		s.backend.Submit(func(n *node.Node) {
			s.limits.nodeCalls.release(1)
			n.SuspectOwner(tile.route.Load())
		})
	}
}

// waitForChange suspects the owner until view is replaced, which it reports, or until timeout or the end of ctx.
func (s *Server) waitForChange(ctx context.Context, tile *tileOwner, view *ownerView, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); ; {
		select {
		case <-view.isReplaced:
			return true
		default:
		}
		s.suspectOwner(tile, s.suspicionDelay)
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return false
		}
		select {
		case <-view.isReplaced:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(min(remaining, s.suspicionDelay)):
		}
	}
}

func (s *Server) handleLocateTile(ctx context.Context, request *sheafv1.LocateTileRequest) (*sheafv1.LocateTileResponse, error) {
	tile, err := s.owners.resolveTile(request.Tile)
	if err != nil {
		return nil, err
	}
	timeout, err := codec.ResolveTimeout(request.TimeoutMs, defaultLocateTimeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	for deadline := time.Now().Add(timeout); ; {
		view := tile.view.Load()
		if view.Node != nil && view.Epoch > request.SuspectedEpoch || !s.waitForChange(ctx, tile, view, time.Until(deadline)) {
			response := &sheafv1.LocateTileResponse{Owner: convertOwner(tile.name, view.Ownership)}
			if route := tile.route.Load(); route.Revision > 0 {
				response.Route = convertPlacement(route)
			}
			response.Generation = s.owners.getTopology().Generation
			return response, nil
		}
	}
}

func (s *Server) handleWatchOwners(ctx context.Context, _ *sheafv1.WatchOwnersRequest, stream *connect.ServerStream[sheafv1.WatchOwnersResponse]) error {
	return s.watchOwners(ctx, stream.Send)
}

// watchOwners sends the tiles that this node owns and the placements of those that it hosts, and then their
// changes, until it fails.
func (s *Server) watchOwners(ctx context.Context, send func(*sheafv1.WatchOwnersResponse) error) error {
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	type sentState struct{ epoch, revision uint64 }
	sentStates, sentGeneration := map[*tileOwner]sentState{}, uint64(0)
	for isFirst := true; ; isFirst = false {
		hasUpdate, snapshot := s.owners.getUpdateSignal(), s.owners.snapshot.Load()
		response := &sheafv1.WatchOwnersResponse{Generation: snapshot.Generation}
		for _, tile := range snapshot.hosted {
			if _, isListed := sentStates[tile]; !isListed {
				sentStates[tile] = sentState{}
			}
		}
		for tile, sent := range sentStates {
			route, owner := tile.route.Load(), tile.view.Load().Ownership
			if route.Revision != sent.revision {
				sent.revision, response.Routes = route.Revision, append(response.Routes, convertPlacement(route))
			}
			if !s.owners.isSelf(owner) {
				sent.epoch = 0
			} else if owner.Epoch != sent.epoch {
				sent.epoch, response.Owners = owner.Epoch, append(response.Owners, convertOwner(tile.name, owner))
			}
			if sentStates[tile] = sent; snapshot.hosted[route.ID] == nil {
				delete(sentStates, tile)
			}
		}
		if isFirst || len(response.Owners)+len(response.Routes) > 0 || sentGeneration != snapshot.Generation {
			if err := send(response); err != nil {
				return err
			}
		}
		sentGeneration = snapshot.Generation
		select {
		case <-hasUpdate:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *Server) handleDeclareLost(ctx context.Context, request *sheafv1.DeclareLostRequest) (*sheafv1.DeclareLostResponse, error) {
	local := s.owners.getTopology()
	if !slices.ContainsFunc(local.Nodes, func(peer *topology.Peer) bool { return peer.Machine == request.Machine }) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown machine %.80q", request.Machine))
	}
	if request.Machine == local.Self.Machine {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("machine %q is not lost: it runs the called node %q", request.Machine, local.Self.Name))
	}
	tileCount, err := queryNode(ctx, s, func(n *node.Node) int { return n.DeclareLost(request.Machine) })
	if err != nil {
		return nil, err
	}
	return &sheafv1.DeclareLostResponse{TileCount: uint32(tileCount)}, nil
}
