package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const defaultLocateTimeout = 100 * time.Millisecond

func (s *Server) reportSilence(tile *owners.Tile, priority directory.Priority) {
	if s.limits.nodeCalls.Reserve(1) == nil {
		s.backend.Submit(func(n *node.Node) {
			s.limits.nodeCalls.Release(1)
			n.LocateOwner(tile.Route.Load(), priority)
		})
	}
}

func (s *Server) handleLocateTile(ctx context.Context, request *sheafv1.LocateTileRequest) (*sheafv1.LocateTileResponse, error) {
	if info, exists := connect.CallInfoForHandlerContext(ctx); exists {
		if s.hasCurrentState.Load() {
			info.ResponseHeader().Set(forward.CurrentStateHeader, "true")
		}
		info.ResponseHeader().Set(forward.ClusterVersionHeader, strconv.Itoa(int(s.owners.Topology().ClusterVersion)))
	}
	return s.locateTile(ctx, getCall(ctx).request.Header, getCall(ctx).authorization, request)
}

// locateTile takes the headers of the call or of its connection.
func (s *Server) locateTile(
	ctx context.Context, header http.Header, authorization string, request *sheafv1.LocateTileRequest,
) (*sheafv1.LocateTileResponse, error) {
	local := s.owners.Topology()
	tile, err := s.owners.ResolveTile(request.Tile)
	if _, isNode := peer.ReadCluster(header); err != nil && !isNode {
		return nil, s.confirmNotFoundByMajority(ctx, local, authorization, request.Tile, err)
	} else if err != nil {
		// The caller may be collecting that majority.
		refusal := toConnectError(s.confirmNotFound(local, err))
		if refusal.Code() == connect.CodeNotFound {
			refusal.Meta().Set(forward.GenerationHeader, strconv.FormatUint(local.Generation, 10))
		}
		return nil, refusal
	}
	timeout, err := codec.ResolveTimeout(request.TimeoutMs, defaultLocateTimeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	for deadline := time.Now().Add(timeout); ; {
		view := tile.View.Load()
		if view.Node != nil && view.Epoch > request.SuspectedEpoch || !s.forwarder.WaitForChange(ctx, tile, view, time.Until(deadline)) {
			response := &sheafv1.LocateTileResponse{Owner: owners.Convert(tile.Name, view.Ownership)}
			if route := tile.Route.Load(); route.Revision > 0 {
				response.Route = convertPlacement(route)
			}
			response.Generation = s.owners.Topology().Generation
			return response, nil
		}
	}
}

func (s *Server) handleWatchOwners(ctx context.Context, request *sheafv1.WatchOwnersRequest, stream *connect.ServerStream[sheafv1.WatchOwnersResponse]) error {
	if err := getCall(ctx).reserveRequest(request); err != nil {
		return err
	}
	return s.watchOwners(ctx, func(update *ownerUpdate) error { return stream.Send(update.response) })
}

func (s *Server) handleDeclareLost(ctx context.Context, request *sheafv1.DeclareLostRequest) (*sheafv1.DeclareLostResponse, error) {
	local := s.owners.Topology()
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

// addOwner returns err, with the owner that this node knows if err refuses a tile that it does not own.
func (s *Server) addOwner(tile string, err error) error {
	if !forward.IsNotOwner(err) {
		return err
	}
	route, removalError := codec.ResolveRoute(s.owners.Topology(), tile)
	if removalError != nil {
		return removalError
	}
	return s.addRouteOwner(route, err)
}

// addRouteOwner is addOwner for any route, that of the cluster state included.
func (s *Server) addRouteOwner(route *topology.Route, err error) error {
	if !forward.IsNotOwner(err) {
		return err
	}
	refusal := &codec.NotOwnerError{Route: route, Owner: s.owners.GetOwnership(route), Detail: err.Error()}
	if s.owners.IsSelfNode(refusal.Owner.Node) {
		refusal.Owner.Node = nil
	}
	return refusal
}
