package sheaf

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"
)

const (
	// maxIndependentCount is the most differences of one edge that count as independent. The errors of one pair of sensors
	// are correlated, so a busy edge must neither outweigh all others nor make a tiny bias significant.
	maxIndependentCount = 8
	// An edge whose variance exceeds outlierVarianceRatio times the usual one loses weight in proportion, down to minWeight.
	outlierVarianceRatio = 9
	minWeight            = 1e-6
	// minDegreesOfFreedom is the least from which the noise is estimated, and minEdgeCount the fewest means whose median is.
	minDegreesOfFreedom = 6
	minEdgeCount        = 12
	// medianEfficiency is the number of degrees of freedom that each value gives to a median of absolute values.
	medianEfficiency = 0.37
	// medianAbsoluteNormal is the median of the absolute value of a standard normal variable.
	medianAbsoluteNormal = 0.6745
	// falseAlarmProbability is about the chance that normal noise alone makes a fit report any bias.
	falseAlarmProbability = 0.001
)

// noiseEstimate is the variance of one difference.
type noiseEstimate struct{ variance, degreesOfFreedom float64 }

func (n noiseEstimate) isKnown() bool { return n.degreesOfFreedom > 0 }

// getUpperBound adds four standard errors to the variance.
func (n noiseEstimate) getUpperBound() float64 {
	return n.variance * (1 + 4*math.Sqrt(2/n.degreesOfFreedom))
}

// computeMedian sorts values, which must not be empty.
func computeMedian(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// estimateScatter measures the noise by how the differences of each edge vary around their own mean.
func estimateScatter(measurements []Measurement) noiseEstimate {
	var variances []float64
	total := 0.0
	for _, measured := range measurements {
		if freedom := float64(measured.Count) - 1; freedom > 0 {
			// The divisor is the median of χ²/k, in the approximation of Wilson and Hilferty.
			root := 1 - 2/(9*freedom)
			variances = append(variances, measured.Variance/(root*root*root))
			total += freedom
		}
	}
	if total < minDegreesOfFreedom {
		return noiseEstimate{}
	}
	return noiseEstimate{computeMedian(variances), max(total*medianEfficiency, minDegreesOfFreedom)}
}

func computeWeight(measured Measurement, scatter noiseEstimate, resolution float64) float64 {
	weight := float64(min(measured.Count, maxIndependentCount))
	if limit := outlierVarianceRatio * max(scatter.variance, resolution*resolution); scatter.isKnown() && measured.Variance > limit {
		weight *= limit / measured.Variance
	}
	return max(weight, minWeight)
}

// estimateNoise combines three estimates, each of which fails in another case:
//
//	scatter     is too low if sensors repeat one error.
//	misclosure  comes from the loops, whatever the biases are. It is too high if an edge has a wrong map.
//	magnitude   is the median of the edges' means. It is too high if most edges have a biased end.
func estimateNoise(constraints []constraint, unconstrained []float64, loopCount int, scatter noiseEstimate) noiseEstimate {
	var misclosure, magnitude noiseEstimate
	if len(constraints) >= minEdgeCount {
		magnitudes := make([]float64, len(constraints))
		for index, current := range constraints {
			magnitudes[index] = math.Abs(current.difference) * math.Sqrt(current.weight)
		}
		deviation := computeMedian(magnitudes) / medianAbsoluteNormal
		magnitude = noiseEstimate{deviation * deviation, medianEfficiency * float64(len(constraints))}
	}
	if loopCount >= minDegreesOfFreedom {
		misclosure.degreesOfFreedom = float64(loopCount)
		for _, current := range constraints {
			residual := current.computeResidual(unconstrained)
			misclosure.variance += current.weight * residual * residual / float64(loopCount)
		}
		if magnitude.isKnown() && magnitude.getUpperBound() < misclosure.variance {
			misclosure = noiseEstimate{magnitude.getUpperBound(), magnitude.degreesOfFreedom}
		}
	}
	switch {
	case misclosure.isKnown() && misclosure.variance >= scatter.variance:
		return misclosure
	case scatter.variance == 0 && magnitude.isKnown():
		return magnitude
	default:
		return scatter
	}
}

// significanceTest tells a bias from noise.
type significanceTest struct {
	// deviation is the standard deviation of a mean with weight 1, and threshold the least significant multiple of it.
	deviation, threshold, resolution float64
}

// newSignificanceTest returns a test that is applied testCount times. isKnown is false if nothing tells the noise.
func newSignificanceTest(noise noiseEstimate, testCount int, options BiasOptions) (test significanceTest, isKnown bool) {
	probability := 1 - falseAlarmProbability/float64(2*testCount)
	if noise.isKnown() {
		// Beyond 1,000 degrees of freedom the distribution is almost normal, and its quantile slow to compute.
		threshold := distuv.StudentsT{Sigma: 1, Nu: min(noise.degreesOfFreedom, 1000)}.Quantile(probability)
		return significanceTest{math.Sqrt(noise.variance), threshold, options.Resolution}, true
	}
	threshold := distuv.UnitNormal.Quantile(probability)
	return significanceTest{options.Tolerance / threshold, threshold, options.Resolution}, options.Tolerance > 0
}

func (t significanceTest) computeStandardError(weight float64) float64 {
	return t.deviation / math.Sqrt(weight)
}

func (t significanceTest) isSignificant(value, weight float64) bool {
	return math.Abs(value) > max(t.threshold*t.computeStandardError(weight), t.resolution)
}
