package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A backup that returns from an outage with its disk is not needed while the other one commits. Sent
// at the gossip budget, the logs of all such backups would fill the links in the first second after a
// partition heals. The owner therefore reduces the lag at the rate at which it grew. That doubles one
// backup's stream, whatever the load and the link, and takes at most as long as the outage. The
// appends also wait for the congestion window, as do those to a wiped backup. That has a schedule only
// in a remote site, since the links between sites would carry a whole site's logs at once.
//
// A fixed lower budget is the rejected alternative: any value is too high for a quiet node's link or
// too low for a busy node's log, and it also delays a wiped node (journal/decisions/gossip-storms.md).

const (
	// maxPacingDuration bounds the time for which pacing leaves the owner with one current backup. It leaves
	// a third of a minute for the changes of voters and the releases that restore redundancy.
	maxPacingDuration = 40 * time.Second
	// copyRateFactor is the rate of the copy to a wiped node, over that at which its logs grow. The copy and the new records
	// then keep the traffic within 1.5 times the healthy one. Logs that would need more than maxCopyDuration get a higher rate.
	copyRateFactor  = 1.4
	maxCopyDuration = 30 * time.Second
	// minCopyBytesPerSecond is the rate of a node without writes, shared by its logs. It is about that of the logs of a machine at the city load.
	minCopyBytesPerSecond = 256 << 10
	// pacedAppendBytes is about one datagram. The lag falls by at least this much
	// each second, and a lag below it is not paced.
	pacedAppendBytes = 1 << 10
	// minPacedTimeout allows for a link that queues the gossip class, which the round trip measured in
	// the commit class does not show. No commit waits for a paced append.
	minPacedTimeout = 250 * time.Millisecond
)

// pacing is the schedule on which a backup's lag falls to 0.
type pacing struct {
	// endAt is 0 without a schedule.
	endAt          time.Duration
	bytesPerSecond float64
	// isActive is also set without a schedule, for any catch-up that no commit waits for.
	isActive bool
	// silentEnd is the backup's position when it fell silent, and firstEnd the log's end when this owner first listed the backup.
	silentEnd, firstEnd uint64
	flow                link.Flow
	timer               timer.Timer
}

// copySchedule is the duration of the copies to the wiped process with nonce.
type copySchedule struct {
	nonce    uint64
	duration time.Duration
}

// measureOutage returns the length of a silent backup's outage, and the rate at which the log grew in it. The log
// may have been trimmed meanwhile, so its growth can exceed the lag.
func (b *backup) measureOutage() (outage time.Duration, bytesPerSecond float64) {
	end, p := b.owner.log.log.end, &b.pacing
	growth := end - min(max(p.silentEnd, p.firstEnd, b.received), end)
	outage = max(b.host.Clock.Now-b.unansweredSince, reachTimeout)
	return outage, float64(growth) / outage.Seconds()
}

// computeCopyDuration returns the time that all logs of a wiped node take at copyRateFactor. One duration for all keeps the
// node's rate constant. With a rate for each log, the short ones would end early, and the first seconds have the most traffic.
func (c *contact) computeCopyDuration(nonce uint64) time.Duration {
	if c.copySchedule.nonce == nonce {
		return c.copySchedule.duration
	}
	var logBytes, growthBytesPerSecond float64
	for _, b := range c.backups {
		log := &b.owner.log.log
		_, bytesPerSecond := b.measureOutage()
		logBytes += float64(log.end - log.start)
		growthBytesPerSecond += bytesPerSecond
	}
	nodeShare := float64(len(c.backups)) / float64(len(c.host.logs))
	copyBytesPerSecond := max(copyRateFactor*growthBytesPerSecond, nodeShare*minCopyBytesPerSecond)
	c.copySchedule = copySchedule{nonce, max(time.Duration(logBytes/copyBytesPerSecond*float64(time.Second)), reachTimeout)}
	return c.copySchedule.duration
}

