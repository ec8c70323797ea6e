package pairing

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// MaxWindow is how long a pair is remembered.
	MaxWindow = time.Hour
	// A bucket spans up to minBucketSpan, or its age divided by bucketSpanDivisor. An hour thus takes about 30 buckets,
	// and a window includes pairs that are older than it by at most that span.
	minBucketSpan     = time.Second
	bucketSpanDivisor = 2
	// Readings that are more than maxSimultaneousSkew apart may differ by motion alone, unless the velocity is known.
	maxSimultaneousSkew = 10 * time.Millisecond
)

// pair is the comparison of two readings.
type pair struct {
	// time is the node time of the older reading, and skew that between the two.
	time, skew time.Duration
	difference float64
	// opposite is computeOpposite of difference, in a field with a modulus.
	opposite float64
	// drift is what the cell's velocity adds to difference during skew, and delayDrift what it may add during an unstated delay, if hasDrift.
	drift, delayDrift float64
	hasDrift          bool
	// isDated reports that skew is between stated times of observation.
	isDated bool
	// isLoaded reports that both readings precede the sampler, which has missed the earlier ones that give the velocity.
	isLoaded bool
}

// sums holds those of some values and of their squares.
type sums struct{ sum, squareSum float64 }

func (s *sums) addValue(value, factor float64) {
	s.addSums(sums{factor * value, factor * value * value})
}

func (s *sums) addSums(other sums) { *s = sums{s.sum + other.sum, s.squareSum + other.squareSum} }

// computeMeanAndVariance requires a positive count. The variance of one value is 0.
func (s sums) computeMeanAndVariance(count float64) (mean, variance float64) {
	if mean = s.sum / count; count > 1 {
		variance = max(s.squareSum-mean*s.sum, 0) / (count - 1)
	}
	return mean, variance
}

// estimateDrift returns the size of the mean of count drifts, as far as the variance of their pairs' differences allows it.
func (s sums) estimateDrift(count, differenceVariance float64) float64 {
	mean, variance := s.computeMeanAndVariance(count)
	// Drifts that vary widely would make the differences vary as much. If they do not, the values jump between reports.
	if variance > max(mean*mean, differenceVariance) {
		mean *= math.Sqrt(differenceVariance / variance)
	}
	return math.Abs(mean)
}

// moments sums pairs.
type moments struct {
	count, skewSum, driftCount       float64
	differences, drifts, delayDrifts sums
	// distinctCount counts the dated or loaded pairs that exceed maxSimultaneousSkew and have no drift.
	// distinctSum is the sum of their differences.
	distinctCount, distinctSum float64
	// opposites holds the differences from half the modulus, where differences jumps from positive to negative.
	opposites sums
}

// computeOpposite returns the signed distance on the circle of value from half the modulus. It is its own inverse.
func computeOpposite(value, modulus float64) float64 { return value - math.Copysign(modulus/2, value) }

// addPair takes a factor of 1, or -1 to take the pair out again.
func (m *moments) addPair(added pair, factor float64) {
	m.count += factor
	m.skewSum += factor * float64(added.skew)
	m.differences.addValue(added.difference, factor)
	m.opposites.addValue(added.opposite, factor)
	if added.hasDrift {
		m.driftCount += factor
		m.drifts.addValue(added.drift, factor)
		m.delayDrifts.addValue(added.delayDrift, factor)
	} else if (added.isDated || added.isLoaded) && added.skew > maxSimultaneousSkew {
		m.distinctCount += factor
		m.distinctSum += factor * added.difference
	}
}

func (m *moments) addMoments(other moments) {
	m.count, m.skewSum, m.driftCount = m.count+other.count, m.skewSum+other.skewSum, m.driftCount+other.driftCount
	m.distinctCount, m.distinctSum = m.distinctCount+other.distinctCount, m.distinctSum+other.distinctSum
	m.differences.addSums(other.differences)
	m.opposites.addSums(other.opposites)
	m.drifts.addSums(other.drifts)
	m.delayDrifts.addSums(other.delayDrifts)
}

