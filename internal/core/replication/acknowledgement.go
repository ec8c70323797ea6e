package replication

import (
	"fmt"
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
	o, b := l.owner, l.owner.findBackup(from.node.ID)
	if b == nil || ack.RequestTime <= b.ackedRequestTime {
		return nil
	}
	if ack.IsInstalled && ack.Next > l.log.end && ack.RequestTime <= h.Clock.LastUniqueTime {
		h.failAsReverted(fmt.Errorf("node %q holds records of this process that it no longer has: %w", from.node.Name, ErrLostTime))
		return nil
	}
	if ack.Next > l.log.end || ack.RequestTime > h.Clock.LastUniqueTime || ack.IsInstalled && ack.Next < l.header.BaseLength {
		return codec.ErrMalformed
	}
	l.noteSender(from)
	// The appends of one batch would all give the same sample.
	if b.progress == backupReplicating && b.lastAckAt != h.Clock.Now {
		b.roundTrip.AddSample(h.Clock.Now - time.Duration(ack.RequestTime))
		b.recordCommitTimeout()
	}
	b.recordCatchUpLatency(h.Clock.Now - time.Duration(ack.RequestTime))
	b.lastAckAt = h.Clock.Now
	from.observeGrant(ack.Grant)
	from.endBatches(ack.RequestTime)

	if ack.HasGap && ack.RequestTime > b.rewindTime && b.roundTrip.PathDelay() > 0 {
		// The many appends in flight to a distant node leave its losses without timeouts.
		h.Health.NoteTimeout()
	}

	before := b.summarize()
	b.updatePosition(&ack, from.nonce)
	b.restartTimers()
	if l.header.IsChanging() && !b.member.IsHolder && b.isInstalled && b.member.Nonce == b.nonce {
		o.addHolder(b)
	}
	b.isDue = b.isDue || b.lacksCompletion() && len(b.inFlight) == 0
	if b.summarize() != before {
		o.isReviewDue = true
	}
	if b != o.primary && b.isBetterPrimary() {
		o.setPrimary(b)
	}
	o.choosePrimary()
	l.markDirty()
	o.advanceCommit()
	o.updateConfirmations()
	from.updateConfirmations()
	return nil
}

// recordCommitTimeout follows a new sample of the round trip.
func (b *backup) recordCommitTimeout() {
	if b != b.owner.primary {
		return
	}
	if b.host.Link.RemoteCommitTimeout = 0; b.isRemote() {
		b.host.Link.RemoteCommitTimeout = b.roundTrip.GetTimeout(0)
	}
}

// backupSummary holds the state of a backup on which Owner.review depends.
type backupSummary struct {
	progress            backupState
	nonce               uint64
	isInstalled, canOwn bool
	memory              wire.ReplicaMemory
}

func (b *backup) summarize() backupSummary {
	return backupSummary{b.progress, b.nonce, b.isInstalled, b.canOwn, b.memory}
}

func (b *backup) updatePosition(ack *wire.AppendAck, nonce uint64) {
	end, previous := b.owner.log.log.end, b.progress
	hasLostLog := ack.Next < b.received || nonce != b.nonce
	if nonce != b.nonce {
		b.lagLimit = lagLimit{}
	}
	b.nonce, b.ack, b.canOwn, b.isInstalled, b.ackedRequestTime, b.timeoutCount = nonce, ack.Grant, ack.CanOwn, ack.IsInstalled, ack.RequestTime, 0
	b.isChanging, b.preload.isComplete = ack.IsChanging, ack.IsPreloaded
	b.recordMemory(ack)
	if b.hasHeader = !ack.NeedsHeader; ack.NeedsHeader {
		b.isDue, b.inFlight = true, b.inFlight[:0]
		if previous != backupSilent {
			b.progress = backupProbing
		}
		return
	}
	isReturning := previous == backupProbing || previous == backupSilent
	if isReturning || ack.HasGap && ack.RequestTime > b.rewindTime {
		b.next, b.rewindTime, b.isDue = ack.Next, b.host.Clock.LastUniqueTime, b.isDue || ack.Next < end
	}
	b.received, b.next = ack.Next, max(b.next, ack.Next)
	if (b.isSuspended || b.memory.LacksLogMemory) && b.updateSuspension(ack.Next) {
		b.isDue = false
		return
	}
	switch {
	case previous == backupSilent && b.host.Clock.Now-time.Duration(ack.RequestTime) >= reachTimeout:
		// A record would miss its commit timeout, so the replica stays silent.
		b.isDue = true
	case previous == backupSilent && b.startPacing(ack.IsEmpty):
	case (isReturning || hasLostLog) && end-b.received > minCatchUpBytes:
		b.pacing.endAt = 0
		b.beginCatchUp()
	case isReturning || b.received >= b.catchUpEnd:
		b.progress, b.lagLimit = backupReplicating, lagLimit{}
	}
}

func (b *backup) restartTimers() {
	b.inFlight = slices.DeleteFunc(b.inFlight, func(requestTime uint64) bool { return requestTime <= b.ackedRequestTime })
	if len(b.inFlight) > 0 {
		if b.progress != backupSilent {
			b.unansweredSince = b.host.Clock.Now
		}
		b.setRetryTimer()
		return
	}
	b.retryTimer.Stop()
	b.transfer.Cancel()
	// With nothing in flight, bytes that were sent and are not acknowledged were lost.
	b.next = b.received
}
