package sheaf

import (
	"math"
	"math/rand/v2"
	"testing"
)

// checkNoAccusation expects that fit gives a calibration nothing to move.
func checkNoAccusation(t *testing.T, fit *BiasFit) {
	t.Helper()
	for vertex, actual := range fit.Vertices {
		if actual.Verdict == VerdictBiased {
			t.Errorf("vertex %d is named with %+v", vertex, actual)
		}
	}
	for index, edge := range fit.Edges {
		if edge.Remainder != 0 {
			t.Errorf("edge %d has the remainder %v, expected 0", index, edge.Remainder)
		}
	}
}

func TestBiasesAreFittedOnTheCircle(t *testing.T) {
	const modulus = 90_000
	for _, biases := range []map[int]float64{{}, {0: 45_000}, {12: 45_000}, {12: 45_000, 13: 45_000}, {12: 30_000, 13: -30_000}, {12: 11_250}} {
		for seed := range uint64(10) {
			measurements := survey{edges: listGridEdges(36, 6, 1), biases: biases, pairCount: 9, noise: sensorNoise, reversedShare: 0.3}.measure(seed)
			for index := range measurements {
				measurements[index].Mean = math.Remainder(measurements[index].Mean, modulus)
			}
			fit := FitBiases(36, measurements, BiasOptions{Resolution: 0.5, Modulus: modulus})
			for vertex := range fit.Vertices {
				actual := &fit.Vertices[vertex]
				actual.Bias = biases[vertex] + math.Remainder(actual.Bias-biases[vertex], modulus)
			}
			checkBiases(t, fit, biases, 100)
		}
	}
	star := []Measurement{{Edge: Edge{0, 1}, Count: 9, Mean: 44_990}, {Edge: Edge{0, 2}, Count: 9, Mean: -44_990}}
	if bias, isExplained := FitLocalBias(star, modulus); !isExplained || math.Abs(bias) != 45_000 {
		t.Errorf("the local bias is %v and isExplained %v, expected ±45000 and true", bias, isExplained)
	}
}

func TestOneReadingOnAWideStripNamesNoVertex(t *testing.T) {
	for _, biases := range []map[int]float64{{2: 2500}, {3: 2500, 4: 2500}} {
		for pairCount := 1; pairCount <= 2; pairCount++ {
			measurements := survey{edges: listGridEdges(9, 1, 1), biases: biases, pairCount: pairCount}.measure(1)
			for index := range measurements {
				measurements[index].Strip = "line"
			}
			if fit := FitBiases(9, measurements, BiasOptions{Resolution: 0.5, Tolerance: 500}); pairCount == 1 {
				checkNoAccusation(t, fit)
			} else {
				checkBiases(t, fit, biases, 1)
			}
		}
	}
	star := []Measurement{{Edge: Edge{0, 1}, Count: 1, Mean: 2500, Strip: "line"}, {Edge: Edge{0, 2}, Count: 1, Mean: 2500, Strip: "line"}}
	if _, isExplained := FitLocalBias(star, 0); isExplained {
		t.Error("one reading gives a local bias, expected none")
	}
}

func TestOneWrongReadingAmongExactOnesNamesNoVertex(t *testing.T) {
	for _, pairCount := range []int{2, 5, 200} {
		measurements := survey{edges: listGridEdges(20, 1, 1), pairCount: pairCount}.measure(1)
		for index, outlier := range map[int]float64{4: 2500, 5: -2500} {
			measurements[index].Mean, measurements[index].Variance = outlier/float64(pairCount), outlier*outlier/float64(pairCount)
		}
		checkNoAccusation(t, FitBiases(20, measurements, centimetres))
	}
}

// addPhases lets each vertex read a moving train at its own time, in which the train has moved by its phase.
func addPhases(measurements []Measurement, phases map[int]float64) []Measurement {
	for index := range measurements {
		measured := &measurements[index]
		drift := phases[measured.Head] - phases[measured.Tail]
		measured.Mean, measured.Drift = measured.Mean+drift, math.Abs(drift)
	}
	return measurements
}

func TestMotionIsNoBias(t *testing.T) {
	options := BiasOptions{Resolution: 0.5, Tolerance: 500}
	for seed := range uint64(20) {
		grid := survey{edges: listGridEdges(36, 6, 1), pairCount: 9, noise: float64(seed%2) * sensorNoise}
		// A bias that cancels the motion is as unknown as none.
		for _, grid.biases = range []map[int]float64{{}, {14: 1000}} {
			fit := FitBiases(36, addPhases(grid.measure(seed), map[int]float64{14: -1000}), options)
			if checkNoAccusation(t, fit); fit.Vertices[14].Verdict != VerdictTooFewReadings {
				t.Fatalf("vertex 14 is %+v, expected VerdictTooFewReadings", fit.Vertices[14])
			}
		}
		phases, random := map[int]float64{}, rand.New(rand.NewPCG(seed, 2))
		for vertex := range 36 {
			phases[vertex] = 250 * random.Float64()
		}
		grid.biases = nil
		checkNoAccusation(t, FitBiases(36, addPhases(grid.measure(seed), phases), options))
		grid.biases = map[int]float64{14: 2500}
		checkBiases(t, FitBiases(36, addPhases(grid.measure(seed), phases), options), grid.biases, 300)
	}
}
