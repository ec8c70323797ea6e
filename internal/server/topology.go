package server

import (
	"context"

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

func (s *Server) encodeTopology() (*encodedMessage, error) {
	local := s.topology
	response := &sheafv1.GetTopologyResponse{ClusterId: local.ClusterID, Generation: local.Generation, Node: local.Self.Name}
	response.TopologyDigest = s.surveyor.TopologyDigest
	for _, peer := range local.Nodes {
		route := &sheafv1.NodeRoute{Name: peer.Name, Machine: peer.Machine, ClientAddress: peer.ClientAddress}
		for _, backup := range peer.Backups {
			route.Backups = append(route.Backups, backup.Name)
		}
		response.Nodes = append(response.Nodes, route)
	}
	for _, route := range local.Routes {
		response.Tiles = append(response.Tiles, &sheafv1.TileRoute{Name: route.Tile, Node: route.Node.Name, Location: route.Location, Labels: route.Labels})
	}
	for _, field := range local.Fields {
		response.Fields = append(response.Fields, &sheafv1.FieldDefinition{
			Name: field.Name, Type: codec.GetTypeName(field.Type), Merge: mergeRuleNames[field.Merge],
			Modulus: field.Modulus, ResidualUnit: field.ResidualUnit,
		})
	}
	for _, tile := range local.Tiles {
		for _, overlap := range tile.Overlaps {
			if !overlap.IsCoordinator && overlap.NeighbourNode == local.Self {
				continue // The coordinator's side lists it.
			}
			route := &sheafv1.OverlapRoute{Name: overlap.Name, Tiles: survey.ListTiles(overlap), Restrictions: listRestrictions(overlap, local.Fields)}
			for _, strip := range overlap.Strips {
				route.Strips = append(route.Strips, strip.Name)
			}
			response.Overlaps = append(response.Overlaps, route)
		}
	}
	data, err := proto.Marshal(response)
	return &encodedMessage{(*sheafv1.GetTopologyResponse)(nil), data}, err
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
