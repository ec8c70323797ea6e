package agreement

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// On a busy overlap, a read's ConfirmID waits for the end of one exchange, and the ConfirmedID for the end of another. Between
// two sites that makes up to five round trips, and exceeds the default timeout. Such a read asks in a message of its own, and
// its round runs meanwhile:
//
//	A -> B    ConfirmationRequest(time t)        A -> B  Exchange(ID 7)       once the previous one is answered
//	B -> B'   Probe                              B -> A  Exchange(Echo 7)     A keeps the agreed version
//	B' -> B   ProbeReply
//	B -> A    ConfirmationReply(time t)          the reads that began before t, and before message 7, are agreed
//
// B's state only grows in an owner epoch, so it suffices that its view and its confirmation each follow the start of the read.
// Neither message is repeated: once the reply is overdue, the read's next round carries a ConfirmID (journal/decisions/site-return.md).

const (
	// minSeparateRoundTrip is the distance from which the waits cost more than the two messages.
	minSeparateRoundTrip = 5 * time.Millisecond
	// An overlap is busy for busyRoundTripCount round trips after its last cells or its last received message.
	busyRoundTripCount = 2
	// The reply takes one round trip to the neighbour and one to its backup, and is overdue after overdueRoundTripCount.
	overdueRoundTripCount = 3
)

// separateConfirmation is the state of an endpoint towards one owner epoch of its neighbour.
type separateConfirmation struct {
	isRequestDue bool
	// requestTime is that of the last request.
	requestTime uint64
	// unconfirmedRound is the latest agreement that some read could not use yet, and unconfirmedRoundID the message that began it.
	unconfirmedRound   Outcome
	unconfirmedRoundID uint64
}

// requestSeparateConfirmation runs when r begins, and does nothing unless that saves it time.
func (e *Endpoint) requestSeparateConfirmation(r *read) {
	g, roundTrip := e.engine, e.getRoundTrip()
	isBusy := e.outgoing == requestUrgent || e.hasUnsentCells || g.Clock.Now-max(e.busyAt, e.receivedAt) < busyRoundTripCount*roundTrip
	isHealthy := e.contact == contactAnswering && e.digests == digestsMatched && e.isReachable() && g.canSendRenewal(e.neighbour.peer)
	if !isBusy || !isHealthy || e.neighbour.peer.RoundTrip.Minimum() < minSeparateRoundTrip {
		return
	}
	if g.Store.Local.ClusterVersion.Supports(version.SeparateConfirmations) {
		e.isRequestDue, r.separateUntil = true, g.Clock.Now+overdueRoundTripCount*roundTrip
	}
}

// sendConfirmationRequest sends one request for all reads since the last Flush.
func (e *Endpoint) sendConfirmationRequest() {
	g := e.engine
	if !e.isRequestDue || e.tile.isRemoved {
		return
	}
	e.isRequestDue, e.requestTime = false, g.Clock.TakeUniqueTime()
	request := wire.Confirmation{Envelope: e.getEnvelope(), RequestTime: e.requestTime}
	g.message = request.Append(g.message[:0], wire.TypeConfirmationRequest)
	g.Sender.Send(e.neighbour.peer, wire.ClassAgreement, g.message)
}

// findConfirmationEndpoint returns nil for a message between other owners, which the exchanges will correct.
func (g *Engine) findConfirmationEndpoint(received link.Message, message *wire.Confirmation) (*Endpoint, error) {
	if err := message.Decode(received.Body); err != nil {
		return nil, err
	}
	e := g.bySide[message.Receiver]
	if e == nil || e.neighbour.peer != received.Peer || e.getEnvelope() != message.Reverse() || !e.neighbour.checkProcess(received.Nonce) {
		return nil, nil
	}
	return e, nil
}

// HandleConfirmationRequest answers once the tile's owner has been confirmed.
func (g *Engine) HandleConfirmationRequest(received link.Message) error {
	var request wire.Confirmation
	e, err := g.findConfirmationEndpoint(received, &request)
	if e == nil {
		return err
	}
	peer, reply := received.Peer, wire.Confirmation{Envelope: e.getEnvelope(), RequestTime: request.RequestTime}
	e.tile.owner.Confirm(func(isConfirmed bool) {
		if isConfirmed && g.canSendRenewal(peer) {
			g.Sender.Send(peer, wire.ClassAgreement, reply.Append(nil, wire.TypeConfirmationReply))
		}
	})
	return nil
}

// HandleConfirmationReply confirms the reads that began before its request, and ends those whose round is over.
func (g *Engine) HandleConfirmationReply(received link.Message) error {
	var reply wire.Confirmation
	e, err := g.findConfirmationEndpoint(received, &reply)
	if e == nil || reply.RequestTime > e.requestTime {
		return err
	}
	count := 0
	for _, r := range e.reads {
		if r.startTime > reply.RequestTime {
			break
		}
		r.state = readConfirmed
		if r.minID <= e.unconfirmedRoundID {
			count++
		}
	}
	if count > 0 && e.mayAgree() && e.unconfirmedRound.View.IsReadable() {
		e.finishReads(count, new(e.unconfirmedRound))
	}
	return nil
}
