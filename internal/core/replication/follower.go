package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// primaryHeartbeat plus silenceTimeout is below the 1 s after which an idle owner without backups
	// must refuse writes. silenceTimeout outlasts a 500 ms pause of both backups.
	primaryHeartbeat = 300 * time.Millisecond
	silenceTimeout   = 620 * time.Millisecond
	// silenceMissCount keeps an owner that was itself paused from declaring a backup silent.
	silenceMissCount = 3
	// The other backup gets its records when maxLazyBytes have gathered, and at least every
	// secondaryHeartbeat. maxLazyBytes is what a hedge must send first, so it is a few datagrams.
	secondaryHeartbeat = time.Second
	maxLazyBytes       = 8 << 10
	// A busy log fills maxLazyBytes in a millisecond, which would keep the other backup's disk as busy as
	// the first's. Its batches are therefore minLazyInterval apart, unless they reach maxBusyLazyBytes.
	minLazyInterval  = 8 * time.Millisecond
	maxBusyLazyBytes = 64 << 10
	// maxHedgeDelay bounds what a paused or lossy primary adds to a typical commit.
	maxHedgeDelay = 6 * time.Millisecond
	// maxAppendsInFlight lets one append travel while the backup syncs another. Records that arrive
	// beyond that share a message, so packets and fsyncs per write fall as the load rises.
	maxAppendsInFlight = 2
	// maxAppendSize bounds the bytes that one loss makes the owner send again.
	maxAppendSize = 256 << 10
	// minCatchUpBytes is the lag from which a returning backup is fed within the gossip budget.
	minCatchUpBytes = 2 * maxLazyBytes
)

// follower is the owner's state of one backup.
type follower struct {
	owner *Owner
	node  *topology.Peer
	peer  *link.Peer
	// mayClaimToBeSole reports that the backup may hold a header that names it alone (invariant 3).
	mayClaimToBeSole bool

	// hasPosition reports that the backup has said which offset it needs. isInstalled reports that it
	// durably holds the present epoch up to received; otherwise it has only staged that much.
	hasPosition, isInstalled bool
	received, next           uint64
	// catchUpEnd is the end of the bytes that count as bulk catch-up.
	catchUpEnd uint64
	pacing     pacing
	flow       link.Flow
	// isDue makes the next Flush send an append even if it is empty or the backup is the secondary.
	isDue bool

	// inFlight holds the stamps of unanswered appends, oldest first.
	inFlight                  []uint64
	lastAckStamp, rewindStamp uint64
	transfer                  *link.Transfer
	roundTrip                 link.RoundTrip
	missCount                 int
	unansweredSince           time.Duration
	isSilent                  bool
	retryTimer, idleTimer     timer.Timer
}

func (o *Owner) newFollower(node *topology.Peer) *follower {
	f := &follower{owner: o, node: node, peer: o.link.GetPeer(node.ID), roundTrip: o.link.NewRoundTrip()}
	o.clock.Init(&f.retryTimer, f.handleTimeout)
	o.clock.Init(&f.idleTimer, f.sendHeartbeats)
	return f
}

// isCounted reports whether the backup's acknowledgement can commit a record.
func (f *follower) isCounted() bool {
	for _, other := range f.owner.followers {
		if other != f && other.mayClaimToBeSole {
			return false
		}
	}
	return slices.Contains(f.owner.replica.header.Backups, f.peer.ID)
}

func (f *follower) isCaughtUp() bool {
	return f.hasPosition && !f.isSilent && f.received >= f.catchUpEnd
}

func (f *follower) canCommit() bool { return f.isCaughtUp() && f.isCounted() }

func (f *follower) resetForEpoch(length uint64) {
	f.received, f.next, f.catchUpEnd = min(f.received, length), min(f.next, length), min(f.catchUpEnd, length)
	f.isInstalled, f.isDue, f.inFlight = false, true, f.inFlight[:0]
	f.transfer.Cancel()
}

// sendHeartbeats also serves the other backup if its turn is near, which saves an idle node a wake-up.
func (f *follower) sendHeartbeats() {
	f.isDue = true
	for _, other := range f.owner.followers {
		other.isDue = other.isDue || other.idleTimer.IsArmed() && other.idleTimer.Lateness() > -primaryHeartbeat/2
	}
}

// isEager reports whether the backup gets each record at once.
func (f *follower) isEager() bool {
	o := f.owner
	return f == o.primary || o.options.SendToBothBackups || !f.isInstalled || o.primary.missCount > 0 || !o.primary.canCommit()
}

// getLazyBytes returns the size from which the secondary gets a batch now.
func (f *follower) getLazyBytes() uint64 {
	if f.owner.clock.Now-time.Duration(f.lastAckStamp) < minLazyInterval || len(f.inFlight) > 0 {
		return maxBusyLazyBytes
	}
	return maxLazyBytes
}

