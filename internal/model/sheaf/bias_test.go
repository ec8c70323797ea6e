package sheaf

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"
)

// sensorNoise is the standard deviation of one reading, in centimetres.
const sensorNoise = 50

var centimetres = BiasOptions{Resolution: 0.5}

// survey describes simulated readings.
type survey struct {
	vertexCount   int
	edges         []Edge
	biases        map[int]float64
	wrongMaps     map[int]float64
	pairCount     int
	noise         float64
	reversedShare float64
}

func (s survey) measure(seed uint64) (measurements []Measurement) {
	random := rand.New(rand.NewPCG(seed, 1))
	for index, edge := range s.edges {
		measured := Measurement{Edge: edge, Count: uint64(s.pairCount)}
		measured.IsReversed = [2]bool{random.Float64() < s.reversedShare, random.Float64() < s.reversedShare}
		differences := make([]float64, s.pairCount)
		for pair := range differences {
			head := getSign(measured.IsReversed[1]) * (s.biases[edge.Head] + s.noise*random.NormFloat64())
			tail := getSign(measured.IsReversed[0]) * (s.biases[edge.Tail] + s.noise*random.NormFloat64())
			differences[pair] = head - tail + s.wrongMaps[index]
		}
		measured.Mean = stat.Mean(differences, nil)
		if s.pairCount > 1 {
			measured.Variance = stat.Variance(differences, nil)
		}
		measurements = append(measurements, measured)
	}
	return measurements
}

func (s survey) fit(seed uint64) *BiasFit {
	return FitBiases(s.vertexCount, s.measure(seed), centimetres)
}

// listGridEdges returns a grid of the given width, which is a corridor if that is 1.
func listGridEdges(vertexCount, width, parallelCount int) (edges []Edge) {
	for range parallelCount {
		for vertex := range vertexCount {
			if vertex%width+1 < width && vertex+1 < vertexCount {
				edges = append(edges, Edge{vertex, vertex + 1})
			}
			if vertex+width < vertexCount {
				edges = append(edges, Edge{vertex + width, vertex})
			}
		}
	}
	return edges
}

func listRandomEdges(vertexCount, edgeCount int) []Edge {
	edges, random := listGridEdges(vertexCount, 1, 1), rand.New(rand.NewPCG(1, 1))
	for len(edges) < edgeCount {
		if edge := (Edge{random.IntN(vertexCount), random.IntN(vertexCount)}); edge.Tail != edge.Head {
			edges = append(edges, edge)
		}
	}
	return edges
}

// checkBiases expects that fit names exactly the vertices of expected, each within maxError.
func checkBiases(t *testing.T, fit *BiasFit, expected map[int]float64, maxError float64) {
	t.Helper()
	for vertex, actual := range fit.Vertices {
		expectedVerdict := VerdictUnbiased
		if expected[vertex] != 0 {
			expectedVerdict = VerdictBiased
		}
		if actual.Verdict != expectedVerdict || math.Abs(actual.Bias-expected[vertex]) > maxError {
			t.Fatalf("vertex %d is %+v, expected verdict %d and a bias within %v of %v", vertex, actual, expectedVerdict, maxError, expected[vertex])
		}
	}
}

func TestFitNamesThreeBiasedVerticesOf2000(t *testing.T) {
	biases := map[int]float64{17: 2500, 1000: -800, 1777: 400}
	for name, current := range map[string]survey{
		"grid with one pair on each overlap": {edges: listGridEdges(2000, 45, 10), pairCount: 1},
		"sparse grid":                        {edges: listGridEdges(2000, 45, 1), pairCount: 3},
		"corridor":                           {edges: listGridEdges(2000, 1, 1), pairCount: 5},
		"random graph":                       {edges: listRandomEdges(2000, 8000), pairCount: 2},
	} {
		for _, reversedShare := range []float64{0, 0.25} {
			t.Run(fmt.Sprint(name, " ", reversedShare), func(t *testing.T) {
				current.vertexCount, current.biases, current.noise, current.reversedShare = 2000, biases, sensorNoise, reversedShare
				for seed := range uint64(5) {
					fit := current.fit(seed)
					checkBiases(t, fit, biases, 100)
					if expected := sensorNoise * math.Sqrt2; math.Abs(fit.Noise-expected) > 0.1*expected {
						t.Fatalf("noise is %v, expected %v", fit.Noise, expected)
					}
				}
			})
		}
	}
}

