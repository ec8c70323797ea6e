package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The random streams of a seed. Each use has its own, so that changing one rate leaves the rest alone.
const (
	streamPlan uint64 = iota << 40
	streamPreload
	streamWrites
	streamOverlapReads
	streamTileReads
	streamCut
	streamProbes
	streamOutageProbes
	streamPreloadOrder
)

func newRandom(seed, stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }

// sampler draws indexes in proportion to their weights. It holds the cumulative weights.
type sampler []float64

func newSampler(weights []float64) sampler {
	cumulative := slices.Clone(weights)
	for index := 1; index < len(cumulative); index++ {
		cumulative[index] += cumulative[index-1]
	}
	return cumulative
}

func (s sampler) getTotal() float64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1]
}

// drawIndex requires a positive total. It never returns an index of weight 0.
func (s sampler) drawIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(s, (1-random.Float64())*s.getTotal())
	return index
}

// computeZipfRates divides totalRate among count ranks in proportion to 1/rank^exponent. It leaves out
// the first skipCount ranks, whose rates are 0.
func computeZipfRates(count, skipCount int, exponent, totalRate float64) []float64 {
	rates, sum := make([]float64, count), 0.0
	for rank := skipCount; rank < count; rank++ {
		rates[rank] = math.Pow(float64(rank+1), -exponent)
		sum += rates[rank]
	}
	for rank := skipCount; rank < count; rank++ {
		rates[rank] *= totalRate / sum
	}
	return rates
}

// drawInterval returns the time to the next arrival of a Poisson process.
func drawInterval(random *rand.Rand, ratePerSecond float64) time.Duration {
	// An hour exceeds the gaps of any useful rate, and the bound keeps a tiny rate from overflowing.
	return time.Duration(min(random.ExpFloat64()/ratePerSecond, time.Hour.Seconds()) * float64(time.Second))
}
