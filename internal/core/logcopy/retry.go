package logcopy

import "time"

// The delay before a retry doubles from minRetryDelay, which is below a failover's time, to maxRetryDelay.
const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
)

// retry describes consecutive failures of one call. The zero value has none.
type retry struct {
	failure        error
	firstAt, delay time.Duration
}

// recordFailure returns the delay before the next attempt.
func (r *retry) recordFailure(err error, now time.Duration) time.Duration {
	if r.failure == nil {
		r.firstAt = now
	}
	r.failure, r.delay = err, min(max(2*r.delay, minRetryDelay), maxRetryDelay)
	return r.delay
}

func (r *retry) hasLasted(timeout, now time.Duration) bool {
	return r.failure != nil && now-r.firstAt >= timeout
}
