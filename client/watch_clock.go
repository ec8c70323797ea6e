package client

import (
	"cmp"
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
// The node started the stream no earlier than the request left, so a response left no earlier than that baseline plus
// its elapsed_ms. A later arrival means a delay in transit or a node whose clock runs slower, and only a round
// trip can tell which. The baseline therefore never moves forward; a new stream has a new one
// (journal/decisions/watch-clock.md).
type watchClock struct {
	maxDelay time.Duration
	// The request of the stream left between baseline and openTime. baseline moves back if the node's clock is faster.
	baseline, openTime time.Time
	// elapsed is the elapsed_ms of the last response.
	elapsed time.Duration
	// A response's arrival less its elapsed_ms estimates when the stream started. earliestEstimate is zero until the
	// first response. slewedEstimate is the earliest under the assumption that the clocks diverge at maxSlewRate.
	earliestEstimate, slewedEstimate time.Time
	// staleSince is zero while responses arrive in time.
	staleSince time.Time
	// wasReplacedEarly is set from the replacement of a stream that was slow to connect or to start until a response arrives in time.
	wasReplacedEarly bool
}

func newWatchClock(maxDelay time.Duration) watchClock { return watchClock{maxDelay: maxDelay} }

func (c *watchClock) startStream(requestTime, openTime time.Time) {
	*c = watchClock{maxDelay: c.maxDelay, baseline: requestTime, openTime: openTime, wasReplacedEarly: c.wasReplacedEarly}
}

// recordResponse reports whether the stream must be replaced to get a new baseline.
func (c *watchClock) recordResponse(now time.Time, elapsed time.Duration, hasSnapshot bool) (needsBaseline bool) {
	estimate := now.Add(-elapsed)
	c.baseline = chooseEarlier(c.baseline, estimate)
	c.earliestEstimate = chooseEarlier(cmp.Or(c.earliestEstimate, estimate), estimate)
	c.slewedEstimate = chooseEarlier(cmp.Or(c.slewedEstimate, estimate).Add(time.Duration(maxSlewRate*float64(elapsed-c.elapsed))), estimate)
	c.elapsed = elapsed

	if !c.isStale(now) || hasSnapshot {
		c.staleSince, c.wasReplacedEarly = time.Time{}, c.wasReplacedEarly && c.isStale(now)
	} else {
		c.staleSince = cmp.Or(c.staleSince, now)
		// If no response has been in time, the request may have waited at a busy node, and the responses may be fresh.
		wasSlowToConnect := estimate.Sub(c.openTime) <= c.maxDelay/2
		wasSlowToStart := c.earliestEstimate.Sub(c.baseline) > c.maxDelay && now.Sub(c.staleSince) >= c.maxDelay
		if (wasSlowToConnect || wasSlowToStart) && !c.wasReplacedEarly {
			c.wasReplacedEarly = true
			return true
		}
		if now.Sub(c.staleSince) >= maxStaleDuration {
			return true
		}
	}
	// The stream is replaced before a slew makes an event stale.
	margin := c.maxDelay - c.earliestEstimate.Sub(c.baseline)
	return margin > 0 && c.slewedEstimate.Sub(c.earliestEstimate) > margin*3/4 && !hasSnapshot
}

// isStale reports whether the last response is by now too old to show an overlap as agreed. It may
// have waited in transit, or behind the events of a slow handler.
func (c *watchClock) isStale(now time.Time) bool {
	return c.getAge(now) > c.maxDelay
}

// getAge returns an upper bound of the time since the node sent the last response.
func (c *watchClock) getAge(now time.Time) time.Duration { return now.Sub(c.baseline) - c.elapsed }

func chooseEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
