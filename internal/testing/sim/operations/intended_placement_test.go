package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func startRingWithoutBalancing(t *testing.T, file *topology.File) *ring {
	return startRing(t, file, func(options *sim.Options) {
		options.Configure = func(config *node.Config) { config.RepairDelay, config.DisableBalancing = repairDelay, true }
	})
}

func (r *ring) awaitRepairOf(n *sim.Node) {
	r.t.Helper()
	n.Machine.LosePower()
	r.waitUntil("the replicas to be replaced", func() bool { return r.countReplicas(n) == 0 })
	r.awaitSettled()
}

func (r *ring) hasReplicasOf(state *clusterstate.State) bool {
	return slices.EqualFunc(state.Placements.ToSlice(), r.State.Placements.ToSlice(), func(a, b *clusterstate.Placement) bool {
		return slices.Equal(a.Replicas, b.Replicas) && len(b.IntendedReplicas) == 0
	})
}

func TestReplicasReturnAfterTheRepairOfTwoMachines(t *testing.T) {
	for name, file := range map[string]*topology.File{"machines": makeRingFile(1, 9, 18), "sites": addSites(makeRingFile(1, 9, 18), 3)} {
		t.Run(name, func(t *testing.T) {
			r := startRingWithoutBalancing(t, file)
			before := r.State
			r.awaitRepairOf(r.Nodes[8])
			r.awaitRepairOf(r.Nodes[0])
			clear(r.longestGap)
			for _, n := range []*sim.Node{r.Nodes[8], r.Nodes[0]} {
				n.Start()
				r.RunFor(repairDelay)
			}
			r.waitUntil("every placement to be the first one again", func() bool { return r.hasReplicasOf(before) })
			r.awaitSettled()
			r.requireAvailable(maxMovePause)
			r.requireConvergence()
		})
	}
}

func TestMoveAfterARepairIsNotUndone(t *testing.T) {
	r := startRingWithoutBalancing(t, makeRingFile(1, 5, 5))
	r.awaitRepairOf(r.Nodes[0])
	target := r.ListReplicas("t0")[2]
	r.move("t0", target)
	r.Nodes[0].Start()
	r.waitUntil("other replicas to return", func() bool { return r.countReplicas(r.Nodes[0]) > 0 })
	r.RunFor(repairDelay)
	r.require(r.ListReplicas("t0")[0] == target, "t0 to stay on %s, but its replicas are %v", target, r.ListReplicas("t0"))
}

func TestRemovalEndsTheWaitForAnIntendedMachine(t *testing.T) {
	r := startRingWithoutBalancing(t, makeRingFile(1, 5, 4))
	r.awaitRepairOf(r.Nodes[4])
	r.apply(makeRingFile(2, 4, 4), false)
	r.waitUntil("no placement to have intended replicas", func() bool { return r.hasReplicasOf(r.State) })
}

func TestPinAfterARepairIsNotUndone(t *testing.T) {
	for _, replicaIndex := range []int{0, 2} {
		r := startRingWithoutBalancing(t, makeRingFile(1, 5, 5))
		r.awaitRepairOf(r.Nodes[0])
		file, pinned := makeRingFile(2, 5, 5), r.ListReplicas("t0")[replicaIndex]
		file.Tiles[0].Node, file.Tiles[0].Pinned = pinned.Name, true
		r.apply(file, false)
		r.RunFor(repairDelay)
		r.awaitSettled()
		epoch := pinned.GetOwnerEpoch("t0")
		r.Nodes[0].Start()
		hasLeft := r.PollUntil(40*time.Second, 5*time.Millisecond, func() bool { return r.ListReplicas("t0")[0] != pinned })
		r.require(!hasLeft && epoch != 0 && pinned.GetOwnerEpoch("t0") == epoch, "t0 to stay on %s, but its replicas are %v", pinned, r.ListReplicas("t0"))
	}
}
