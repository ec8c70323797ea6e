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

// requestState describes the last message in one direction of an edge, until it is answered.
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

func (e *Edge) isReplyOwed() bool { return e.incoming != requestNone }

func (e *Edge) hasDemand() bool {
	return e.mayAgree() && (len(e.reads) > 0 && e.reads[0].state != readConfirming || e.waitingCount > 0 && !e.isOffering)
}

// needsRound reports that the demand justifies a message now. A demand that the neighbour already knows waits for a held
// reply, since two sides that both wait for a confirmation would otherwise answer each other's rounds in a loop.
func (e *Edge) needsRound() bool {
	return e.hasDemand() && (e.hasUnsentDemand || !e.received.IsSuspended && (!e.isReplyOwed() || e.isReplyDue()))
}

func (e *Edge) hasMessage() bool {
	// Of two requests that cross, the more urgent is answered, and of two equal ones the coordinator's.
	mustAnswer := e.isReplyDue() && (e.incoming > e.outgoing || e.incoming == e.outgoing && !e.Overlap.IsCoordinator)
	switch {
	case e.tile.isRemoved || e.isMismatched || e.transfer.IsActive() || e.blocked != nil:
		return false
	case e.outgoing == requestUrgent:
		return mustAnswer || e.hasUnsentCells && e.snapshots[e.awaitedID%snapshotCount].awaitsConfirmation && e.missCount == 0
	}
	hasCells := e.backlog.HasEagerCells() && (e.outgoing == requestNone || e.hasUnsentCells)
	return mustAnswer || hasCells || e.isProbeDue || e.search != nil || e.needsRound()
}

// allowsLateReply reports that message asks for nothing but the acknowledgement of a few cells, on a healthy and quiet edge.
func (e *Edge) allowsLateReply(message *wire.Exchange) bool {
	isPush := len(message.Cells) > 0 && len(message.Cells) <= maxPushBytes && !message.IsRound && !message.IsPartial && message.Bounds == nil
	isHealthy := e.isVerified && !e.isProbeDue && e.search == nil && e.missCount == 0 && !e.repair.isActive
	return isPush && isHealthy && e.engine.Clock.Now-e.busyAt >= minQuietInterval
}
