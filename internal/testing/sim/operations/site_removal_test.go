package operations

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func makeSiteFileWithout(nodeCount int, removedName string) *topology.File {
	file := addSites(makeRingFile(2, nodeCount, nodeCount), 3)
	file.Nodes = slices.DeleteFunc(file.Nodes, func(node topology.NodeSpec) bool { return node.Name == removedName })
	for index := range file.Tiles {
		if file.Tiles[index].Node == removedName {
			file.Tiles[index].Node = file.Nodes[0].Name
		}
	}
	return file
}

// K440: the apply waited for an undrain.
func TestMachineIsRemovedBesideTheDrainedMachineOfItsSite(t *testing.T) {
	r := startRingWithoutBalancing(t, addSites(makeRingFile(1, 6, 6), 3))
	r.control(controller.Command{Drain: "m3"})
	r.apply(makeSiteFileWithout(6, "n2"), false)
	r.RunFor(3 * time.Second)
	r.require(r.countOwned(r.Nodes[3]) == 0, "the drained machine to own no tile")
	r.Nodes[3].Machine.LosePower()
	r.RunFor(time.Second)
	r.requireWritable()
}

// K246 and K370: the removal made tiles depend on one temporary replica, or waited without a reason.
func TestMachineIsRemovedWhileAnotherSiteIsDownOnceItStops(t *testing.T) {
	r, _ := startRingWithoutSite(t, 9)
	removed := r.GetNode("n1")
	next, err := topology.Compile(makeSiteFileWithout(9, removed.Name))
	r.require(err == nil, "a valid file, but: %v", err)
	removal, err := r.Apply(next, false)
	r.require(err == nil, "the file to be accepted, but: %v", err)
	r.RunFor(10 * time.Second)
	// K569: advice to stop the node halted the tiles whose temporary replicas were not ready.
	namesNextStep := func(activity controller.Activity) bool { return strings.HasSuffix(activity.Detail, "; wait for that") }
	r.require(!removal.IsDone && slices.ContainsFunc(removal.Progress.Activities, namesNextStep), "a wait with its remedy, but it is %+v", removal.Progress)
	removed.Machine.LosePower()
	r.require(r.await(removal) == nil, "the removal to complete")
	r.requireAvailable(maxFailoverPause)
}

// K622: the drain waited without a reason.
func TestSecondDrainNamesItsWaitWhileASiteIsDown(t *testing.T) {
	for _, isTemporary := range []bool{false, true} {
		r, _ := startRingWithoutSite(t, 9)
		placement := r.State.Find(r.GetTileID("t0"))
		replicas := slices.DeleteFunc(slices.Clone(placement.Replicas), func(id topology.NodeID) bool { return !r.GetNodeByID(id).IsRunning() })
		if isTemporary {
			replicas[1] = placement.TemporaryReplicas[0]
		}
		r.control(controller.Command{Drain: r.GetNodeByID(replicas[0]).Local.Self.Machine})
		drain := r.Control(controller.Command{Drain: r.GetNodeByID(replicas[1]).Local.Self.Machine})
		r.RunFor(5 * time.Second)
		namesWait := func(activity controller.Activity) bool {
			return strings.Contains(activity.Detail, "on drained machines, but")
		}
		r.require(!drain.IsDone && strings.Contains(drain.Progress.Detail, "third site") && slices.ContainsFunc(drain.Progress.Activities, namesWait),
			"the drain and the status to name the wait, but the progress is %+v", drain.Progress)
		r.StartAll()
		r.require(r.PollUntil(90*time.Second, time.Second, func() bool { return drain.IsDone }) && drain.Err == nil,
			"the drain to end after the site's return, but the progress is %+v", drain.Progress)
	}
}

// K246: the removal excluded a running temporary replica at once, so the tile depended on the permanent one of that site.
func TestRunningTemporaryReplicaStaysDuringItsRemoval(t *testing.T) {
	r, _ := startRingWithoutSite(t, 9)
	tile := r.GetTileID("t0")
	before := r.State.Find(tile).TemporaryReplicas
	removed := r.GetNodeByID(before[0])
	removal, err := r.Apply(compile(t, makeSiteFileWithout(9, removed.Name)), false)
	r.require(err == nil, "the file to be accepted, but: %v", err)
	r.require(!r.RunUntil(5*time.Second, func() bool { return r.checker.CountStableVoters(tile) != 4 }), "four voters throughout")
	tileCount := 0
	for placement := range r.State.Placements.Values() {
		if placement.Tile != topology.StateTile && slices.Contains(placement.ListAllReplicas(), removed.ID) {
			tileCount++
		}
	}
	namesWait := func(activity controller.Activity) bool {
		return strings.HasSuffix(activity.Detail, "; wait for that") && activity.TileCount == tileCount
	}
	r.require(slices.ContainsFunc(removal.Progress.Activities, namesWait), "a wait of %d tiles, but the progress is %+v", tileCount, removal.Progress)
	r.StartAll()
	r.require(r.PollUntil(90*time.Second, time.Second, func() bool { return removal.IsDone }) && removal.Err == nil,
		"the removal to end after the site's return, but the progress is %+v", removal.Progress)
}
