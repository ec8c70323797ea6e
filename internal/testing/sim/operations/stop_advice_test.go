package operations

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// requireStopAdvice surveys every node, and compares the machines that any of them requires.
func (r *ring) requireStopAdvice(expectsRedundancy bool, expectedMachines ...string) {
	r.t.Helper()
	reasons, isRedundant, pendingCount := map[string]string{}, true, len(r.Nodes)
	for _, n := range r.Nodes {
		request := &node.SurveyRequest{Timeout: time.Second, Done: func(survey node.Survey) {
			maps.Copy(reasons, survey.RequiredMachines)
			isRedundant, pendingCount = isRedundant && survey.IsRedundant, pendingCount-1
		}}
		n.Submit(func(machine *node.Node) { machine.Survey(request) })
	}
	r.waitUntil("the surveys to end", func() bool { return pendingCount == 0 })
	r.require(slices.Equal(slices.Sorted(maps.Keys(reasons)), expectedMachines) && isRedundant == expectsRedundancy,
		"required machines %v and redundancy %t, but got %v and %t", expectedMachines, expectsRedundancy, reasons, isRedundant)
}

func TestMachinesBesideAnUnhealthyOneAreRequired(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	r.requireStopAdvice(true)
	r.Nodes[1].Degradation = makeSlowDisk(200, 200)
	r.RunFor(3 * time.Second)
	r.requireStopAdvice(false, "m0", "m2")

	drain := r.Control(controller.Command{Drain: "m0"})
	r.RunFor(10 * time.Second)
	r.require(!drain.IsDone, "the drain to wait for the unhealthy machine")
	r.Nodes[1].Degradation = sim.Degradation{}
	r.require(r.await(drain) == nil, "the drain to complete")
}

func TestMachinesOfATileWithTwoReplicasAreRequired(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	r.control(controller.Command{Drain: "m2"})
	r.Nodes[2].Crash()
	file := makeRingFile(2, 3, 3)
	file.Tiles = append(file.Tiles, topology.TileSpec{Name: "added", Node: "n1", PrivateStrips: []string{"added"}})
	r.apply(file, false)
	r.waitUntil("the tile to be created", func() bool { return r.Nodes[1].GetOwnerEpoch("added") != 0 })
	// Without its reports the node gets no new replica, but it is a current backup of the other tiles.
	r.Network.Intercept = func(packet *sim.Packet) bool {
		return packet.From == r.Nodes[2] && slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool { return part.MessageType() == wire.TypeReport })
	}
	r.Nodes[2].Start()
	r.RunFor(20 * time.Second)
	r.require(len(r.ListReplicas("added")) == 2, "the added tile to have two replicas")
	r.requireStopAdvice(false, "m0", "m1")

	r.Network.Intercept = nil
	r.control(controller.Command{Undrain: "m2"})
	r.RunFor(10 * time.Second)
	r.requireStopAdvice(true)
}

func TestOwnerIsRequiredWhileItsBackupsCannotReachEachOther(t *testing.T) {
	r := startRing(t, makeRingFile(1, 6, 4), nil)
	r.requireStopAdvice(true)
	owner := r.GetOwner("t3")
	backups := slices.DeleteFunc(slices.Clone(r.ListReplicas("t3")), func(n *sim.Node) bool { return n == owner })
	r.Network.Block(backups[:1], backups[1:])
	r.RunFor(6 * time.Second)
	r.requireStopAdvice(true, owner.Machine.Name)
}

func TestMachinesBesideADiskThatHungWhileIdleAreRequired(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	r.isStopping = true
	r.RunFor(time.Minute)
	r.Nodes[2].StallDisk(time.Hour)
	r.RunFor(10 * time.Second)
	r.requireStopAdvice(false, "m0", "m1")
}
