package gossip

import (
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
	queue       []*Ticket
	pickCount   int
	refillTimer timer.Timer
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
	for len(s.queue) > 0 {
		if !s.budget.IsAvailable() {
			s.budget.HasWaiters = true
			s.refillTimer.Set(s.budget.ReadyAt())
			return
		}
		share, index := s.budget.GetAvailableBytes()/len(s.queue), 0
		quota := reconcile.Quota{Bytes: min(max(share, MinCellBytes), maxCellBytes), IgnoresEnergy: s.policy == PolicyUniform}
		if share < wire.MaxDatagramSize && !quota.IgnoresEnergy {
			if s.pickCount++; s.pickCount%fairnessPeriod == 0 {
				quota.IgnoresEnergy = true
			} else {
				index, quota.MinEnergyPerByte = s.pick()
			}
		}
		ticket := s.queue[index]
		// Reslicing the last ticket would give the array up, and the next Add would allocate.
		if index == 0 && len(s.queue) > 1 {
			s.queue[0], s.queue = nil, s.queue[1:]
		} else {
			s.queue = slices.Delete(s.queue, index, index+1)
		}
		ticket.isQueued = false
		ticket.Flow.SendGossip(quota)
	}
	s.budget.HasWaiters = false
}

// pick returns the index of the flow that gets the next scarce token, and the energy per byte that the
// best other flow would remove with a full datagram.
func (s *Scheduler) pick() (index int, runnerUpEnergyPerByte float64) {
	var best, runnerUp float64
	for candidate, ticket := range s.queue {
		if energy := ticket.Flow.GetExpectedEnergy(); energy > best {
			index, best, runnerUp = candidate, energy, best
		} else {
			runnerUp = max(runnerUp, energy)
		}
	}
	return index, runnerUp / MinCellBytes
}
