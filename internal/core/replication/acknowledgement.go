package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// HandleAppendAck records what a backup holds, and commits what that allows.
func (o *Owner) HandleAppendAck(message link.Message) error {
	var ack wire.AppendAck
	if err := ack.Decode(message.Body); err != nil || o.recovery != nil || ack.Epoch.Fence != o.replica.fence {
		return err
	}
	isSender := func(f *follower) bool { return f.peer == message.Peer }
	if index := slices.IndexFunc(o.former, isSender); index >= 0 {
		o.former[index].retryTimer.Stop()
	}
	index := slices.IndexFunc(o.followers, isSender)
	// Only the newest acknowledgement counts, also if it is lower: the backup may have lost its disk.
	if index < 0 || ack.Epoch != o.replica.header.Epoch || ack.Stamp <= o.followers[index].lastAckStamp {
		return nil
	}
	if ack.Next > o.replica.log.end || ack.Stamp > o.lastStamp || ack.IsInstalled && ack.Next < o.replica.header.BaseLength {
		return wire.ErrMalformed
	}
	f := o.followers[index]
	f.updatePosition(&ack)
	if f.isInstalled && !isSoleBackup(&o.replica.header, f.peer.ID) {
		f.mayClaimToBeSole = false
	}
	isAhead := f.received > o.primary.received && f.received > o.commitEnd
	if f.canCommit() && (isAhead || !o.primary.canCommit() || o.primary.missCount > 0) {
		o.primary = f
	}
	if f.canCommit() {
		o.reachTimer.SetAfter(reachTimeout)
	}
	f.restartTimers(ack.Stamp)
	o.advanceCommit()
	o.reviewMembership(f)
	return nil
}

func (f *follower) updatePosition(ack *wire.AppendAck) {
	o := f.owner
	if f.isSilent {
		o.options.Logger.Info("backup answers again", "backup", f.node.Name)
	}
	if hasLostLog := ack.NeedsHeader || ack.Next < f.received; hasLostLog {
		f.pacing = pacing{}
	} else if f.isSilent && f.hasPosition {
		f.startPacing(ack.Next)
	}
	isReturning := f.isSilent || !f.hasPosition || ack.Next < f.received
	if f.received >= f.catchUpEnd {
		f.roundTrip.AddSample(o.clock.Now - time.Duration(ack.Stamp))
	}
	f.lastAckStamp, f.missCount, f.isSilent, f.isInstalled = ack.Stamp, 0, false, ack.IsInstalled
	if ack.NeedsHeader {
		f.hasPosition, f.isDue, f.received = false, true, 0
		return
	}
	if !f.hasPosition || ack.HasGap && ack.Stamp > f.rewindStamp {
		f.next, f.rewindStamp, f.isDue = ack.Next, o.lastStamp, ack.Next < o.replica.log.end
	}
	f.hasPosition, f.received, f.next = true, ack.Next, max(f.next, ack.Next)
	if isReturning && o.replica.log.end-f.received > minCatchUpBytes {
		f.catchUpEnd = o.replica.log.end
	}
}

func (f *follower) restartTimers(ackStamp uint64) {
	o := f.owner
	f.inFlight = slices.DeleteFunc(f.inFlight, func(stamp uint64) bool { return stamp <= ackStamp })
	if f == o.primary {
		o.hedgeTimer.Stop()
	}
	if len(f.inFlight) > 0 {
		f.unansweredSince = o.clock.Now
		f.setRetryTimer(o.clock.Now)
		return
	}
	f.retryTimer.Stop()
	f.transfer.Cancel()
	// With nothing in flight, bytes that were sent and are not acknowledged were lost.
	f.next = f.received
	interval := secondaryHeartbeat
	if f == o.primary {
		interval = primaryHeartbeat
	}
	f.idleTimer.Set(time.Duration(ackStamp) + interval)
}
