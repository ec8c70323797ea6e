package agreement

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Outcome is the result of a read. View is readable during the call that delivers it.
type Outcome struct {
	// Version is 0 unless the overlap is agreed. Reason then tells why, and View is the local state.
	Version uint64
	Reason  Reason
	View    section.View
	// BeganAt is the start of the read: both sides held the version at some later time.
	BeganAt  time.Duration
	Estimate Estimate
}

// readState tells how a read learns that the neighbour's owner has been confirmed since the read began.
type readState uint8

const (
	// readUnconfirmed asks for that in its round.
	readUnconfirmed readState = iota
	// readConfirming has asked the owner directly, because it is on this node. Its round begins afterwards and takes no
	// time, so the endpoint is not blocked while the backups answer.
	readConfirming
	readConfirmed
)

type read struct {
	endpoint *Endpoint
	state    readState
	// minID is the first message sent after the read began, at beganAt, when the endpoint had resetCount.
	minID      uint64
	beganAt    time.Duration
	resetCount uint32
	// startTime is a unique time at beganAt. Until separateUntil, the read awaits a wire.TypeConfirmationReply and needs no ConfirmID.
	startTime     uint64
	separateUntil time.Duration
	// done is nil once the read has ended. isAwaitingOwner is set until the owner on this node has called confirmFunc.
	done            func(*Outcome)
	isAwaitingOwner bool
	timer           timer.Timer
	// isOverdue is set from the timeout until EndOverdueReads has seen the read.
	isOverdue bool
	extension *Extension
	// confirmFunc is the method value of handleConfirmation, which is allocated once for all uses.
	confirmFunc func(isConfirmed bool)
}

// maxSpareReadCount bounds the ended reads that an engine keeps for reuse. One read of a hub needs about 200.
const maxSpareReadCount = 1024

func (g *Engine) takeRead() (r *read) {
	if count := len(g.spareReads); count > 0 {
		r, g.spareReads = g.spareReads[count-1], g.spareReads[:count-1]
		return r
	}
	r = new(read)
	r.confirmFunc = r.handleConfirmation
	g.Clock.Init(&r.timer, r.handleTimeout)
	return r
}

// releaseIfUnused lets the engine reuse r once neither its endpoint nor an owner nor a list of overdue reads refers to it.
func (r *read) releaseIfUnused() {
	if g := r.endpoint.engine; r.done == nil && !r.isAwaitingOwner && !r.isOverdue && len(g.spareReads) < maxSpareReadCount {
		r.endpoint, r.extension, g.spareReads = nil, nil, append(g.spareReads, r)
	}
}

// Read calls done with the outcome of a round that begins after this call, or once timeout and extension have both ended.
// Concurrent reads share rounds. The caller must also confirm the ownership of its own tile.
func (e *Endpoint) Read(timeout time.Duration, extension *Extension, done func(*Outcome)) {
	beganAt := e.engine.Clock.Now
	if e.contact == contactMismatched {
		done(e.describeUnsettled(beganAt))
		return
	}
	r := e.engine.takeRead()
	r.endpoint, r.state, r.minID, r.beganAt, r.resetCount, r.done = e, readUnconfirmed, e.nextID, beganAt, e.resetCount, done
	r.startTime, r.separateUntil, r.extension = e.engine.Clock.TakeUniqueTime(), 0, extension
	r.timer.SetAfter(timeout)
	e.recordTimeout(timeout)
	if e.reads = append(e.reads, r); !e.isWithinNode() {
		e.requestSeparateConfirmation(r)
		e.hasUnsentDemand = true
		e.markDirty()
		return
	}
	r.state, r.isAwaitingOwner = readConfirming, true
	e.opposite.tile.owner.Confirm(r.confirmFunc)
}

func (r *read) handleConfirmation(isConfirmed bool) {
	e := r.endpoint
	r.state, r.isAwaitingOwner = readUnconfirmed, false
	if isConfirmed && r.resetCount == e.resetCount {
		r.state = readConfirmed
	}
	e.hasUnsentDemand = true
	e.markDirty()
	r.releaseIfUnused()
}

