package link

import "time"

const (
	// initialTimeout applies until the first sample. It covers a handshake and an fsync on a LAN.
	initialTimeout = 20 * time.Millisecond
	// minTimeout keeps scheduling noise on a fast network from causing retransmissions.
	minTimeout = 5 * time.Millisecond
	// maxTimeout bounds the backoff, and with it the time to notice that a partition has healed.
	maxTimeout = 500 * time.Millisecond
	// A path delay below minPathDelay is within the limits of every timeout. One above maxPathDelay permits no commit.
	minPathDelay = 200 * time.Millisecond
	maxPathDelay = time.Second
	// minimumLifetime is how long a longer route can pass for a queue.
	minimumLifetime = time.Minute
)

// RoundTrip estimates the time from a request to its reply, as TCP does (RFC 6298), and allows for the
// queue that the node's other round trips show. Create one with Link.NewRoundTrip.
type RoundTrip struct {
	link               *Link
	mean, deviation    time.Duration
	minimum, minimumAt time.Duration
	pathDelay          time.Duration
}

// NewRoundTrip returns an estimator with no sample.
func (l *Link) NewRoundTrip() RoundTrip { return RoundTrip{link: l} }

// AddSample records one reply. A sample counts as at most twice the timeout, so that a peer's pause
// does not slow the repair of losses afterwards, while a lasting increase is followed geometrically.
func (r *RoundTrip) AddSample(sample time.Duration) {
	now, limited := r.link.clock.Now, min(sample, 2*r.getPathTimeout(0))
	if r.SetPathDelay(min(r.pathDelay, sample)); r.mean == 0 {
		r.mean, r.deviation, r.minimum, r.minimumAt = max(limited, 1), limited/2, limited, now
		return
	}
	r.deviation += ((limited - r.mean).Abs() - r.deviation) / 4
	r.mean += (limited - r.mean) / 8
	if sample <= r.minimum || now-r.minimumAt > minimumLifetime {
		r.minimum, r.minimumAt = min(sample, r.mean), now
	}
	r.link.queueDelay.addSample(r, sample-r.minimum, now-sample, now)
}

// RaiseTo takes the round trip of a new path. AddSample would follow it only after several needless timeouts.
func (r *RoundTrip) RaiseTo(sample time.Duration) {
	if r.mean != 0 && sample > r.mean {
		r.mean = min(sample, maxTimeout)
	}
}

// SetPathDelay records the round trip of a request that waited for no disk. Any faster sample lowers it.
func (r *RoundTrip) SetPathDelay(sample time.Duration) {
	if r.pathDelay = sample; sample < minPathDelay || sample > maxPathDelay {
		r.pathDelay = 0
	}
}

// PathDelay returns the round trip to a distant peer, which every timeout must exceed, or 0 for any other.
func (r *RoundTrip) PathDelay() time.Duration { return r.pathDelay }

// Minimum returns the shortest round trip of about the last minute, or 0 before the first.
func (r *RoundTrip) Minimum() time.Duration { return r.minimum }

// GetExpected returns the smoothed round trip, or more if the request and its reply may each meet a queue.
func (r *RoundTrip) GetExpected() time.Duration {
	return max(r.mean, r.minimum+2*r.link.queueDelay.peak)
}

// GetTimeout returns the retransmission timeout after missCount consecutive timeouts.
func (r *RoundTrip) GetTimeout(missCount int) time.Duration {
	return max(r.getPathTimeout(missCount), r.link.getLagTimeout())
}

// getPathTimeout disregards an overload of this node.
func (r *RoundTrip) getPathTimeout(missCount int) time.Duration {
	timeout := initialTimeout
	if r.mean != 0 {
		timeout = max(r.mean+max(4*r.deviation, r.mean/2), minTimeout)
	}
	timeout = max(timeout, r.GetExpected()+r.link.queueDelay.peak)
	return max(min(timeout<<min(missCount, 8), maxTimeout), r.pathDelay*5/4)
}
