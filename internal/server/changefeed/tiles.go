package changefeed

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// streamTileBytes is the memory of a streamTile, with its entry in the table of owners.
const streamTileBytes = 768

// selectTiles resolves the request's tiles and cursors.
func (s *Stream) selectTiles(ctx context.Context) error {
	request, local := s.Request, s.Owners.Topology()
	s.generation = local.Generation
	isNamed := map[string]bool{}
	for _, name := range request.Tiles {
		isNamed[name] = true
	}
	cursorTiles := slices.Sorted(maps.Keys(request.Cursors))
	for _, name := range cursorTiles {
		if _, err := changes.ParseCursor(request.Cursors[name]); err != nil {
			return newError(connect.CodeInvalidArgument, "cursors[%.80q]: %v", name, err)
		}
		if len(isNamed) > 0 && !isNamed[name] {
			return newError(connect.CodeInvalidArgument, "cursors has tile %.80q, which tiles lacks", name)
		}
	}
	var routes []*topology.Route
	isConfirmed := false
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(request.Tiles, cursorTiles)))) {
		route, notFound := codec.ResolveRoute(local, name)
		if notFound == nil && len(isNamed) == 0 && !s.IsInScope(route) {
			if err := s.reportExclusion(name); err != nil {
				return err
			}
			continue
		}
		if notFound == nil {
			routes = append(routes, route)
			continue
		}
		if !isConfirmed {
			if err := s.ConfirmNotFound(ctx, local, name, notFound); err != nil {
				return err
			}
		}
		isConfirmed = true
		if request.Cursors[name] == nil {
			return notFound
		}
		if err := s.reportRemoval(name); err != nil {
			return err
		}
	}
	if err := s.addTiles(routes, request.Cursors, request.FromNow); err != nil {
		return err
	}
	return s.addUnnamedTiles(local, request.FromNow)
}

// followTopology ends the tiles that a generation has removed, and begins those that it has added.
func (s *Stream) followTopology() error {
	local := s.Owners.Topology()
	if local.Generation == s.generation {
		return nil
	}
	s.generation = local.Generation
	for _, name := range slices.Sorted(maps.Keys(s.tiles)) {
		t := s.tiles[name]
		if local.GetRoute(t.entry.Route.Load().ID) != nil {
			continue
		}
		s.unsubscribe(t)
		s.endFromNow(t)
		s.setCaughtUp(t)
		s.setUnreachable(t, false)
		delete(s.tiles, name)
		delete(s.waiting, t)
		if err := s.reportRemoval(name); err != nil {
			return err
		}
	}
	return s.addUnnamedTiles(local, false)
}

func (s *Stream) reportRemoval(name string) error {
	if !s.Request.AllowGaps {
		return newError(connect.CodeNotFound, "tile %.80q has been removed, with any changes after its cursor; "+
			"go on without that cursor, or set allowGaps", name)
	}
	s.output = codec.AppendTileChanges(s.output, name, &sheafv1.ForwardedChanges{Gap: sheafv1.Gap_GAP_TILE_REMOVED})
	return nil
}

// reportExclusion handles the cursor of a tile outside the token's scope, in a request that selects that scope.
func (s *Stream) reportExclusion(name string) error {
	if !s.Request.AllowGaps {
		return newError(connect.CodePermissionDenied, "the token does not apply to tile %.80q, for which the request has a cursor; "+
			"go on without that cursor, or set allowGaps", name)
	}
	return s.reportRemoval(name)
}

// addUnnamedTiles adds the rest of the token's scope to a request without tiles.
func (s *Stream) addUnnamedTiles(local *topology.Local, isFromNow bool) error {
	if len(s.Request.Tiles) > 0 {
		if len(s.tiles) == 0 {
			return newError(connect.CodeNotFound, "tile %.80q and all others of the request have been removed", s.Request.Tiles[0])
		}
		return nil
	}
	var routes []*topology.Route
	for route := range local.Routes.Values() {
		if s.tiles[route.Tile] == nil && s.IsInScope(route) {
			routes = append(routes, route)
		}
	}
	return s.addTiles(routes, nil, isFromNow)
}

func (s *Stream) addTiles(routes []*topology.Route, cursors map[string][]byte, isFromNow bool) error {
	if len(routes) == 0 {
		return nil
	}
	var names []string
	for _, route := range routes {
		names = append(names, route.Tile)
	}
	if err := s.AuthorizeTiles(names); err != nil {
		return err
	}
	if err := s.Reserve(streamTileBytes * len(routes)); err != nil {
		return err
	}
	for _, route := range routes {
		added := &streamTile{entry: s.Owners.Get(route), cursor: cursors[route.Tile]}
		added.isFromNow = isFromNow && added.cursor == nil
		s.tiles[route.Tile], s.waiting[added] = added, struct{}{}
		s.behindCount++
	}
	return nil
}
