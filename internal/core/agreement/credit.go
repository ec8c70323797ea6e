package agreement

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Each message grants the neighbour a credit: the cell bytes per second that it may gossip on the
// overlap. The credits of a node's backlogged neighbours add up to its own gossip budget, so together
// they cannot swamp it. A credit in bytes per message is the rejected alternative: a message is at
// least a datagram, so 40 neighbours still send 40 datagrams per round trip.

const (
	// maxCreditWait is the minimum rate of an overlap, as the time between two datagrams.
	maxCreditWait = 250 * time.Millisecond
	// minWaitingBacklogBytes is the backlog from which an overlap waits for credit. A smaller one ends
	// within a few datagrams, and waiting would only delay the newest writes.
	minWaitingBacklogBytes = 4 * gossip.MinCellBytes
	// equalCreditShare is the part of the budget that the residuals do not steer.
	equalCreditShare = 1.0 / 4
	// maxResidualAge is the silence after which a neighbour no longer takes credit from the others by its residual.
	maxResidualAge = 4 * maxCreditWait
	// unlimitedCredit is what a node without a budget grants. A credit of 0 would mean one datagram at a time.
	unlimitedCredit = 1<<35 - 1
)

// computeCredit returns the overlap's share of the budget. A neighbour that has not shown a backlog gets the share that would
// hold if all overlaps had one.
func (e *Endpoint) computeCredit() uint64 {
	rate, share := e.engine.Link.Budgets[wire.ClassGossip].Bytes.Rate, 1/float64(len(e.engine.bySide))
	if rate == 0 {
		return unlimitedCredit
	}
	if e.received.IsPartial {
		share = e.computeBacklogShare()
	}
	return uint64(max(share*float64(rate), 1))
}

// computeBacklogShare divides equalCreditShare equally among the neighbours with a backlog, and the rest by their residuals.
// Equal credits would override the sender's scheduler, because they bind before its budget does.
func (e *Endpoint) computeBacklogShare() float64 {
	g, residual := e.engine, e.getReportedResidual()
	totalResidual := residual
	for _, other := range g.backlogged {
		if other != e && g.Clock.Now-other.receivedAt < maxResidualAge {
			totalResidual += other.getReportedResidual()
		}
	}
	return equalCreditShare/float64(len(g.backlogged)) + (1-equalCreditShare)*residual/totalResidual
}

func (e *Endpoint) getReportedResidual() float64 {
	return math.Sqrt(min(max(e.received.Energy, 1), math.MaxFloat64))
}

// getAllowance returns the cell bytes that the neighbour's credit permits in the next message, and the
// time from which that message may leave.
func (e *Endpoint) getAllowance() (cellBytes int, readyAt time.Duration) {
	credit, previous := float64(e.received.Credit), &e.sentMessages[(e.nextID-1)%sentMessageCount]
	elapsed := min(e.engine.Clock.Now-previous.sentAt, link.BurstDuration)
	if credit > 0 && e.backlog.CountBytes() >= minWaitingBacklogBytes {
		readyAt = previous.sentAt + min(time.Duration(gossip.MinCellBytes/credit*float64(time.Second)), maxCreditWait)
	}
	return max(int(min(credit*elapsed.Seconds(), maxRoundBytes)), gossip.MinCellBytes), readyAt
}