func TestFitNamesNeighboursAndLeaves(t *testing.T) {
	for _, biases := range []map[int]float64{{0: 900}, {50: 900, 51: 900}, {50: 900, 51: -900}, {50: 900, 52: 900}, {1: 900}, {}} {
		corridor := survey{vertexCount: 100, edges: listGridEdges(100, 1, 1), biases: biases, pairCount: 6, noise: sensorNoise, reversedShare: 0.3}
		for seed := range uint64(10) {
			checkBiases(t, corridor.fit(seed), biases, 100)
		}
	}
	biases := map[int]float64{1: 2500}
	checkBiases(t, survey{vertexCount: 3, edges: listGridEdges(3, 1, 1), biases: biases, pairCount: 5, noise: sensorNoise}.fit(1), biases, 100)
}

func TestUnconstrainedFitEqualsDenseLeastSquares(t *testing.T) {
	for _, reversedShare := range []float64{0, 0.3} {
		const vertexCount = 30
		measurements := survey{vertexCount: vertexCount, edges: listRandomEdges(vertexCount, 70), biases: map[int]float64{3: 700},
			wrongMaps: map[int]float64{5: 900}, pairCount: 1, noise: sensorNoise, reversedShare: reversedShare}.measure(1)
		coboundary, means := mat.NewDense(len(measurements), vertexCount, nil), mat.NewVecDense(len(measurements), nil)
		for row, measured := range measurements {
			coboundary.Set(row, measured.Tail, -getSign(measured.IsReversed[0]))
			coboundary.Set(row, measured.Head, getSign(measured.IsReversed[1]))
			means.SetVec(row, measured.Mean)
		}
		var decomposition mat.SVD
		var solution, explained mat.VecDense
		decomposition.Factorize(coboundary, mat.SVDThin)
		rank := decomposition.Rank(1e-10)
		decomposition.SolveVecTo(&solution, means, rank)
		explained.MulVec(coboundary, &solution)

		fit := FitBiases(vertexCount, measurements, centimetres)
		if fit.H0Dimension != vertexCount-rank || fit.H1Dimension != len(measurements)-rank {
			t.Errorf("the dimensions are %d and %d, expected those of rank %d", fit.H0Dimension, fit.H1Dimension, rank)
		}
		for row, measured := range measurements {
			fitted := coboundary.At(row, measured.Tail)*fit.Vertices[measured.Tail].Unconstrained +
				coboundary.At(row, measured.Head)*fit.Vertices[measured.Head].Unconstrained
			if expected := explained.AtVec(row); math.Abs(fitted-expected)+math.Abs(measured.Mean-expected-fit.Edges[row].Unexplained) > 1e-5 {
				t.Fatalf("edge %d: the biases explain %v and leave %v, expected %v of %v", row, fitted, fit.Edges[row].Unexplained, expected, measured.Mean)
			}
		}
	}
}

func TestWrongMapIsUnexplainedAndBlamesNoVertex(t *testing.T) {
	const wrongEdge = 101
	biases := map[int]float64{7: 2500}
	fit := survey{vertexCount: 100, edges: listGridEdges(100, 10, 1), biases: biases, wrongMaps: map[int]float64{wrongEdge: 10000},
		pairCount: 5, noise: sensorNoise}.fit(1)
	checkBiases(t, fit, biases, 100)
	for index, edge := range fit.Edges {
		if index != wrongEdge && (edge.Remainder != 0 || math.Abs(edge.Unexplained) >= fit.Edges[wrongEdge].Unexplained) {
			t.Errorf("edge %d is %+v, expected no remainder and less than %+v", index, edge, fit.Edges[wrongEdge])
		}
	}
	if remainder := fit.Edges[wrongEdge].Remainder; math.Abs(remainder-10000) > 100 {
		t.Errorf("the remainder is %v, expected 10000", remainder)
	}
}

func TestOneWrongReadingBlamesNoVertex(t *testing.T) {
	measurements := survey{vertexCount: 50, edges: listGridEdges(50, 1, 1), pairCount: 20, noise: sensorNoise}.measure(1)
	const outlier = 30000.0
	measurements[0].Mean += outlier / 20
	measurements[0].Variance += outlier * outlier / 20
	checkBiases(t, FitBiases(50, measurements, centimetres), nil, 0)
}

