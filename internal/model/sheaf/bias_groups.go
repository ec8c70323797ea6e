package sheaf

import (
	"cmp"
	"math"
	"slices"
)

// The second step of FitBiases assumes that most vertices are unbiased.
//
//  1. An edge whose mean is within the noise puts its ends in one group, which has one bias. A vertex stays alone if all its
//     edges together show a bias that is too small for each.
//  2. The largest group of each component is the reference, with bias 0. A search from there predicts each group's bias from
//     those before it, and sets it to 0 if that is within the noise. The noise thus does not add up along a corridor.
//  3. Least squares fits the remaining groups, with all others held at 0.

const (
	// minDifferenceCount differences are needed to tell a bias from one wrong reading.
	minDifferenceCount = 2
	// minExplainedShare is the part of the squared means of its edges that a bias must explain. If one of two edges has a wrong
	// map, a bias explains half.
	minExplainedShare = 0.7
)

// weightedMean accumulates several predictions of one value.
type weightedMean struct{ weight, mean, squareSum float64 }

func (m *weightedMean) add(value, weight float64) {
	m.weight += weight
	m.mean += (value - m.mean) * weight / m.weight
	m.squareSum += weight * value * value
}

func (m *weightedMean) isConsistent() bool {
	return m.weight*m.mean*m.mean >= minExplainedShare*m.squareSum
}

// grouping is a signedGraph whose groups are contracted. The bias of a vertex is its sign in groups times that of its group.
type grouping struct {
	*signedGraph
	groups partition
	test   significanceTest
}

func newGrouping(graph *signedGraph, test significanceTest) *grouping {
	isAlone, zeros := make([]bool, graph.VertexCount), make([]float64, graph.VertexCount)
	for vertex := range isAlone {
		predictions := graph.collectPredictions(vertex, zeros)
		isAlone[vertex] = predictions.isConsistent() && test.isSignificant(predictions.mean, predictions.weight)
	}
	agreeing := slices.DeleteFunc(slices.Clone(graph.constraints), func(current constraint) bool {
		return isAlone[current.Tail] || isAlone[current.Head] || test.isSignificant(current.difference, current.weight)
	})
	groups := newSignedGraph(graph.VertexCount, agreeing).findComponents()
	var crossing []constraint
	for _, current := range graph.constraints {
		edge := Edge{Tail: groups.indexes[current.Tail], Head: groups.indexes[current.Head]}
		if headSign := groups.signs[current.Head]; edge.Tail != edge.Head {
			sign := headSign * current.sign * groups.signs[current.Tail]
			crossing = append(crossing, constraint{edge, sign, headSign * current.difference, current.weight})
		}
	}
	return &grouping{newSignedGraph(len(groups.components), crossing), groups, test}
}

// collectPredictions returns what the edges of vertex say about its value, given those of its neighbours.
func (g *signedGraph) collectPredictions(vertex int, values []float64) (predictions weightedMean) {
	for _, index := range g.GetIncidentEdges(vertex) {
		current := g.constraints[index]
		predictions.add(current.predictValue(vertex, values[current.GetOpposite(vertex)]), current.weight)
	}
	return predictions
}

func (g *grouping) countMembers(group int) int { return len(g.groups.components[group].vertices) }

// selectReference returns the largest group of a component. Of equal ones it takes that nearest to the median.
func (g *grouping) selectReference(part component, vertices []VertexBias) int {
	return g.groups.indexes[slices.MinFunc(part.vertices, func(a, b int) int {
		return cmp.Or(g.countMembers(g.groups.indexes[b])-g.countMembers(g.groups.indexes[a]),
			cmp.Compare(math.Abs(vertices[a].Unconstrained), math.Abs(vertices[b].Unconstrained)))
	})]
}

