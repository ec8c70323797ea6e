package operations

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func (r *ring) awaitVoterCount(expected int) {
	r.t.Helper()
	r.waitUntil(fmt.Sprint(expected, " voters of each log"), func() bool {
		for placement := range r.State.Placements.Values() {
			if r.checker.CountStableVoters(placement.Tile) != expected {
				return false
			}
		}
		return true
	})
}

// startRingWithoutSite returns a ring whose site s2 has been down for long enough, and the placements from before.
func startRingWithoutSite(t *testing.T, nodeCount int) (*ring, []clusterstate.Placement) {
	r := startRing(t, addSites(makeRingFile(1, nodeCount, nodeCount), 3), func(options *sim.Options) {
		// The balancer would give the machines that return other replicas.
		options.Configure = func(config *node.Config) { config.RepairDelay, config.DisableBalancing = repairDelay, true }
	})
	var before []clusterstate.Placement
	for placement := range r.State.Placements.Values() {
		before = append(before, *placement)
	}
	r.stopSite("s2")
	r.awaitVoterCount(4)
	r.requireAvailable(maxFailoverPause)
	return r, before
}

func (r *ring) stopSite(site string) {
	for _, n := range r.listSiteNodes(site) {
		n.Machine.LosePower()
	}
}

// requireReturn starts every node, and requires the earlier placements.
func (r *ring) requireReturn(expected []clusterstate.Placement) {
	r.t.Helper()
	r.StartAll()
	// The catch-up is paced to take as long as the outage, at most a minute.
	hasReturned := r.PollUntil(70*time.Second, 50*time.Millisecond, func() bool {
		return !slices.ContainsFunc(expected, func(earlier clusterstate.Placement) bool {
			return !slices.Equal(r.State.Find(earlier.Tile).ListAllReplicas(), earlier.Replicas)
		})
	})
	r.require(hasReturned, "the earlier placements")
	r.awaitSettled()
	r.awaitVoterCount(3)
}

func TestAnyMachineMayFailWhileASiteIsDown(t *testing.T) {
	r, before := startRingWithoutSite(t, 6)
	for _, n := range r.Nodes[:4] {
		n.Machine.LosePower()
		r.RunFor(3 * time.Second)
		r.requireAvailable(maxFailoverPause)
		n.Start()
		r.awaitVoterCount(4)
	}
	clear(r.longestGap)
	r.requireReturn(before)
	r.requireAvailable(maxMovePause)
	r.requireSiteLossIsSurvived("s0")
	r.requireConvergence()
}

func TestMachinesThatStayDownAreReplacedWhileASiteIsDown(t *testing.T) {
	r, before := startRingWithoutSite(t, 9)
	for _, index := range []int{0, 3} {
		r.Nodes[index].Machine.Wipe()
		r.RunFor(3 * time.Second)
		r.awaitVoterCount(4)
		r.requireAvailable(maxFailoverPause)
	}
	r.Nodes[1].Machine.LosePower()
	r.RunFor(3 * time.Second)
	r.requireAvailable(maxFailoverPause)
	r.requireReturn(before)
	r.requireConvergence()
}

func TestTwoVotersOfOneSiteCommitNothing(t *testing.T) {
	r, before := startRingWithoutSite(t, 6)
	r.Network.Isolate(r.listSiteNodes("s1")...)
	r.RunFor(3 * time.Second)
	for _, route := range r.Topology.Routes {
		outcome, _ := r.tryWrite(route.Tile)
		r.require(outcome != promise.OutcomeAcknowledged, "no write of %s to commit in one site", route.Tile)
	}
	r.Network.Heal()
	r.requireReturn(before)
	r.requireConvergence()
}

func TestSiteLosesItsDisksWhileAnotherIsDown(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		r, before := startRingWithoutSite(t, 6)
		images := map[*sim.Node]sim.DiskImage{}
		for _, n := range r.listSiteNodes("s0") {
			images[n] = n.Machine.TakeImage()
		}
		r.RunFor(time.Second)
		for _, n := range r.listSiteNodes("s0") {
			if isRolledBack {
				n.Machine.RollBack(images[n])
			} else {
				n.Machine.Wipe()
			}
		}
		r.requireReturn(before)
		r.requireConvergence()
	}
}

func TestSiteIsDeclaredLostAfterTheThirdHasReturned(t *testing.T) {
	r, _ := startRingWithoutSite(t, 6)
	r.stopSite("s0")
	for _, n := range r.listSiteNodes("s2") {
		n.Start()
	}
	r.RunFor(2 * time.Second)
	for _, n := range r.Nodes[2:] {
		n.Submit(func(machine *node.Node) {
			machine.DeclareLost("m0")
			machine.DeclareLost("m1")
		})
	}
	r.RunFor(5 * time.Second)
	r.requireWritable()
}

