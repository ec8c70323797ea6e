package sheaf

import (
	"math"
	"slices"
)

// roundingShiftCount is the number of ways in which a real solution is rounded to find the best.
const roundingShiftCount = 16

// CalibrateFrames returns a map from each vertex's coordinates to common ones, chosen so that the
// maps that they imply on the edges are near restrictions. Those implied maps close every loop.
// toRoots is the result of ComposeToRoots, and no loop may reverse sign.
//
// In the root's coordinates each edge is a translation b. Shifting the vertices by p leaves b + δp
// to be removed from the edges, and the least-squares p solves Lp = -δᵀb.
//
// tiers partitions the indexes of the edges, the most trusted first. Each tier is solved alone, and
// the vertices that it connects then move as one. An edge therefore moves only if it is on a loop
// that does not close and that has no edge of a later tier.
func (g *Graph) CalibrateFrames(restrictions []Restriction, toRoots []Map, tiers [][]int, modulus int64) []Map {
	frames := slices.Clone(toRoots)
	groups := make([]int, g.VertexCount)
	for vertex := range groups {
		groups[vertex] = vertex
	}
	for _, tier := range tiers {
		edges, translations := make([]Edge, len(tier)), make([]int64, len(tier))
		for position, index := range tier {
			edge := g.Edges[index]
			edges[position] = Edge{Tail: groups[edge.Tail], Head: groups[edge.Head]}
			translations[position] = frames[edge.Tail].Invert(modulus).
				Then(restrictions[index].ComputeTransport(modulus), modulus).
				Then(frames[edge.Head], modulus).Offset
		}
		forest := NewGraph(g.VertexCount, edges).BuildForest(0)
		shifts, roots := forest.fitShifts(translations, modulus), forest.ListRoots()
		for vertex, group := range groups {
			frames[vertex].Offset = Reduce(frames[vertex].Offset+shifts[group], modulus)
			groups[vertex] = roots[group]
		}
	}
	return frames
}

// fitShifts returns integers p that make translations + δp small in the least-squares sense.
func (f *Forest) fitShifts(translations []int64, modulus int64) []int64 {
	// Cancelling the tree's edges exactly leaves only misclosures, so large offsets cost the floating-point
	// solve no precision, and a modular misclosure is taken the short way round.
	edges := f.Graph.Edges
	shifts := make([]int64, f.Graph.VertexCount)
	for _, vertex := range f.Order {
		if index := f.ParentEdges[vertex]; index >= 0 {
			translation := translations[index]
			if edges[index].Head == vertex {
				translation = -translation
			}
			shifts[vertex] = Reduce(shifts[f.GetParent(vertex)]+translation, modulus)
		}
	}
	misclosures, target := make([]float64, len(edges)), make([]float64, len(shifts))
	for index, edge := range edges {
		if edge.Tail != edge.Head {
			misclosures[index] = float64(ReduceSigned(translations[index]+shifts[edge.Head]-shifts[edge.Tail], modulus))
			target[edge.Head] -= misclosures[index]
			target[edge.Tail] += misclosures[index]
		}
	}
	solution := NewLaplacian(len(shifts), edges).solve(target)

	// Adding a constant to the solution changes how it rounds, but not δp.
	var best []float64
	bestEnergy := math.Inf(1)
	for attempt := range roundingShiftCount {
		rounded := make([]float64, len(solution))
		for vertex, value := range solution {
			// The irrational part keeps equal values, which the solver gives inexactly, off a threshold.
			rounded[vertex] = math.Floor(value + (float64(attempt)+1/math.Pi)/roundingShiftCount)
		}
		energy := 0.0
		for index, edge := range edges {
			remainder := misclosures[index] + rounded[edge.Head] - rounded[edge.Tail]
			energy += remainder * remainder
		}
		if energy < bestEnergy {
			best, bestEnergy = rounded, energy
		}
	}
	for vertex, value := range best {
		shifts[vertex] = Reduce(shifts[vertex]+int64(value), modulus)
	}
	return shifts
}
