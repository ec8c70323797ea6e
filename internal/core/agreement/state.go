package agreement

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// minQuietInterval is the time without cells after which a push may be acknowledged late. On a busier overlap the
	// acknowledgement begins the round that the next push completes.
	minQuietInterval = 2 * gossip.MaxAckDelay
	// maxPushBytes bounds the cells of such a push, because a message before its acknowledgement repeats them.
	maxPushBytes = gossip.MinCellBytes / 2
)

// contactState describes the neighbour's response to the last messages.
type contactState uint8

const (
	contactAnswering contactState = iota
	// contactFailing has left a message unanswered, and has sent none since.
	contactFailing
	// contactRecovering has answered that its node does not own the tile.
	contactRecovering
	// contactMismatched has answered that it defines the overlap differently. It gets no further message.
	contactMismatched
)

// digestState is the result of the last conclusive comparison of digests.
type digestState uint8

const (
	// digestsNeverMatched means that the tile has held no view of the neighbour in this owner epoch.
	digestsNeverMatched digestState = iota
	// digestsMatched means that the backlogs have every difference.
	digestsMatched
	// digestsUnknown follows a match once the digests differ unexpectedly, or the neighbour has a new owner.
	digestsUnknown
)

func (e *Endpoint) forgetDigestMatch() {
	for index := range e.cursors {
		e.cursors[index].IsCovered = false
	}
	if e.digests == digestsMatched {
		e.digests = digestsUnknown
	}
}

// requestState describes the last message in one direction of an endpoint, until it is answered.
type requestState uint8

const (
	// requestNone needs no answer.
	requestNone requestState = iota
	// requestDeferrable is a push whose acknowledgement may wait for another datagram. Its sender may send again meanwhile.
	requestDeferrable
	// requestUrgent blocks its sender until the answer or the timeout.
	requestUrgent
)

func getRequestState(message *wire.Exchange) requestState {
	switch {
	case !message.RequestsReply:
		return requestNone
	case message.AllowsLateReply:
		return requestDeferrable
	}
	return requestUrgent
}

func (e *Endpoint) isReplyPending() bool { return e.incoming != requestNone }

func (e *Endpoint) hasDemand() bool {
	return e.mayAgree() && (len(e.reads) > 0 && e.reads[0].state != readConfirming || e.waitingCount > 0 && !e.isOffering)
}

// needsRound reports that the demand justifies a message now. A demand that the neighbour already knows waits for a delayed
// reply, since two sides that both wait for a confirmation would otherwise answer each other's rounds in a loop.
func (e *Endpoint) needsRound() bool {
	return e.hasDemand() && (e.hasUnsentDemand || !e.received.IsSuspended && !e.hasSentGap && (!e.isReplyPending() || e.isReplyDue()))
}

func (e *Endpoint) hasMessage() bool {
	// Of two requests that cross, the more urgent is answered, and of two equal ones the coordinator's.
	mustAnswer := e.isReplyDue() && (e.incoming > e.outgoing || e.incoming == e.outgoing && !e.Overlap.IsCoordinator)
	switch {
	case e.tile.isRemoved || e.contact == contactMismatched || e.transfer.IsActive() || e.blocked != nil:
		return false
	case e.outgoing == requestUrgent:
		return mustAnswer || e.hasUnsentCells && e.maySendBeforeReply()
	}
	hasCells := e.backlog.HasEagerCells() && (e.outgoing == requestNone || e.hasUnsentCells && !e.expectsAckSoon())
	return mustAnswer || hasCells || e.isProbeDue || e.search != nil || e.needsRound() || e.outgoing == requestNone && e.hasDueMarks()
}

// expectsAckSoon reports that the neighbour would have sent the late acknowledgement of the last push when another arrived.
// A watch could not use that one, whose view precedes the first one's event, and its round would take longer than the wait.
func (e *Endpoint) expectsAckSoon() bool {
	return e.received.HasReaders && e.engine.Clock.Now-e.sentMessages[e.awaitedID%sentMessageCount].sentAt >= gossip.MaxAckDelay
}

// maySendBeforeReply reports that new cells need not wait for the reply to the last message. Under a binding gossip budget,
// that reply waits for the neighbour's scheduler, and the overlaps with the most energy would be absent from this node's
// queue meanwhile (journal/decisions/gossip-scheduler.md).
func (e *Endpoint) maySendBeforeReply() bool {
	if e.sentMessages[e.awaitedID%sentMessageCount].awaitsConfirmation && e.missCount == 0 {
		return true
	}
	if e.sentClass != wire.ClassGossip || !e.engine.Link.Budgets[wire.ClassGossip].HasWaiters {
		return false
	}
	_, readyAt := e.getAllowance()
	return readyAt <= e.engine.Clock.Now && e.nextID-e.received.Echo < sentMessageCount
}

// allowsLateReply reports that message asks for nothing but the acknowledgement of a few cells, on a healthy and quiet endpoint.
func (e *Endpoint) allowsLateReply(message *wire.Exchange) bool {
	isPush := len(message.Cells) > 0 && len(message.Cells) <= maxPushBytes && !message.IsRound && !message.IsPartial && message.Bounds == nil
	isHealthy := e.digests == digestsMatched && !e.isProbeDue && e.search == nil && e.missCount == 0 && !e.repair.isActive
	isQuiet := isPush && isHealthy && e.engine.Clock.Now-e.busyAt >= minQuietInterval
	// The push of a pending write serves a watch only if it echoes that acknowledgement.
	return isQuiet && (!e.received.HasReaders || !e.tile.owner.HasPendingWrites(e.Overlap))
}

func (e *Endpoint) checkInvariants() {
	assert((e.outgoing == requestNone) == (e.awaitedID == 0), "a request is outstanding exactly while a reply is awaited")
	assert(e.awaitedID == 0 || e.awaitedID == e.nextID-1, "only the last message is awaited")
	assert(e.search == nil || e.step == nil, "a step of the search is either computed or sent")
	assert(0 <= e.waitingCount && e.waitingCount <= len(e.subscriptions), "waitingCount counts subscriptions")
	assert(e.confirmedID <= e.received.ID, "only a received message is confirmed")
}

// assert stops the node if an invariant is broken.
func assert(holds bool, invariant string) {
	if !holds {
		panic("agreement: broken invariant: " + invariant)
	}
}