func TestStopAdviceWithTemporaryReplicas(t *testing.T) {
	r, _ := startRingWithoutSite(t, 6)
	reasons := map[string]string{}
	for _, n := range r.Nodes[:4] {
		n.Submit(func(machine *node.Node) {
			machine.Survey(&node.SurveyRequest{Timeout: time.Second, Done: func(survey node.Survey) {
				maps.Copy(reasons, survey.RequiredMachines)
				r.require(!survey.IsRedundant, "no redundancy in two sites")
			}})
		})
	}
	r.RunFor(2 * time.Second)
	actual := slices.Sorted(maps.Keys(reasons))
	r.require(slices.Equal(actual, []string{"s0", "s1"}), "both sites and no machine to be required, but those are %v", actual)
}

// The temporary replica in the owner's site still answers, and so does a returning replica that is no voter yet.
func TestWriteIsAbortedOnceNoAnsweringBackupMayCommit(t *testing.T) {
	for _, isSiteReturning := range []bool{false, true} {
		r, _ := startRingWithoutSite(t, 6)
		r.RunFor(5 * time.Second)
		if isSiteReturning {
			r.StartAll()
		}
		r.RunFor(time.Second)
		r.stopSite("s1")
		outcome, duration := r.tryWrite("t0")
		r.require(outcome == promise.OutcomeAborted && duration < time.Second,
			"an abort before the commit timeout, but the write is %v after %v", outcome, duration)
	}
}

// K246, K370 and K492: such a move made the tile depend on one temporary replica, waited without a reason, or was undone.
func TestMoveWithinASiteIsRefusedWhileAnotherIsDown(t *testing.T) {
	r, _ := startRingWithoutSite(t, 9)
	tile, owner := r.GetTileID("t0"), r.GetOwner("t0")
	before := r.State.Find(tile).ListAllReplicas()
	targets := slices.DeleteFunc(r.listSiteNodes("s0"), func(n *sim.Node) bool { return n == owner })
	for _, target := range targets {
		err := r.await(r.Control(controller.Command{MoveTile: tile, ToNode: target.ID}))
		r.require(err != nil && strings.Contains(err.Error(), "third site"), "a refusal of the move to %s, but it returns %v", target, err)
	}
	r.require(slices.Equal(r.State.Find(tile).ListAllReplicas(), before) && r.GetOwner("t0") == owner, "the same replicas and owner")
	backups := slices.DeleteFunc(r.listSiteNodes("s1"), func(n *sim.Node) bool { return !slices.Contains(r.State.Find(tile).Replicas, n.ID) })
	r.move("t0", backups[0])
	r.requireAvailable(maxMovePause)
	r.StartAll()
	r.require(r.PollUntil(70*time.Second, time.Second, func() bool { return r.countTemporaryReplicas() == 0 }), "no temporary replicas")
	r.move("t0", targets[0])
	r.requireConvergence()
}

// K246: the tile waited for a voter that failed during the changes of voters.
func TestAnyVoterMayFailDuringAMoveThatPrecedesTheTemporaryReplicas(t *testing.T) {
	// One of the two targets gets the temporary replica.
	for targetIndex := range 2 {
		t.Run(fmt.Sprint(targetIndex), func(t *testing.T) { failVotersDuringDeferredMove(t, targetIndex) })
	}
}

func failVotersDuringDeferredMove(t *testing.T, targetIndex int) {
	r := startRing(t, addSites(makeRingFile(1, 9, 9), 3), func(options *sim.Options) {
		options.Configure = func(config *node.Config) { config.RepairDelay, config.DisableBalancing = repairDelay, true }
	})
	tile := r.GetTileID("t0")
	replicas := slices.Sorted(slices.Values(r.State.Find(tile).Replicas))
	target := slices.DeleteFunc(r.listSiteNodes("s0"), func(n *sim.Node) bool { return slices.Contains(replicas, n.ID) })[targetIndex]
	r.stopSite("s2")
	r.RunFor(time.Second)
	move := r.Control(controller.Command{MoveTile: tile, ToNode: target.ID})
	r.awaitVoterCount(4)
	r.RunFor(5 * time.Second)
	r.require(slices.Equal(slices.Sorted(slices.Values(r.State.Find(tile).Replicas)), replicas), "the same permanent replicas")
	r.require(strings.Contains(move.Progress.Detail, "third site"), "the move to name its wait, but it says %q", move.Progress.Detail)
	// A failure of the target would cancel the move.
	for _, n := range slices.DeleteFunc(slices.Concat(r.listSiteNodes("s0"), r.listSiteNodes("s1")), func(n *sim.Node) bool { return n == target }) {
		n.Machine.LosePower()
		r.RunFor(3 * time.Second)
		r.requireAvailable(maxFailoverPause)
		n.Start()
		r.awaitVoterCount(4)
	}
	r.StartAll()
	r.require(r.PollUntil(90*time.Second, time.Second, func() bool { return move.IsDone }), "the move to end after the site's return")
	r.require(move.Err == nil && r.GetOwner("t0") == target, "%s to own the tile, but the move returns %v", target, move.Err)
	r.requireConvergence()
}

