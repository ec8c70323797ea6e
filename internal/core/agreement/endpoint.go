package agreement

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// sentMessageCount is the number of recent messages whose echo an endpoint can still use.
const sentMessageCount = 4

// sentMessage is what an endpoint remembers of a message that it sent.
type sentMessage struct {
	id, version uint64
	view        section.View
	cells       []*section.Cell
	sentAt      time.Duration
	// isInconclusive is set if the message was partial or part of a search, so that digests may still differ.
	isInconclusive, isEchoed bool
	// timesLink is set if the message requested a reply and left at sentAt.
	timesLink bool
	// mayWait is set if the reply may wait for a confirmation or a commit.
	mayWait bool
	// awaitsConfirmation is set for a round without cells whose reply waits for the neighbour's backups. New cells do not wait for it.
	awaitsConfirmation bool
	// mayAgree is unset if the tile may have lacked cells that every agreed version must have.
	mayAgree     bool
	floorBatches []floorBatch
	markBatches  []sentMarks
}

// Endpoint is one tile's end of an overlap.
type Endpoint struct {
	Overlap *topology.LocalOverlap
	// MessageCount counts the messages sent and received.
	MessageCount uint64
	// ExpectsDeletes is wire.Exchange.OmitsMostlyDeletes of the last message that has arrived.
	ExpectsDeletes bool

	engine    *Engine
	tile      *Tile
	neighbour *neighbour
	side      wire.Side
	// opposite is the other side, if this node serves it too.
	opposite *Endpoint
	backlog  reconcile.Backlog
	versions versions
	history  history

	// nextID is never reset, so that a read can require a view taken after it began.
	nextID       uint64
	sentMessages [sentMessageCount]sentMessage
	// hasUnsentCells and hasUnsentDemand report an eager cell and a read that the last message did not include.
	hasUnsentCells, hasUnsentDemand bool
	// sentClass is that of the last message.
	sentClass wire.Class
	// busyAt is the last time at which cells were sent or acknowledged.
	busyAt time.Duration
	// incoming is the neighbour's unanswered request. outgoing is that of this side, and awaitedID its message or 0.
	incoming, outgoing requestState
	awaitedID          uint64
	missCount          int
	retryTimer         timer.Timer
	transfer           *link.Transfer
	// blocked, unless nil, is the last message, which waits for a commit.
	blocked     *blockedMessage
	isSuspended bool
	// search is the next step of the search for differing cells, until the neighbour has echoed it.
	search   *wire.Ranges
	searchID uint64
	// step is set while the next step of the search is computed.
	step      *reconcile.Step
	stepTimer timer.Timer
	// links has one element for each of the overlap's strips that has a tree, and dueLinks those whose bounds the next message carries.
	links, dueLinks []*treeLink
	// joinCount is the number of the overlap's strips whose cells the tile lacks. arrivingLinks lists those whose
	// cells the neighbour's present owner has.
	joinCount     int
	arrivingLinks []*treeLink

	// received is the last message applied from the neighbour's present owner, without its cells.
	received   wire.Exchange
	receivedAt time.Duration
	// resetCount invalidates the messages that wait for a commit or a confirmation when the neighbour's owner changes.
	resetCount uint32

	markState
	staging
	confirmation
	contact contactState
	// failingSince is when the first unanswered message was sent, unless contact is contactAnswering.
	failingSince        time.Duration
	digests             digestState
	isProbeDue          bool
	lazyTimer           timer.Timer
	isDirty, isInRounds bool
	ticket              gossip.Ticket
	repair              repair

	reads         []*read
	subscriptions []*Subscription
	// shortTimeoutUntil is the time until which this side counts as read with a short timeout.
	shortTimeoutUntil time.Duration
	// rematchedAt is when the digests last matched after a change of owner or a search.
	rematchedAt time.Duration
	// waitingCount is the number of subscriptions that wait for a round.
	waitingCount int
	// isRenewing is set while a renewal has the endpoint, which it has had since renewalBeganAt.
	isRenewing     bool
	renewalBeganAt time.Duration
	// lastAgreed is the latest agreement that the neighbour has made valid for watches, and lastAgreedID the
	// message that began its round. isOffering is set while it waits for this tile's lease.
	lastAgreed   Outcome
	lastAgreedID uint64
	isOffering   bool
}

func (e *Endpoint) reset() {
	for _, link := range e.links {
		link.nextFloorIndex = 0
	}
	e.stopWaiting()
	e.transfer.Cancel()
	e.resetMarks()
	e.clearStages()
	e.setReceived(wire.Exchange{})
	e.sentMessages, e.missCount, e.search, e.incoming, e.isProbeDue = [sentMessageCount]sentMessage{}, 0, nil, requestNone, true
	e.confirmation, e.contact = confirmation{}, min(e.contact, contactFailing)
	e.forgetDigestMatch()
	e.resetCount++
	e.step, e.arrivingLinks, e.blocked = nil, nil, nil
	for _, r := range e.reads {
		r.state, r.separateUntil = readUnconfirmed, 0
	}
	e.versions.forgetNeighbour()
	e.repeatJoinRequests()
	e.repair.ownerChangedAt = e.engine.Clock.Now
	e.resume()
}

func (e *Endpoint) getEnvelope() wire.Envelope {
	return wire.Envelope{Receiver: e.side.Opposite(), SenderEpoch: e.tile.ownerEpoch, ReceiverEpoch: e.neighbour.entry.Epoch}
}

// noteFailure records that the neighbour has not been of use since a time, and looks for another owner.
func (e *Endpoint) noteFailure(since time.Duration) {
	if e.contact == contactAnswering {
		e.contact, e.failingSince = contactFailing, since
	}
	e.neighbour.beginLocating()
}

