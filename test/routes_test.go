package test

import (
	"maps"
	"slices"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func TestGetTopologyGivesTheLabelsAndMapsOfTheFile(t *testing.T) {
	city := must(generate.Generate(generate.Options{TileCount: 12, Deployment: generate.Deployment{NodeCount: 3}}))(t)
	city.Tiles[0].Labels = map[string]string{"name": "Plaça Nord"}
	f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, city)})
	type mapKey struct{ overlap, strip, field, tile string }
	expected, actual := map[mapKey]sheaf.Map{}, map[mapKey]sheaf.Map{}
	fields := must(topology.Compile(city))(t).Fields
	for _, overlap := range city.Overlaps {
		for _, strip := range overlap.Strips {
			for _, field := range fields {
				if pair := strip.GetRestriction(field); pair != (sheaf.Restriction{}) {
					for side, tile := range overlap.Tiles {
						expected[mapKey{overlap.Name, strip.Name, field.Name, tile}] = pair[side]
					}
				}
			}
		}
	}
	for _, node := range f.Nodes().Names() {
		response := must(f.getService(node).GetTopology(f.ctx, &sheafv1.GetTopologyRequest{}))(t)
		index := slices.IndexFunc(response.Tiles, func(tile *sheafv1.TileRoute) bool { return tile.Name == city.Tiles[0].Name })
		checkEqual(t, city.Tiles[0].Labels, response.Tiles[index].Labels)
		for _, overlap := range response.Overlaps {
			for _, restriction := range overlap.Restrictions {
				for side, encoded := range restriction.Maps {
					key := mapKey{overlap.Name, restriction.Strip, restriction.Field, overlap.Tiles[side]}
					actual[key] = sheaf.Map{Reversed: encoded.Scale == -1, Offset: encoded.Offset}
					checkEqual(t, expected[key], actual[key])
				}
			}
		}
	}
	if len(expected) == 0 || !maps.Equal(expected, actual) {
		t.Errorf("the nodes gave %d maps, expected the file's %d", len(actual), len(expected))
	}
}
