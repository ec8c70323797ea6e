package replication

import (
	"slices"
	"time"
)

// A node hands its tiles over a few at a time. A tile first takes a preload slot, and exchanges that for a handover slot once
// its successor has loaded the log. More handovers at once would queue behind each other's fsyncs and exchanges, and so
// lengthen each one's outage. More preloads would only add polls, and loaded tiles that wait.
//
// Nothing waits for the return of tiles after a failure, so that has fewer slots: each pause delays the tile's writes and its
// neighbours' watches, and a whole site's returns would otherwise be the cluster's p99 (journal/decisions/site-return.md).
// With one slot, the returns are also returnInterval apart, and return_order.go chooses each.

const (
	// maxHandoverCount is the number of tiles of a node that may be between two owners at once.
	maxHandoverCount = 4
	// replicasPerReturnSlot keeps the tiles that return at once below 1% of the third of its replicas that a node owns.
	replicasPerReturnSlot = 300
	// returnInterval lets a tile that has crossed sites agree with its neighbours before the next one leaves. It limits a node to ten a second.
	returnInterval = 105 * time.Millisecond
	// preloadsPerHandover keeps a loaded tile ready for each handover slot that becomes free.
	preloadsPerHandover = 2
	// handoverSlotDuration is how long a handover keeps its slot if no new owner appears.
	handoverSlotDuration = 2 * handoverTimeout
	// A node that is shutting down has 2 s, after which its remaining tiles fail over. That is too short for 80 tiles and round trips
	// between sites, so it doubles its slots in each slotDoublingInterval, maxSlotDoublingCount times.
	slotDoublingInterval = 300 * time.Millisecond
	maxSlotDoublingCount = 10
	// maxSlotReviewCount bounds the owners that a free slot wakes. The others find one at their periodic review.
	maxSlotReviewCount = 256
)

type handoverSlots struct {
	// handovers lists the tiles that are between this owner and the next, and preparations the backups that preload for one.
	handovers    []*Log
	preparations []*backup
	leaveBeganAt time.Duration
	// With one slot, only nextReturn may return, and no sooner than nextReturnAt.
	nextReturn   *Log
	nextReturnAt time.Duration
}

// countHandoverSlots returns the node's limit for a handover of this tile to successor.
func (o *Owner) countHandoverSlots(successor *backup) int {
	switch h := o.host; {
	case h.isLeaving:
		return maxHandoverCount << min((h.Clock.Now-h.leaveBeganAt)/slotDoublingInterval, maxSlotDoublingCount)
	case o.isPlainReturn(successor):
		return min(max(len(h.logs)/replicasPerReturnSlot, 1), maxHandoverCount)
	}
	return maxHandoverCount
}

// isPlainReturn reports that a handover to successor only undoes an earlier one or a failover: no move, drain or lack of memory needs it.
func (o *Owner) isPlainReturn(successor *backup) bool {
	h, route := o.host, o.log.route
	isReturn := successor.node == route.Node && route.Node.ID == o.firstPreferred && !route.SkipsReturnDelay
	return isReturn && !h.Topology.IsDrained(h.Topology.Self) && !o.shouldEvacuate()
}

// acquirePreloadSlot reports whether b may be asked to preload. If not, its owner is reviewed when a handover ends.
func (h *Host) acquirePreloadSlot(b *backup) bool {
	h.preparations = slices.DeleteFunc(h.preparations, func(other *backup) bool {
		return other == b || other.owner.phase != ownerServing || h.Clock.Now >= other.preload.expiresAt
	})
	if len(h.preparations) >= preloadsPerHandover*b.owner.countHandoverSlots(b) {
		return false
	}
	h.preparations = append(h.preparations, b)
	return true
}

// acquireHandoverSlot reports whether a handover to successor may begin. If not, its owner is reviewed when a slot is free.
func (h *Host) acquireHandoverSlot(successor *backup) bool {
	now, l := h.Clock.Now, successor.owner.log
	h.handovers = slices.DeleteFunc(h.handovers, func(other *Log) bool { return now-other.handoverBeganAt > handoverSlotDuration })
	slotCount := successor.owner.countHandoverSlots(successor)
	if len(h.handovers) >= slotCount {
		return false
	}
	if slotCount == 1 && now < h.nextReturnAt {
		successor.owner.reviewTimer.SetNoLaterThan(h.nextReturnAt)
		return false
	}
	h.handovers, l.handoverBeganAt = append(h.handovers, l), now
	if successor.isInRemoteSite() {
		h.nextReturnAt = now + returnInterval
	}
	// A backup refers to its owner's cells, which must not outlive the handover.
	h.preparations = slices.DeleteFunc(h.preparations, func(b *backup) bool { return b.owner.log == l })
	return true
}

func (h *Host) releaseHandoverSlot(l *Log) {
	index := slices.Index(h.handovers, l)
	if index < 0 || l.owner != nil {
		return
	}
	h.handovers = slices.Delete(h.handovers, index, index+1)
	reviewCount := 0
	for index := 0; index < len(h.logs) && reviewCount < maxSlotReviewCount; index++ {
		if o := h.logs[index].owner; o != nil && !o.isAsPreferred() {
			o.reviewSoon()
			reviewCount++
		}
	}
}
