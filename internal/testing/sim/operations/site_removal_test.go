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
