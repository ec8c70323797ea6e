package sheaf

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// findObstructions returns the forest from vertex 0, its maps to the root, and its obstructions.
func findObstructions(t *rapid.T, graph *Graph, restrictions []Restriction, modulus int64) (*Forest, []Map, []Obstruction) {
	forest := graph.BuildForest(0)
	toRoots, err := forest.ComposeToRoots(restrictions, modulus)
	if err != nil {
		t.Fatal(err)
	}
	return forest, toRoots, forest.FindObstructions(restrictions, toRoots, modulus)
}

// deriveRestrictions returns the maps that frames imply, each edge in coordinates of its own.
func deriveRestrictions(t *rapid.T, graph *Graph, frames []Map, modulus int64) []Restriction {
	restrictions := make([]Restriction, len(graph.Edges))
	for index, edge := range graph.Edges {
		toEdge := drawMap(t, modulus)
		restrictions[index] = Restriction{frames[edge.Tail].Then(toEdge, modulus), frames[edge.Head].Then(toEdge, modulus)}
	}
	return restrictions
}

func drawClosedRestrictions(t *rapid.T, graph *Graph, modulus int64) []Restriction {
	frames := make([]Map, graph.VertexCount)
	for vertex := range frames {
		frames[vertex] = drawMap(t, modulus)
	}
	return deriveRestrictions(t, graph, frames, modulus)
}

func TestOneWrongMapIsFoundExactlyIfItIsOnALoop(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		graph, modulus := drawConnectedGraph(t, 20), drawModulus(t)
		restrictions := drawClosedRestrictions(t, graph, modulus)
		if _, _, obstructions := findObstructions(t, graph, restrictions, modulus); obstructions != nil {
			t.Fatalf("maps derived from frames have obstructions %v", obstructions)
		}

		wrong := rapid.IntRange(0, len(graph.Edges)-1).Draw(t, "wrong")
		fault := rapid.SampledFrom([]Map{{Offset: 1}, {Reversed: true}}).Draw(t, "fault")
		restrictions[wrong][1] = restrictions[wrong][1].Then(fault, modulus)
		others := NewGraph(graph.VertexCount, slices.Delete(slices.Clone(graph.Edges), wrong, wrong+1))
		forest, _, obstructions := findObstructions(t, graph, restrictions, modulus)
		if isOnLoop := len(others.BuildForest(0).Roots) == 1; isOnLoop != (obstructions != nil) {
			t.Fatalf("obstructions are %v, but edge %d being on a loop is %t", obstructions, wrong, isOnLoop)
		}
		for _, obstruction := range obstructions {
			loop, holonomy := forest.TraceLoop(obstruction.Edge), obstruction.Holonomy
			if holonomy.Reversed != fault.Reversed || !fault.Reversed && ComputeDistance(holonomy.Offset, 0, modulus) != 1 {
				t.Errorf("holonomy is %v for fault %v", holonomy, fault)
			}
			if (Edge{loop[0], loop[1]}) != graph.Edges[obstruction.Edge] ||
				!slices.Contains(loop, graph.Edges[wrong].Tail) || !slices.Contains(loop, graph.Edges[wrong].Head) {
				t.Errorf("loop %v does not begin with edge %v and include edge %v", loop, graph.Edges[obstruction.Edge], graph.Edges[wrong])
			}
		}
	})
}

func TestCalibrationKeepsConsistentTrustedEdges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		graph, modulus := drawConnectedGraph(t, 20), drawModulus(t)
		restrictions := drawClosedRestrictions(t, graph, modulus)
		tiers := make([][]int, 2)
		for index := range restrictions {
			tier := rapid.IntRange(0, 1).Draw(t, "tier")
			tiers[tier] = append(tiers[tier], index)
			restrictions[index][1].Offset += int64(tier) * rapid.Int64Range(-1000, 1000).Draw(t, "error")
		}
		_, toRoots, _ := findObstructions(t, graph, restrictions, modulus)
		calibrated := deriveRestrictions(t, graph, graph.CalibrateFrames(restrictions, toRoots, tiers, modulus), modulus)
		for _, index := range tiers[0] {
			if actual, expected := calibrated[index].ComputeTransport(modulus), restrictions[index].ComputeTransport(modulus); actual != expected {
				t.Errorf("trusted edge %d moved from %v to %v", index, expected, actual)
			}
		}
	})
}