func TestFitSaysWhenTheDataCannotDecide(t *testing.T) {
	pair, triangle := []Edge{{0, 1}}, []Edge{{0, 1}, {1, 2}, {2, 0}}
	star := append(listGridEdges(20, 1, 1), Edge{5, 20}, Edge{9, 20})
	for name, current := range map[string]struct {
		survey
		vertex   int
		expected Verdict
	}{
		"two tiles alone":   {survey{vertexCount: 2, edges: pair, biases: map[int]float64{1: 2500}, pairCount: 50}, 1, VerdictNoMajority},
		"unknown noise":     {survey{vertexCount: 3, edges: triangle, biases: map[int]float64{1: 2500}, pairCount: 1}, 1, VerdictTooFewReadings},
		"one pair":          {survey{vertexCount: 99, edges: listGridEdges(99, 1, 1), biases: map[int]float64{0: 2500}, pairCount: 1}, 0, VerdictTooFewReadings},
		"no measurement":    {survey{vertexCount: 3, edges: pair, pairCount: 50}, 2, VerdictUnmeasured},
		"all biases differ": {survey{vertexCount: 3, edges: triangle, biases: map[int]float64{1: 900, 2: 2500}, pairCount: 50}, 0, VerdictNoMajority},
		"wrong map in a corridor": {
			survey{vertexCount: 20, edges: listGridEdges(20, 1, 1), wrongMaps: map[int]float64{14: 2500}, pairCount: 9}, 17, VerdictShiftedGroup},
		"contradicting borders": {
			survey{vertexCount: 21, edges: star, wrongMaps: map[int]float64{19: 2500, 20: -900}, pairCount: 9}, 20, VerdictInconsistent},
	} {
		current.noise = sensorNoise
		fit := current.fit(1)
		if actual := fit.Vertices[current.vertex]; actual.Verdict != current.expected {
			t.Errorf("%s: vertex %d is %+v, expected verdict %d", name, current.vertex, actual, current.expected)
		}
		for vertex, actual := range fit.Vertices {
			if actual.Verdict == VerdictBiased {
				t.Errorf("%s: vertex %d is named with %+v", name, vertex, actual)
			}
		}
	}
}

func TestToleranceStandsInForUnknownNoise(t *testing.T) {
	biases := map[int]float64{1: 2500}
	measurements := survey{vertexCount: 3, edges: []Edge{{0, 1}, {1, 2}, {2, 0}}, biases: biases, pairCount: 1, noise: sensorNoise}.measure(1)
	checkBiases(t, FitBiases(3, measurements, BiasOptions{Resolution: 0.5, Tolerance: 300}), biases, 150)
}

func TestLocalBiasNeedsTwoNeighboursThatConcur(t *testing.T) {
	star := survey{edges: []Edge{{0, 1}, {0, 2}, {0, 3}}, biases: map[int]float64{0: 2500}, pairCount: 9, noise: sensorNoise, reversedShare: 0.5}
	if bias, isExplained := FitLocalBias(star.measure(1), 0); !isExplained || math.Abs(bias-2500) > 50 {
		t.Errorf("the bias is %v and isExplained %v, expected 2500 and true", bias, isExplained)
	}
	if _, isExplained := FitLocalBias(star.measure(1)[:1], 0); isExplained {
		t.Error("one neighbour suffices, expected two")
	}
	star.biases = map[int]float64{1: 2500}
	if _, isExplained := FitLocalBias(star.measure(1), 0); isExplained {
		t.Error("the bias of a neighbour is attributed to the vertex")
	}
}

func BenchmarkFitBiases(b *testing.B) {
	for _, vertexCount := range []int{2000, 20000} {
		for name, edges := range map[string][]Edge{
			"corridor": listGridEdges(vertexCount, 1, 20),
			"grid":     listGridEdges(vertexCount, int(math.Sqrt(float64(vertexCount))), 10),
			"random":   listRandomEdges(vertexCount, 20*vertexCount),
		} {
			measurements := survey{edges: edges, biases: map[int]float64{7: 2500}, pairCount: 2, noise: sensorNoise, reversedShare: 0.25}.measure(1)
			b.Run(fmt.Sprint(name, "-", vertexCount), func(b *testing.B) {
				for b.Loop() {
					FitBiases(vertexCount, measurements, centimetres)
				}
			})
		}
	}
}