// K246: the owner tried to exclude the voter that had moved, which needed an answer from the failed one.
func TestFailedVoterIsExcludedBeforeOneThatHasMoved(t *testing.T) {
	// The tile decides which of the two comes first in the header.
	for _, name := range []string{"t0", "t5"} {
		r, _ := startRingWithoutSite(t, 9)
		tile, owner := r.GetTileID(name), r.GetOwner(name)
		isPlaced := func(n *sim.Node) bool { return slices.Contains(r.State.Find(tile).ListAllReplicas(), n.ID) }
		siteNodes, temporaryReplicas := r.listSiteNodes(owner.Local.Self.Site), r.State.Find(tile).TemporaryReplicas
		moved, failed := r.GetNodeByID(temporaryReplicas[0]), r.GetNodeByID(temporaryReplicas[1])
		if slices.Contains(siteNodes, failed) {
			moved, failed = failed, moved
		}
		target := slices.DeleteFunc(siteNodes, isPlaced)[0]
		// An unhealthy replica loses its placement after the repair delay, and still acknowledges.
		moved.IsClientPortBlocked = true
		for _, route := range r.Topology.Routes {
			r.startSuspecting(owner, route.Tile, func() bool { return r.GetOwner(route.Tile) == moved })
		}
		r.require(r.RunUntil(stepTimeout, func() bool { return isPlaced(target) }), "a replica on %s", target)
		// The moved voter is due for exclusion once the new replica has the log, which must follow the failure.
		r.Network.Isolate(target)
		r.RunFor(50 * time.Millisecond)
		failed.Machine.LosePower()
		r.Network.Heal()
		r.RunFor(4 * time.Second)
		r.require(r.checker.CountStableVoters(tile) == 3, "tile %s to have 3 stable voters, without %s", name, failed)
		r.requireAcknowledgement(name, maxFailoverPause)
	}
}

// K370: the removal never completed.
func TestRemovalOfARunningMachineCompletesOnceTheSiteReturns(t *testing.T) {
	r, _ := startRingWithoutSite(t, 9)
	removal, err := r.Apply(compile(t, makeSiteFileWithout(9, "n1")), false)
	r.require(err == nil, "the file to be accepted, but: %v", err)
	r.RunFor(time.Second)
	r.StartAll()
	r.require(r.PollUntil(70*time.Second, time.Second, func() bool { return removal.IsDone }), "the removal to end after the site's return")
	r.require(removal.Err == nil, "the removal to succeed, but it returns %v", removal.Err)
	r.requireAvailable(maxFailoverPause)
}

// K419: the owner named only its failed temporary replica, which hid the failed permanent one until its node's reports were overdue.
func TestFailedTemporaryReplicaDelaysNoOther(t *testing.T) {
	r, _ := startRingWithoutSite(t, 6)
	tile := r.GetTileID("t0")
	r.StartAll()
	// The owner has left the groups, and the controller has not removed the temporary replicas yet.
	r.require(r.RunUntil(stepTimeout, func() bool { return r.checker.CountStableVoters(tile) == 3 }), "three voters")
	isTemporary := func(n *sim.Node) bool { return slices.Contains(r.State.Find(tile).TemporaryReplicas, n.ID) }
	nodes := r.listSiteNodes("s1")
	if !isTemporary(nodes[0]) {
		slices.Reverse(nodes)
	}
	r.require(isTemporary(nodes[0]), "a temporary replica in site s1")
	r.Network.Isolate(nodes[0])
	r.RunFor(20 * time.Millisecond)
	r.stopSite("s1")
	hasFourVoters := func() bool { return r.checker.CountStableVoters(tile) == 4 }
	r.require(r.PollUntil(repairDelay+10*time.Second, 50*time.Millisecond, hasFourVoters), "four voters within 10 s of the repair delay")
}