func (r *read) endUnsettled() {
	e := r.endpoint
	index := slices.Index(e.reads, r)
	e.reads = slices.Delete(e.reads, index, index+1)
	r.done(e.describeUnsettled(r.beganAt))
	r.done = nil
}

// isWithinNode reports that the owner with which the endpoint exchanges messages is on this node.
func (e *Endpoint) isWithinNode() bool {
	return e.opposite != nil && e.neighbour.peer.IsSelf() && e.opposite.tile.ownerEpoch == e.neighbour.entry.Epoch
}

// isServedBy reports that r may report the reply to message sentID, whose sender was confirmed after message confirmedID.
func (r *read) isServedBy(sentID, confirmedID uint64) bool {
	return r.minID <= sentID && (r.state == readConfirmed || r.minID <= confirmedID)
}

// HasReaders reports that a read or a watch is open on this side.
func (e *Endpoint) HasReaders() bool { return len(e.reads)+len(e.subscriptions) > 0 }

func (e *Endpoint) describeUnsettled(beganAt time.Duration) *Outcome {
	outcome := &Outcome{Reason: e.findReason(beganAt), View: e.TakeView()}
	// The failed round is newer evidence than the comparison behind a residual of zero, and puts the broadcasts in doubt.
	if estimate := e.EstimateResidual(); estimate.Residual > 0 && !e.isEnergyAmbiguous() {
		outcome.Estimate = estimate
	}
	return outcome
}

// finishReads ends the first count reads.
func (e *Endpoint) finishReads(count int, outcome *Outcome) {
	for _, r := range e.reads[:count] {
		r.timer.Stop()
		r.done(outcome)
	}
	for _, r := range e.reads[:count] {
		r.done = nil
		r.releaseIfUnused()
	}
	e.reads = slices.Delete(e.reads, 0, count)
}

func (e *Endpoint) failReads() { e.finishReads(len(e.reads), e.describeUnsettled(e.engine.Clock.Now)) }

// reportAgreed gives the agreed version of message to the reads and watches that began before message sentID, and to
// the watches whose last event preceded its view.
func (e *Endpoint) reportAgreed(outcome Outcome, sentID uint64, message *wire.Exchange) {
	confirmedID, isLeased := message.ConfirmedID, message.IsLeased
	if !e.HasReaders() || !e.mayAgree() {
		return
	}
	outcome.Estimate.IsKnown = true
	e.history.record(outcome.Version, outcome.View, e.engine.Clock.Now)
	count := 0
	for count < len(e.reads) && e.reads[count].isServedBy(sentID, confirmedID) {
		count++
	}
	if count > 0 {
		e.finishReads(count, new(outcome))
	}
	if len(e.reads) > 0 {
		e.unconfirmedRound, e.unconfirmedRoundID = outcome, sentID
	}
	if isLeased && message.TakenAfter <= e.engine.Clock.Now && message.Digest == e.TakeView().Digest {
		outcome.BeganAt = max(outcome.BeganAt, message.TakenAfter)
	}
	if isLeased || confirmedID >= sentID {
		e.lastAgreed, e.lastAgreedID = outcome, sentID
		e.offerAgreed()
	}
}

// offerAgreed gives the last agreement to the watches, once this tile's lease covers its round.
func (e *Endpoint) offerAgreed() {
	switch {
	case len(e.subscriptions) == 0 || !e.lastAgreed.View.IsReadable():
	case e.tile.owner.IsLeasedAt(e.lastAgreed.BeganAt):
		for _, s := range e.subscriptions {
			s.offer(&e.lastAgreed, e.lastAgreedID)
		}
	case !e.isOffering && e.waitingCount > 0:
		e.isOffering, e.tile.offering = true, append(e.tile.offering, e)
		e.tile.renewLease()
	}
}

// IsInUse reports that a read or a watch is open on either side.
func (e *Endpoint) IsInUse() bool { return e.HasReaders() || e.received.HasReaders }

// LeadsTo reports that node is believed to own the neighbour.
func (e *Endpoint) LeadsTo(node topology.NodeID) bool { return e.neighbour.peer.ID == node }
