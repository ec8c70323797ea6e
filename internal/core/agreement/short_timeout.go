package agreement

import "time"

const (
	// A timeout of at least minLongTimeout and longTimeoutRoundTrips lets a read wait for the previous exchange and for
	// its own, with a commit on each side of both.
	minLongTimeout        = time.Second
	longTimeoutRoundTrips = 10
	// shortTimeoutRetention lets the round of a read that has timed out still count.
	shortTimeoutRetention = time.Second
)

// recordTimeout notes the timeout of a read, or of a watch's round, that begins now.
func (e *Endpoint) recordTimeout(timeout time.Duration) {
	if timeout < minLongTimeout || timeout < longTimeoutRoundTrips*e.getRoundTrip() {
		e.shortTimeoutUntil = max(e.shortTimeoutUntil, e.engine.Clock.Now+timeout+shortTimeoutRetention)
	}
}

func (e *Endpoint) hasOwnShortTimeout() bool { return e.engine.Clock.Now < e.shortTimeoutUntil }

// HasShortTimeout reports that a recent reader on either side may time out if its round waits for commits on a slow network.
func (e *Endpoint) HasShortTimeout() bool {
	return e.hasOwnShortTimeout() || e.received.HasShortTimeout
}
