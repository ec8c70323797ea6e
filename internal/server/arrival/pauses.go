package arrival

import (
	"slices"
	"time"
)

type pause struct{ start, end time.Time }

// ReadPauses dates the requests of one stream. Their wait behind earlier requests is flow control as long as the node keeps reading, so
// of each wait only the longest interval without a read counts. The zero value precedes the first request.
type ReadPauses struct {
	lastReadTime time.Time
	// pauses holds the intervals between two reads that are longer than all later ones, oldest first.
	pauses []pause
}

// RecordRead takes a request that has not arrived before arrivalTime and is read at now. It returns the time from which it counts.
func (r *ReadPauses) RecordRead(arrivalTime, now time.Time) time.Time {
	latest := pause{r.lastReadTime, now}
	r.lastReadTime = now
	r.pauses = slices.DeleteFunc(r.pauses, func(p pause) bool {
		return !p.end.After(arrivalTime) || p.end.Sub(p.start) <= now.Sub(latest.start)
	})
	r.pauses = append(r.pauses, latest)
	var longest time.Duration
	for _, p := range r.pauses[:min(len(r.pauses), 2)] { // Only the first can have begun before arrivalTime.
		longest = max(longest, min(p.end.Sub(p.start), p.end.Sub(arrivalTime)))
	}
	return now.Add(-longest)
}
