package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// slowInterval replaces writeInterval in these long runs.
const slowInterval = 8 * writeInterval

// chargeDatagrams makes a node with six tiles report about a third of a core.
func chargeDatagrams(options *sim.Options) { options.DatagramCost = 1500 * time.Microsecond }

func startSlowRing(t *testing.T, file *topology.File) *ring {
	t.Helper()
	r := startRing(t, file, chargeDatagrams)
	for _, tile := range file.Tiles {
		r.intervals[tile.Name] = slowInterval
	}
	return r
}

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
	formerOwners, lateMoveCount, checkOwnerEpoch := map[string][]*sim.Node{}, 0, r.OnOwnerEpochBegin
	for _, route := range r.Topology.Routes {
		formerOwners[route.Tile] = []*sim.Node{r.GetOwner(route.Tile)}
	}
	r.OnOwnerEpochBegin = func(n *sim.Node, tile *topology.LocalTile, ownerEpoch uint64) {
		checkOwnerEpoch(n, tile, ownerEpoch)
		r.require(!slices.Contains(formerOwners[tile.Name], n), "tile %s not to return to %s", tile.Name, n)
		formerOwners[tile.Name] = append(formerOwners[tile.Name], n)
		lateMoveCount++
	}
	r.RunFor(70 * time.Second)
	r.require(lateMoveCount == 0, "no tile to move under a steady load, but there were %d moves", lateMoveCount)
	// In all, three times as long as a moved tile must stay.
	r.RunFor(110 * time.Second)
	r.require(lateMoveCount <= len(formerOwners)/10, "at most a tenth of the tiles to move under a steady load, but there were %d moves", lateMoveCount)
}

func TestClusterThatDoublesEvensItsLoadAndThenRests(t *testing.T) {
	t.Parallel()
	r := startSlowRing(t, makeRingFile(1, 3, 36))
	file := makeRingFile(2, 3, 36)
	for index := 3; index < 6; index++ {
		addNode(file, index)
	}
	r.apply(file, false)
	r.requireBalancedAndStill(time.Minute)
	r.requireAvailable(3 * slowInterval)
	r.requireConvergence()
}

func TestBalancingDelaysAWriteOnlyByAHandover(t *testing.T) {
	t.Parallel()
	// The clients keep writeInterval, so a datagram costs less than in the slow rings.
	r := startRing(t, makeRingFile(1, 3, 36), func(options *sim.Options) { options.DatagramCost = 100 * time.Microsecond })
	file := makeRingFile(2, 3, 36)
	for index := 3; index < 6; index++ {
		addNode(file, index)
	}
	r.apply(file, false)
	for deadline := r.Now() + time.Minute; r.measureImbalance() > 1.2; {
		r.require(r.Now() < deadline && r.Err() == nil, "the busiest node to be within 20%% of the mean")
	}
	r.RunFor(15 * time.Second)
	r.requireAvailable(handoverGap)
}

func TestBusyTilesAreSpreadAndOneThatOutweighsAllOthersStays(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct{ datagramCost, interval, busyInterval, busiestInterval, maxGap time.Duration }{
		"light": {1500 * time.Microsecond, slowInterval, writeInterval, writeInterval / 5, 3 * slowInterval},
		"full":  {100 * time.Microsecond, writeInterval, writeInterval / 4, writeInterval / 40, handoverGap},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := makeRingFile(1, 6, 24)
			r := startRing(t, file, func(options *sim.Options) { options.DatagramCost = load.datagramCost })
			for _, tile := range file.Tiles {
				r.intervals[tile.Name] = load.interval
			}
			r.RunFor(10 * time.Second)
			r.intervals["t0"], r.intervals["t6"], r.intervals["t12"] = load.busyInterval, load.busyInterval, load.busyInterval
			r.RunFor(15 * time.Second)
			owners := map[*sim.Node]bool{r.GetOwner("t0"): true, r.GetOwner("t6"): true, r.GetOwner("t12"): true}
			r.require(len(owners) == 3, "the three busy tiles of n0 to be on three nodes")
			r.requireBalancedAndStill(15 * time.Second)

			r.intervals["t3"] = load.busiestInterval
			r.RunFor(20 * time.Second)
			ownerEpoch := r.checker.GetLatestOwnerEpoch("t3")
			r.RunFor(70 * time.Second)
			r.require(r.checker.GetLatestOwnerEpoch("t3") == ownerEpoch, "the busiest tile not to move from machine to machine")
			r.requireAvailable(load.maxGap)
		})
	}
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
