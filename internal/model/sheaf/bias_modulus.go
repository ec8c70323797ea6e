package sheaf

import (
	"math"
	"slices"
)

// smallDifferenceDivisor sets the share of the modulus up to which the ends of an edge are on the same turn of the circle.
const smallDifferenceDivisor = 8

// reduceBias returns the value nearest to 0 that is congruent to value. A modulus of 0 means none.
func reduceBias(value, modulus float64) float64 {
	if modulus == 0 {
		return value
	}
	return math.Remainder(value, modulus)
}

// unwrapDifferences adds multiples of modulus to the differences, so that biases which explain them on the circle also
// explain them as real numbers. A bias of half the modulus otherwise has either sign on each edge.
//
// Small differences join the vertices into groups. A search from the largest group gives each a rough bias.
func unwrapDifferences(vertexCount int, constraints []constraint, modulus float64) {
	small := slices.DeleteFunc(slices.Clone(constraints), func(current constraint) bool {
		return math.Abs(current.difference) > modulus/smallDifferenceDivisor
	})
	if modulus == 0 || len(small) == len(constraints) {
		return
	}
	graph, groups := newSignedGraph(vertexCount, constraints), newSignedGraph(vertexCount, small).findComponents()
	biases, isQueued := make([]float64, vertexCount), make([]bool, vertexCount)
	var queue []int
	enqueueGroup := func(vertex int, bias float64) {
		for _, member := range groups.components[groups.indexes[vertex]].vertices {
			biases[member], isQueued[member], queue = groups.signs[member]*groups.signs[vertex]*bias, true, append(queue, member)
		}
	}
	bySize := slices.Clone(groups.components)
	slices.SortStableFunc(bySize, func(a, b component) int { return len(b.vertices) - len(a.vertices) })
	for _, start := range bySize {
		if !isQueued[start.vertices[0]] {
			enqueueGroup(start.vertices[0], 0)
		}
		for ; len(queue) > 0; queue = queue[1:] {
			for _, index := range graph.GetIncidentEdges(queue[0]) {
				current := graph.constraints[index]
				if other := current.GetOpposite(queue[0]); !isQueued[other] {
					enqueueGroup(other, reduceBias(current.predictValue(other, biases[queue[0]]), modulus))
				}
			}
		}
	}
	for index := range constraints {
		constraints[index].difference -= modulus * math.Round(constraints[index].computeResidual(biases)/modulus)
	}
}
