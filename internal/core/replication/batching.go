package replication

import (
	"slices"
	"time"
)

const (
	// maxBatchesInFlight lets one batch of appends travel while the replica syncs another. Records that arrive
	// beyond that share a datagram, whatever their tiles, so packets and fsyncs per write fall as the load rises.
	maxBatchesInFlight = 2
	// With minPipelinedCoreCount cores, packets are cheap and the wait for a batch's answer is the largest stage of a slow
	// commit. Such a node has pipelineFactor times as many batches and appends in flight (journal/write-stages.md).
	minPipelinedCoreCount = 8
	pipelineFactor        = 3
	// distantBatchTimeout bounds the wait for a batch's answer from a distant node. A whole round trip in front of the
	// record's own could exceed commitTimeout.
	distantBatchTimeout = 100 * time.Millisecond
	// A replica that no commit waits for gets its records after lazyDelay, or after busyLazyDelay once
	// busyLazyCount tiles have some.
	lazyDelay     = 800 * time.Millisecond
	busyLazyDelay = 40 * time.Millisecond
	busyLazyCount = 8
)

// scaleWindow adapts a limit on the messages in flight to the node's cores.
func (h *Host) scaleWindow(messageCount int) int {
	if h.CoreCount >= minPipelinedCoreCount {
		return messageCount * pipelineFactor
	}
	return messageCount
}

// getAppendWindow returns the number of appends that one replica may have in flight.
func (c *contact) getAppendWindow() int {
	return c.host.scaleWindow(maxAppendsInFlight) * (1 + int(c.roundTrip.PathDelay()/distantBatchTimeout))
}

func (c *contact) getBatchTimeout() time.Duration {
	if c.roundTrip.PathDelay() > 0 {
		return distantBatchTimeout
	}
	return c.roundTrip.GetTimeout(0)
}

// beginBatch reports whether b may send appends in this Flush. If not, it is marked once it may.
func (c *contact) beginBatch(b *backup) bool {
	h := c.host
	switch {
	case c.batchFlushCount == h.flushCount:
	case len(c.batches) < h.scaleWindow(maxBatchesInFlight):
		c.batches, c.batchFlushCount = append(c.batches, h.Clock.TakeUniqueTime()), h.flushCount
	default:
		if !b.isBlocked {
			b.isBlocked, c.blocked = true, append(c.blocked, b)
		}
		c.batchTimer.SetNoLaterThan(time.Duration(c.batches[0]) + c.getBatchTimeout())
		return false
	}
	return true
}

// endBatches records that the appends up to requestTime are answered or overdue.
func (c *contact) endBatches(requestTime uint64) {
	if c.batches = slices.DeleteFunc(c.batches, func(first uint64) bool { return first <= requestTime }); len(c.batches) == c.host.scaleWindow(maxBatchesInFlight) {
		return
	}
	for _, b := range c.blocked {
		b.isBlocked = false
		b.owner.log.markDirty()
	}
	clear(c.blocked)
	c.blocked = c.blocked[:0]
	c.batchTimer.Stop()
}

// addLazy makes b send within lazyDelay. All tiles do so together, and share datagrams and an fsync.
func (c *contact) addLazy(b *backup) {
	if b.isLazy {
		return
	}
	b.isLazy, c.lazy = true, append(c.lazy, b)
	switch len(c.lazy) {
	case 1:
		c.lazyTimer.SetAfter(lazyDelay)
	case busyLazyCount:
		c.lazyTimer.SetNoLaterThan(c.host.Clock.Now + busyLazyDelay)
	}
}

func (c *contact) sendLazyRecords() {
	for _, b := range c.lazy {
		if b.isLazy = false; b.next < b.owner.log.log.end || b.sentCommitEnd < b.owner.log.commitEnd && c.host.Clock.Now-b.sentAt >= lazyDelay/2 {
			b.markDue()
		} else if b.sentCommitEnd < b.owner.log.commitEnd {
			b.owner.log.markDirty()
		}
	}
	clear(c.lazy)
	c.lazy = c.lazy[:0]
}

// replaceHeartbeat makes the next Flush send the appends that would leave before the next heartbeat, and reports whether there are any.
func (c *contact) replaceHeartbeat() (hasAppends bool) {
	if c.lazyTimer.IsArmed() && -c.lazyTimer.Lateness() <= c.host.HeartbeatInterval {
		c.lazyTimer.Stop()
		c.sendLazyRecords()
	}
	for _, b := range c.backups {
		if o := b.owner; b == o.primary && o.phase == ownerServing {
			o.machine.PrepareHeartbeat()
		}
		hasAppends = hasAppends || b.isCurrent() && len(b.inFlight) == 0 && (b.isDue || b.isEager() && b.next < b.owner.log.log.end)
	}
	return hasAppends
}
