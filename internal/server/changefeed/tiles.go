package changefeed

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// streamTileBytes is the memory of a streamTile, with its entry in the table of owners.
const streamTileBytes = 768

// noTileName is that of the gap for withdrawn tiles which the cluster state no longer lists, and of the cursor of a call without tiles.
const noTileName = ""

// selectTiles resolves the request's tiles and cursors.
func (s *Stream) selectTiles(ctx context.Context) error {
	request, local := s.Request, s.Owners.Topology()
	s.documentRevision, s.namedTiles = local.DocumentRevision, slices.Compact(slices.Sorted(slices.Values(request.Tiles)))
	isNamed := map[string]bool{}
	for _, name := range request.Tiles {
		isNamed[name] = true
	}
	cursorTiles := slices.Sorted(maps.Keys(request.Cursors))
	if origin, revision := splitCursor(request.Cursors[noTileName]); revision > 0 && len(origin) == originBytes {
		if err := s.resumeScopeCursor(ctx, local, origin, revision); err != nil {
			return err
		}
		cursorTiles = cursorTiles[1:]
	}
	for _, name := range cursorTiles {
		ownerCursor, revision := splitCursor(request.Cursors[name])
		s.coveredRevision = max(s.coveredRevision, revision)
		if _, err := changes.ParseCursor(ownerCursor); err != nil {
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
		isExcluded := notFound == nil && len(isNamed) == 0 && !s.IsInScope(route)
		if notFound == nil && !isExcluded {
			routes = append(routes, route)
			continue
		}
		if isExcluded {
			notFound = newError(connect.CodeNotFound, "the token's scope lacks tile %.80q", name)
		}
		if !isConfirmed {
			if err := s.ConfirmNotFound(ctx, local, name, notFound); err != nil {
				return err
			}
		}
		isConfirmed = true
		err := notFound
		if isExcluded {
			err = s.reportExclusion(name)
		} else if request.Cursors[name] != nil {
			err = s.reportRemoval(name)
		}
		if err != nil {
			return err
		}
	}
	isResumed := len(request.Cursors) > 0 && !request.FromNow
	// The cursors of named tiles have no revision.
	if isResumed && len(s.namedTiles) == 0 {
		hasCursor := func(name string) bool { return request.Cursors[name] != nil }
		if err := s.reportWithdrawnTiles(ctx, local, s.coveredRevision, hasCursor); err != nil {
			return err
		}
	}
	if err := s.addTiles(routes, request.Cursors, request.FromNow); err != nil {
		return err
	}
	routes = s.listMissingRoutes(local)
	if err := s.addTiles(routes, nil, request.FromNow); err != nil {
		return err
	}
	// Cursors without a revision cover no added tile.
	if isResumed {
		s.requireBeginnings(routes, s.coveredRevision)
	}
	return s.requireNamedTile()
}

// followTopology ends the tiles that a topology has removed, and begins those that it has added.
func (s *Stream) followTopology(ctx context.Context) error {
	local := s.Owners.Topology()
	previousRevision := s.documentRevision
	if local.DocumentRevision == previousRevision {
		return nil
	}
	s.documentRevision = local.DocumentRevision
	isRemoved := map[string]bool{}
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
		delete(s.unbegunTiles, t)
		s.ReleaseTile(name)
		isRemoved[name] = true
		if err := s.reportRemoval(name); err != nil {
			return err
		}
	}
	// The node may have skipped a generation. A tile of the call that has only lost a label ends it by AuthorizeTiles.
	hasCursor := func(name string) bool { return s.tiles[name] != nil || isRemoved[name] }
	if err := s.reportWithdrawnTiles(ctx, local, previousRevision, hasCursor); err != nil {
		return err
	}
	routes := s.listMissingRoutes(local)
	if err := s.addTiles(routes, nil, false); err != nil {
		return err
	}
	s.requireBeginnings(routes, previousRevision)
	return s.requireNamedTile()
}

// requireBeginnings marks the tiles of routes that were created after revision. An older one may have gained a label since, which only
// its owner can tell. Otherwise the consumer has dropped its cursor, so its earlier changes are not the consumer's.
func (s *Stream) requireBeginnings(routes []*topology.Route, revision uint64) {
	for _, route := range routes {
		switch t := s.tiles[route.Tile]; {
		case route.CreatedRevision > revision:
			t.needsBeginning, s.unbegunTiles[t] = true, struct{}{}
		case s.HasLabelScope && s.documentRevision > revision:
			t.labelRevision, s.unbegunTiles[t] = revision+1, struct{}{}
		}
	}
}

