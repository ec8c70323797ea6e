package sheaf

import "math"

// Each edge measures d, the coboundary of its two vertices' readings. If vertex v reads b[v] too much, then d = δb + noise.
// FitBiases decomposes d in two steps.
//
// Least squares gives d = δb + h with δᵀh = 0. No bias explains h, which represents the class of d in H¹. This b is
// determined only up to a global section, the gauge. It also adds up the noise along a corridor, and spreads one wrong
// map over the vertices around it, so it cannot name a vertex by itself.
//
// bias_groups.go therefore finds the vertices that agree, holds them at 0, and fits the others again.

// Measurement summarizes the differences on one edge: the head's readings minus the tail's, both restricted to the edge.
type Measurement struct {
	Edge
	// IsReversed holds the Reversed of the tail's and of the head's restriction map.
	IsReversed [2]bool
	// Count is positive. Variance is the sample variance of the differences, or 0 if there is one.
	Count          uint64
	Mean, Variance float64
	// Drift is how much of Mean may come from motion between the two readings of each difference. It is not negative.
	Drift float64
	// Strip, unless empty, is shared by the edges on which a vertex compares the same readings.
	Strip string
}

// BiasOptions describes the measured quantity.
type BiasOptions struct {
	// Resolution is the largest difference that is only rounding.
	Resolution float64
	// Tolerance, unless 0, is the largest difference that noise causes. It counts only if the data is too little to tell that.
	Tolerance float64
	// Modulus, unless 0, is the period of the quantity.
	Modulus float64
}

// Verdict tells what the data shows about a vertex.
type Verdict uint8

// The verdicts. With those after VerdictBiased, the data cannot decide.
const (
	// VerdictUnmeasured marks a vertex without a measurement.
	VerdictUnmeasured Verdict = iota
	// VerdictUnbiased marks a vertex that agrees with most of its component.
	VerdictUnbiased
	VerdictBiased
	// VerdictTooFewReadings means that the noise is unknown, that the bias rests on one reading, or that
	// the readings are too far apart in time, or vary too much, to show a bias or to rule it out.
	VerdictTooFewReadings
	// VerdictNoMajority means that no bias is shared by most of the component, so only differences of biases are known.
	VerdictNoMajority
	// VerdictShiftedGroup marks a group of vertices with one bias, which fewer wrong maps on its boundary explain as well.
	VerdictShiftedGroup
	// VerdictInconsistent means that the edges of the vertex contradict each other.
	VerdictInconsistent
)

// VertexBias is what a vertex reads too much, in its own coordinates.
type VertexBias struct {
	Verdict Verdict
	// Bias is fitted with the unbiased vertices at 0. If none is known to be unbiased, it equals Unconstrained.
	Bias float64
	// StandardError takes the neighbours' biases as exact. It is 0 if the noise is unknown.
	StandardError float64
	// Unconstrained is the b of the first step, with the median of each component at 0 where the gauge is free.
	Unconstrained float64
}

// EdgeFit divides the mean of a Measurement.
type EdgeFit struct {
	// Unexplained is the h of the first step.
	Unexplained float64
	// Remainder is what the vertices with VerdictBiased leave of the mean. It is 0 if noise, motion or one wrong reading could cause it.
	Remainder float64
}

// BiasFit is the result of FitBiases.
type BiasFit struct {
	Vertices []VertexBias
	// Edges is parallel to the measurements.
	Edges []EdgeFit
	// Noise is the standard deviation of one difference, if IsNoiseKnown.
	Noise        float64
	IsNoiseKnown bool
	// H0Dimension counts the free gauges of the measured vertices, and H1Dimension the independent misclosures.
	H0Dimension, H1Dimension int
}

