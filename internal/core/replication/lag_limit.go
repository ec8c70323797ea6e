package replication

import "time"

// A catch-up sends the log in order and within the gossip budget, so writes near that budget would keep it from ending.
// Its lag therefore has a limit, which falls with each budgeted append. The owner sends as many bytes outside the budget
// as new records have pushed the lag beyond that limit. A current backup gets the same number of bytes at the same time.
// The catch-up ends when the lag or its limit is at most minCatchUpBytes, so no backlog ever leaves at once.

// lagSlackDivisor sets the limit a quarter above the lag. Until the lag has reached the limit, that falls by a quarter of
// the budgeted bytes. Writes below three quarters of the catch-up's rate thus add nothing to a congested link.
const lagSlackDivisor = 4

// excessRateFactor is the rate at which an excess leaves, over that at which it has grown. A log rewrite can double the latter.
const excessRateFactor = 1.5

// queuedRoundTripFactor is the latency of an append, in round trips, from which the link counts as full.
const queuedRoundTripFactor = 2

// maxUnbudgetedInterval bounds lagLimit.unbudgetedInterval, because the budgeted appends wait behind the excess.
const maxUnbudgetedInterval = 50 * time.Millisecond

// lagLimit divides the bytes of a catch-up into budgeted and unbudgeted ones.
type lagLimit struct {
	maxBytes uint64
	// isReached reports that the lag has exceeded maxBytes during this catch-up.
	isReached bool
	// budgetedEnd is the end of the budgeted appends. The bytes from there to unbudgetedEnd need no budget.
	budgetedEnd, unbudgetedEnd uint64
	// unbudgetedAppendBytes bounds an append of the latter. One is in flight at a time, unless this exceeds maxAppendSize.
	unbudgetedAppendBytes uint64
	// unbudgetedInterval is the least time from one of them, at unbudgetedSentAt, to the next, while the catch-up is paced.
	unbudgetedInterval, unbudgetedSentAt time.Duration
	// minBudgetedBytes keeps the next budgeted append at the rate of the excess; see getMinBudgetedBytes.
	minBudgetedBytes uint64
	// withinLimitAt is the last time at which the lag had no excess, apart from the unbudgeted bytes.
	withinLimitAt time.Duration
}

func (b *backup) getLag() uint64 {
	log := &b.owner.log.log
	return log.end - max(b.received, log.start)
}

// beginCatchUp keeps a limit that has been reached, since a trim makes the backup start its copy again.
func (b *backup) beginCatchUp() {
	lag := b.getLag()
	if b.progress, b.catchUpEnd = backupCatchingUp, b.owner.log.log.end; b.lagLimit.isReached {
		b.lagLimit = lagLimit{maxBytes: min(b.lagLimit.maxBytes, lag), isReached: true}
	} else {
		b.lagLimit = lagLimit{maxBytes: lag + lag/lagSlackDivisor}
	}
	b.lagLimit.withinLimitAt = b.host.Clock.Now
}

// recordBudgetedAppend lowers the limit for an append of the bytes [from, to). Repeated bytes count once.
func (l *lagLimit) recordBudgetedAppend(from, to, logEnd uint64) {
	if to <= l.budgetedEnd {
		return
	}
	decrease, ceiling := to-max(from, l.budgetedEnd), logEnd-to
	if !l.isReached {
		decrease, ceiling = decrease/lagSlackDivisor, ceiling+ceiling/lagSlackDivisor
	}
	l.maxBytes, l.budgetedEnd, l.minBudgetedBytes = min(l.maxBytes-min(decrease, l.maxBytes), ceiling), to, 0
}

// enforceLagLimit exempts the excess over the limit from the budget. It waits until the budgeted appends are
// acknowledged, so that their repetition is not exempt.
func (b *backup) enforceLagLimit() {
	l, end, now := &b.lagLimit, b.owner.log.log.end, b.host.Clock.Now
	if b.next >= l.budgetedEnd && len(b.inFlight) == 0 && end-b.next > l.maxBytes+minCatchUpBytes {
		l.unbudgetedEnd, l.isReached = end-l.maxBytes, true
		// The excess leaves at excessRateFactor times the rate at which it has grown. After a stall on a congested link,
		// one append with all of it would queue in front of the commits of every tile.
		excessBytes, growthDuration := float64(l.unbudgetedEnd-b.next), max(now-l.withinLimitAt, 1)
		share := min(excessRateFactor*b.estimateRoundTrip().Seconds()/growthDuration.Seconds(), 1)
		l.unbudgetedAppendBytes, l.unbudgetedInterval = uint64(share*excessBytes), 0
		if l.unbudgetedAppendBytes < maxLazyBytes {
			// An append of maxLazyBytes in each round trip would exceed that rate, and fill a slow link.
			l.unbudgetedAppendBytes = maxLazyBytes
			l.unbudgetedInterval = min(time.Duration(maxLazyBytes/excessBytes*float64(growthDuration)/excessRateFactor), maxUnbudgetedInterval)
		}
		l.minBudgetedBytes = min(uint64((excessRateFactor-1)*excessBytes), l.unbudgetedAppendBytes)
	}
	if end-max(b.next, l.unbudgetedEnd) <= l.maxBytes {
		l.withinLimitAt = now
	}
}

// estimateRoundTrip allows for an estimator below the path delay, since it takes no sample during a catch-up.
func (b *backup) estimateRoundTrip() time.Duration {
	return max(b.roundTrip.GetExpected(), b.roundTrip.PathDelay())
}

// getMinBudgetedBytes returns what a catch-up that has outlasted its schedule may send within the budget, whatever the congestion
// window grants. A flight may queue for only 1 ms, and the excess leaves it one round trip in three, so the limit of a distant backup
// would hardly fall. The result is at most one append of the excess, which the link has just carried without a queue.
func (b *backup) getMinBudgetedBytes() uint64 {
	if b.pacing.endAt != 0 {
		return 0
	}
	return b.lagLimit.minBudgetedBytes
}

// recordCatchUpLatency leaves the next budgeted append to the congestion window if an acknowledgement's latency shows a queue.
func (b *backup) recordCatchUpLatency(latency time.Duration) {
	if b.lagLimit.minBudgetedBytes > 0 && latency > queuedRoundTripFactor*b.estimateRoundTrip() {
		b.lagLimit.minBudgetedBytes = 0
	}
}

// hasUnbudgetedBytes reports that the next append of a catch-up is exempt from the budget.
func (b *backup) hasUnbudgetedBytes() bool {
	return b.progress == backupCatchingUp && b.next < b.lagLimit.unbudgetedEnd
}

// getUnbudgetedAppendSize returns 0, and sets the pacing timer, if the next unbudgeted append is not due yet.
func (b *backup) getUnbudgetedAppendSize() uint64 {
	l := &b.lagLimit
	if dueAt := l.unbudgetedSentAt + l.unbudgetedInterval; b.pacing.isActive && b.host.Clock.Now < dueAt {
		b.pacing.timer.SetNoLaterThan(dueAt)
		return 0
	}
	return min(l.unbudgetedEnd-b.next, l.unbudgetedAppendBytes)
}

// gainsFromTrim reports that a new copy from start would need less of the budget than the rest of the present one.
func (b *backup) gainsFromTrim(start uint64) bool {
	return b.lagLimit.isReached && b.owner.log.log.end-start < b.lagLimit.maxBytes
}
