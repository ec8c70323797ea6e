package sheaf

import (
	"math"
	"slices"
	"testing"

	"gonum.org/v1/gonum/mat"
	"pgregory.net/rapid"
)

// listEdges returns an edge for each pair of vertices i < j that isJoined accepts.
func listEdges(vertexCount int, isJoined func(i, j int) bool) []Edge {
	var edges []Edge
	for j := range vertexCount {
		for i := range j {
			if isJoined(i, j) {
				edges = append(edges, Edge{i, j})
			}
		}
	}
	return edges
}

// drawConnectedGraph returns a random tree with random further edges, parallel ones included.
func drawConnectedGraph(t *rapid.T, maxVertexCount int) *Graph {
	vertexCount := rapid.IntRange(2, maxVertexCount).Draw(t, "vertexCount")
	var edges []Edge
	for vertex := 1; vertex < vertexCount; vertex++ {
		edges = append(edges, Edge{vertex, vertex - rapid.IntRange(1, vertex).Draw(t, "parent")})
	}
	for range rapid.IntRange(0, 2*vertexCount).Draw(t, "extraCount") {
		tail := rapid.IntRange(0, vertexCount-1).Draw(t, "tail")
		edges = append(edges, Edge{tail, (tail + rapid.IntRange(1, vertexCount-1).Draw(t, "step")) % vertexCount})
	}
	return NewGraph(vertexCount, edges)
}

func TestClosedFormSpectraAndDiameters(t *testing.T) {
	isPath := func(i, j int) bool { return j == i+1 }
	pathGap := func(vertexCount float64) float64 { return 2 - 2*math.Cos(math.Pi/vertexCount) }
	for _, test := range []struct {
		name        string
		vertexCount int
		edges       []Edge
		gap         float64
		diameter    int
	}{
		{"vertex", 1, nil, 0, 0},
		{"edge", 2, listEdges(2, isPath), 2, 1},
		{"path", 1000, listEdges(1000, isPath), pathGap(1000), 999},
		{"tripled path", 50, slices.Repeat(listEdges(50, isPath), 3), 3 * pathGap(50), 49},
		{"ring", 1001, append(listEdges(1001, isPath), Edge{1000, 0}), pathGap(1001.0 / 2), 500},
		{"clique", 40, listEdges(40, func(int, int) bool { return true }), 40, 1},
		{"star", 200, listEdges(200, func(i, _ int) bool { return i == 0 }), 1, 2},
		{"grid", 1200, listEdges(1200, func(i, j int) bool { return j == i+40 || j == i+1 && j%40 != 0 }), pathGap(40), 39 + 29},
		{"hypercube", 256, listEdges(256, func(i, j int) bool { return (i^j)&((i^j)-1) == 0 }), 2, 8},
	} {
		laplacian := NewLaplacian(test.vertexCount, test.edges)
		if actual := laplacian.ComputeSpectralGap(); math.Abs(actual-test.gap) > 1e-8*test.gap {
			t.Errorf("%s: λ₂ is %g, expected %g", test.name, actual, test.gap)
		}
		if actual := laplacian.Simple.ComputeDiameter(); actual != test.diameter {
			t.Errorf("%s: diameter is %d, expected %d", test.name, actual, test.diameter)
		}
	}
}

func TestSpectralGapAndDiameterMatchBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		graph := drawConnectedGraph(t, 150)
		coboundary := mat.NewDense(len(graph.Edges), graph.VertexCount, nil)
		for index, edge := range graph.Edges {
			coboundary.Set(index, edge.Tail, -1)
			coboundary.Set(index, edge.Head, 1)
		}
		var dense mat.SymDense
		dense.SymOuterK(1, coboundary.T())
		var spectrum mat.EigenSym
		spectrum.Factorize(&dense, false)
		expectedGap := spectrum.Values(nil)[1]
		if actual := NewLaplacian(graph.VertexCount, graph.Edges).ComputeSpectralGap(); math.Abs(actual-expectedGap) > 1e-6*expectedGap {
			t.Errorf("λ₂ is %g, expected %g", actual, expectedGap)
		}

		expectedDiameter := 0
		for source := range graph.VertexCount {
			expectedDiameter = max(expectedDiameter, slices.Max(graph.BuildForest(source).Depths))
		}
		if actual := graph.ComputeDiameter(); actual != expectedDiameter {
			t.Errorf("diameter is %d, expected %d", actual, expectedDiameter)
		}
	})
}
