package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// handleAppendAck records what a replica holds, and commits and confirms what that allows.
func (h *Host) handleAppendAck(from sender, body []byte) error {
	var ack wire.AppendAck
	if err := ack.Decode(body); err != nil {
		return err
	}
	l := h.GetLog(ack.Tile)
	if l.owner == nil || ack.Epoch != l.header.Epoch {
		return nil
	}
	// Only the newest acknowledgement counts, also if it is lower: the replica may have lost its disk.
	o, f := l.owner, l.owner.findFollower(from.node.ID)
	if f == nil || ack.Stamp <= f.lastAckStamp {
		return nil
	}
	if ack.Next > l.log.end || ack.Stamp > h.Clock.LastStamp || ack.IsInstalled && ack.Next < l.header.BaseLength {
		return codec.ErrMalformed
	}
	l.noteSender(from)
	// The appends of one batch would all give the same sample.
	if f.progress == followerReplicating && f.lastAckAt != h.Clock.Now {
		f.roundTrip.AddSample(h.Clock.Now - time.Duration(ack.Stamp))
	}
	f.lastAckAt = h.Clock.Now
	from.observeGrant(ack.Grant)
	from.endBatches(ack.Stamp)

	before := f.summarize()
	f.updatePosition(&ack, from.nonce)
	f.restartTimers()
	if l.header.IsChanging() && !f.member.IsHolder && f.isInstalled && f.member.Nonce == f.nonce {
		o.addHolder(f)
	}
	f.isDue = f.isDue || f.lacksCompletion() && len(f.inFlight) == 0
	if f.summarize() != before {
		o.isReviewDue = true
	}
	if f != o.primary && f.isBetterPrimary() {
		o.setPrimary(f)
	}
	o.choosePrimary()
	l.markDirty()
	o.advanceCommit()
	o.updateConfirmations()
	from.updateConfirmations()
	return nil
}

// followerSummary holds the state of a follower on which Owner.review depends.
type followerSummary struct {
	progress            followerState
	nonce               uint64
	isInstalled, canOwn bool
}

func (f *follower) summarize() followerSummary {
	return followerSummary{f.progress, f.nonce, f.isInstalled, f.canOwn}
}

func (f *follower) updatePosition(ack *wire.AppendAck, nonce uint64) {
	end, previous := f.owner.log.log.end, f.progress
	hasLostLog := ack.Next < f.received || nonce != f.nonce
	f.nonce, f.ack, f.canOwn, f.isInstalled, f.lastAckStamp, f.timeoutCount = nonce, ack.Grant, ack.CanOwn, ack.IsInstalled, ack.Stamp, 0
	f.isChanging, f.preload.isComplete = ack.IsChanging, ack.IsPreloaded
	if f.hasHeader = !ack.NeedsHeader; ack.NeedsHeader {
		f.isDue, f.inFlight = true, f.inFlight[:0]
		if previous != followerSilent {
			f.progress = followerProbing
		}
		return
	}
	isReturning := previous == followerProbing || previous == followerSilent
	if isReturning || ack.HasGap && ack.Stamp > f.rewindStamp {
		f.next, f.rewindStamp, f.isDue = ack.Next, f.host.Clock.LastStamp, f.isDue || ack.Next < end
	}
	f.received, f.next = ack.Next, max(f.next, ack.Next)
	switch {
	case previous == followerSilent && !ack.IsEmpty && f.startPacing():
	case (isReturning || hasLostLog) && end-f.received > minCatchUpBytes:
		f.progress, f.catchUpEnd, f.pacing.endAt = followerCatchingUp, end, 0
	case isReturning || f.received >= f.catchUpEnd:
		f.progress = followerReplicating
	}
}

func (f *follower) restartTimers() {
	f.inFlight = slices.DeleteFunc(f.inFlight, func(stamp uint64) bool { return stamp <= f.lastAckStamp })
	if len(f.inFlight) > 0 {
		f.unansweredSince = f.host.Clock.Now
		f.setRetryTimer()
		return
	}
	f.retryTimer.Stop()
	f.transfer.Cancel()
	// With nothing in flight, bytes that were sent and are not acknowledged were lost.
	f.next = f.received
}
