package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// MinCellBytes is the room for cells in one datagram, beside the other fields of an exchange.
	MinCellBytes = link.MinGrantBytes
	// MaxAckDelay is how long an acknowledgement may wait for another datagram. The repair of a loss takes as much longer.
	MaxAckDelay = 10 * time.Millisecond
	// maxCellBytes bounds one gossip message, and with it the time that it holds the event loop.
	maxCellBytes = 256 << 10
	// fairnessPeriod gives one message in this many to the oldest cells of the overlap that has waited
	// longest. Of n waiting overlaps each is served within n*fairnessPeriod messages, whatever the residuals.
	fairnessPeriod = 8
	// flowsPerPick bounds the flows that one message costs to compare. A longer queue is ranked for several messages at once.
	flowsPerPick = 128
)

// Flow is an overlap as the scheduler sees it.
type Flow interface {
	// GetEnergy returns the estimated squared residual.
	GetEnergy() float64
	// GetExpectedEnergy returns the squared residual that sending the backlog is expected to remove.
	GetExpectedEnergy() float64
	// SendGossip sends one message within quota, if there is still a reason to.
	SendGossip(quota reconcile.Quota)
}

// Ticket is a flow's entry in the scheduler's queue.
type Ticket struct {
	Flow     Flow
	isQueued bool
}

// Scheduler shares the gossip budget among the overlaps of a node. With tokens to spare every
// message leaves at once. Otherwise the overlap that can remove the most energy goes first, and leaves
// out the cells that remove less for their size than a datagram of the next overlap would.
//
// Acknowledgements have no priority. Sending them first, the rejected alternative, lets them take the
// whole budget of a tile with many neighbours (journal/decisions/gossip-scheduler.md).
type Scheduler struct {
	policy Policy
	budget *link.Budget
	// queue is in order of arrival.
	queue []*Ticket
	// ranking holds the flows that have left the queue for the next scarce tokens, best last. unrankedEnergy was the highest of the others.
	ranking        []rankedFlow
	unrankedEnergy float64
	pickCount      int
	refillTimer    timer.Timer
}

type rankedFlow struct {
	ticket *Ticket
	energy float64
}

// NewScheduler returns a scheduler that spends budget.
func NewScheduler(policy Policy, budget *link.Budget, clock *timer.Clock) *Scheduler {
	s := &Scheduler{policy: policy, budget: budget}
	clock.Init(&s.refillTimer, func() {})
	return s
}

// Add queues a flow that has something to send.
func (s *Scheduler) Add(ticket *Ticket) {
	if !ticket.isQueued {
		ticket.isQueued = true
		s.queue = append(s.queue, ticket)
	}
}

// Run serves the queue until it is empty or the budget is spent.
func (s *Scheduler) Run() {
	for s.countFlows() > 0 {
		if !s.budget.IsAvailable() {
			s.budget.HasWaiters = true
			s.refillTimer.Set(s.budget.ReadyAt())
			return
		}
		share := s.budget.GetAvailableBytes() / s.countFlows()
		quota := reconcile.Quota{Bytes: min(max(share, MinCellBytes), maxCellBytes), IgnoresEnergy: s.policy == PolicyUniform}
		isScarce := share < wire.MaxDatagramSize && !quota.IgnoresEnergy
		if isScarce {
			s.pickCount++
			quota.IgnoresEnergy = s.pickCount%fairnessPeriod == 0
		}
		var ticket *Ticket
		switch {
		case isScarce && !quota.IgnoresEnergy:
			ticket, quota.MinEnergyPerByte = s.popBest()
		case len(s.queue) == 0 || !isScarce && len(s.ranking) > 0:
			ticket, _ = s.popBest()
		default:
			ticket = s.popOldest()
		}
		ticket.isQueued = false
		ticket.Flow.SendGossip(quota)
	}
	s.budget.HasWaiters = false
}

func (s *Scheduler) countFlows() int { return len(s.queue) + len(s.ranking) }

func (s *Scheduler) popOldest() *Ticket {
	ticket := s.queue[0]
	// Reslicing the last ticket would give the array up, and the next Add would allocate.
	if len(s.queue) > 1 {
		s.queue[0], s.queue = nil, s.queue[1:]
	} else {
		s.queue = slices.Delete(s.queue, 0, 1)
	}
	return ticket
}

// popBest returns the flow that gets the next scarce token, and the energy per byte that the best other flow would
// remove with a full datagram.
func (s *Scheduler) popBest() (ticket *Ticket, runnerUpEnergyPerByte float64) {
	if len(s.ranking) == 0 {
		s.rankFlows()
	}
	last := len(s.ranking) - 1
	ticket = s.ranking[last].ticket
	s.ranking = slices.Delete(s.ranking, last, last+1)
	if last == 0 {
		return ticket, s.unrankedEnergy / MinCellBytes
	}
	return ticket, s.ranking[last-1].energy / MinCellBytes
}

// rankFlows moves the best flows from the queue to the ranking. Of two with equal energy, the older is better.
func (s *Scheduler) rankFlows() {
	count := (len(s.queue) + flowsPerPick - 1) / flowsPerPick
	s.unrankedEnergy = 0
	for _, ticket := range s.queue {
		added := rankedFlow{ticket, ticket.Flow.GetExpectedEnergy()}
		if len(s.ranking) == count && !(added.energy > s.ranking[0].energy) {
			s.unrankedEnergy = max(s.unrankedEnergy, added.energy)
			continue
		}
		index, _ := slices.BinarySearchFunc(s.ranking, added, func(a, b rankedFlow) int { return cmp.Compare(a.energy, b.energy) })
		s.ranking = slices.Insert(s.ranking, index, added)
		if len(s.ranking) > count {
			s.unrankedEnergy = max(s.unrankedEnergy, s.ranking[0].energy)
			s.ranking = slices.Delete(s.ranking, 0, 1)
		}
	}
	// The flag marks the tickets that leave the queue, for one pass over it.
	for _, flow := range s.ranking {
		flow.ticket.isQueued = false
	}
	s.queue = slices.DeleteFunc(s.queue, func(ticket *Ticket) bool {
		isRanked := !ticket.isQueued
		ticket.isQueued = true
		return isRanked
	})
}
