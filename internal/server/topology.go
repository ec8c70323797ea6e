package server

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

var mergeRuleNames = map[cell.MergeRule]string{cell.MergeLatest: "latest", cell.MergeMin: "min", cell.MergeMax: "max"}

func (s *Server) handleGetTopology(ctx context.Context, _ *sheafv1.GetTopologyRequest) (*encodedMessage, error) {
	response, err := s.getTopologyResponse()
	if err != nil {
		return nil, err
	}
	if err := s.reserveResponse(ctx, len(response.data)); err != nil {
		return nil, err
	}
	return response, nil
}

// topologyCache holds the encoded GetTopologyResponse, as of a value of Owners.changeCount.
type topologyCache struct {
	mutex       sync.Mutex
	response    *encodedMessage
	changeCount uint64
}

func (s *Server) getTopologyResponse() (*encodedMessage, error) {
	cache := &s.topologyCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if changeCount := s.owners.changeCount.Load(); cache.response == nil || cache.changeCount != changeCount {
		response, err := s.encodeTopology()
		if err != nil {
			return nil, err
		}
		cache.response, cache.changeCount = response, changeCount
	}
	return cache.response, nil
}

func (s *Server) encodeTopology() (*encodedMessage, error) {
	local := s.topology
	response := &sheafv1.GetTopologyResponse{ClusterId: local.ClusterID, Generation: local.Generation, Node: local.Self.Name}
	response.TopologyDigest, response.FailureTimeoutMs = s.surveyor.TopologyDigest, uint32(s.failureTimeout.Milliseconds())
	for _, peer := range local.Nodes {
		response.Nodes = append(response.Nodes, &sheafv1.NodeRoute{
			Name: peer.Name, Machine: peer.Machine, ClientAddress: peer.ClientAddress, Backups: listNames(peer.Backups),
		})
	}
	for index := range local.Routes {
		route := &local.Routes[index]
		owner := convertOwner(route, s.owners.getOwnership(route))
		response.Tiles = append(response.Tiles, &sheafv1.TileRoute{
			Name: route.Tile, Node: route.Node.Name, Location: route.Location, Labels: route.Labels,
			Replicas: listNames(route.Replicas), Owner: owner.Node, Epoch: owner.Epoch,
		})
	}
	for _, field := range local.Fields {
		response.Fields = append(response.Fields, &sheafv1.FieldDefinition{
			Name: field.Name, Type: codec.GetTypeName(field.Type), Merge: mergeRuleNames[field.Merge],
			Modulus: field.Modulus, ResidualUnit: field.ResidualUnit,
		})
	}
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
	return &encodedMessage{(*sheafv1.GetTopologyResponse)(nil), data}, err
}

func listNames(peers []*topology.Peer) (names []string) {
	for _, peer := range peers {
		names = append(names, peer.Name)
	}
	return names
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
