package operations

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startPackedRing gives each of 6 nodes 600 tiles, which is several times a node's window of elections.
func startPackedRing(t *testing.T) *largeCluster {
	c := &largeCluster{ring{Cluster: sim.NewCluster(compile(t, makeBlockFile(1, 6, 3600)), sim.NewOptions(*seed)), t: t}}
	c.StartAll()
	return c
}

func countOwnedTiles(nodes ...*sim.Node) (count int) {
	for _, n := range nodes {
		count += int(n.StateMachine().Summarize().OwnedTileCount)
	}
	return count
}

// The simulator charges no time for an event, so the tiles that begin within one millisecond would share one stall of a real loop.
func TestNodeTakesItsTilesInBoundedBatches(t *testing.T) {
	const maxBatchCount = 256
	c := startPackedRing(t)
	ownedCount, largestBatch := 0, 0
	isComplete := c.PollUntil(5*time.Second, time.Millisecond, func() bool {
		count := countOwnedTiles(c.GetNode("n1"))
		ownedCount, largestBatch = count, max(largestBatch, count-ownedCount)
		return count == 600
	})
	c.require(isComplete && largestBatch <= maxBatchCount, "600 tiles in batches of at most %d; the node has %d, and a batch had %d",
		maxBatchCount, ownedCount, largestBatch)
	c.measureStep("the creation", 5*time.Second, c.isRedundant)
	for _, n := range c.Nodes {
		summary := n.StateMachine().Summarize()
		c.require(summary.FailoverCount+summary.HandoverCount == 0, "no change of owner; a node has %+v", summary.Counters)
	}
}

func TestElectionsWithoutAQuorumDelayNoOtherFailover(t *testing.T) {
	c := startPackedRing(t)
	c.measureStep("the creation", 5*time.Second, c.isRedundant)
	// The tiles of these two have only one other replica, on n5 and on n2.
	c.GetNode("n0").Crash()
	c.GetNode("n1").Crash()
	c.RunFor(3 * time.Second)
	survivors := []*sim.Node{c.GetNode("n2"), c.GetNode("n4"), c.GetNode("n5")}
	c.GetNode("n3").Crash()
	c.measureStep("the failover of the tiles of n3", time.Second, func() bool { return countOwnedTiles(survivors...) == 4*600 })

	c.GetNode("n0").Start()
	c.GetNode("n1").Start()
	survivors = append(survivors, c.GetNode("n0"), c.GetNode("n1"))
	c.measureStep("the waiting elections", 2*time.Second, func() bool { return countOwnedTiles(survivors...) == 6*600 })
}

func TestSurveyOfManyOverlapsReadsThemInSteps(t *testing.T) {
	const tileCount, parallelCount = 30, 600
	file := makeBlockFile(1, 3, tileCount)
	for index := range tileCount * parallelCount {
		name, tiles := fmt.Sprint("parallel", index), []string{getTileName(index % tileCount), getTileName((index + 1) % tileCount)}
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: tiles, Strips: []topology.StripSpec{{Name: name}}})
	}
	c := &largeCluster{ring{Cluster: sim.NewCluster(compile(t, file), sim.NewOptions(*seed)), t: t}}
	c.StartAll()
	c.measureStep("the creation", 5*time.Second, c.isRedundant)
	var overlaps []node.OverlapState
	begunCounts := map[time.Duration]int{}
	request := &node.SurveyRequest{Timeout: 5 * time.Second, ReadsOverlaps: true, Done: func(s node.Survey) { overlaps = s.Overlaps }}
	request.IsSelected = func(*topology.LocalOverlap) bool {
		begunCounts[c.Now()]++
		return true
	}
	c.GetNode("n0").Submit(func(n *node.Node) { n.Survey(request) })
	c.measureStep("the survey", 10*time.Second, func() bool { return overlaps != nil })
	overlaps = slices.DeleteFunc(overlaps, func(state node.OverlapState) bool { return state.Status != node.StatusAgreed })
	expectedCount, largestStep := tileCount/3*2*(parallelCount+1), slices.Max(slices.Collect(maps.Values(begunCounts)))
	c.require(len(overlaps) == expectedCount && largestStep < expectedCount/2, "%d agreed overlaps in several steps; %d were, with %d in one",
		expectedCount, len(overlaps), largestStep)
}