// reportWithdrawnTiles reports as removed each tile that may have entered the call after revision, and that has left it by local.
// For a tile with hasCursor, that cursor shows it.
func (s *Stream) reportWithdrawnTiles(ctx context.Context, local *topology.Local, revision uint64, hasCursor func(name string) bool) error {
	if revision >= local.DocumentRevision || !local.ClusterVersion.Supports(version.CursorRevisions) {
		return nil
	}
	state, err := s.GetClusterState(ctx)
	if err != nil {
		return err
	}
	lists := [][]clusterstate.WithdrawnTile{state.Withdrawals.Removed}
	if s.HasLabelScope && len(s.namedTiles) == 0 {
		lists = append(lists, state.Withdrawals.Unlabelled)
	}
	var names []string
	for _, tiles := range lists {
		if len(s.namedTiles) == 0 && clusterstate.MayLackWithdrawnTile(tiles, revision) {
			names = append(names, noTileName)
		}
		for _, tile := range tiles {
			if tile.EntryRevision > revision && !hasCursor(tile.Name) && s.hasLeftCall(local, tile) {
				names = append(names, tile.Name)
			}
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if !s.Request.AllowGaps {
			subject := fmt.Sprintf("tile %.80q", name)
			if name == noTileName {
				subject = fmt.Sprintf("one of over %d tiles", clusterstate.MaxWithdrawnTileCount)
			}
			return newError(connect.CodeOutOfRange, "%s may have been added or labelled after the stream began, and has been removed or has "+
				"lost the label since; to go on without its changes, set allowGaps for one call", subject)
		}
		s.output = codec.AppendTileChanges(s.output, name, &sheafv1.ForwardedChanges{Gap: sheafv1.Gap_GAP_TILE_REMOVED})
	}
	return nil
}

// hasLeftCall reports that the request has covered tile, and does not cover it in local. A successor under its name is another tile.
func (s *Stream) hasLeftCall(local *topology.Local, tile clusterstate.WithdrawnTile) bool {
	if tile.ExitRevision > local.DocumentRevision {
		return false
	}
	if len(s.namedTiles) > 0 {
		return slices.Contains(s.namedTiles, tile.Name)
	}
	route := local.GetRouteByName(tile.Name)
	isStillCovered := route != nil && route.CreatedRevision < tile.ExitRevision && s.IsInScope(route)
	return !isStillCovered && s.IsInScope(&topology.Route{Tile: tile.Name, Labels: tile.Labels})
}

func (s *Stream) recordFeedRevision(revision uint64) {
	if s.feedRevision <= s.documentRevision && revision > s.documentRevision {
		s.outdatedAt = time.Now()
	}
	s.feedRevision = max(s.feedRevision, revision)
}

// mayLackTiles reports that another node has a later topology, which could add a tile to the call.
func (s *Stream) mayLackTiles() bool {
	return s.feedRevision > s.documentRevision && (len(s.namedTiles) == 0 || len(s.tiles) < len(s.namedTiles))
}

// checkTopologyIsCurrent fails at a node that is cut off from the cluster state, although its feeds may work.
func (s *Stream) checkTopologyIsCurrent(ctx context.Context) error {
	local := s.Owners.Topology()
	switch {
	case s.mayLackTiles() && time.Since(s.outdatedAt) > maxOutdatedDuration:
		return newError(connect.CodeUnavailable, "node %q lacks the topology of revision %d, which may have added tiles; call another node",
			local.Self.Name, s.feedRevision)
	case len(s.tiles) == 0 && time.Since(s.confirmedAt) > maxOutdatedDuration:
		// No feed could report a later topology.
		s.confirmedAt = time.Now()
		return s.ConfirmNotFound(ctx, local, "", newError(connect.CodeNotFound, "the call covers no tile"))
	}
	return nil
}

func (s *Stream) reportRemoval(name string) error {
	if !s.Request.AllowGaps {
		return newError(connect.CodeNotFound, "tile %.80q has been removed, with any changes after its cursor; "+
			"go on without that cursor, or set allowGaps", name)
	}
	s.hasReportedRemoval = true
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

// listMissingRoutes returns the tiles of local that the request covers and the Stream lacks.
func (s *Stream) listMissingRoutes(local *topology.Local) (routes []*topology.Route) {
	for _, name := range s.namedTiles {
		if route := local.GetRouteByName(name); route != nil && s.tiles[name] == nil {
			routes = append(routes, route)
		}
	}
	if len(s.namedTiles) > 0 {
		return routes
	}
	for route := range local.Routes.Values() {
		if s.tiles[route.Tile] == nil && s.IsInScope(route) {
			routes = append(routes, route)
		}
	}
	return routes
}

func (s *Stream) requireNamedTile() error {
	if len(s.namedTiles) > 0 && len(s.tiles) == 0 {
		return newError(connect.CodeNotFound, "tile %.80q and all others of the request have been removed", s.namedTiles[0])
	}
	return nil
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
