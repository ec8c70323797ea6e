package server

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/district"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// handleDistrictWatch is handleWatch for a request with tiles or strips.
func (s *Server) handleDistrictWatch(ctx context.Context, message *sheafv1.WatchRequest, stream *connect.ServerStream[codec.Message]) error {
	current := getCall(ctx)
	if !current.mayForward() {
		return codec.ErrDistrictNeedsForwarding
	}
	names, err := codec.ResolveDistrict(message)
	if err != nil {
		return err
	}
	config, tiles := district.Config{Request: message, Tiles: names, Now: s.backend.Now}, map[string]*owners.Tile{}
	for _, name := range names {
		if tiles[name], err = s.resolveWatchedTile(ctx, name); err != nil {
			return err
		}
		config.TileIDs = append(config.TileIDs, uint64(tiles[name].Route.Load().ID))
	}
	if err := s.confirmFeature(ctx, current.authorization, version.DistrictWatches); err != nil {
		return err
	}
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	output := s.newWatchOutput(ctx, stream.Conn(), cancel)
	identities := s.newTileIdentities(slices.Collect(maps.Values(tiles))...)
	config.Send = func(events []codec.WatchEvent, size int) error {
		if err := identities.checkReplacement(); err != nil {
			return err
		}
		return output.sendResponse(node.Ownership{}, events, size)
	}
	partBytes := proto.Size(&sheafv1.DistrictPart{TileIds: config.TileIDs, Strips: message.Strips})
	config.ReserveFeeds = func(count int) error {
		return current.reserveBytes(count * (callOverheadBytes + relayOverheadBytes + s.limits.countedWindowBytes + partBytes))
	}
	senders := new(forward.ClockSenders)
	config.FollowOwner = func(ctx context.Context, request *sheafv1.WatchRequest, part *sheafv1.DistrictPart, send district.SendFunction) error {
		watch := &forward.Watch{Call: s.newForwardCall(ctx, tiles[request.Tile]), Request: request, Part: part, ClockSenders: senders}
		watch.Send = func(_ node.Ownership, events []codec.WatchEvent, size int) error { return send(events, size) }
		watch.ReserveRelay = func() error { return nil }
		return s.followOwner(ctx, watch)
	}
	return district.Run(ctx, config)
}