// startPacing runs when a silent backup has answered, and reports whether its lag needs a schedule.
func (b *backup) startPacing(isWiped bool) bool {
	now, p := b.host.Clock.Now, &b.pacing
	lag := float64(b.getLag())
	if lag <= pacedAppendBytes || !b.host.Link.IsBudgeted() || isWiped && !b.isInRemoteSite() {
		return false
	}
	outage, growthBytesPerSecond := b.measureOutage()
	// A replica with an old disk lacks more than that growth, and still takes no longer than its outage.
	duration := min(outage, maxPacingDuration)
	if isWiped {
		duration = min(b.computeCopyDuration(b.nonce), max(duration, maxCopyDuration))
		p.bytesPerSecond = lag / duration.Seconds()
	} else {
		p.bytesPerSecond = max(growthBytesPerSecond, lag/duration.Seconds(), pacedAppendBytes)
	}
	p.endAt = now + time.Duration(lag/p.bytesPerSecond*float64(time.Second))
	delaysReturns := true
	if b.host.IsBusy {
		delaysReturns = b.prioritizeReturns(lag, growthBytesPerSecond)
	}
	if b.isInRemoteSite() && delaysReturns {
		b.pacedUntil = max(b.pacedUntil, p.endAt)
	}
	b.beginCatchUp()
	return true
}

func (c *contact) isInRemoteSite() bool {
	return c.node.Site != c.host.Topology.Self.Site && c.isRemote()
}

// isNeeded reports that commits, a change of voters, a handover or another replica's exit wait for this one.
func (b *backup) isNeeded() bool {
	return b.host.isLeaving || b.member.WasVoter && !b.member.IsHolder || !slices.ContainsFunc(b.owner.backups, func(other *backup) bool {
		// While only a full backup can commit, the tile accepts only deletes.
		limitsWrites := other.memory.LacksLogMemory && !b.memory.LacksLogMemory
		return other != b && other.canCommit() && !other.isSilent() && !other.isLeaving() && !limitsWrites
	})
}

// advancePacing returns the number of bytes at the end of the log that the backup must not get yet. It
// ends the pacing when the backup is needed.
func (b *backup) advancePacing() (withheldBytes uint64) {
	log, now, p := &b.owner.log.log, b.host.Clock.Now, &b.pacing
	if b.progress != backupCatchingUp {
		p.isActive, p.endAt = false, 0
		return 0
	}
	if p.endAt != 0 || min(log.end-b.next, b.lagLimit.maxBytes) > minCatchUpBytes {
		b.catchUpEnd = log.end
	}
	isNeeded := b.isNeeded()
	if now >= p.endAt || isNeeded {
		p.endAt = 0
	}
	// The two kinds of append take turns, so that neither starves.
	if b.lagLimit.unbudgetedEnd <= b.lagLimit.budgetedEnd {
		b.enforceLagLimit()
	}
	// A trim may have removed most of what the backup lacks. The window grants nothing for a rest below one append.
	hasPacedBytes := b.catchUpEnd > max(b.received, log.start)+pacedAppendBytes
	if p.isActive = p.endAt != 0 || hasPacedBytes && !isNeeded && b.host.Link.IsBudgeted(); !p.isActive {
		b.isDue = b.isDue || b.next >= b.catchUpEnd && len(b.inFlight) == 0
		return 0
	}
	p.timer.SetNoLaterThan(now + minPacedTimeout)
	if b.hasUnbudgetedBytes() {
		return log.end - b.lagLimit.unbudgetedEnd
	}
	unsentBytes := log.end - b.next
	dueBytes := unsentBytes - min(uint64(max(p.endAt-now, 0).Seconds()*p.bytesPerSecond), unsentBytes)
	grantedBytes := b.acquireWindow(dueBytes)
	if grantedBytes == 0 {
		b.enforceLagLimit()
	}
	return unsentBytes - grantedBytes
}

// acquireWindow returns the part of dueBytes that the congestion window permits in an append now.
func (b *backup) acquireWindow(dueBytes uint64) uint64 {
	window, flow, byteCount := &b.host.Link.Window, &b.pacing.flow, int(min(dueBytes, uint64(b.host.Link.GetCatchUpSize())))
	canSend := b.timeoutCount < silenceMissCount && len(b.inFlight) == 0 && !b.transfer.IsActive()
	if !canSend || dueBytes < pacedAppendBytes {
		return 0
	}
	minBytes := min(b.getMinBudgetedBytes(), uint64(byteCount))
	if !window.Request(flow, byteCount) {
		return minBytes
	}
	return max(uint64(window.Consume(flow, byteCount, b.peer, wire.ClassGossip, &b.roundTrip)), pacedAppendBytes, minBytes)
}
