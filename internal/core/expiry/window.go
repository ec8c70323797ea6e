package expiry

import "time"

const (
	// minWindowBytes and maxWindowBytes bound the records of expiries that wait for their commit. A node refuses writes while
	// 2 MiB wait that would take over 400 ms.
	minWindowBytes, maxWindowBytes = 16 << 10, 4 << 20
	// maxWindowGrowth limits the window to this multiple of the bytes that have been seen to commit together.
	maxWindowGrowth = 8
	// The commit of a record of up to maxProbeBytes measures the latency of an idle log.
	maxProbeBytes = 1 << 10
	// maxLimitAge is how long a commit is evidence of the link's bandwidth.
	maxLimitAge = time.Second
)

// commitWindow limits the pending records of expiries to what the log commits in stepInterval beyond its idle latency. A long round
// trip thus does not limit their rate, and a link of low bandwidth does not make the clients' writes miss the commit timeout.
type commitWindow struct {
	pendingBytes, limitBytes int
	// measuredAt is when a commit last set or confirmed limitBytes.
	measuredAt time.Duration
	// idleLatency is the least latency of a small record in this owner epoch, if hasIdleLatency is set.
	idleLatency    time.Duration
	hasIdleLatency bool
}

// resetStaleLimit makes a later burst measure the link again.
func (w *commitWindow) resetStaleLimit(now time.Duration) {
	if now-w.measuredAt > maxLimitAge {
		w.limitBytes = min(w.limitBytes, minWindowBytes)
	}
}

func (w *commitWindow) countFreeBytes() int {
	// The first record is a small one, unless a checkpoint has been.
	if w.limitBytes == 0 && !w.hasIdleLatency {
		return maxProbeBytes/2 - w.pendingBytes
	}
	return max(w.limitBytes, minWindowBytes) - w.pendingBytes
}

// recordLatency follows the commit of any record of the tracker.
func (w *commitWindow) recordLatency(recordBytes int, latency time.Duration) {
	if recordBytes <= maxProbeBytes && (!w.hasIdleLatency || latency < w.idleLatency) {
		w.idleLatency, w.hasIdleLatency = latency, true
	}
}

// adjustLimit follows the commit of a record of expiries. queuedBytes is its size plus that of those which were pending before it.
func (w *commitWindow) adjustLimit(queuedBytes int, latency, now time.Duration) {
	queueDelay := max(latency-w.idleLatency, stepInterval/maxWindowGrowth)
	estimatedBytes := int(min(int64(queuedBytes)*int64(stepInterval)/int64(queueDelay), maxWindowBytes))
	// A record that left the window partly unused and committed in time is no evidence against the limit.
	if queueDelay >= stepInterval || estimatedBytes >= w.limitBytes {
		w.limitBytes, w.measuredAt = max(estimatedBytes, minWindowBytes), now
	}
}
