package topology

import (
	"math"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

func TestSummarizeARing(t *testing.T) {
	file := newRing(t, "position", slices.Repeat([][]MapSpec{newShift(0)}, 8)...)
	file.Tiles = append(file.Tiles, TileSpec{Name: "island", Node: "n1"})
	// The broadcast trees span 1, 2, 3 and 4 members, which makes the ring a clique of 28 edges.
	connectivity := Connectivity{Lambda2: 2 - math.Sqrt2, Diameter: 4, ShortcutCount: 20, Lambda2WithShortcuts: 8, DiameterWithShortcuts: 1}
	expected := &Summary{
		ClusterID: "example", Generation: 1, MachineCount: 3, NodeCount: 3, TileCount: 9, OverlapCount: 8, StripCount: 1, FieldCount: 4,
		ComponentCount: 2, LargestComponentSize: 8, Connectivity: connectivity,
		WideStrips: []StripSummary{{Name: "ring", TileCount: 8, OverlapCount: 8, H0Dimension: 1, H1Dimension: 1, Connectivity: connectivity, BroadcastHops: 2}},
	}
	if difference := cmp.Diff(expected, mustCompile(t, file).Summarize(), cmpopts.EquateApprox(1e-9, 0)); difference != "" {
		t.Error(difference)
	}
}
