package server

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
)

// addSnapshotRoutes passes handle the procedures of sheaf.v1.SnapshotService.
func (s *Server) addSnapshotRoutes(handle func(string, callKind, http.Handler), options connect.HandlerOption) {
	path := sheafv1connect.SnapshotServiceReadSnapshotStateProcedure
	getStateRoute := func(local *topology.Local, _ *sheafv1.ReadSnapshotStateRequest) *topology.Route {
		if !local.ClusterVersion.Supports(version.Snapshots) {
			return nil // The controller may run the previous release.
		}
		return local.StateRoute
	}
	handle(path, unaryCall, newOwnerHandler(s, path, getStateRoute, s.readSnapshotState, options))
	path = sheafv1connect.SnapshotServiceReadLogProcedure
	getTileRoute := func(local *topology.Local, request *sheafv1.ReadLogRequest) *topology.Route {
		return local.GetRouteByName(request.Tile)
	}
	handle(path, unaryCall, newOwnerHandler(s, path, getTileRoute, s.readLog, options))
}

// newOwnerHandler returns the handler of an idempotent call, whose function run is called at the owner of the route. If getRoute
// returns nil, run is called at this node, which tells the reason.
func newOwnerHandler[Request, Response any](
	s *Server, procedure string, getRoute func(*topology.Local, *Request) *topology.Route,
	run func(context.Context, *Request) (*Response, error), options connect.HandlerOption,
) http.Handler {
	owner := forward.NewClient[Request, Response](s.peers, procedure)
	return connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, request *Request) (*Response, error) {
		ctx, cancel := s.withLifetime(ctx)
		defer cancel(nil)
		runLocally := func() (*Response, error) { return run(ctx, request) }
		route := getRoute(s.owners.Topology(), request)
		switch {
		case route == nil:
			return runLocally()
		case getCall(ctx).mayForward():
			return forward.RelayUnary(ctx, s.newForwardCall(ctx, s.owners.Get(route)), owner, request, runLocally)
		}
		response, err := runLocally()
		return response, s.addRouteOwner(route, err)
	}, options)
}

func (s *Server) readSnapshotState(ctx context.Context, _ *sheafv1.ReadSnapshotStateRequest) (*sheafv1.ReadSnapshotStateResponse, error) {
	state, err := callNode(ctx, s, (*node.Node).ReadSnapshotState)
	if err != nil {
		return nil, err
	}
	response := &sheafv1.ReadSnapshotStateResponse{ClusterState: state.OmitAccessData().AppendDelta(nil, 0)}
	return response, s.reserveResponse(ctx, len(response.ClusterState))
}

func (s *Server) readLog(ctx context.Context, message *sheafv1.ReadLogRequest) (*sheafv1.ReadLogResponse, error) {
	if err := getCall(ctx).reserveRequest(message); err != nil {
		return nil, err
	}
	page, err := callNode(ctx, s, func(n *node.Node, done func(node.LogPage, error)) { n.ReadLog(codec.DecodeLogRequest(message), done) })
	if err != nil {
		return nil, err
	}
	return codec.EncodeLogPage(page), s.reserveResponse(ctx, len(page.Data))
}
