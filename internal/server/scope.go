package server

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/permission"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

func isInScope(token *access.Token, local *topology.Local, tile string) bool {
	var labels map[string]string
	if route := local.GetRouteByName(tile); route != nil {
		labels = route.Labels
	}
	return token.Scope.Includes(tile, labels)
}

// checkTile returns a refusal unless the token's scope includes the tile. A tile that local lacks has no labels.
func checkTile(token *access.Token, local *topology.Local, tile string) error {
	if token.Scope == nil || isInScope(token, local, tile) {
		return nil
	}
	return newAccessError(connect.CodePermissionDenied, "token %q does not apply to tile %.80q; it is limited to %v",
		token.Name, tile, token.Scope)
}

// listRequestedTiles returns the tiles of a request of permission.ReadTiles. If it names none, that is the tile "", which no scope has.
func listRequestedTiles(message any) (tiles []string) {
	if request, hasTiles := message.(interface{ GetTiles() []string }); hasTiles {
		tiles = slices.Clip(request.GetTiles())
	}
	if request, hasTile := message.(interface{ GetTile() string }); hasTile && request.GetTile() != "" {
		tiles = append(tiles, request.GetTile())
	}
	if len(tiles) == 0 {
		return []string{""}
	}
	return tiles
}

// checkRead checks the tiles of a read. With isStream, a tile that later leaves the scope ends the caller's stream.
func (s *Server) checkRead(current *caller, message any, isStream bool) error {
	if current.token.Scope == nil {
		return nil
	}
	if forwarded, isForwarded := message.(*sheafv1.ForwardWatchRequest); isForwarded {
		message = forwarded.Watch
	}
	if request, isChanges := message.(*sheafv1.StreamChangesRequest); isChanges && len(request.Tiles) == 0 {
		return nil // It selects the token's scope, and its handler passes those tiles.
	}
	tiles := listRequestedTiles(message)
	if isStream && current.stream != nil {
		return current.stream.addTiles(tiles)
	}
	return checkTiles(current.token, s.owners.Topology(), tiles)
}

func checkTiles(token *access.Token, local *topology.Local, tiles []string) error {
	for _, tile := range tiles {
		if err := checkTile(token, local, tile); err != nil {
			return err
		}
	}
	return nil
}

// checkWatchScope is checkRead for a multiplexed watch.
func (m *multiplexer) checkWatchScope(frame multiplex.Frame) error {
	if m.caller.token.Scope == nil {
		return nil
	}
	message := new(sheafv1.WatchRequest)
	if err := decodeRequest(frame, message); err != nil {
		return err
	}
	return m.server.checkRead(m.caller, message, true)
}

// scopeInterceptor applies checkRead to every route of permission.ReadTiles, so that no handler can omit it.
type scopeInterceptor struct{ server *Server }

func needsScopeCheck(ctx context.Context, spec connect.Spec) bool {
	return getCaller(ctx).token.Scope != nil && permission.Routes[spec.Procedure] == permission.ReadTiles
}

func (i scopeInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := i.checkUnaryScope(ctx, request); err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err != nil || !isReadRequirement(permission.Routes[request.Spec().Procedure]) {
			return response, err
		}
		// The read may have waited for its timeout, and so hold values that were written after a revocation.
		if err := cmp.Or(getCaller(ctx).reauthorize(), i.checkUnaryScope(ctx, request)); err != nil {
			return nil, err
		}
		return response, nil
	}
}

func isReadRequirement(required permission.Requirement) bool {
	return required == permission.Metadata || required == permission.ReadTiles || required == permission.ReadCluster
}

func (i scopeInterceptor) checkUnaryScope(ctx context.Context, request connect.AnyRequest) error {
	if !needsScopeCheck(ctx, request.Spec()) {
		return nil
	}
	return i.server.checkRead(getCaller(ctx), request.Any(), false)
}

func (i scopeInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		if needsScopeCheck(ctx, connection.Spec()) {
			connection = &scopedConnection{StreamingHandlerConn: connection, server: i.server, caller: getCaller(ctx)}
		}
		return next(ctx, connection)
	}
}

func (scopeInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// scopedConnection checks each request of a stream.
type scopedConnection struct {
	connect.StreamingHandlerConn
	server     *Server
	caller     *caller
	hasRequest bool
}

func (c *scopedConnection) Receive(message any) error {
	if err := c.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	// The later messages of ForwardWatch concern the watch of the first.
	if forwarded, isForwarded := message.(*sheafv1.ForwardWatchRequest); isForwarded && c.hasRequest && forwarded.Watch == nil {
		return nil
	}
	c.hasRequest = true
	return c.server.checkRead(c.caller, message, true)
}

// restrictStatus returns the status without the overlaps of which the token's scope has neither tile. Other callers may share status.
func restrictStatus(
	status *sheafv1.GetClusterStatusResponse, listsTiles bool, token *access.Token, local *topology.Local,
) *sheafv1.GetClusterStatusResponse {
	if token.Scope == nil {
		return status
	}
	restricted := copyShallowly(status)
	isHidden := func(overlap *sheafv1.OverlapState) bool {
		return !slices.ContainsFunc(overlap.Tiles, func(tile string) bool { return isInScope(token, local, tile) })
	}
	restricted.Overlaps = slices.DeleteFunc(slices.Clone(status.Overlaps), isHidden)
	restricted.WorstOverlaps = slices.DeleteFunc(slices.Clone(status.WorstOverlaps), isHidden)
	restricted.AgreedLinks = restrictLinks(status.AgreedLinks, token, local)
	restricted.TokenScope = new(sheafv1.TokenScope)
	if listsTiles {
		for route := range local.Routes.Values() {
			if token.Scope.Includes(route.Tile, route.Labels) {
				restricted.TokenScope.Tiles = append(restricted.TokenScope.Tiles, route.Tile)
			}
		}
	}
	return restricted
}

// restrictLinks returns those of links, which may be nil, that have a tile in the token's scope. local is the topology of their wave.
func restrictLinks(links *sheafv1.TileLinks, token *access.Token, local *topology.Local) *sheafv1.TileLinks {
	if links == nil {
		return nil
	}
	isPermitted := make([]bool, 0, local.Routes.Len())
	for route := range local.Routes.Values() {
		isPermitted = append(isPermitted, token.Scope.Includes(route.Tile, route.Labels))
	}
	restricted := new(sheafv1.TileLinks)
	for index, coordinator := range links.Coordinators {
		if follower := links.Followers[index]; isPermitted[coordinator] || isPermitted[follower] {
			survey.AppendLink(restricted, int(coordinator), int(follower), links.OverlapCounts[index])
		}
	}
	return restricted
}

func copyShallowly[Message proto.Message](message Message) Message {
	copied := message.ProtoReflect().New()
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	return copied.Interface().(Message)
}
