package controller

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func (f *fleet) silenceSite(site string) {
	for _, node := range f.local.Nodes {
		if node.Site == site {
			f.silenceMachine(node.Machine)
		}
	}
}

func (f *fleet) endSilences() {
	clear(f.silentSince)
	f.reports = nil
}

func (f *fleet) countTilesWithTemporaryReplicas() (count int) {
	for placement := range f.state.Placements.Values() {
		count += min(len(placement.TemporaryReplicas), 1)
	}
	return count
}

// newFleetWithoutSite returns a fleet whose first site is down, one plan after the repair delay.
func newFleetWithoutSite(t *testing.T, nodeCount, tileCount int) *fleet {
	f := newSiteFleet(t, 3, nodeCount, nodeCount, tileCount, 0.3)
	f.runFor(2 * time.Second)
	f.silenceSite("s0")
	f.runFor(fleetRepairDelay + time.Second)
	return f
}

// The loads deviate as soon as a site fails, but no tile may move, and the survivors have no time to spare.
func TestNoNeighboursAreLoadedWhileASiteIsDown(t *testing.T) {
	t.Parallel()
	f := newSiteFleet(t, 3, 24, 24, 1920, 0.3)
	f.runFor(2 * time.Second)
	f.silenceSite("s1")
	f.runFor(2 * time.Second)
	clear(f.balancer.adjacency.neighbours)
	f.runFor(5 * time.Second)
	if count := len(f.balancer.adjacency.neighbours); count > 0 {
		t.Errorf("the balancer has loaded the neighbours of %d tiles, expected none", count)
	}
}

func TestLargePlanRunsInSteps(t *testing.T) {
	t.Parallel()
	const tileCount = 6000
	f := newFleetWithoutSite(t, 75, tileCount)
	f.planTimer.Stop()
	expected := f.planAtOnce()
	var actual *clusterstate.State
	f.beginPlan(func(next *clusterstate.State) { actual = next })
	stepCount, beganAt := 1, f.Clock.Now
	for ; f.planner.isRunning(); stepCount++ {
		f.Clock.Now += stepInterval
		f.Clock.RunDueTimers()
	}
	// Each tile has a failed replica, and is visited at least five times besides.
	if minCount := tileCount * (5 + degradedVisitCount) / stepVisitCount; stepCount < minCount || f.Clock.Now-beganAt > 250*time.Millisecond {
		t.Errorf("the plan took %d steps and %v, expected at least %d within 250 ms", stepCount, f.Clock.Now-beganAt, minCount)
	}
	if expected == nil || !bytes.Equal(actual.AppendDelta(nil, f.state.Revision), expected.AppendDelta(nil, f.state.Revision)) {
		t.Error("the plan in steps gave another revision than the same plan at once")
	}
}

func TestDeactivationEndsAPlanBetweenItsSteps(t *testing.T) {
	t.Parallel()
	f := newSiteFleet(t, 3, 30, 30, 3000, 0.3)
	f.beginPlan(func(*clusterstate.State) { t.Error("the plan was completed after the deactivation") })
	if !f.planner.isRunning() {
		t.Fatal("the plan for 3,000 tiles took one step")
	}
	f.Deactivate()
	f.Clock.Now += time.Second
	f.Clock.RunDueTimers()
	if f.planner.isRunning() {
		t.Error("the plan still runs")
	}
}

func TestTemporaryReplicasEndInRevisionsOfBoundedSize(t *testing.T) {
	t.Parallel()
	const tileCount = 2*maxDissolvedCount + 100
	f := newFleetWithoutSite(t, 60, tileCount)
	f.runFor(10 * time.Second)
	remainingCount := f.countTilesWithTemporaryReplicas()
	if remainingCount != tileCount+1 {
		t.Fatalf("%d logs have temporary replicas, expected %d", remainingCount, tileCount+1)
	}
	f.endSilences()
	for deadline := f.Clock.Now + 4*time.Second; remainingCount > 0 && f.Clock.Now < deadline; {
		f.runFor(fleetStep)
		previousCount := remainingCount
		remainingCount = f.countTilesWithTemporaryReplicas()
		if previousCount-remainingCount > maxDissolvedCount {
			t.Fatalf("one revision changed %d placements, expected at most %d", previousCount-remainingCount, maxDissolvedCount)
		}
	}
	if remainingCount > 0 {
		t.Errorf("%d logs still have temporary replicas", remainingCount)
	}
}

func TestBusyMachinesBuildFewTemporaryReplicasAtOnce(t *testing.T) {
	t.Parallel()
	for busyShare, expected := range map[float64]int{0.5: maxNodeTemporaryCopyCount, 0.9: maxBusyNodeTemporaryCopyCount} {
		f := newSiteFleet(t, 3, 6, 6, 480, 0.3)
		f.getBusyShare = func(topology.NodeID, float64) float64 { return busyShare }
		f.DisableBalancing = true
		f.silenceSite("s0")
		for deadline := 2 * fleetRepairDelay; f.countTilesWithTemporaryReplicas() == 0 && f.Clock.Now < deadline; {
			f.runFor(fleetStep)
		}
		// Each of the four running nodes gets the same number, and each tile two. The cluster state does not wait.
		if actual := f.countTilesWithTemporaryReplicas(); actual < 2*expected || actual > 2*expected+1 {
			t.Errorf("%d tiles got temporary replicas at a busy share of %v, expected %d", actual, busyShare, 2*expected)
		}
	}
}

func TestSiteThatCatchesUpGetsNoOtherTiles(t *testing.T) {
	t.Parallel()
	f := newSiteFleet(t, 3, 12, 12, 960, 0)
	for tile := range f.loads {
		f.loads[tile] = 0.003
	}
	f.runFor(warmUpDuration)
	f.silenceSite("s0")
	f.runFor(fleetRepairDelay / 2)
	f.endSilences()
	// The short logs of other sites' tiles are current first, which makes those tiles movable.
	f.isCatchingUp = func(route *topology.Route, node *topology.Peer) bool { return node.Site == "s0" && route.Node == node }
	placed := slices.Collect(f.state.Placements.Values())
	f.runFor(40 * time.Second)
	if f.moveCount > 0 || !slices.Equal(placed, slices.Collect(f.state.Placements.Values())) {
		t.Errorf("the controller began %d moves while the site caught up, expected no changed placement", f.moveCount)
	}
}

// The site has returned while both permanent replicas of the other two were cut off, so the temporary ones are the voters there.
func TestTemporaryVotersLeaveOneAtATime(t *testing.T) {
	t.Parallel()
	f := newFleetWithoutSite(t, 6, 6)
	f.runFor(5 * time.Second)
	placed := f.state.Placements.At(1)
	returned := slices.IndexFunc(placed.Replicas, func(id topology.NodeID) bool { return f.local.NodesByID[id].Site == "s0" })
	report := f.getCurrentReport(placed.Tile)
	report.Silent, report.Voters = 0, nil
	for _, id := range append([]topology.NodeID{placed.Replicas[returned]}, placed.TemporaryReplicas...) {
		report.Voters = append(report.Voters, wire.VoterReport{Node: id, IsReady: true})
	}
	if actual := len(f.planAtOnce().Find(placed.Tile).TemporaryReplicas); actual != 1 {
		t.Errorf("the tile keeps %d temporary replicas, expected 1, so that two of its voters stay placed", actual)
	}
}
