package server

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/indexed"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

var (
	errTopologyChanged = connect.NewError(connect.CodeUnavailable, errors.New("the topology has changed during the call"))
	errNotIndexed      = connect.NewError(connect.CodeFailedPrecondition,
		errors.New("the stored topology has no index; finalize the upgrade, and apply a topology"))
)

// linkCache holds the encoded GetTileLinksResponse of a stored topology. Server.documentSemaphore guards it.
type linkCache struct {
	origin, documentRevision uint64
	response                 *codec.Message
}

func (s *Server) addTopologyPartRoutes(handle func(string, callKind, http.Handler), options connect.HandlerOption) {
	path := sheafv1connect.SheafServiceGetTileLinksProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleGetTileLinks, options))
	path = sheafv1connect.SheafServiceFindOverlapsProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleFindOverlaps, options))
}

// runIndexTask passes task the stored topology and the routes of one generation.
func (s *Server) runIndexTask(ctx context.Context, task func(*indexed.Topology, *topology.Local) error) error {
	return s.runDocumentTask(ctx, func(state *clusterstate.State) error {
		switch local := s.owners.Topology(); {
		case state.Document.Indexed == nil:
			return errNotIndexed
		case state.Document.Revision != local.DocumentRevision:
			return errTopologyChanged
		default:
			return task(state.Document.Indexed, local)
		}
	})
}

func (s *Server) handleGetTileLinks(ctx context.Context, _ *sheafv1.GetTileLinksRequest) (response *codec.Message, err error) {
	err = s.runIndexTask(ctx, func(stored *indexed.Topology, local *topology.Local) error {
		if cache := &s.linkCache; cache.response == nil || cache.origin != local.Origin || cache.documentRevision != local.DocumentRevision {
			encoded, err := s.encodeTileLinks(stored, local)
			if err != nil {
				return err
			}
			*cache = linkCache{local.Origin, local.DocumentRevision, encoded}
		}
		response = s.linkCache.response
		return nil
	})
	if err != nil {
		return nil, err
	}
	return response, s.reserveResponse(ctx, len(response.Data))
}

func (s *Server) encodeTileLinks(stored *indexed.Topology, local *topology.Local) (*codec.Message, error) {
	names := make([]string, 0, local.Routes.Len())
	for route := range local.Routes.Values() {
		names = append(names, route.Tile)
	}
	links, err := stored.ListLinks(names)
	if err != nil {
		return nil, err
	}
	response := &sheafv1.GetTileLinksResponse{Links: survey.NewLinks(len(links)), TopologyDigest: s.surveyor.GetTopologyDigest(local)}
	for _, link := range links {
		survey.AppendLink(response.Links, int(link.Coordinator), int(link.Follower), link.OverlapCount)
	}
	data, err := proto.Marshal(response)
	return &codec.Message{Prototype: (*sheafv1.GetTileLinksResponse)(nil), Data: data}, err
}

func (s *Server) handleFindOverlaps(ctx context.Context, request *sheafv1.FindOverlapsRequest) (*sheafv1.FindOverlapsResponse, error) {
	response := new(sheafv1.FindOverlapsResponse)
	err := s.runIndexTask(ctx, func(stored *indexed.Topology, local *topology.Local) error {
		overlaps, overlapsErr := stored.FindOverlaps(request.Name)
		for _, overlap := range overlaps {
			route := &sheafv1.OverlapRoute{Name: overlap.Name, Tiles: overlap.Tiles}
			for _, strip := range overlap.Strips {
				route.Strips = append(route.Strips, strip.Name)
			}
			response.Overlaps = append(response.Overlaps, route)
		}
		tile, tileErr := stored.FindPrivateStripTile(request.Name)
		response.PrivateStripTile, response.TopologyDigest = tile, s.surveyor.GetTopologyDigest(local)
		return errors.Join(overlapsErr, tileErr)
	})
	if err != nil {
		return nil, err
	}
	return response, s.reserveResponse(ctx, proto.Size(response))
}
