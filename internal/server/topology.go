package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"weak"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

var mergeRuleNames = map[cell.MergeRule]string{cell.MergeLatest: "latest", cell.MergeMin: "min", cell.MergeMax: "max"}

func (s *Server) handleGetTopology(ctx context.Context, request *sheafv1.GetTopologyRequest) (*codec.Message, error) {
	if s.security != nil && s.requiresAdminToken() {
		getCall(ctx).writer.Header().Set(sheafv1.AdminRoleHeader, "required")
	}
	response, err := s.getTopologyResponse(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := s.reserveResponse(ctx, len(response.Data)); err != nil {
		return nil, err
	}
	return response, nil
}

// topologyCache holds the encoded GetTopologyResponse, as of a value of owners.Table.ChangeCount.
type topologyCache struct {
	mutex       sync.Mutex
	response    *codec.Message
	changeCount uint64
	// encodedOverlaps is the largest part of response, and depends only on overlapSource. A failover changes neither.
	encodedOverlaps []byte
	overlapSource   weak.Pointer[topology.Local]
}

func (s *Server) getTopologyResponse(ctx context.Context, request *sheafv1.GetTopologyRequest) (*codec.Message, error) {
	if local := s.owners.Topology(); request.MaxTileCount != 0 && int64(local.Routes.Len()) > int64(request.MaxTileCount) {
		return s.encodeSelectedRoutes(ctx, local, request)
	}
	cache := &s.topologyCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if changeCount := s.owners.ChangeCount(); cache.response == nil || cache.changeCount != changeCount {
		response, err := s.encodeTopology()
		if err != nil {
			return nil, err
		}
		cache.response, cache.changeCount = response, changeCount
	}
	return cache.response, nil
}

// convertOutline returns a response without tiles and overlaps.
func (s *Server) convertOutline(local *topology.Local) *sheafv1.GetTopologyResponse {
	response := &sheafv1.GetTopologyResponse{ClusterId: local.ClusterID, Generation: local.Generation, Revision: local.Revision, Node: local.Self.Name}
	response.TopologyDigest, response.FailureTimeoutMs = s.surveyor.GetTopologyDigest(local), uint32(s.failureTimeout.Milliseconds())
	for _, peer := range local.Nodes {
		response.Nodes = append(response.Nodes, &sheafv1.NodeRoute{
			Name: peer.Name, Machine: peer.Machine, Site: peer.Site, ClientAddress: peer.ClientAddress, Backups: survey.ListNames(peer.Backups),
		})
	}
	for _, field := range local.Fields {
		response.Fields = append(response.Fields, convertField(field))
	}
	return response
}

func (s *Server) convertRoute(route *topology.Route) *sheafv1.TileRoute {
	tile, owner := convertPlacement(route), owners.Convert(route.Tile, s.owners.GetOwnership(route))
	tile.Location, tile.Labels, tile.Owner, tile.Epoch = route.Location, route.Labels, owner.Node, owner.Epoch
	return tile
}

func (s *Server) encodeSelectedRoutes(ctx context.Context, local *topology.Local, request *sheafv1.GetTopologyRequest) (*codec.Message, error) {
	response := s.convertOutline(local)
	response.OmitsTiles = true
	if request.IncludeBlockHashes {
		state, err := s.getClusterState(ctx)
		if err != nil {
			return nil, err
		}
		response.BlockHashes = state.Document.Indexed.ListBlockHashes()
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.SelectedTiles))) {
		if route := local.GetRouteByName(name); route != nil {
			response.Tiles = append(response.Tiles, s.convertRoute(route))
		}
	}
	return encodeTopologyResponse(response)
}

// encodeOverlaps returns the overlaps of local as an encoded GetTopologyResponse. It needs the mutex.
func (c *topologyCache) encodeOverlaps(local *topology.Local) ([]byte, error) {
	if c.overlapSource.Value() == local {
		return c.encodedOverlaps, nil
	}
	response := new(sheafv1.GetTopologyResponse)
	for _, tile := range local.Tiles {
		for _, overlap := range tile.Overlaps {
			if !overlap.IsCoordinator && local.TilesByName[overlap.Neighbour] != nil {
				continue // The coordinator's side lists it.
			}
			response.Overlaps = append(response.Overlaps, &sheafv1.OverlapRoute{
				Name: overlap.Name, Tiles: survey.ListTiles(overlap), Strips: survey.ListStrips(overlap), Restrictions: listRestrictions(overlap, local.Fields),
			})
		}
	}
	data, err := proto.Marshal(response)
	if err == nil {
		c.encodedOverlaps, c.overlapSource = data, weak.Make(local)
	}
	return data, err
}

