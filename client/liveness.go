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
	// A series of reports ends after maxReportGap without one.
	maxReportGap = 2 * maxLocateTimeout
	// tileReportDuration covers a failover.
	tileReportDuration = time.Second
)

// liveness is what the tiles of one node share about its silences, so that a slow node with many tiles is
// reported no more often than one with a single tile.
type liveness struct {
	// gatewayProbes holds the probes of the node's tiles through other nodes, and ownerProbes those that would end such a detour.
	gatewayProbes, ownerProbes probeQueue

	mutex sync.Mutex
	// lastCommitTime is when the node last showed that it runs and reaches a backup.
	lastCommitTime time.Time
	// delay is the tolerated silence, as of delayTime. raisedAt is the time of its last increase.
	delay               time.Duration
	delayTime, raisedAt time.Time
	// reportEndTimes holds when each LocateTile call about the node times out.
	reportEndTimes map[report]time.Time
	// The present series of reports lasts from firstReportTime to lastReportTime. Each tile may have its own until tileReportsEndTime.
	firstReportTime, lastReportTime, tileReportsEndTime time.Time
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

// beginReport returns the timeout of the call to make, or 0 if none is needed. The timeout grows with the age of the series. That
// delays no failover, since the backup probes the node throughout and answers as soon as it knows a successor.
func (l *liveness) beginReport(key report, minTimeout time.Duration) (timeout time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.lastReportTime) > maxReportGap {
		l.firstReportTime, l.tileReportsEndTime = now, now.Add(tileReportDuration)
		clear(l.reportEndTimes)
	}
	if l.lastReportTime = now; !now.Before(l.tileReportsEndTime) {
		key.tile = ""
	}
	if now.Before(l.reportEndTimes[key]) {
		return 0
	}
	if l.reportEndTimes == nil {
		l.reportEndTimes = map[report]time.Time{}
	}
	timeout = max(minTimeout, min(now.Sub(l.firstReportTime)/2, maxLocateTimeout))
	l.reportEndTimes[key] = now.Add(timeout)
	return timeout
}

// recordSuccessor follows a report that has found another owner. The node's other tiles may have one too.
func (l *liveness) recordSuccessor() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tileReportsEndTime = time.Now().Add(tileReportDuration)
}
