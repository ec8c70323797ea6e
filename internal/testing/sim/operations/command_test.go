package operations

import (
	"errors"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// handoverGap is the longest time between two acknowledgements of a tile that is handed over.
const handoverGap = 3*writeInterval + 30*time.Millisecond

func TestTileMovesToEveryNode(t *testing.T) {
	r := startRing(t, makeRingFile(1, 6, 6), nil)
	for _, index := range []int{1, 4, 3, 5, 0} {
		startedAt := r.Now()
		r.move("t0", r.Nodes[index])
		r.require(r.Nodes[index].GetOwnerEpoch("t0") != 0, "n%d to own the tile", index)
		r.require(r.Now()-startedAt < 2*time.Second, "a move within 2 s, but it took %v", r.Now()-startedAt)
	}
	r.awaitSettled()
	r.requireAvailable(handoverGap)
	r.requireConvergence()
}

func TestTileMovesBetweenTheNodesOfAMachine(t *testing.T) {
	file := makeRingFile(1, 4, 4)
	file.Nodes[3].Machine = "m0"
	r := startRing(t, file, nil)
	r.move("t0", r.Nodes[3])
	r.move("t1", r.Nodes[3])
	r.move("t1", r.Nodes[0])
	r.awaitSettled()
	r.requireAvailable(handoverGap)
	r.requireConvergence()
}

func TestDrainedMachineOwnsNothingUntilItIsUndrained(t *testing.T) {
	r := startRing(t, makeRingFile(1, 4, 12), nil)
	n := r.GetController()
	r.control(controller.Command{Drain: n.Machine.Name})
	r.require(r.countOwned(n) == 0 && r.GetController() != n, "the machine to own nothing")
	n.Machine.LosePower()
	r.RunFor(time.Second)
	n.Start()
	r.RunFor(15 * time.Second)
	r.require(r.countOwned(n) == 0, "the drain to outlast a restart")
	r.require(r.await(r.Control(controller.Command{MoveTile: topology.NewTileID("t0"), ToNode: n.ID})) != nil, "a move to a drained machine to be refused")
	r.control(controller.Command{Undrain: n.Machine.Name})
	r.waitUntil("the tiles to return", func() bool { return r.countOwned(n) >= 2 })
	r.requireAvailable(handoverGap)
	r.requireConvergence()
}

func TestPinnedTileReturnsToItsNodeAfterARepair(t *testing.T) {
	file := makeRingFile(1, 5, 5)
	file.Tiles[2].Pinned = true
	r := startRing(t, file, nil)
	n := r.Nodes[2]
	r.require(r.await(r.Control(controller.Command{MoveTile: topology.NewTileID("t2"), ToNode: r.Nodes[0].ID})) != nil, "a move of a pinned tile to be refused")
	n.Crash()
	r.waitUntil("the replicas to be replaced", func() bool { return r.countReplicas(n) == 0 })
	n.Start()
	r.waitUntil("the tile to return", func() bool { return n.GetOwnerEpoch("t2") != 0 })
	r.requireAvailable(300 * time.Millisecond)
	r.requireConvergence()
}

func TestUnknownNamesAreRefused(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	for _, command := range []controller.Command{{Drain: "absent"}, {MoveTile: topology.NewTileID("absent"), ToNode: r.Nodes[0].ID}, {MoveTile: topology.NewTileID("t0"), ToNode: 1}} {
		refusal, _ := errors.AsType[*node.Error](r.await(r.Control(command)))
		r.require(refusal != nil && refusal.Code == node.CodeNotFound, "not_found for %+v, but it returned %v", command, refusal)
	}
}
