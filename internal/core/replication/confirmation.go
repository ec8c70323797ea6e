package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A deposed owner commits nothing, but it can still answer. It is confirmed as of a request time if a verified voter
// has answered a request of that time and still followed its epoch: no later owner had committed by then.
// That needs no clock and no fsync, rides on appends, and one reply confirms all tiles of a pair of nodes.

const (
	// confirmTimeout is how long a confirmation may take.
	confirmTimeout = reachTimeout
	// minProbeInterval lets the confirmations of a busy node share probes, and ride on its appends.
	minProbeInterval = time.Millisecond
)

type confirmations struct {
	confirmedTime uint64
	leaseEnd      time.Duration
	// waiters is in order of startTime.
	waiters          fifo.Queue[confirmWaiter]
	confirmMissCount int
	confirmTimer     timer.Timer
}

type confirmWaiter struct {
	startTime uint64
	done      func(isConfirmed bool)
}

// Confirm calls done, later, with true if this node still owned the tile at some time after this call.
func (o *Owner) Confirm(done func(isConfirmed bool)) {
	assert(o.phase != ownerStopped, "a stopped owner is not asked to confirm")
	o.waiters.Push(confirmWaiter{o.host.Clock.TakeUniqueTime(), done})
	o.primary.requestConfirmation(o)
	if o.waiters.Len() == 1 {
		o.confirmTimer.SetAfter(o.getHedgeDelay())
	}
}

// IsConfirmationOverdue reports that a confirmation has timed out at the primary and then at every voter, and that none has succeeded since.
func (o *Owner) IsConfirmationOverdue() bool { return o.confirmMissCount > 1 }

// IsConfirmedSince reports that this node still owned the tile at some time after startTime.
func (o *Owner) IsConfirmedSince(startTime uint64) bool {
	o.collectGrants()
	return o.confirmedTime > startTime
}

// IsLeasedAt reports that no other node served the tile before moment, if clocks run at nearly the same rate.
func (o *Owner) IsLeasedAt(moment time.Duration) bool {
	if moment >= o.leaseEnd {
		o.collectGrants()
	}
	return moment < o.leaseEnd
}

func (o *Owner) collectGrants() {
	if o.epoch != epochCommitted || o.phase == ownerStopped {
		return
	}
	for _, b := range o.backups {
		if b.ack.RequestTime == 0 || !b.isVerified() {
			continue
		}
		o.addGrant(&b.ack)
		if b.grantNonce == b.nonce && b.grant.ChangeCount == b.ack.ChangeCount {
			o.addGrant(&b.grant)
		}
	}
}

func (o *Owner) addGrant(grant *wire.Grant) {
	o.confirmedTime, o.leaseEnd = max(o.confirmedTime, grant.RequestTime), max(o.leaseEnd, time.Duration(grant.RequestTime)+grant.Lease)
}

func (b *backup) requestConfirmation(o *Owner) {
	c := b.contact
	c.minRequestTime = c.host.Clock.LastUniqueTime
	c.confirming.add(o)
	c.markDirty()
}

// updateConfirmations runs after an answer of the node.
func (c *contact) updateConfirmations() {
	if c.grant.RequestTime == c.confirmingTime {
		return
	}
	// A callback may ask for another confirmation.
	c.confirmingTime = c.grant.RequestTime
	owners := c.confirming.takeAll()
	defer c.confirming.recycleList(owners)
	for _, o := range owners {
		if o.updateConfirmations(); o.waiters.Len() > 0 {
			c.confirming.add(o)
		}
	}
}

func (o *Owner) updateConfirmations() {
	if o.waiters.Len() == 0 {
		return
	}
	o.collectGrants()
	count := 0
	for count < o.waiters.Len() && o.waiters.Items()[count].startTime < o.confirmedTime {
		count++
	}
	if count > 0 {
		o.confirmMissCount = 0
		o.confirmTimer.SetAfter(o.getHedgeDelay())
		o.finishConfirmations(count, true)
	}
}

