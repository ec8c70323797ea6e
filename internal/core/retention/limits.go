package retention

import (
	"cmp"
	"container/heap"
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// Segments take only what nothing else needs. They are not in the node's memory count, so they never cause a refusal or a move. Instead
// they shrink after each count, to what that leaves free. A trim only moves counted bytes here, so the sum cannot grow in between.

const (
	// Without Options.MaxBytes, the limit is defaultCapacityDivisor-th of the memory ledger's capacity, which is a quarter of the
	// process's memory, or else defaultMaxBytes.
	defaultCapacityDivisor, defaultMaxBytes = 3, 1 << 30
	// marginDivisor gives the part of the capacity that stays free, for what the count gains before it is repeated.
	marginDivisor = 8
	// While drops are postponed, the segments may take postponedLimitFactor times Options.MaxBytes, if memory and disk are free.
	postponedLimitFactor = 2
	// diskCheckInterval is how often the node compares its free disk space with what its next checkpoints need.
	diskCheckInterval = time.Second
	// diskLimitDuration is how long a lack of disk space limits the segments.
	diskLimitDuration = 10 * time.Second
	// recoveryDelay is the time without an eviction after which a node with space copies the evicted segments again.
	recoveryDelay   = 10 * time.Second
	warningInterval = time.Minute
)

type limits struct {
	// diskLimitBytes applies until diskLimitEnd.
	diskLimitBytes                                        int64
	diskLimitEnd, nextDiskCheck, nextWarningAt, evictedAt time.Duration
	evictedBytes                                          uint64
}

// getLimit returns the memory that the segments may take now, and what sets it. factor multiplies the configured limit.
func (s *Store) getLimit(factor int64) (limitBytes int64, cause string) {
	capacity := s.Memory.GetCapacity()
	configuredBytes := cmp.Or(s.MaxBytes, capacity/defaultCapacityDivisor, defaultMaxBytes)
	limitBytes, cause = factor*min(configuredBytes, math.MaxInt64/factor), "--change-retention-bytes"
	if freeBytes := max(s.Memory.GetFreeBytes()-capacity/marginDivisor, 0); freeBytes < limitBytes {
		limitBytes, cause = freeBytes, "free memory"
	}
	if s.Clock.Now < s.diskLimitEnd && s.diskLimitBytes < limitBytes {
		limitBytes, cause = s.diskLimitBytes, "free disk space"
	}
	return limitBytes, cause
}

func (s *Store) dropExpiredSegments() {
	for _, l := range s.logs {
		count := 0
		for count < len(l.segments) && s.Clock.Now-l.segments[count].trimmedAt >= s.Duration {
			count++
		}
		if count > 0 && s.prepareDrop(l) {
			l.isEvicted = false
			s.expireBefore(l, l.segments[count-1].End)
		}
	}
}

// eviction is the next segment that a log would drop: that with index, or after the last one its incoming segment.
type eviction struct {
	log   *retainedLog
	index int
}

// getSegment returns nil if the log has no more.
func (e eviction) getSegment() *segment {
	switch {
	case e.index < len(e.log.segments):
		return e.log.segments[e.index]
	case e.index == len(e.log.segments):
		return e.log.incoming
	}
	return nil
}

// evictionHeap implements heap.Interface, with the oldest segment first.
type evictionHeap []eviction

func (h evictionHeap) Len() int { return len(h) }
func (h evictionHeap) Less(i, j int) bool {
	return h[i].getSegment().trimmedAt < h[j].getSegment().trimmedAt
}
func (h evictionHeap) Swap(i, j int)   { h[i], h[j] = h[j], h[i] }
func (h *evictionHeap) Push(added any) { *h = append(*h, added.(eviction)) }

func (h *evictionHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// chooseFloors returns those that free excessBytes, and the time of the last segment that they drop.
func (s *Store) chooseFloors(excessBytes int64) (floors map[*retainedLog]uint64, trimmedAt time.Duration) {
	var candidates evictionHeap
	for _, l := range s.logs {
		if first := (eviction{log: l}); first.getSegment() != nil {
			candidates = append(candidates, first)
		}
	}
	heap.Init(&candidates)
	floors = map[*retainedLog]uint64{}
	for excessBytes > 0 {
		next := &candidates[0]
		oldest := next.getSegment()
		floors[next.log], trimmedAt = max(floors[next.log], oldest.End), oldest.trimmedAt
		excessBytes -= oldest.countBytes()
		next.index++
		if next.getSegment() == nil {
			heap.Pop(&candidates)
		} else {
			heap.Fix(&candidates, 0)
		}
	}
	return floors, trimmedAt
}

// ApplyLimits drops the node's oldest segments until the others fit. It must follow each count of the memory.
func (s *Store) ApplyLimits() {
	if s.evictSegments(false) {
		s.evictSegments(true)
	}
}

// evictSegments applies the limit, or the hard limit that admits no postponement. It reports whether it has postponed a drop.
func (s *Store) evictSegments(isHardLimit bool) (hasPostponed bool) {
	totalBytes, factor := s.CountBytes(), int64(1)
	if totalBytes == 0 {
		return false
	}
	if isHardLimit {
		factor = postponedLimitFactor
	}
	limitBytes, cause := s.getLimit(factor)
	if totalBytes <= limitBytes {
		return false
	}
	floors, trimmedAt := s.chooseFloors(totalBytes - limitBytes)
	for _, l := range s.logs {
		switch {
		case floors[l] == 0:
		case s.prepareDrop(l) || isHardLimit:
			l.isEvicted = true
			s.raiseFloor(l, floors[l])
		default:
			hasPostponed = true
		}
	}
	evictedBytes, age := totalBytes-s.CountBytes(), max(s.Clock.Now-trimmedAt, 0)
	s.evictedAt, s.evictedBytes = s.Clock.Now, s.evictedBytes+uint64(evictedBytes)
	if evictedBytes > 0 && s.Clock.Now >= s.nextWarningAt {
		s.nextWarningAt = s.Clock.Now + warningInterval
		s.Logger.Warn("dropping changes before the end of --change-retention", "age", age.Round(time.Second), "limit", cause,
			"limit_bytes", limitBytes)
	}
	return hasPostponed
}

// recoverEvictedSegments keeps a passing lack of memory or disk from costing a stream its cursor when the tile returns to the node.
func (s *Store) recoverEvictedSegments() {
	limitBytes, _ := s.getLimit(1)
	if s.Clock.Now-s.evictedAt < recoveryDelay || s.CountBytes() >= limitBytes/2 {
		return
	}
	for _, l := range s.logs {
		if l.isEvicted && l.isActive {
			l.isEvicted = false
			s.writeRetainOnly(l, stored.Span{End: math.MaxUint64})
		}
	}
}

// TakeDiskCheck reports that the caller should test whether the disk has space for the segments, and call NoteLowDiskSpace if not.
func (s *Store) TakeDiskCheck() bool {
	if len(s.logs) == 0 || s.Clock.Now < s.nextDiskCheck {
		return false
	}
	s.nextDiskCheck = s.Clock.Now + diskCheckInterval
	return s.CountBytes() > 0
}

// NoteLowDiskSpace halves the segments, or reduces them to maxBytes if that is less. The next checkpoint frees their space.
func (s *Store) NoteLowDiskSpace(maxBytes int64) {
	s.diskLimitBytes, s.diskLimitEnd = max(min(s.CountBytes()/2, maxBytes), 0), s.Clock.Now+diskLimitDuration
	s.ApplyLimits()
}