type bucket struct {
	oldest, newest time.Duration
	moments
}

// series holds the pairs of one overlap, strip and field, in disjoint buckets, the oldest first.
type series []bucket

// findBucket returns the index of the first bucket that is not before pairTime, and whether it includes that.
func (s series) findBucket(pairTime time.Duration) (index int, isFound bool) {
	index, _ = slices.BinarySearchFunc(s, pairTime, func(b bucket, pairTime time.Duration) int { return cmp.Compare(b.newest, pairTime) })
	return index, index < len(s) && s[index].oldest <= pairTime
}

func (s *series) addPair(added pair, now time.Duration) {
	index, isFound := s.findBucket(added.time)
	switch {
	case isFound:
		(*s)[index].addPair(added, 1)
	case index > 0 && added.time-(*s)[index-1].oldest <= minBucketSpan:
		(*s)[index-1].newest = added.time
		(*s)[index-1].addPair(added, 1)
	default:
		*s = slices.Insert(*s, index, bucket{oldest: added.time, newest: added.time})
		(*s)[index].addPair(added, 1)
		s.compactBuckets(now)
	}
}

// removePair requires that removed was added, and is no older than MaxWindow.
func (s *series) removePair(removed pair) {
	index, _ := s.findBucket(removed.time)
	(*s)[index].addPair(removed, -1)
	if (*s)[index].count == 0 {
		*s = slices.Delete(*s, index, index+1)
	}
}

// compactBuckets drops the expired buckets, and merges those that have become old enough.
func (s *series) compactBuckets(now time.Duration) {
	kept := (*s)[:0]
	for _, current := range *s {
		switch last, age := len(kept)-1, now-current.newest; {
		case age > MaxWindow:
		case last >= 0 && current.newest-kept[last].oldest <= age/bucketSpanDivisor:
			kept[last].newest = current.newest
			kept[last].addMoments(current.moments)
		default:
			kept = append(kept, current)
		}
	}
	*s = kept
}

// Statistics describes the differences of some pairs. Variance is 0 for a single one.
type Statistics struct {
	Count          uint64
	Mean, Variance float64
	MeanSkew       time.Duration
	// Drift estimates how much of Mean may come from the motion during the skews and unstated delays. It is not negative.
	Drift float64
}

func (s series) summarizeSince(start time.Duration, modulus float64) Statistics {
	var total moments
	index, _ := s.findBucket(start)
	for _, current := range s[index:] {
		total.addMoments(current.moments)
	}
	if total.count == 0 {
		return Statistics{}
	}
	statistics := Statistics{Count: uint64(total.count), MeanSkew: time.Duration(max(total.skewSum/total.count, 0))}
	statistics.Mean, statistics.Variance = total.differences.computeMeanAndVariance(total.count)
	// Without a jump among the differences, both variances are equal but for rounding.
	if mean, variance := total.opposites.computeMeanAndVariance(total.count); modulus != 0 && variance < statistics.Variance/2 &&
		math.Abs(mean) < modulus/4 {
		statistics.Mean, statistics.Variance = computeOpposite(mean, modulus), variance
	}
	if total.driftCount > 0 {
		// A delay is only possible, so it accounts for no more than Mean.
		delayDrift := min(total.delayDrifts.estimateDrift(total.driftCount, statistics.Variance), math.Abs(statistics.Mean))
		statistics.Drift = max(total.drifts.estimateDrift(total.driftCount, statistics.Variance), delayDrift)
	}
	if total.distinctCount > total.driftCount {
		// Differences near half the modulus cancel in distinctSum, but not in Mean.
		motionSum := max(math.Abs(total.distinctSum), math.Abs(statistics.Mean)*total.distinctCount)
		statistics.Drift = max(statistics.Drift, motionSum/total.count)
	}
	return statistics
}
