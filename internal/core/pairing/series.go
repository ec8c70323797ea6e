package pairing

import (
	"cmp"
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
)

// pair is the comparison of two readings.
type pair struct {
	// time is the node time of the older reading, and skew that between the two.
	time, skew time.Duration
	difference float64
}

// moments sums pairs.
type moments struct{ count, sum, squareSum, skewSum float64 }

// addPair takes a factor of 1, or -1 to take the pair out again.
func (m *moments) addPair(added pair, factor float64) {
	difference := factor * added.difference
	m.addMoments(moments{factor, difference, difference * added.difference, factor * float64(added.skew)})
}

func (m *moments) addMoments(other moments) {
	*m = moments{m.count + other.count, m.sum + other.sum, m.squareSum + other.squareSum, m.skewSum + other.skewSum}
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
}

func (s series) summarizeSince(start time.Duration) Statistics {
	var total moments
	index, _ := s.findBucket(start)
	for _, current := range s[index:] {
		total.addMoments(current.moments)
	}
	if total.count == 0 {
		return Statistics{}
	}
	mean := total.sum / total.count
	statistics := Statistics{Count: uint64(total.count), Mean: mean, MeanSkew: time.Duration(max(total.skewSum/total.count, 0))}
	if total.count > 1 {
		statistics.Variance = max(total.squareSum-mean*total.sum, 0) / (total.count - 1)
	}
	return statistics
}
