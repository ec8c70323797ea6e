package operations

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestControllerReplacesALostMachineSoThatASecondLossIsSurvived(t *testing.T) {
	for _, isController := range []bool{false, true} {
		r := startRing(t, makeRingFile(1, 6, 18), nil)
		lost := r.getOther()
		if isController {
			lost = r.GetController()
		}
		second := r.ListReplicas(getTileName(slices.Index(r.Nodes, lost)))[1]
		lost.Machine.LosePower()
		lostAt := r.Now()
		r.RunFor(repairDelay - 100*time.Millisecond)
		r.require(r.countReplicas(lost) >= 3, "no repair before the delay")
		r.waitUntil("the replicas to be replaced", func() bool { return r.countReplicas(lost) == 0 })
		r.awaitSettled()
		r.require(r.Now()-lostAt < repairDelay+3*time.Second, "redundancy within 3 s of the delay, but it took %v", r.Now()-lostAt)
		second.Machine.Wipe()
		r.RunFor(time.Second)
		r.requireAvailable(300 * time.Millisecond)
		r.requireConvergence()
	}
}

func TestMachineThatReturnsWithinTheDelayKeepsItsReplicas(t *testing.T) {
	r := startRing(t, makeRingFile(1, 5, 10), nil)
	n, placements := r.getOther(), r.State.Placements
	n.Crash()
	r.RunFor(repairDelay - time.Second)
	n.Start()
	r.RunFor(2 * repairDelay)
	r.awaitSettled()
	r.require(reflect.DeepEqual(placements, r.State.Placements), "no change of placement")
}

func TestReplacedMachineDropsItsReplicasAndGetsTilesAgain(t *testing.T) {
	r := startRing(t, makeRingFile(1, 5, 20), nil)
	n := r.getOther()
	n.Machine.LosePower()
	r.waitUntil("the replicas to be replaced", func() bool { return r.countReplicas(n) == 0 })
	r.awaitSettled()
	r.requireAvailable(300 * time.Millisecond)
	n.Start()
	r.waitUntil("the node to own its share", func() bool { return r.countOwned(n) >= 3 })
	r.awaitSettled()
	r.requireAvailable(100 * time.Millisecond)
	r.requireConvergence()
}

func TestTilesFailOverAndRestartWithoutAController(t *testing.T) {
	r := startRing(t, makeRingFile(1, 9, 9), nil)
	// The replicas of the cluster state lose its messages, and nothing else.
	r.Network.Intercept = func(packet *sim.Packet) bool {
		for _, part := range packet.Split() {
			if message := reflect.ValueOf(part.DecodeMessage()); !message.IsValid() || !message.Elem().FieldByName("Tile").IsValid() || !message.Elem().FieldByName("Tile").IsZero() {
				r.Schedule(time.Millisecond, func() { r.Network.Deliver(part) })
			}
		}
		return true
	}
	revision := r.State.Revision
	for _, n := range []*sim.Node{r.GetController(), r.getOther()} {
		n.Machine.LosePower()
		r.RunFor(repairDelay + time.Second)
		n.Start()
		r.waitUntil(n.Name+" to own its tile again", func() bool { return r.countOwned(n) == 1 })
		r.RunFor(time.Second)
	}
	r.require(r.State.Revision == revision, "no controller")
	r.requireAvailable(300 * time.Millisecond)
	r.requireConvergence()
}

func TestWipedControllerAndWholeClusterRestartKeepTheState(t *testing.T) {
	r := startRing(t, makeRingFile(1, 5, 10), nil)
	r.move("t0", r.Nodes[3])
	r.awaitSettled()
	origin := r.State.Origin
	r.GetController().Machine.Wipe()
	for _, machine := range r.Machines {
		machine.LosePower()
	}
	r.StartAll()
	r.awaitSettled()
	r.require(r.State.Origin == origin && r.GetOwner("t0") == r.Nodes[3], "the moved tile to stay")
	r.move("t0", r.Nodes[4])
	r.requireConvergence()
}
