package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A backup that returns from an outage with its disk is not needed while the other one commits. Sent
// at the gossip budget, the logs of all such backups would fill the links in the first second after a
// partition heals. The owner therefore reduces the lag at the rate at which it grew. That doubles one
// backup's stream, whatever the load and the link, and takes at most as long as the outage. The
// appends also wait for the congestion window, as do those to a wiped backup, which have no schedule.
// A wipe shows only as a position below the acknowledged one, so a wiped backup is paced too if it had
// acknowledged nothing, or if the log has been trimmed beyond that position.
//
// A fixed lower budget is the rejected alternative: any value is too high for a quiet node's link or
// too low for a busy node's log, and it also delays a wiped node (journal/gossip-storms.md).

const (
	// maxPacingDuration bounds the time for which pacing leaves the owner with one current backup.
	maxPacingDuration = time.Minute
	// pacedAppendBytes is about one datagram after compression. The lag falls by at least this much
	// each second, and a lag below it is not paced.
	pacedAppendBytes = 3 << 10
	// minPacedTimeout allows for a link that queues the gossip class, which the round trip measured in
	// the commit class does not show. No commit waits for a paced append.
	minPacedTimeout = 250 * time.Millisecond
)

// pacing is the schedule on which a backup's lag falls to 0. The zero value is no pacing.
type pacing struct {
	endAt          time.Duration
	bytesPerSecond float64
	// usesWindow is also set without a schedule, for any catch-up that no commit waits for.
	usesWindow bool
}

func (p pacing) isActive() bool { return p.usesWindow }

// startPacing runs when a silent backup answers that it needs the log from offset next.
func (f *follower) startPacing(next uint64) {
	o := f.owner
	lag := float64(o.replica.log.end - max(next, o.replica.log.start))
	if lag <= pacedAppendBytes || !o.link.IsBudgeted() {
		return
	}
	// The log may have been trimmed meanwhile, so its growth can exceed the lag.
	growthPerSecond := float64(o.replica.log.end-f.received) / (o.clock.Now - f.unansweredSince).Seconds()
	bytesPerSecond := max(growthPerSecond, lag/maxPacingDuration.Seconds(), pacedAppendBytes)
	endAt := o.clock.Now + time.Duration(lag/bytesPerSecond*float64(time.Second))
	f.pacing, f.catchUpEnd = pacing{endAt, bytesPerSecond, true}, o.replica.log.end
}

// advancePacing returns the number of bytes at the end of the log that the backup must not get yet. It
// ends the pacing when the backup is needed for commits. It arms no timer, because the heartbeats to the
// other backup cause a Flush several times a second.
func (f *follower) advancePacing() (withheldBytes uint64) {
	o, p := f.owner, &f.pacing
	if p.endAt != 0 {
		f.catchUpEnd = o.replica.log.end
	}
	if o.clock.Now >= p.endAt || !o.primary.canCommit() {
		*p = pacing{}
	}
	p.usesWindow = p.endAt != 0 || f.catchUpEnd > f.received+pacedAppendBytes && o.primary.canCommit() && o.link.IsBudgeted()
	if !p.usesWindow {
		return 0
	}
	unsentBytes := o.replica.log.end - f.next
	dueBytes := unsentBytes - min(uint64((p.endAt-o.clock.Now).Seconds()*p.bytesPerSecond), unsentBytes)
	return unsentBytes - f.acquireWindow(dueBytes)
}

// acquireWindow returns the part of dueBytes that the congestion window permits in an append now.
func (f *follower) acquireWindow(dueBytes uint64) uint64 {
	window, byteCount := &f.owner.link.Window, int(min(dueBytes, uint64(f.owner.link.GetCatchUpSize())))
	canSend := f.hasPosition && f.missCount < silenceMissCount && len(f.inFlight) == 0 && !f.transfer.IsActive()
	if !canSend || dueBytes < pacedAppendBytes || !window.Request(&f.flow, byteCount) {
		return 0
	}
	return max(uint64(window.Consume(&f.flow, byteCount, f.peer, wire.ClassGossip, &f.roundTrip)), pacedAppendBytes)
}
