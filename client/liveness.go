package client

import (
	"sync"
	"time"
)

const (
	// Each answer from a suspected node multiplies its delay by suspicionFactor, up to maxSuspicionDelay, and each
	// suspicionDecayInterval divides it. A slow node therefore causes about one report in that interval.
	suspicionFactor        = 1.5
	maxSuspicionDelay      = 2 * time.Second
	suspicionDecayInterval = 5 * time.Second
)

// liveness is what the tiles of one node share about its silences, so that a slow node with many tiles is
// reported no more often than one with a single tile.
type liveness struct {
	// leadingProbes maps each endpoint that a tile of the node is probing to a channel, which the probe's end closes.
	leadingProbes sync.Map

	mutex sync.Mutex
	// lastCommitTime is when the node last showed that it runs and reaches a backup.
	lastCommitTime time.Time
	// delay is the tolerated silence, as of delayTime. raisedAt is the time of its last increase.
	delay               time.Duration
	delayTime, raisedAt time.Time
	// reportEndTimes holds when each LocateTile call about the node times out.
	reportEndTimes map[report]time.Time
	// nextRetryTime is when the next read that the node has refused may be repeated, and nextProbeTime is that for a shared probe.
	nextRetryTime, nextProbeTime time.Time
}

// report identifies the LocateTile calls that make each other redundant. tile is "" if any tile's call will do.
type report struct{ backup, tile string }

func (r *router) getLiveness(address string) *liveness {
	state, isKnown := r.livenessByAddress.Load(address)
	if !isKnown {
		state, _ = r.livenessByAddress.LoadOrStore(address, new(liveness))
	}
	return state.(*liveness)
}

// computeDelay needs the mutex.
func (l *liveness) computeDelay(now time.Time, minDelay time.Duration) time.Duration {
	for l.delay > minDelay && now.Sub(l.delayTime) >= suspicionDecayInterval {
		l.delay, l.delayTime = time.Duration(float64(l.delay)/suspicionFactor), l.delayTime.Add(suspicionDecayInterval)
	}
	return max(l.delay, minDelay)
}

func (l *liveness) getSilenceLimit(now time.Time, minDelay time.Duration) (lastCommitTime time.Time, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastCommitTime, l.computeDelay(now, minDelay)
}

// recordAnswer takes an answer for a tile whose owner has been suspected since suspectedAt, unless that is zero.
func (l *liveness) recordAnswer(now time.Time, isCommit bool, suspectedAt time.Time, minDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isCommit {
		l.lastCommitTime = now
	}
	if suspectedAt.After(l.raisedAt) {
		l.delay = min(time.Duration(float64(l.computeDelay(now, minDelay))*suspicionFactor), maxSuspicionDelay)
		l.delayTime, l.raisedAt = now, now
	}
}

// beginReport reports whether a call that waits for timeout is needed.
func (l *liveness) beginReport(key report, timeout time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Before(l.reportEndTimes[key]) {
		return false
	}
	if l.reportEndTimes == nil {
		l.reportEndTimes = map[report]time.Time{}
	}
	l.reportEndTimes[key] = now.Add(timeout)
	return true
}