func (f *follower) sendRecords() {
	o := f.owner
	log := &o.replica.log
	f.next = max(f.next, log.start)
	withheldBytes := f.advancePacing()
	for len(f.inFlight) < maxAppendsInFlight && !f.transfer.IsActive() {
		size := log.end - f.next - min(withheldBytes, log.end-f.next)
		if f.pacing.isActive() && len(f.inFlight) > 0 {
			// An empty append has a higher class, so it could overtake the one in flight and report a gap.
			return
		}
		// A backup that does not answer gets only empty appends, one at a time.
		if isProbing := !f.hasPosition || f.missCount >= silenceMissCount; isProbing {
			if len(f.inFlight) > 0 {
				return
			}
			size = 0
		}
		isCatchUp := f.next < f.catchUpEnd
		if !f.isDue && (size == 0 || f.pacing.isActive() && size < pacedAppendBytes || size < f.getLazyBytes() && !isCatchUp && !f.isEager()) {
			return
		}
		if isCatchUp {
			size = min(size, uint64(o.link.GetCatchUpSize()))
		}
		f.sendAppend(min(size, maxAppendSize), isCatchUp && size > 0)
	}
}

func (f *follower) sendAppend(size uint64, isCatchUp bool) {
	o := f.owner
	o.data = o.replica.log.read(o.data[:0], f.next, f.next+size)
	request := wire.Append{
		HasHeader: !f.isInstalled, Header: o.replica.header, Stamp: o.takeStamp(),
		Retention: o.replica.getRetention(), Offset: f.next, Data: o.data,
	}
	o.message = request.Append(o.message[:0])
	if isCatchUp {
		f.transfer = o.link.SendCatchUp(f.peer, o.message)
	} else {
		f.transfer = o.link.Send(f.peer, wire.ClassCommit, o.message)
	}
	f.next, f.isDue = f.next+size, false
	f.inFlight = append(f.inFlight, request.Stamp)
	if len(f.inFlight) == 1 {
		if f.missCount == 0 {
			f.unansweredSince = o.clock.Now
		}
		f.setRetryTimer(o.clock.Now)
	}
	f.idleTimer.Stop()
}

func (o *Owner) takeStamp() uint64 {
	o.lastStamp = max(o.lastStamp+1, uint64(o.clock.Now))
	return o.lastStamp
}

func (f *follower) setRetryTimer(sentAt time.Duration) {
	o, timeout := f.owner, f.roundTrip.GetTimeout(f.missCount)
	if f.pacing.isActive() {
		timeout = max(timeout, minPacedTimeout)
	}
	deadline := sentAt + timeout
	if silentAt := f.unansweredSince + silenceTimeout; silentAt > o.clock.Now {
		deadline = min(deadline, silentAt)
	}
	f.retryTimer.Set(deadline)
	if f == o.primary && len(o.pending) > 0 {
		o.hedgeTimer.Set(sentAt + min(timeout, f.roundTrip.GetExpected()+maxHedgeDelay))
	}
}

// hedge gives the uncommitted records to the secondary, because the primary is late.
func (o *Owner) hedge() {
	for _, f := range o.followers {
		f.isDue = f.isDue || f != o.primary && f.next < o.replica.log.end
	}
}

func (f *follower) handleTimeout() {
	o := f.owner
	if f.transfer.IsActive() && f.next <= f.catchUpEnd+uint64(o.link.GetCatchUpSize()) && f.received < f.catchUpEnd {
		// The message still waits for the gossip budget. Its transfer ends by itself if the backup is gone.
		f.unansweredSince = o.clock.Now
		f.retryTimer.SetAfter(f.roundTrip.GetTimeout(1))
		return
	}
	f.missCount++
	if f.missCount >= silenceMissCount && o.clock.Now-f.unansweredSince >= silenceTimeout && !f.isSilent {
		f.isSilent = true
		o.options.Logger.Warn("backup is silent", "backup", f.node.Name, "machine", f.node.Machine)
	}
	for _, other := range o.followers {
		other.isDue = other.isDue || other == f || f == o.primary && len(other.inFlight) == 0
	}
	if f.transfer.IsActive() {
		f.retryTimer.SetAfter(f.roundTrip.GetTimeout(min(f.missCount, silenceMissCount)))
		return
	}
	// The next append repeats the bytes. If it is empty, it reveals a gap instead.
	if f.missCount < silenceMissCount {
		f.next = f.received
	}
	f.inFlight, f.rewindStamp = f.inFlight[:0], o.lastStamp
}

// sendRelease tells a former backup, until it answers, to drop its replica.
func (f *follower) sendRelease() {
	o := f.owner
	request := wire.Append{IsRelease: true, Header: o.replica.header, Stamp: o.takeStamp()}
	o.link.Send(f.peer, wire.ClassCommit, request.Append(nil))
	o.clock.Init(&f.retryTimer, f.sendRelease)
	f.retryTimer.SetAfter(secondaryHeartbeat)
}
