package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	// maxMovePause is the longest time without an acknowledgement during a planned change, and maxFailoverPause that in a failover.
	// These clients report no silent owner, so a site that holds every owner is missed only at its next heartbeat.
	maxMovePause     = 100 * time.Millisecond
	maxFailoverPause = time.Second
)

// addSites divides the nodes of file into the sites s0, s1, ... of consecutive ones.
func addSites(file *topology.File, siteCount int) *topology.File {
	for index := range file.Nodes {
		file.Nodes[index].Site = fmt.Sprint("s", index*siteCount/len(file.Nodes))
	}
	return file
}

func (r *ring) listSiteNodes(site string) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n *sim.Node) bool { return r.Topology.NodesByID[n.ID].Site != site })
}

func (r *ring) requireSpread() {
	r.t.Helper()
	r.require(r.checker.AreAllLogsSpread() && r.Err() == nil, "every log to have its replicas in different sites")
}

// requireSiteLossIsSurvived wipes a site. The checker requires that no acknowledged write is lost.
func (r *ring) requireSiteLossIsSurvived(site string) {
	r.t.Helper()
	clear(r.longestGap)
	for _, n := range r.listSiteNodes(site) {
		n.Machine.InstallTopology()
		n.Machine.Wipe()
	}
	r.RunFor(3 * time.Second)
	r.requireAvailable(maxFailoverPause)
	r.StartAll()
	r.RunFor(time.Second)
	r.awaitSettled()
	r.requireSpread()
}

func TestEachSiteInTurnLosesItsDisks(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 9, 18), 3), nil)
	for _, site := range []string{"s0", "s1", "s2"} {
		r.requireSiteLossIsSurvived(site)
	}
	r.isStopping = true
	r.waitUntil("convergence", func() bool { return r.checker.FindDivergence() == "" })
	r.checker.CheckConvergedState()
}

func TestRunningClusterGainsSitesWithNoFailedWrite(t *testing.T) {
	r := startRing(t, makeRingFile(1, 9, 18), nil)
	before := r.checker.Statistics
	r.apply(addSites(makeRingFile(2, 9, 18), 3), false)
	r.require(!r.checker.AreAllLogsSpread(), "the default placement to have two replicas in one site")
	r.awaitSettled()
	r.requireSpread()
	r.requireAvailable(maxMovePause)
	after := r.checker.Statistics
	r.require(after.RefusedCount+after.AbortedCount+after.UnknownCount == before.RefusedCount+before.AbortedCount+before.UnknownCount,
		"no failed write, but the counts went from %+v to %+v", before, after)
	r.requireSiteLossIsSurvived("s1")
}

func TestClusterInOneSiteWaitsForTheTwoThatItGains(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	next := makeRingFile(2, 3, 3)
	addNode(next, 3)
	addNode(next, 4)
	for index, site := range []string{"s0", "s0", "s0", "s1", "s2"} {
		next.Nodes[index].Site = site
	}
	r.apply(next, false)
	r.Nodes[3].Stop()
	r.Nodes[4].Stop()
	r.RunFor(repairDelay)
	r.checker.CheckRedundancy(r.Nodes[0], time.Second, func(isRedundant bool) { r.require(!isRedundant, "no redundancy in one site") })

	// Until the sites run, one machine may fail as before, and then the next.
	for _, n := range r.Nodes[:3] {
		n.Crash()
		r.RunFor(3 * time.Second)
		n.Start()
		r.RunFor(2 * repairDelay)
	}
	r.requireAvailable(maxFailoverPause)
	r.StartAll()
	r.awaitSettled()
	r.requireSiteLossIsSurvived("s0")
}

func TestSitesAreRefusedBeforeTheFinalization(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), func(options *sim.Options) { options.ClusterVersion = version.Lowest })
	for _, siteCount := range []int{1, 3} {
		_, err := r.Apply(compile(t, addSites(makeRingFile(2, 3, 3), siteCount)), false)
		r.require(err != nil && strings.Contains(err.Error(), "finalize-upgrade"), "a refusal that names the command, but got %v", err)
	}
	r.require(r.await(r.FinalizeUpgrade()) == nil, "the finalization to succeed")
	r.apply(addSites(makeRingFile(2, 3, 3), 3), false)
	r.awaitSettled()
	// No replica has to move, and the checker reads the sites of a generation only at the revision after it.
	placements := r.State.Placements.ToSlice()
	r.waitUntil("the checker to know the sites", r.checker.AreAllLogsSpread)
	r.require(slices.Equal(placements, r.State.Placements.ToSlice()), "no placement to have changed after the report of redundancy")
	r.requireSpread()
}

