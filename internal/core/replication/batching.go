package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

const (
	// maxBatchesInFlight lets one batch of appends travel while the replica syncs another. Records that arrive
	// beyond that share a datagram, whatever their tiles, so packets and fsyncs per write fall as the load rises.
	maxBatchesInFlight = 2
	// With minPipelinedCoreCount cores, packets are cheap and the wait for a batch's answer is the largest stage of a slow
	// commit. Such a node has pipelineFactor times as many batches and appends in flight (journal/decisions/write-stages.md).
	minPipelinedCoreCount = 8
	pipelineFactor        = 3
	// A round trip of minRemoteRoundTrip or more, as between two sites, is mostly distance. Waiting for an answer would add up to
	// half of it to a commit, so further batches leave batchesPerRoundTrip times in each (journal/decisions/site-latency.md).
	minRemoteRoundTrip  = 5 * time.Millisecond
	batchesPerRoundTrip = 8
	// maxPipelinedBytes is the unacknowledged part of a log from which its appends wait for answers even then.
	maxPipelinedBytes = 64 << 10
	// distantBatchTimeout bounds the wait for a batch's answer from a distant node. A whole round trip in front of the
	// record's own could exceed commitTimeout.
	distantBatchTimeout = 100 * time.Millisecond
	// A replica that no commit waits for gets its records after lazyDelay, or after busyLazyDelay once
	// busyLazyCount tiles have some.
	lazyDelay     = 800 * time.Millisecond
	busyLazyDelay = 40 * time.Millisecond
	busyLazyCount = 8
	// Those batches omit a tile that has sent within minBusyLazyAge. Otherwise most records of a node with many tiles would
	// get an append, a disk entry and an acknowledgement of their own (journal/decisions/peer-traffic.md).
	minBusyLazyAge = 200 * time.Millisecond
)

// scaleWindow adapts a limit on the messages in flight to the node's cores.
func (h *Host) scaleWindow(messageCount int) int {
	if h.CoreCount >= minPipelinedCoreCount {
		return messageCount * pipelineFactor
	}
	return messageCount
}

// isRemote reports that even the fastest answers of the node take minRemoteRoundTrip.
func (c *contact) isRemote() bool { return c.roundTrip.Minimum() >= minRemoteRoundTrip }

// HasRemotePrimary reports that each commit takes a round trip of several milliseconds.
func (o *Owner) HasRemotePrimary() bool { return o.primary.isRemote() }

// getAppendWindow returns the number of appends that the replica may have in flight.
func (b *backup) getAppendWindow() int {
	window := b.host.scaleWindow(maxAppendsInFlight) * (1 + int(b.roundTrip.PathDelay()/distantBatchTimeout))
	if b.isRemote() && b.progress == backupReplicating && b.next-b.received < maxPipelinedBytes {
		return window + batchesPerRoundTrip
	}
	return window
}

// getNextBatchTime returns when another batch may leave, unless an answer lets it leave sooner.
func (c *contact) getNextBatchTime() time.Duration {
	window := c.host.scaleWindow(maxBatchesInFlight)
	switch {
	case len(c.batches) < window:
		return 0
	case c.isRemote() && len(c.batches) < window+batchesPerRoundTrip:
		return time.Duration(c.batches[len(c.batches)-1]) + c.roundTrip.Minimum()/batchesPerRoundTrip
	}
	return timer.Never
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
	case c.getNextBatchTime() <= h.Clock.Now:
		c.batches, c.batchFlushCount = append(c.batches, h.Clock.TakeUniqueTime()), h.flushCount
	default:
		if !b.isBlocked {
			b.isBlocked, c.blocked = true, append(c.blocked, b)
		}
		c.setBatchTimer()
		return false
	}
	return true
}

func (c *contact) getBatchDeadline() time.Duration {
	return time.Duration(c.batches[0]) + c.getBatchTimeout()
}

func (c *contact) setBatchTimer() {
	c.batchTimer.SetNoLaterThan(min(c.getNextBatchTime(), c.getBatchDeadline()))
}

// handleBatchTimeout ends the batches in flight if they are overdue, and otherwise lets one more leave.
func (c *contact) handleBatchTimeout() {
	if c.getNextBatchTime() > c.host.Clock.Now {
		c.batches = c.batches[:0]
	}
	c.endBatches(0)
}

// endBatches records that the appends up to requestTime are answered.
func (c *contact) endBatches(requestTime uint64) {
	c.batches = slices.DeleteFunc(c.batches, func(first uint64) bool { return first <= requestTime })
	if c.getNextBatchTime() > c.host.Clock.Now {
		if len(c.blocked) > 0 {
			c.setBatchTimer()
		}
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
		c.lazyTimer.SetNoLaterThan(c.host.Clock.Now + c.getBusyLazyDelay())
	}
}

func (c *contact) sendLazyRecords() {
	if len(c.lazy) >= busyLazyCount {
		c.sendLazyBatch(minBusyLazyAge)
	} else {
		c.sendLazyBatch(0)
	}
}

// sendLazyBatch serves the waiting replicas whose last append is at least minAge old. The others stay in the list.
func (c *contact) sendLazyBatch(minAge time.Duration) {
	now := c.host.Clock.Now
	c.lazy = slices.DeleteFunc(c.lazy, func(b *backup) bool {
		if now-b.sentAt < minAge {
			return false
		}
		b.isLazy = false
		l := b.owner.log
		if b.next < l.log.end || b.sentCommitEnd < l.commitEnd && now-b.sentAt >= lazyDelay/2 {
			b.markDue()
		} else if b.sentCommitEnd < l.commitEnd {
			l.markDirty()
		}
		return true
	})
	if len(c.lazy) >= busyLazyCount {
		c.lazyTimer.SetAfter(c.getBusyLazyDelay())
	} else if len(c.lazy) > 0 {
		c.lazyTimer.SetAfter(minAge)
	}
}

// replaceHeartbeat makes the next Flush send the appends that would leave before the next heartbeat, and reports whether there are any.
func (c *contact) replaceHeartbeat() (hasAppends bool) {
	if c.lazyTimer.IsArmed() && -c.lazyTimer.Lateness() <= c.host.HeartbeatInterval {
		c.lazyTimer.Stop()
		c.sendLazyBatch(0)
	}
	for _, b := range c.backups {
		if o := b.owner; b == o.primary && o.phase == ownerServing {
			o.machine.PrepareHeartbeat()
		}
		hasAppends = hasAppends || b.isCurrent() && len(b.inFlight) == 0 && (b.isDue || b.isEager() && b.next < b.owner.log.log.end)
	}
	return hasAppends
}
