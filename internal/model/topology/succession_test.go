package topology

import (
	"maps"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestEachTileThatMayHaveHadAPredecessorGetsAHigherRange(t *testing.T) {
	first, second := ComputeIssueTimeLimit(0), ComputeIssueTimeLimit(ComputeIssueTimeLimit(0))
	previous := &Topology{RoutesByTile: map[string]*Route{"present": {}, "removed": {}, "removed again": {}}}
	previous.Lineage.ReuseTimes = map[cell.TileID]uint64{NewTileID("removed again"): first, NewTileID("reported"): 7, NewTileID("reused"): second}
	next := &Topology{RoutesByTile: map[string]*Route{"present": {}, "reported": {}, "reused": {}, "new": {}}}
	expected := map[cell.TileID]uint64{
		NewTileID("removed"): first, NewTileID("removed again"): second, NewTileID("reported"): first, NewTileID("reused"): second,
	}
	if actual := previous.deriveReuseTimes(next, false); !maps.Equal(actual, expected) {
		t.Errorf("the floors are %v, expected %v", actual, expected)
	}
	expected[NewTileID("new")] = first
	if actual := previous.deriveReuseTimes(next, true); !maps.Equal(actual, expected) {
		t.Errorf("after unknown removals the floors are %v, expected %v", actual, expected)
	}
}

// Stored format 3 may have removed a tile in any earlier generation, and has no entry in ReuseTimes.
func TestTileAddedAfterGenerationsOfFormat3GetsAHigherRange(t *testing.T) {
	previous := &Topology{RoutesByTile: map[string]*Route{"present": {}}}
	next := &Topology{RoutesByTile: map[string]*Route{"present": {}, "removed": {}}}
	for revision, expected := range map[uint64]map[cell.TileID]uint64{
		firstSuccessionRevision:     {},
		firstSuccessionRevision + 1: {NewTileID("removed"): ComputeIssueTimeLimit(0)},
	} {
		removals := previous.Lineage.deriveUnknownRemovals(Succession{Revision: revision, Time: 7})
		if actual := previous.deriveReuseTimes(next, removals != nil); !maps.Equal(actual, expected) {
			t.Errorf("the floors of revision %d are %v, expected %v", revision, actual, expected)
		}
	}
}
