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
		NewTileID("removed"): first, NewTileID("removed again"): second, NewTileID("reported"): second, NewTileID("reused"): second,
	}
	if actual := previous.deriveReuseTimes(next, false, 0); !maps.Equal(actual, expected) {
		t.Errorf("the floors are %v, expected %v", actual, expected)
	}
	expected[NewTileID("new")] = first
	if actual := previous.deriveReuseTimes(next, true, 0); !maps.Equal(actual, expected) {
		t.Errorf("after unknown removals the floors are %v, expected %v", actual, expected)
	}
}

// K429.
func TestAddedTileGetsARangeAboveThoseOfAllOtherLogs(t *testing.T) {
	first, second := ComputeIssueTimeLimit(0), ComputeIssueTimeLimit(ComputeIssueTimeLimit(0))
	for name, test := range map[string]struct {
		otherFloors                  map[string]uint64
		maxRecreationFloor, expected uint64
	}{
		"no other reused name":      {nil, 0, first},
		"other first tile removed":  {map[string]uint64{"removed": first}, 0, first},
		"other name reused":         {map[string]uint64{"present": first}, 0, second},
		"other reused name removed": {map[string]uint64{"removed": second}, 0, second},
		"other log recreated":       {nil, first, second},
	} {
		previous := &Topology{RoutesByTile: map[string]*Route{"present": {}}}
		previous.Lineage.ReuseTimes = map[cell.TileID]uint64{NewTileID("added"): first}
		for tile, floor := range test.otherFloors {
			previous.Lineage.ReuseTimes[NewTileID(tile)] = floor
		}
		next := &Topology{RoutesByTile: map[string]*Route{"present": {}, "added": {}}}
		if actual := previous.deriveReuseTimes(next, false, test.maxRecreationFloor)[NewTileID("added")]; actual != test.expected {
			t.Errorf("%s: the floor is %d, expected %d", name, actual, test.expected)
		}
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
		if actual := previous.deriveReuseTimes(next, removals != nil, 0); !maps.Equal(actual, expected) {
			t.Errorf("the floors of revision %d are %v, expected %v", revision, actual, expected)
		}
	}
}