// findUnbiasedGroups is the search of step 2. references has one group of each component.
func (g *grouping) findUnbiasedGroups(references []int) (isUnbiased []bool) {
	isUnbiased = make([]bool, g.VertexCount)
	isQueued, isPredicted := make([]bool, g.VertexCount), make([]bool, g.VertexCount)
	// inverseWeights is proportional to the variances of biases.
	biases, inverseWeights := make([]float64, g.VertexCount), make([]float64, g.VertexCount)
	queue := slices.Clone(references)
	for next := 0; next < len(queue); next++ {
		group := queue[next]
		var predictions weightedMean
		for _, index := range g.GetIncidentEdges(group) {
			current := g.constraints[index]
			if other := current.GetOpposite(group); isPredicted[other] {
				predictions.add(current.predictValue(group, biases[other]), 1/(1/current.weight+inverseWeights[other]))
			} else if !isQueued[other] {
				isQueued[other] = true
				queue = append(queue, other)
			}
		}
		isPredicted[group] = true
		isUnbiased[group] = next < len(references) || !g.test.isSignificant(predictions.mean, predictions.weight)
		if !isUnbiased[group] {
			biases[group], inverseWeights[group] = predictions.mean, 1/predictions.weight
		}
	}
	return isUnbiased
}

// fitGroups is step 3.
func (g *grouping) fitGroups(isUnbiased []bool) []float64 {
	ground, constraints := g.VertexCount, slices.Clone(g.constraints)
	for index := range constraints {
		for _, end := range [2]*int{&constraints[index].Tail, &constraints[index].Head} {
			if isUnbiased[*end] {
				*end = ground
			}
		}
	}
	return newSignedGraph(ground+1, constraints).fitValues(ground)
}

// judgeVertices completes vertices, which hold the result of the first step.
func (g *grouping) judgeVertices(components partition, measurements []Measurement, vertices []VertexBias) {
	references := make([]int, len(components.components))
	for index, part := range components.components {
		references[index] = g.selectReference(part, vertices)
	}
	isUnbiased := g.findUnbiasedGroups(references)
	biases := g.fitGroups(isUnbiased)
	differenceCounts := make([]uint64, g.VertexCount)
	for _, measured := range measurements {
		if tail, head := g.groups.indexes[measured.Tail], g.groups.indexes[measured.Head]; tail != head {
			differenceCounts[tail] += measured.Count
			differenceCounts[head] += measured.Count
		}
	}
	judged := make([]VertexBias, g.VertexCount)
	for group := range judged {
		judged[group] = VertexBias{Verdict: VerdictUnbiased}
		if !isUnbiased[group] {
			judged[group] = g.judgeGroup(group, biases, differenceCounts[group])
		}
	}
	for _, part := range components.components {
		if len(part.vertices) > 1 {
			g.judgeComponent(part, judged, vertices)
		}
	}
}

func (g *grouping) judgeGroup(group int, biases []float64, differenceCount uint64) VertexBias {
	predictions := g.collectPredictions(group, biases)
	judged := VertexBias{Verdict: VerdictBiased, Bias: biases[group], StandardError: g.test.computeStandardError(predictions.weight)}
	switch {
	case !g.test.isSignificant(judged.Bias, predictions.weight):
		return VertexBias{Verdict: VerdictUnbiased}
	case differenceCount < minDifferenceCount:
		judged.Verdict = VerdictTooFewReadings
	case !predictions.isConsistent():
		judged.Verdict = VerdictInconsistent
	case g.countMembers(group) > len(g.GetIncidentEdges(group)):
		judged.Verdict = VerdictShiftedGroup
	}
	return judged
}

func (g *grouping) judgeComponent(part component, judgedGroups, vertices []VertexBias) {
	unbiasedCount := 0
	for _, vertex := range part.vertices {
		if judgedGroups[g.groups.indexes[vertex]].Verdict == VerdictUnbiased {
			unbiasedCount++
		}
	}
	for _, vertex := range part.vertices {
		judged, result := judgedGroups[g.groups.indexes[vertex]], &vertices[vertex]
		if 2*unbiasedCount <= len(part.vertices) {
			result.Verdict = VerdictNoMajority
			continue
		}
		result.Verdict, result.Bias, result.StandardError = judged.Verdict, g.groups.signs[vertex]*judged.Bias, judged.StandardError
	}
}
