package operations

import (
	"slices"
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

// K370: the temporary replica in the site of the removed machine did not count, so its tiles had too few voters to replace it.
func TestMachineIsRemovedWhileAnotherSiteIsDown(t *testing.T) {
	r, _ := startRingWithoutSite(t, 9)
	r.apply(makeSiteFileWithout(9, "n1"), false)
	r.requireAvailable(maxFailoverPause)
}