func TestRepairStaysInTheSiteOfTheFailedMachine(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 6, 12), 3), nil)
	r.Nodes[2].Machine.Wipe()
	r.waitUntil("the repair", func() bool { return r.countReplicas(r.Nodes[2]) == 0 })
	r.awaitSettled()
	r.require(r.countReplicas(r.Nodes[3]) == r.State.Placements.Len(), "the other machine of its site to hold every log")
	r.requireAvailable(maxFailoverPause)
	r.requireSiteLossIsSurvived("s0")
}

func TestFourthSiteTakesTheReplicasOfAFailedOne(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 8, 8), 4), nil)
	failed := r.listSiteNodes("s1")
	for _, n := range failed {
		n.Machine.LosePower()
	}
	r.waitUntil("the repair", func() bool { return r.countReplicas(failed[0])+r.countReplicas(failed[1]) == 0 })
	r.awaitSettled()
	r.requireSpread()
	r.requireAvailable(maxFailoverPause)
}

func TestFirstMachineOfAReturningSiteGetsNoOtherReplicas(t *testing.T) {
	// The controller may have the first machine's report only after 10 s.
	const longRepairDelay = 15 * time.Second
	r := startRing(t, addSites(makeRingFile(1, 9, 18), 3), func(options *sim.Options) {
		options.Configure = func(config *node.Config) { config.RepairDelay = longRepairDelay }
	})
	site, before := r.listSiteNodes("s0"), r.State
	for _, n := range site {
		n.Machine.LosePower()
	}
	r.RunFor(longRepairDelay + time.Second)
	site[0].Start()
	hasSameReplicas := func(a, b *clusterstate.Placement) bool { return slices.Equal(a.Replicas, b.Replicas) }
	r.RunFor(longRepairDelay - 2*time.Second)
	r.require(slices.EqualFunc(before.Placements.ToSlice(), r.State.Placements.ToSlice(), hasSameReplicas), "no repair onto the first machine")
	r.StartAll()
	r.RunFor(time.Second)
	r.require(slices.EqualFunc(before.Placements.ToSlice(), r.State.Placements.ToSlice(), hasSameReplicas), "no placement to change")
	r.awaitSettled()
}

func TestDrainedSiteStopsWithNoFailover(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 6, 12), 3), nil)
	r.requireStopAdvice(true)
	r.control(controller.Command{Drain: "s2"})
	r.require(slices.Equal(r.State.Drained, []string{"m4", "m5"}), "both machines to be drained, but those are %v", r.State.Drained)
	for _, n := range r.listSiteNodes("s2") {
		n.Machine.LosePower()
	}
	r.RunFor(time.Second)
	r.requireAvailable(maxMovePause)
	r.StartAll()
	r.control(controller.Command{Undrain: "s2"})
	r.require(len(r.State.Drained) == 0, "no machine to be drained, but those are %v", r.State.Drained)
	r.awaitSettled()
}

func TestSitesBesideAnUnhealthyMachineAreRequired(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 3, 3), 3), nil)
	r.Nodes[1].Degradation = makeSlowDisk(200, 200)
	r.RunFor(3 * time.Second)
	r.requireStopAdvice(false, "m0", "m2", "s0", "s2")
}

// The owner's own replica makes way for the first move. The other two replace the backup of the target's site.
func TestMovesKeepOneReplicaInEachSite(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 9, 9), 3), nil)
	for _, target := range []int{1, 5, 4, 8, 7, 0} {
		r.move("t0", r.Nodes[target])
		r.awaitSettled()
	}
	r.requireSpread()
	r.requireAvailable(maxMovePause)
}

func TestBalancerFillsNewMachinesWithinTheRule(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 3, 24), 3), nil)
	next := addSites(makeRingFile(2, 3, 24), 3)
	for index := 3; index < 6; index++ {
		addNode(next, index)
		next.Nodes[index].Site = fmt.Sprint("s", index%3)
	}
	r.apply(next, false)
	r.waitUntil("the new machines to get their share", func() bool {
		return !slices.ContainsFunc(r.Nodes[3:], func(n *sim.Node) bool { return r.countReplicas(n) < 8 })
	})
	r.awaitSettled()
	r.requireSpread()
	r.requireAvailable(maxMovePause)
}

func TestSitesAreRegroupedAndRemoved(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 6, 12), 3), nil)
	regrouped := makeRingFile(2, 6, 12)
	for index := range regrouped.Nodes {
		regrouped.Nodes[index].Site = fmt.Sprint("s", index%3)
	}
	r.apply(regrouped, false)
	r.awaitSettled()
	r.requireSpread()
	r.requireAvailable(maxMovePause)
	r.requireSiteLossIsSurvived("s2")

	r.apply(makeRingFile(3, 6, 12), false)
	r.awaitSettled()
	r.requireConvergence()
}
