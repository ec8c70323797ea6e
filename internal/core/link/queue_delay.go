package link

import "time"

const (
	// queueDelayDecay is the number of samples over which the estimate falls. The bursts of a slow link
	// recur, so the estimate should outlast the gap between two.
	queueDelayDecay = 64
	// queueDelayStep lets the estimate double from 0.
	queueDelayStep = 2 * time.Millisecond
)

// queueDelay estimates the recent peak of the delay that all of a node's round trips share: the queue on
// its own link, or in front of its own CPU. One peer's estimator has too few samples to follow that.
// Without it each queue makes every request in it time out, and the repeats lengthen the queue.
type queueDelay struct {
	peak     time.Duration
	raisedAt time.Duration
	// lastExcess is the previous sample, and lastSource its estimator.
	lastExcess time.Duration
	lastSource *RoundTrip
}

// addSample records that a request sent at sentAt took excess longer than the minimum of source.
func (q *queueDelay) addSample(source *RoundTrip, excess, sentAt, now time.Duration) {
	// One slow peer is no queue, so an increase needs two consecutive samples from different sources.
	shared := min(excess, q.lastExcess)
	if source == q.lastSource {
		shared = min(shared, q.peak)
	}
	q.lastExcess, q.lastSource = excess, source
	if shared <= q.peak {
		q.peak -= (q.peak - shared) / queueDelayDecay
	} else if sentAt >= q.raisedAt {
		// At most one doubling for each round trip, so that a pause of this process counts once.
		q.peak, q.raisedAt = min(shared, 2*q.peak+queueDelayStep), now
	}
}
