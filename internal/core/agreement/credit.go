package agreement

import (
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
	// unlimitedCredit is what a node without a budget grants. A credit of 0 would mean one datagram at a time.
	unlimitedCredit = 1<<35 - 1
)

// computeCredit returns an equal share of the budget among the neighbours with a backlog. A neighbour
// that has not shown one gets the share that would hold if all overlaps had one.
func (e *Endpoint) computeCredit() uint64 {
	g, shareCount := e.engine, len(e.engine.bySide)
	if e.received.IsPartial {
		shareCount = g.backloggedCount
	}
	rate := g.Link.Budgets[wire.ClassGossip].Bytes.Rate
	if rate == 0 {
		return unlimitedCredit
	}
	return uint64(max(rate/int64(shareCount), 1))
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
