package check

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

type interval struct{ from, to time.Duration }

// intervals is sorted and, after merge, disjoint.
type intervals []interval

func (s intervals) merge() intervals {
	slices.SortFunc(s, func(a, b interval) int { return cmp.Compare(a.from, b.from) })
	var merged intervals
	for _, next := range s {
		if last := len(merged) - 1; last >= 0 && next.from <= merged[last].to {
			merged[last].to = max(merged[last].to, next.to)
		} else if next.from <= next.to {
			merged = append(merged, next)
		}
	}
	return merged
}

// findFirstEndingAfter returns the index of the first interval that ends at or after instant.
func (s intervals) findFirstEndingAfter(instant time.Duration) int {
	return sort.Search(len(s), func(index int) bool { return s[index].to >= instant })
}

func (s intervals) contains(from, to time.Duration) bool {
	index := s.findFirstEndingAfter(to)
	return index < len(s) && s[index].from <= from
}

func (s intervals) intersects(from, to time.Duration) bool {
	index := s.findFirstEndingAfter(from)
	return index < len(s) && s[index].from <= to
}

// extend appends next, which must not begin before the last interval ends.
func (s intervals) extend(next interval) intervals {
	if last := len(s) - 1; last >= 0 && s[last].to == next.from {
		s[last].to = next.to
		return s
	}
	return append(s, next)
}
