package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// chargeDatagrams makes a node with six tiles report about a third of a core.
func chargeDatagrams(options *sim.Options) { options.DatagramCost = 100 * time.Microsecond }

// measureImbalance returns the CPU time of the busiest node over the mean.
func (r *ring) measureImbalance() float64 {
	var used []time.Duration
	for _, n := range r.Nodes {
		used = append(used, n.CPUTime)
	}
	r.RunFor(5 * time.Second)
	var total time.Duration
	for index, n := range r.Nodes {
		used[index] = n.CPUTime - used[index]
		total += used[index]
	}
	return float64(slices.Max(used)) * float64(len(used)) / float64(total)
}

func (r *ring) requireBalancedAndStill(timeout time.Duration) {
	r.t.Helper()
	deadline := r.Now() + timeout
	for imbalance := r.measureImbalance(); imbalance > 1.2; imbalance = r.measureImbalance() {
		r.require(r.Now() < deadline, "the busiest node to be within 20%% of the mean, but it has %.2f times that", imbalance)
	}
	r.RunFor(15 * time.Second)
	revision := r.State.Revision
	// Longer than the time for which a moved tile must stay.
	r.RunFor(70 * time.Second)
	r.require(r.State.Revision == revision, "no move under a steady load, but there were %d revisions", r.State.Revision-revision)
}

func TestClusterThatDoublesEvensItsLoadAndThenRests(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 3, 36), chargeDatagrams)
	file := makeRingFile(2, 3, 36)
	for index := 3; index < 6; index++ {
		addNode(file, index)
	}
	r.apply(file, false)
	r.requireBalancedAndStill(time.Minute)
	r.requireAvailable(handoverGap)
	r.requireConvergence()
}

func TestBusyTilesAreSpreadAndOneThatOutweighsAllOthersStays(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 6, 24), chargeDatagrams)
	r.RunFor(10 * time.Second)
	r.intervals["t0"], r.intervals["t6"], r.intervals["t12"] = writeInterval/4, writeInterval/4, writeInterval/4
	r.requireBalancedAndStill(30 * time.Second)

	r.intervals["t3"] = writeInterval / 40
	r.RunFor(30 * time.Second)
	tenure := r.checker.GetLatestTenure("t3")
	r.RunFor(70 * time.Second)
	r.require(r.checker.GetLatestTenure("t3") == tenure, "the busiest tile not to move from machine to machine")
	r.requireAvailable(handoverGap)
}

func TestDisabledBalancingMovesNothing(t *testing.T) {
	file := makeRingFile(1, 3, 18)
	addNode(file, 3)
	r := startRing(t, file, func(options *sim.Options) {
		chargeDatagrams(options)
		options.Configure = func(config *node.Config) { config.DisableBalancing = true }
	})
	r.RunFor(20 * time.Second)
	r.require(r.countOwned(r.Nodes[3]) == 0, "the empty node to stay empty")
}
