package retention

import (
	"cmp"
	"slices"
	"time"
)

// Segments take only what nothing else needs. They are not in the node's memory count, so they never cause a refusal or a move. Instead
// they shrink after each count, to what that leaves free. A trim only moves counted bytes here, so the sum cannot grow in between.

const (
	// Without Options.MaxBytes, the limit is defaultCapacityDivisor-th of the memory ledger's capacity, which is a quarter of the
	// process's memory, or else defaultMaxBytes.
	defaultCapacityDivisor, defaultMaxBytes = 3, 1 << 30
	// marginDivisor gives the part of the capacity that stays free, for what the count gains before it is repeated.
	marginDivisor = 8
	// diskCheckInterval is how often the node compares its free disk space with what its next checkpoints need.
	diskCheckInterval = time.Second
	// diskLimitDuration is how long a lack of disk space limits the segments.
	diskLimitDuration = time.Minute
	warningInterval   = time.Minute
)

type limits struct {
	// diskLimitBytes applies until diskLimitEnd.
	diskLimitBytes                             int64
	diskLimitEnd, nextDiskCheck, nextWarningAt time.Duration
	evictedBytes                               uint64
}

// getLimit returns the memory that the segments may take now, and what sets it.
func (s *Store) getLimit() (limitBytes int64, cause string) {
	capacity := s.Memory.GetCapacity()
	limitBytes, cause = cmp.Or(s.MaxBytes, capacity/defaultCapacityDivisor, defaultMaxBytes), "--change-retention-bytes"
	if freeBytes := max(s.Memory.GetFreeBytes()-capacity/marginDivisor, 0); freeBytes < limitBytes {
		limitBytes, cause = freeBytes, "free memory"
	}
	if s.Clock.Now < s.diskLimitEnd && s.diskLimitBytes < limitBytes {
		limitBytes, cause = s.diskLimitBytes, "free disk space"
	}
	return limitBytes, cause
}

// dropExpiredSegments also drops those before an expired one, whose times may be those of a restart.
func (s *Store) dropExpiredSegments() {
	for _, l := range s.logs {
		floor := l.floor
		for _, held := range l.segments {
			if s.Clock.Now-held.trimmedAt >= s.Duration {
				floor = held.End
			}
		}
		s.raiseFloor(l, floor)
	}
}

// ApplyLimits drops the node's oldest segments until the others fit. It must follow each count of the memory.
func (s *Store) ApplyLimits() {
	totalBytes := s.CountBytes()
	if totalBytes == 0 {
		return
	}
	limitBytes, cause := s.getLimit()
	if totalBytes <= limitBytes {
		return
	}
	type candidate struct {
		log *retainedLog
		*segment
	}
	var candidates []candidate
	for _, l := range s.logs {
		for _, held := range l.segments {
			candidates = append(candidates, candidate{l, held})
		}
		if l.incoming != nil {
			candidates = append(candidates, candidate{l, l.incoming})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.trimmedAt, b.trimmedAt) })
	floors, age := map[*retainedLog]uint64{}, s.Duration
	for remainingBytes := totalBytes; remainingBytes > limitBytes; candidates = candidates[1:] {
		oldest := candidates[0]
		floors[oldest.log] = max(floors[oldest.log], oldest.End)
		remainingBytes -= oldest.countBytes()
		age = max(s.Clock.Now-oldest.trimmedAt, 0)
	}
	for _, l := range s.logs {
		s.raiseFloor(l, floors[l])
	}
	s.evictedBytes += uint64(totalBytes - s.CountBytes())
	if s.Clock.Now >= s.nextWarningAt {
		s.nextWarningAt = s.Clock.Now + warningInterval
		s.Logger.Warn("dropping changes before the end of --change-retention", "age", age.Round(time.Second), "limit", cause,
			"limit_bytes", limitBytes)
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

// NoteLowDiskSpace halves the segments. The next checkpoint frees their space.
func (s *Store) NoteLowDiskSpace() {
	s.diskLimitBytes, s.diskLimitEnd = s.CountBytes()/2, s.Clock.Now+diskLimitDuration
	s.ApplyLimits()
}
