package client

import (
	"cmp"
	"math"
	"time"
)

const (
	// maxSlewRate is the rate at which two monotonic clocks may diverge. chrony slews each by up to 8.3%.
	maxSlewRate = 0.25
	// maxStaleDuration is the time after which a stream whose responses are all stale is replaced. A backlog
	// that drains ends sooner, and so costs the node no snapshot.
	maxStaleDuration = 2 * time.Second
)

// watchClock computes the age of a watch's responses from their elapsed_ms.
//
// A response's arrival less its elapsed_ms estimates when the stream started, and the earliest estimate is
// the baseline. A later one means a delay in transit or a node whose clock runs slower, and only a round
// trip can tell which. The baseline therefore never moves forward; a new stream measures a new one
// (journal/watch-clock.md).
type watchClock struct {
	maxDelay time.Duration
	// The request of the current stream left between requestTime and openTime.
	requestTime, openTime time.Time
	// baseline is zero until the stream's first response. elapsed is the elapsed_ms of the last response.
	baseline time.Time
	elapsed  time.Duration
	// slewedBaseline is the baseline under the assumption that the clocks diverge at maxSlewRate.
	slewedBaseline time.Time
	// minOpenDelay is the least time that a stream of this route has taken to start. It limits the baseline
	// of the next one, so that a standing queue does not pass for latency.
	minOpenDelay time.Duration
	// trustedFrom is after the first response if that may have waited in transit. The responses behind it
	// have then arrived too, and have corrected the baseline.
	trustedFrom time.Time
	// staleSince is zero while responses arrive in time.
	staleSince time.Time
}

func newWatchClock(maxDelay time.Duration) watchClock {
	return watchClock{maxDelay: maxDelay, minOpenDelay: math.MaxInt64}
}

func (c *watchClock) startStream(requestTime, openTime time.Time) {
	*c = watchClock{maxDelay: c.maxDelay, minOpenDelay: c.minOpenDelay, requestTime: requestTime, openTime: openTime}
}

// recordResponse reports whether the stream must be replaced to measure a new baseline.
func (c *watchClock) recordResponse(now time.Time, elapsed time.Duration, hasSnapshot bool) (needsBaseline bool) {
	estimate := now.Add(-elapsed)
	c.minOpenDelay = min(c.minOpenDelay, max(estimate.Sub(c.openTime), 0))
	if c.baseline.IsZero() {
		c.baseline = c.openTime.Add(c.minOpenDelay)
		c.slewedBaseline = c.baseline
		if estimate.Sub(c.requestTime) > c.maxDelay {
			c.trustedFrom = now.Add(c.maxDelay)
		}
	}
	c.baseline = chooseEarlier(c.baseline, estimate)
	c.slewedBaseline = chooseEarlier(c.slewedBaseline.Add(time.Duration(maxSlewRate*float64(elapsed-c.elapsed))), estimate)
	c.elapsed = elapsed

	if estimate.Sub(c.baseline) <= c.maxDelay || hasSnapshot {
		c.staleSince = time.Time{}
	} else if c.staleSince = cmp.Or(c.staleSince, now); now.Sub(c.staleSince) >= maxStaleDuration {
		return true
	}
	// The stream is replaced before a slew makes an event stale.
	return c.slewedBaseline.Sub(c.baseline) > c.maxDelay*3/4 && !hasSnapshot
}

// isStale reports whether the last response is by now too old to show an overlap as agreed. It may
// have waited in transit, or behind the events of a slow handler.
func (c *watchClock) isStale(now time.Time) bool {
	return now.Before(c.trustedFrom) || now.Sub(c.baseline)-c.elapsed > c.maxDelay
}

func chooseEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
