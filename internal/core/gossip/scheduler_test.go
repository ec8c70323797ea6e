package gossip

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// endlessFlow always has another datagram to send.
type endlessFlow struct {
	energy     float64
	sendGossip func()
}

func (f *endlessFlow) GetEnergy() float64         { return f.energy }
func (f *endlessFlow) GetExpectedEnergy() float64 { return f.energy }
func (f *endlessFlow) SendGossip(reconcile.Quota) { f.sendGossip() }

func TestScarceBudgetGoesToTheHighestEnergyWithAShareForTheOldest(t *testing.T) {
	const messageCount = 10 * fairnessPeriod
	for policy, expected := range map[Policy][2]int{PolicyResidual: {10, messageCount - 10}, PolicyUniform: {messageCount / 2, messageCount / 2}} {
		var clock timer.Clock
		var actual [2]int
		budget := &link.New(1, &clock, nil, 1).Budgets[wire.ClassGossip]
		budget.Packets.Rate = 1000
		scheduler := NewScheduler(policy, budget, &clock)
		for index, energy := range []float64{1, 100} {
			ticket := new(Ticket)
			ticket.Flow = &endlessFlow{energy, func() {
				actual[index]++
				budget.Packets.Charge(clock.Now, 1)
				scheduler.Add(ticket)
			}}
			scheduler.Add(ticket)
		}
		for range messageCount {
			scheduler.Run()
			clock.Now += time.Millisecond
		}
		if actual != expected {
			t.Errorf("policy %s sent %v messages of the two flows, expected %v", policy, actual, expected)
		}
	}
}

// countedFlow sends one datagram.
type countedFlow struct {
	endlessFlow
	comparisonCount *int
}

func (f *countedFlow) GetExpectedEnergy() float64 {
	*f.comparisonCount++
	return f.energy
}

func TestLongQueueIsServedByEnergyInLinearTime(t *testing.T) {
	const flowCount = 20_000
	var clock timer.Clock
	var comparisonCount int
	var served []float64
	budget := &link.New(1, &clock, nil, 1).Budgets[wire.ClassGossip]
	budget.Packets.Rate = 1000
	scheduler := NewScheduler(PolicyResidual, budget, &clock)
	for _, rank := range rand.New(rand.NewPCG(1, 2)).Perm(flowCount) {
		sendGossip := func() {
			served = append(served, float64(rank))
			budget.Packets.Charge(clock.Now, 1)
		}
		scheduler.Add(&Ticket{Flow: &countedFlow{endlessFlow{float64(rank), sendGossip}, &comparisonCount}})
	}
	for range flowCount {
		scheduler.Run()
		clock.Now += time.Millisecond
	}
	if len(served) != flowCount || comparisonCount > flowCount*flowsPerPick {
		t.Fatalf("%d flows were served with %d comparisons, expected %d with at most %d",
			len(served), comparisonCount, flowCount, flowCount*flowsPerPick)
	}
	var byEnergy []float64
	for index, energy := range served[:flowCount/2] {
		if (index+1)%fairnessPeriod != 0 {
			byEnergy = append(byEnergy, -energy)
		}
	}
	if !slices.IsSorted(byEnergy) {
		t.Error("the flows were not served in order of falling energy")
	}
}