// encodeTopology needs the mutex of topologyCache.
func (s *Server) encodeTopology() (*codec.Message, error) {
	defer s.beginSurvey()()
	local := s.owners.Topology()
	overlaps, err := s.topologyCache.encodeOverlaps(local)
	if err != nil {
		return nil, err
	}
	encoded, err := encodeTopologyResponse(s.convertOutline(local))
	encoded.Data = append(encoded.Data, overlaps...)
	// Concatenated messages are merged, so the routes of a large cluster need not be in memory together.
	part := &sheafv1.GetTopologyResponse{Tiles: make([]*sheafv1.TileRoute, 1)}
	for index := 0; err == nil && index < local.Routes.Len(); index++ {
		part.Tiles[0] = s.convertRoute(local.Routes.At(index))
		encoded.Data, err = proto.MarshalOptions{}.MarshalAppend(encoded.Data, part)
	}
	return encoded, err
}

func encodeTopologyResponse(response *sheafv1.GetTopologyResponse) (*codec.Message, error) {
	data, err := proto.Marshal(response)
	return &codec.Message{Prototype: (*sheafv1.GetTopologyResponse)(nil), Data: data}, err
}

func convertField(field *topology.Field) *sheafv1.FieldDefinition {
	definition := &sheafv1.FieldDefinition{
		Name: field.Name, Type: codec.GetTypeName(field.Type), Merge: mergeRuleNames[field.Merge],
		Modulus: field.Modulus, ResidualUnit: field.ResidualUnit, Tolerance: field.Tolerance, TtlMs: uint64(field.TTL.Milliseconds()),
		Exclusive: field.IsExclusive,
	}
	if field.SupersedesOwn {
		definition.Supersedes = topology.SupersedesOwn
	}
	return definition
}

func convertPlacement(route *topology.Route) *sheafv1.TileRoute {
	return &sheafv1.TileRoute{
		Name: route.Tile, Node: route.Node.Name, Replicas: survey.ListNames(route.Replicas), Revision: route.Revision, CreatedRevision: route.CreatedRevision,
	}
}

func (s *Server) handleGetTopologyFile(ctx context.Context, request *sheafv1.GetTopologyFileRequest) (*sheafv1.GetTopologyFileResponse, error) {
	response := new(sheafv1.GetTopologyFileResponse)
	err := s.runDocumentTask(ctx, func(state *clusterstate.State) error {
		var text bytes.Buffer
		generation := cmp.Or(request.Generation, state.Document.Generation)
		if token := getCaller(ctx).token; token.Scope != nil && generation < state.Document.Generation {
			return newAccessError(connect.CodePermissionDenied, "token %q is limited to some tiles, and generation %d is part of the history",
				token.Name, generation)
		}
		err := state.WriteGeneration(&text, generation)
		if errors.Is(err, clusterstate.ErrUnknownGeneration) {
			return connect.NewError(connect.CodeNotFound, err)
		}
		response.File, response.Generation, response.Revision = text.Bytes(), generation, state.Revision
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, s.reserveResponse(ctx, len(response.File))
}

// runDocumentTask runs a task that decodes the whole topology of the node's cluster state.
func (s *Server) runDocumentTask(ctx context.Context, task func(*clusterstate.State) error) error {
	if err := s.documentSemaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.documentSemaphore.Release(1)
	state, err := s.getClusterState(ctx)
	if err == nil {
		s.backend.RunTask(func() { err = task(state) })
	}
	return err
}

var errNoClusterState = errors.New("this node has no cluster state yet: it is created once a majority of the nodes run")

func (s *Server) getClusterState(ctx context.Context) (*clusterstate.State, error) {
	state, err := queryNode(ctx, s, (*node.Node).ClusterState)
	if err == nil && state == nil {
		err = errNoClusterState
	}
	return state, err
}

// listRestrictions omits each strip and field whose two maps are the identity.
func listRestrictions(overlap *topology.LocalOverlap, fields []*topology.Field) (restrictions []*sheafv1.FieldRestriction) {
	for stripIndex, strip := range overlap.Strips {
		for _, field := range fields {
			if pair := overlap.GetRestriction(stripIndex, field); pair != (sheaf.Restriction{}) {
				restrictions = append(restrictions, &sheafv1.FieldRestriction{
					Strip: strip.Name, Field: field.Name, Maps: []*sheafv1.RestrictionMap{encodeMap(pair[0]), encodeMap(pair[1])},
				})
			}
		}
	}
	return restrictions
}

func encodeMap(restriction sheaf.Map) *sheafv1.RestrictionMap {
	if restriction.Reversed {
		return &sheafv1.RestrictionMap{Scale: -1, Offset: restriction.Offset}
	}
	return &sheafv1.RestrictionMap{Scale: 1, Offset: restriction.Offset}
}
