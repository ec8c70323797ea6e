package server

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestTopologyAboveTheRequestedSizeListsOnlyTheSelectedTiles(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		member := startCluster(t).central
		getTopology := func(request string) *sheafv1.GetTopologyResponse {
			return parseJSON(t, new(sheafv1.GetTopologyResponse), member.callJSON(t, "GetTopology", request).body)
		}
		whole := getTopology(`{"maxTileCount": 100, "selectedTiles": ["west"]}`)
		if whole.OmitsTiles || len(whole.Tiles) < 2 || len(whole.Overlaps) == 0 {
			t.Errorf("the response is %v, expected all tiles and overlaps", whole)
		}
		part := getTopology(`{"maxTileCount": 1, "selectedTiles": ["west", "unknown", "west"]}`)
		if !part.OmitsTiles || len(part.Tiles) != 1 || part.Tiles[0].Name != "west" || len(part.Overlaps) > 0 ||
			len(part.Nodes) != len(whole.Nodes) || len(part.Fields) != len(whole.Fields) || part.TopologyDigest != whole.TopologyDigest {
			t.Errorf("the response is %v, expected the nodes, the fields, the digest and only the tile west", part)
		}
	})
}