// FitBiases explains measurements by a bias of each vertex. It takes time about linear in their number.
func FitBiases(vertexCount int, measurements []Measurement, options BiasOptions) *BiasFit {
	fit := &BiasFit{Vertices: make([]VertexBias, vertexCount), Edges: make([]EdgeFit, len(measurements))}
	if len(measurements) == 0 {
		return fit
	}
	scatter := estimateScatter(measurements)
	constraints := make([]constraint, len(measurements))
	for index, measured := range measurements {
		headSign, weight := getSign(measured.IsReversed[1]), computeWeight(measured, scatter, options.Resolution)
		constraints[index] = constraint{measured.Edge, headSign * getSign(measured.IsReversed[0]), headSign * measured.Mean, weight}
	}
	unwrapDifferences(vertexCount, constraints, options.Modulus)
	graph := newSignedGraph(vertexCount, mergeConstraints(constraints))
	components, unconstrained := graph.findComponents(), graph.fitValues(-1)
	measuredCount := 0
	for _, part := range components.components {
		if len(part.vertices) == 1 {
			continue
		}
		measuredCount += len(part.vertices)
		if part.hasSection {
			fit.H0Dimension++
			centreValues(unconstrained, part.vertices, components.signs)
		}
		for _, vertex := range part.vertices {
			fit.Vertices[vertex] = VertexBias{Verdict: VerdictTooFewReadings, Bias: unconstrained[vertex], Unconstrained: unconstrained[vertex]}
		}
	}
	fit.H1Dimension = len(measurements) - measuredCount + fit.H0Dimension

	noise := estimateNoise(constraints, unconstrained, fit.H1Dimension, scatter)
	fit.Noise, fit.IsNoiseKnown = math.Sqrt(noise.variance), noise.isKnown()
	test, canTest := newSignificanceTest(noise, measuredCount+len(measurements), options)
	named := make([]float64, vertexCount)
	if canTest {
		selectEvidence(vertexCount, constraints, measurements, test, options.Tolerance).judgeVertices(test, options.Modulus, fit.Vertices)
		for vertex, judged := range fit.Vertices {
			if judged.Verdict == VerdictBiased {
				named[vertex] = judged.Bias
			}
		}
	}
	for index, current := range constraints {
		headSign := getSign(measurements[index].IsReversed[1])
		fit.Edges[index].Unexplained = headSign * current.computeResidual(unconstrained)
		remainder := reduceBias(headSign*current.computeResidual(named), options.Modulus)
		if canTest && measurements[index].Count >= minDifferenceCount && test.isEvident(remainder, measurements[index], current.weight) {
			fit.Edges[index].Remainder = remainder
		}
	}
	return fit
}

// FitLocalBias returns the bias of one vertex from measurements that all have it as their tail, if its neighbours are unbiased.
// isExplained reports that at least two neighbours have measured it, and that this bias alone explains what they found.
// modulus is as in BiasOptions.
func FitLocalBias(measurements []Measurement, modulus float64) (bias float64, isExplained bool) {
	var predictions, margins weightedMean
	hasTwoNeighbours := false
	for _, measured := range measurements {
		prediction := -getSign(measured.IsReversed[0]) * measured.Mean
		predictions.add(predictions.mean+reduceBias(prediction-predictions.mean, modulus), 1)
		margins.add(measured.computeMargin(0), 1)
		hasTwoNeighbours = hasTwoNeighbours || measured.Head != measurements[0].Head
	}
	bias = reduceBias(predictions.mean, modulus)
	return bias, hasTwoNeighbours && predictions.isConsistent() && math.Abs(bias) > margins.mean &&
		countReadings(measurements)[measurements[0].Tail] >= minDifferenceCount
}

func getSign(isReversed bool) float64 {
	if isReversed {
		return -1
	}
	return 1
}

// centreValues subtracts the multiple of the section signs that makes the median of the values of vertices 0.
func centreValues(values []float64, vertices []int, signs []float64) {
	aligned := make([]float64, len(vertices))
	for index, vertex := range vertices {
		aligned[index] = signs[vertex] * values[vertex]
	}
	median := computeMedian(aligned)
	for _, vertex := range vertices {
		values[vertex] -= signs[vertex] * median
	}
}
