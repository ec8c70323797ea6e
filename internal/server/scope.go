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
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

func isInScope(token *access.Token, local *topology.Local, tile string) bool {
	var labels map[string]string
	if route := local.GetRouteByName(tile); route != nil {
		labels = route.Labels
	}
	return token.Scope.Includes(tile, labels)
}

// checkTile returns a refusal unless the token's scope includes the tile. If that depends on a label, it is a stateRefusal, and
// not_found for a tile that local lacks.
func checkTile(token *access.Token, local *topology.Local, tile string) error {
	if token.Scope == nil || isInScope(token, local, tile) {
		return nil
	}
	denial := newAccessError(connect.CodePermissionDenied, "token %q does not apply to tile %.80q; it is limited to %v",
		token.Name, tile, token.Scope)
	if len(token.Scope.Labels) == 0 || tile == "" {
		return denial
	}
	_, notFound := codec.ResolveRoute(local, tile)
	return stateRefusal{cmp.Or(notFound, denial)}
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
	request, isChanges := message.(*sheafv1.StreamChangesRequest)
	if isChanges && (len(request.Tiles) == 0 || len(current.token.Scope.Labels) > 0) {
		return nil // It selects the token's scope, or may name removed tiles. Its handler passes each tile that it reads to checkScope.
	}
	return s.checkScope(current, listRequestedTiles(message), isStream)
}

// confirmRead is checkRead for a goroutine that may wait for the confirmation of a refusal.
func (s *Server) confirmRead(ctx context.Context, message any, isStream bool) error {
	local := s.owners.Topology()
	if err := s.checkRead(getCaller(ctx), message, isStream); err != nil {
		return s.confirmReadNotFound(ctx, local, "", err)
	}
	return nil
}

// checkScope is checkRead for a list of tiles.
func (s *Server) checkScope(current *caller, tiles []string, isStream bool) error {
	if current.token.Scope == nil {
		return nil
	}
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

// refuseOutOfScope returns err, the result of checkRead in local or a later topology, or answers frame once that is confirmed.
func (m *multiplexer) refuseOutOfScope(frame multiplex.Frame, local *topology.Local, err error) error {
	if !isStateRefusal(err) {
		return err
	}
	s, kind, callID, authorization := m.server, frame.Kind, frame.CallID, m.getAuthorization()
	return m.replyLater(new(sheafv1.LocateTileRequest), func() reply {
		return m.newErrorReply(kind, callID, s.confirmNotFoundByMajority(s.lifetime, local, authorization, "", err))
	})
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
	return i.server.confirmRead(ctx, request.Any(), false)
}

func (i scopeInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		if needsScopeCheck(ctx, connection.Spec()) {
			connection = &scopedConnection{StreamingHandlerConn: connection, server: i.server, ctx: ctx}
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
	ctx        context.Context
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
	return c.server.confirmRead(c.ctx, message, true)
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