func (o *Owner) finishConfirmations(count int, isConfirmed bool) {
	// A callback may ask for another confirmation, or end the others.
	var storage [16]confirmWaiter
	finished := storage[:0]
	for range count {
		finished = append(finished, o.waiters.Pop())
	}
	if o.waiters.Len() == 0 {
		o.confirmTimer.Stop()
	}
	for _, waiter := range finished {
		waiter.done(isConfirmed)
	}
}

// handleConfirmTimeout asks every voter, and gives up the confirmations that are too old.
func (o *Owner) handleConfirmTimeout() {
	now := o.host.Clock.Now
	o.confirmMissCount++
	for _, b := range o.backups {
		if b.member.IsVoter && !b.isSilent() {
			b.requestConfirmation(o)
			b.beginProbing()
			if time.Duration(b.lastProbeTime)+o.getHedgeDelay()/2 < now && b.missCount == 0 {
				b.sendProbe()
			}
		}
	}
	o.choosePrimary()
	o.confirmTimer.SetAfter(o.primary.roundTrip.GetTimeout(min(o.confirmMissCount-1, 4)))
	count := 0
	for count < o.waiters.Len() && now-time.Duration(o.waiters.Items()[count].startTime) >= confirmTimeout {
		count++
	}
	if count < o.waiters.Len() {
		// The backoff must not postpone the failure, which P5 bounds for a write with a precondition.
		o.confirmTimer.SetNoLaterThan(time.Duration(o.waiters.Items()[count].startTime) + confirmTimeout)
	}
	if o.IsConfirmationOverdue() {
		o.finishConfirmations(count, false)
	}
}

// GetCheckedWallClock returns the lower of this node's wall clock and the latest that a backup has shown, so that
// one machine's wrong clock cannot raise it. It asks for new readings if they are older than maxAge.
func (o *Owner) GetCheckedWallClock(maxAge time.Duration) (wallClock uint64) {
	o.refreshWallClocks(maxAge)
	for _, b := range o.backups {
		wallClock = max(wallClock, b.wallClock)
	}
	return min(wallClock, o.host.Clock.Wall)
}

// IsAheadOfAllClocks reports that timestamp, in microseconds, is after this node's wall clock and that of each backup that has shown one.
// It is false in a log without backups. isConfirmed reports that a backup's clock is among them, so that one wrong clock cannot be the cause.
func (o *Owner) IsAheadOfAllClocks(timestamp uint64) (isAhead, isConfirmed bool) {
	if timestamp <= o.host.Clock.Wall {
		return false, false
	}
	o.refreshWallClocks(time.Second)
	for _, b := range o.backups {
		if b.wallClock == 0 {
			continue
		}
		if timestamp <= b.wallClock+uint64((o.host.Clock.Now-b.wallClockAt).Microseconds()) {
			return false, false
		}
		isConfirmed = true
	}
	return len(o.backups) > 0, isConfirmed
}

// refreshWallClocks asks the backups for new readings if theirs are older than maxAge.
func (o *Owner) refreshWallClocks(maxAge time.Duration) {
	now := o.host.Clock.Now
	for _, b := range o.backups {
		if now-b.wallClockAt > maxAge && now-time.Duration(b.lastProbeTime) > maxAge/2 && !b.isSilent() {
			b.sendProbe()
		}
	}
}

func (c *contact) markDirty() {
	if !c.isDirty {
		c.isDirty, c.host.dirtyContacts = true, append(c.host.dirtyContacts, c)
	}
}

// flush sends a probe for the confirmations that no append has served. One probe is in flight at a time.
func (c *contact) flush() {
	c.isDirty = false
	switch readyAt := time.Duration(c.lastProbeTime) + minProbeInterval; {
	case c.minRequestTime < c.lastRequestTime || c.minRequestTime == 0 || c.lastProbeTime > c.grant.RequestTime:
		c.flushTimer.Stop()
	case c.host.Clock.Now < readyAt && c.primaryCount > 1:
		c.flushTimer.Set(readyAt)
	default:
		c.sendProbe()
	}
}