// HasFailedFor reports that the neighbour has left messages unanswered for at least duration.
func (e *Endpoint) HasFailedFor(duration time.Duration) bool {
	return e.contact != contactAnswering && e.engine.Clock.Now-e.failingSince >= duration
}

// ProbeAfterSilence compares digests unless the neighbour has sent a message within duration.
func (e *Endpoint) ProbeAfterSilence(duration time.Duration) {
	if e.engine.Clock.Now-e.receivedAt >= duration {
		e.probe()
	}
}

func (e *Endpoint) probe() {
	e.isProbeDue = true
	e.markDirty()
}

func (e *Endpoint) stopWaiting() {
	e.outgoing, e.awaitedID = requestNone, 0
	e.retryTimer.Stop()
}

func (e *Endpoint) markDirty() {
	if !e.isDirty {
		e.isDirty = true
		e.engine.dirty = append(e.engine.dirty, e)
	}
}

// TakeView returns the tile's current state of the overlap.
func (e *Endpoint) TakeView() section.View { return e.engine.Store.TakeView(e.backlog.Strips) }

// CountBacklogCells returns the number of cells that the neighbour has not acknowledged.
func (e *Endpoint) CountBacklogCells() int { return e.backlog.CountCells() }

// IsSynchronized reports that the tile has, in this owner epoch, received all that the neighbour held at some moment.
func (e *Endpoint) IsSynchronized() bool { return e.digests != digestsNeverMatched }

// HasNewOwner reports that the digests have not matched since either side's owner changed.
func (e *Endpoint) HasNewOwner() bool {
	return !e.IsSynchronized() || e.digests != digestsMatched && e.rematchedAt <= e.repair.ownerChangedAt
}

// SetSuspended keeps both sides from agreeing, or lets them again. The endpoint exchanges cells meanwhile.
func (e *Endpoint) SetSuspended(isSuspended bool) {
	if e.isSuspended != isSuspended {
		e.isSuspended, e.hasUnsentDemand = isSuspended, true
		e.probe()
	}
}

func (e *Endpoint) mayAgree() bool { return e.joinCount == 0 && !e.isSuspended }

// GetEnergy returns the estimated squared residual: what the neighbour has not acknowledged, and
// what it reports that this side lacks.
func (e *Endpoint) GetEnergy() float64 { return e.backlog.GetEnergy() + e.received.Energy }

// Estimate is a residual with its age. It schedules gossip and informs people; it never proves agreement.
type Estimate struct {
	IsKnown  bool
	Residual float64
	Age      time.Duration
}

// EstimateResidual returns the residual. Zero is claimed only on the evidence of a recent comparison
// with a neighbour that still answers; a positive value omits the changes that the neighbour has not reported.
// While the neighbour answers, it assumes that broadcasts arrive, since an alert counts the unknown residuals.
func (e *Endpoint) EstimateResidual() Estimate {
	residual, age := math.Sqrt(e.GetEnergy()), e.engine.Clock.Now-e.receivedAt
	isAnswering := e.neighbour.isReachable() && e.missCount == 0
	isAmbiguous := e.backlog.IsEnergyAmbiguous() || e.received.IsEnergyAmbiguous || !isAnswering && e.isEnergyAmbiguous()
	isCurrent := e.digests == digestsMatched && isAnswering && age < 2*e.engine.ProbeInterval
	if e.contact == contactMismatched || isAmbiguous || residual == 0 && !isCurrent {
		return Estimate{}
	}
	return Estimate{true, residual, age}
}

// isEnergyAmbiguous reports that the backlog may omit a difference, or hold a cell that a third tile has delivered.
func (e *Endpoint) isEnergyAmbiguous() bool {
	return e.digests != digestsMatched || e.backlog.HasLazyCells() || e.backlog.HasEagerWideCells() || e.backlog.IsEnergyAmbiguous()
}

// isBacklogged reports that the overlap needs gossip before a round can succeed.
func (e *Endpoint) isBacklogged() bool {
	return e.search != nil || e.step != nil || e.backlog.CountBytes() > e.engine.getRoundBytes()
}

// findReason returns the reason why a read that began at beganAt has not been agreed.
func (e *Endpoint) findReason(beganAt time.Duration) Reason {
	peer := e.neighbour.peer
	isHeard := peer.LastHeardAt != 0 && e.engine.Clock.Now-peer.LastHeardAt < time.Second
	isRecovering := e.contact == contactRecovering || e.received.IsSuspended && !e.received.HasGap || e.neighbour.entry.Epoch == 0
	switch {
	case e.contact == contactMismatched:
		return ReasonTopologyMismatch
	case e.tile.isUnconfirmed():
		// The tile may have another owner. Only this reason makes a watcher look for it.
		return ReasonOwnerUnconfirmed
	case isHeard && !peer.IsSilent() && isRecovering:
		return ReasonNeighbourRecovering
	case !e.neighbour.isReachable():
		return ReasonNeighbourUnreachable
	case !e.mayAgree() || e.isBacklogged() || e.received.IsPartial || e.received.Ranges != nil || e.transfer.IsActive() || e.repair.flow.IsQueued():
		return ReasonBacklog
	case e.hasGap() || e.received.HasGap:
		return ReasonBacklog
	case e.isOffering || e.pairing == pairingConfirming:
		return ReasonOwnerUnconfirmed
	case peer.LastHeardAt < beganAt && !peer.IsSelf():
		return ReasonNeighbourUnreachable
	}
	return ReasonTimeout
}
