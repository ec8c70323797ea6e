package sheaf

import (
	"math"
	"slices"
)

const (
	// driftFactor times its drift is the least mean of an edge that shows a bias. Removing such a mean leaves less than that bias.
	driftFactor = 2
	// ownErrorFactor is the least significant multiple of the standard error that an edge's own variance gives.
	// One wrong reading among any number of right ones gives a multiple of at most 1.
	ownErrorFactor = 4
)

// computeMargin returns how much of the mean motion can cause, or differences that vary far more than the usual deviation.
func (m Measurement) computeMargin(deviation float64) float64 {
	margin := driftFactor * m.Drift
	if m.Variance > outlierVarianceRatio*deviation*deviation {
		margin += ownErrorFactor * math.Sqrt(m.Variance/float64(min(m.Count, maxIndependentCount)))
	}
	return margin
}

// isEvident reports whether value, which is a part of the mean of measured, exceeds the noise and the margin.
func (t significanceTest) isEvident(value float64, measured Measurement, weight float64) bool {
	return t.isSignificant(max(math.Abs(value)-measured.computeMargin(max(t.deviation, t.resolution)), 0), weight)
}

// evidence holds the edges from which the second step decides. constraints and measurements are parallel.
type evidence struct {
	constraints  []constraint
	measurements []Measurement
	// isComparable marks the vertices with an edge that is conclusive, or that hides no more than the tolerance.
	isComparable []bool
}

// selectEvidence handles the inconclusive edges, which neither show a bias nor rule it out. Such an edge counts as agreeing
// if it cannot hide any bias that another edge of its ends shows, and is left out otherwise.
func selectEvidence(vertexCount int, constraints []constraint, measurements []Measurement, test significanceTest, tolerance float64) evidence {
	selected, minEvidentMeans := evidence{isComparable: make([]bool, vertexCount)}, slices.Repeat([]float64{math.Inf(1)}, vertexCount)
	for index, measured := range measurements {
		if test.isEvident(measured.Mean, measured, constraints[index].weight) {
			for _, vertex := range [2]int{measured.Tail, measured.Head} {
				minEvidentMeans[vertex] = min(minEvidentMeans[vertex], math.Abs(measured.Mean))
			}
		}
	}
	for index, measured := range measurements {
		current, maxBias := constraints[index], math.Abs(measured.Mean)+measured.Drift
		// A margin far within the noise must not hide a small bias that only several edges show together.
		isInconclusive := measured.computeMargin(max(test.deviation, test.resolution)) > test.computeStandardError(current.weight) &&
			test.isSignificant(maxBias, current.weight) && !test.isEvident(measured.Mean, measured, current.weight)
		if isInconclusive {
			if maxBias >= minExplainedShare*min(minEvidentMeans[measured.Tail], minEvidentMeans[measured.Head]) {
				continue
			}
			current.difference = 0
		}
		if !isInconclusive || maxBias <= tolerance {
			selected.isComparable[measured.Tail], selected.isComparable[measured.Head] = true, true
		}
		selected.constraints, selected.measurements = append(selected.constraints, current), append(selected.measurements, measured)
	}
	return selected
}

// judgeVertices runs the second step on vertices, which hold the result of the first.
func (e evidence) judgeVertices(test significanceTest, modulus float64, vertices []VertexBias) {
	graph, readingCounts := newSignedGraph(len(vertices), mergeConstraints(e.constraints)), countReadings(e.measurements)
	newGrouping(graph, test).judgeVertices(graph.findComponents(), e.measurements, vertices)
	for vertex := range vertices {
		judged := &vertices[vertex]
		judged.Bias = reduceBias(judged.Bias, modulus)
		isDecided := judged.Verdict == VerdictBiased || judged.Verdict == VerdictUnbiased
		if isDecided && !e.isComparable[vertex] || judged.Verdict == VerdictBiased && readingCounts[vertex] < minDifferenceCount {
			judged.Verdict = VerdictTooFewReadings
		}
	}
}

// countReadings returns, for each vertex, a lower bound of its readings that were compared. It stops at minDifferenceCount.
func countReadings(measurements []Measurement) map[int]uint64 {
	type vertexStrip struct {
		vertex int
		strip  string
	}
	counts, stripCounts := map[int]uint64{}, map[vertexStrip]uint64{}
	for _, measured := range measurements {
		for _, vertex := range [2]int{measured.Tail, measured.Head} {
			if counts[vertex] >= minDifferenceCount {
				continue
			}
			key := vertexStrip{vertex, measured.Strip}
			counts[vertex] += measured.Count - min(measured.Count, stripCounts[key])
			if measured.Strip != "" {
				stripCounts[key] = max(measured.Count, stripCounts[key])
			}
		}
	}
	return counts
}
