package server

import (
	"context"
	"fmt"
	"slices"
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
)

// suspectOwner asks the tile's replicas to check its owner, unless that was done within minInterval.
func (s *Server) suspectOwner(tile *tileOwner, minInterval time.Duration) {
	now, previous := s.backend.Now(), tile.suspectedAt.Load()
	isDue := previous == 0 || now-time.Duration(previous) >= minInterval
	if isDue && tile.suspectedAt.CompareAndSwap(previous, int64(now)) && s.limits.nodeCalls.reserve(1) == nil {
		s.backend.Submit(func(n *node.Node) {
			s.limits.nodeCalls.release(1)
			n.SuspectOwner(tile.route)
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
	route, err := codec.ResolveRoute(s.topology, request.Tile)
	if err != nil {
		return nil, err
	}
	timeout, err := codec.ResolveTimeout(request.TimeoutMs, defaultLocateTimeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	tile, deadline := s.owners.get(route), time.Now().Add(timeout)
	for {
		view := tile.view.Load()
		if view.Node != nil && view.Epoch > request.SuspectedEpoch || !s.waitForChange(ctx, tile, view, time.Until(deadline)) {
			return &sheafv1.LocateTileResponse{Owner: convertOwner(route, view.Ownership)}, nil
		}
	}
}

func (s *Server) handleWatchOwners(ctx context.Context, _ *sheafv1.WatchOwnersRequest, stream *connect.ServerStream[sheafv1.WatchOwnersResponse]) error {
	return s.watchOwners(ctx, stream.Send)
}

// watchOwners sends the tiles that this node owns, and then those that it gains, until it fails.
func (s *Server) watchOwners(ctx context.Context, send func(*sheafv1.WatchOwnersResponse) error) error {
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	sentEpochs := make([]uint64, len(s.owners.hosted))
	for isFirst := true; ; isFirst = false {
		hasGained, response := s.owners.getGainSignal(), new(sheafv1.WatchOwnersResponse)
		for index, tile := range s.owners.hosted {
			if owner := tile.view.Load().Ownership; s.owners.isSelf(owner) && owner.Epoch != sentEpochs[index] {
				sentEpochs[index], response.Owners = owner.Epoch, append(response.Owners, convertOwner(tile.route, owner))
			}
		}
		if isFirst || len(response.Owners) > 0 {
			if err := send(response); err != nil {
				return err
			}
		}
		select {
		case <-hasGained:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *Server) handleDeclareLost(ctx context.Context, request *sheafv1.DeclareLostRequest) (*sheafv1.DeclareLostResponse, error) {
	if !slices.ContainsFunc(s.topology.Nodes, func(peer *topology.Peer) bool { return peer.Machine == request.Machine }) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown machine %.80q", request.Machine))
	}
	if request.Machine == s.topology.Self.Machine {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("machine %q is not lost: it runs the called node %q", request.Machine, s.topology.Self.Name))
	}
	tileCount, err := queryNode(ctx, s, func(n *node.Node) int { return n.DeclareLost(request.Machine) })
	if err != nil {
		return nil, err
	}
	return &sheafv1.DeclareLostResponse{TileCount: uint32(tileCount)}, nil
}
