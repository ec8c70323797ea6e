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
	// minCopyDuration is the least that the schedule of a wiped backup takes. Its rate is then about that of a busy node's logs.
	minCopyDuration = 30 * time.Second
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

// startPacing runs when a silent backup has answered, and reports whether its lag needs a schedule.
func (b *backup) startPacing(isWiped bool) bool {
	log, now, p := &b.owner.log.log, b.host.Clock.Now, &b.pacing
	lag := float64(b.getLag())
	if lag <= pacedAppendBytes || !b.host.Link.IsBudgeted() || isWiped && !b.isInRemoteSite() {
		return false
	}
	// The log may have been trimmed meanwhile, so its growth can exceed the lag.
	growth, outage := float64(log.end-min(max(p.silentEnd, p.firstEnd, b.received), log.end)), max(now-b.unansweredSince, reachTimeout)
	// A replica with an old disk lacks more than that growth, and still takes no longer than its outage.
	duration := min(outage, maxPacingDuration)
	if isWiped {
		duration = max(duration, minCopyDuration)
	}
	p.bytesPerSecond = max(growth/outage.Seconds(), lag/duration.Seconds(), pacedAppendBytes)
	p.endAt = now + time.Duration(lag/p.bytesPerSecond*float64(time.Second))
	if b.isInRemoteSite() {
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
		return other != b && other.canCommit() && !other.isSilent() && !other.isLeaving()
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
	if p.isActive = p.endAt != 0 || b.catchUpEnd > b.received+pacedAppendBytes && !isNeeded && b.host.Link.IsBudgeted(); !p.isActive {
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
	if !canSend || dueBytes < pacedAppendBytes || !window.Request(flow, byteCount) {
		return 0
	}
	return max(uint64(window.Consume(flow, byteCount, b.peer, wire.ClassGossip, &b.roundTrip)), pacedAppendBytes)
}
