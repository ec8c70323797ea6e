package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func TestTilesOverlapsAndFieldsAreAddedWithoutARestart(t *testing.T) {
	r := startRing(t, makeRingFile(1, 4, 8), nil)
	file := makeRingFile(2, 4, 8)
	file.Fields = append(file.Fields, topology.FieldSpec{Name: "peak", Type: "integer", Merge: "max"})
	file.Tiles = append(file.Tiles, topology.TileSpec{Name: "added", Node: "n1", PrivateStrips: []string{"added"}})
	addOverlap(file, "added", "t0")
	addOverlap(file, "t2", "t5")
	r.apply(file, false)
	r.waitUntil("a node to install the generation", func() bool { return r.Topology.File.Generation == 2 })
	r.awaitSettled()
	r.RunFor(r.Options.TaskLatency.Max)
	r.startClient("added")
	attempt := r.checker.SubmitWrite(&promise.Request{Tile: "t5", Writes: []*promise.Write{{Key: promise.Key{Strip: "t2-t5", Field: "peak", Name: "k"}}}}, nil)
	r.RunFor(time.Second)
	r.require(attempt.Outcome == promise.OutcomeAcknowledged, "a write of the new field to commit, but it returned %v", attempt.Err)
	r.requireAvailable(handoverGap)
	r.require(!slices.ContainsFunc(r.Nodes, func(n *sim.Node) bool { return n.StartCount != 1 }), "no restart")
	r.requireConvergence()
}

func TestNewMachineGetsTilesAndARemovedOneIsEmptiedFirst(t *testing.T) {
	r := startRing(t, makeRingFile(1, 4, 20), nil)
	file := makeRingFile(2, 4, 20)
	addNode(file, 4)
	r.apply(file, false)
	r.waitUntil("the new node to own its share", func() bool { return r.countOwned(r.Nodes[4]) >= 3 })
	r.awaitSettled()

	removed := r.GetController()
	r.apply(removeNode(file, removed), false)
	r.waitUntil("the removed node to stop", func() bool { return removed.IsRemoved })
	r.awaitSettled()
	r.requireAvailable(handoverGap)
	r.requireConvergence()
}

// removeNode returns the generation after file, without n.
func removeNode(file *topology.File, n *sim.Node) *topology.File {
	next := *file
	next.Generation, next.Tiles = file.Generation+1, slices.Clone(file.Tiles)
	next.Nodes = slices.DeleteFunc(slices.Clone(file.Nodes), func(spec topology.NodeSpec) bool { return spec.Name == n.Name })
	for index := range next.Tiles {
		if next.Tiles[index].Node == n.Name {
			next.Tiles[index].Node = next.Nodes[0].Name
		}
	}
	return &next
}

func TestDeadMachineIsReplacedInTwoChanges(t *testing.T) {
	file := makeRingFile(1, 3, 6)
	r := startRing(t, file, nil)
	dead := r.getOther()
	dead.Machine.LosePower()
	next := removeNode(file, dead)
	addNode(next, 3)
	_, err := r.Apply(compile(t, next), false)
	r.require(err != nil, "a refusal of one change, in which every log would have two replicas")
	enlarged := makeRingFile(2, 3, 6)
	addNode(enlarged, 3)
	r.apply(enlarged, false)
	r.waitUntil("the generation to be installed", func() bool { return r.State.Document.Generation == 2 })
	next.Generation++
	r.apply(next, false)
	r.require(r.RunUntil(time.Second, func() bool { return r.countReplicas(r.Nodes[3]) == 7 }), "the new node to hold every tile and the cluster state within 1 s")
	r.awaitSettled()
	r.requireAvailable(300 * time.Millisecond)
	r.requireConvergence()
}

func TestRemovalNeedsPermissionAndANodeThatMissedItCatchesUp(t *testing.T) {
	r := startRing(t, makeRingFile(1, 5, 6), nil)
	absent := r.getOther()
	absent.Crash()
	file := makeRingFile(2, 5, 5)
	_, err := r.Apply(compile(t, file), false)
	r.require(err != nil, "a removal without permission to be refused")
	r.apply(file, true)
	r.RunFor(time.Second)
	absent.Start()
	r.awaitSettled()
	r.require(absent.Local.Generation == 2, "the node to have the new generation, although its file is the old one")
	r.requireAvailable(300 * time.Millisecond)
	r.requireConvergence()
}

func TestStripThatIsRemovedAndAddedAgainIsEmpty(t *testing.T) {
	file := makeRingFile(1, 3, 3)
	file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "depot")
	r := startRing(t, file, nil)
	r.checker.SubmitWrite(&promise.Request{Tile: "t0", Writes: []*promise.Write{{Key: promise.Key{Strip: "depot", Field: "note", Name: "k"}}}}, nil)
	r.RunFor(100 * time.Millisecond)
	r.apply(makeRingFile(2, 3, 3), true)
	r.RunFor(2 * time.Second)
	again := makeRingFile(3, 3, 3)
	again.Tiles[0] = file.Tiles[0]
	r.apply(again, false)
	r.RunFor(time.Second)
	cells, isServed := r.checker.Inspect("t0", "depot")
	r.require(isServed && len(cells) == 0, "an empty strip, but it has %v", cells)
}
