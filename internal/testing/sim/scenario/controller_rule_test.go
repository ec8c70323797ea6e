package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func (s *scenario) beginDrain(n *sim.Node) *sim.Operation {
	return s.Control(controller.Command{Drain: n.Machine.Name})
}

func (s *scenario) requireRefusal(operation *sim.Operation, expected string) {
	s.t.Helper()
	s.waitUntil("the command to end", func() bool { return operation.IsDone })
	s.require(operation.Err != nil && strings.Contains(operation.Err.Error(), expected), fmt.Sprintf("a refusal that mentions %q, but the error is %v", expected, operation.Err))
}

func (s replicaSet) awaitReplacement(n *sim.Node) {
	s.t.Helper()
	s.waitUntil("the controller to replace "+n.Name, func() bool { return !slices.Contains(s.ListReplicas(soleTile), n) })
}

func startWithRepairDelay(t *testing.T, delay time.Duration) replicaSet {
	t.Helper()
	s := newReplicaSet(t, "abcdxyz", 1, func(config *node.Config) { config.RepairDelay = delay })
	s.startAll()
	return s
}

func TestLateAcknowledgementDoesNotHideASilentReplica(t *testing.T) {
	s := startWithRepairDelay(t, settleTime)
	late := intercept[wire.AppendAck](s.scenario, s.c, s.a)
	s.commit(s.a, privateKey)
	s.waitUntil("c to acknowledge", late.hasMatched)
	s.RunFor(500 * time.Millisecond)
	s.c.Machine.LosePower()
	s.RunFor(1500 * time.Millisecond)
	s.deliver(late)
	s.awaitReplacement(s.c)
}

// c has failed unnoticed. Without b, the tile would have only two running voters.
func TestVoterIsNotRemovedUnlessBothOthersAnswer(t *testing.T) {
	s, d, _ := startMovableSet(t)
	s.beginMove(d)
	s.awaitReplacement(s.b)
	s.c.Crash()
	s.RunFor(settleTime)
	s.commit(s.a, privateKey)
	s.awaitVoters(s.a, s.b, d)
}

// The controller replaces c on the last report of a, and the new replica has not heard the declaration.
func TestDeclarationOutlastsAChangeOfPlacement(t *testing.T) {
	s := startWithRepairDelay(t, settleTime)
	committed := s.commit(s.a, privateKey)
	s.c.Crash()
	silence := observe(s.scenario, s.a, nil, func(m *wire.Report) bool { return len(m.Tiles) > 0 && m.Tiles[0].Silent != 0 })
	s.waitUntil("a to report that c is silent", silence.hasMatched)
	s.a.Machine.IsDisabled = true
	s.a.Machine.Wipe()
	s.c.Start()
	rivals := intercept[wire.Query](s.scenario, nil, nil)
	declareLost(s.a, s.Nodes...)
	s.awaitReplacement(s.c)
	s.RunFor(time.Second)
	s.remove(rivals)
	s.waitUntil("the tile to have an owner", func() bool { return isOwner(s.GetOwner(soleTile), soleTile) })
	s.requireLive(s.a, privateKey, committed)
}

// d has received only the header when the controller gives up on it.
func TestAbandonedCopyIsDropped(t *testing.T) {
	s, d, _ := startMovableSet(t)
	s.commit(s.a, privateKey)
	// An epoch that begins with a record is installed only together with that.
	s.c.Crash()
	s.startAll()
	intercept(s.scenario, nil, d, hasData)
	move := s.beginMove(d)
	s.waitUntil("d to begin its copy", func() bool { return len(d.StateMachine().InspectReplicas()) > 0 })
	move.Cancel()
	intercept[wire.AppendAck](s.scenario, d, nil)
	s.awaitReplacement(d)
	s.waitUntil("d to drop its copy", func() bool { return len(d.StateMachine().InspectReplicas()) == 0 })
}

// A delayed append makes c follow a, which has been released and so never campaigns again.
func TestReplicaDoesNotFollowAReleasedOwner(t *testing.T) {
	s, d, e := startMovableSet(t)
	delayed := observe[wire.Append](s.scenario, s.a, s.c)
	committed := s.commit(s.a, privateKey)
	s.startAll()
	s.remove(delayed)
	image := s.c.Machine.TakeImage()
	s.awaitOperation(s.beginMove(d))
	s.isolate(s.a)
	s.awaitVoters(s.c, d)
	s.awaitOperation(s.beginMove(e))
	s.awaitReplacement(s.a)
	s.Network.Heal()
	s.awaitRelease(s.a)
	s.startAll()

	s.c.Machine.RollBack(image)
	d.Crash()
	e.Crash()
	// The minimum epoch would make c reject the append.
	s.withholdState(s.c)
	s.c.Start()
	s.RunFor(time.Second)
	s.deliver(delayed)
	s.requireKept(committed)
}

func TestAllMachinesOfATileCanBeDrained(t *testing.T) {
	for _, disablesBalancing := range []bool{true, false} {
		s := newReplicaSet(t, "abcde", 1, func(config *node.Config) { config.DisableBalancing = disablesBalancing })
		s.startAll()
		committed := s.commit(s.a, privateKey)
		for _, n := range []*sim.Node{s.c, s.b, s.a} {
			s.awaitOperation(s.beginDrain(n))
		}
		for _, n := range []*sim.Node{s.c, s.b, s.a} {
			n.Machine.LosePower()
		}
		s.requireLive(s.a, privateKey, committed)
		s.commit(s.a, privateKey)
	}
}

func TestPresentGenerationCancelsAnInterruptedRemoval(t *testing.T) {
	s, d, _ := startMovableSet(t)
	removal := s.beginApply(makePlacementFile(2, "adcexyz"))
	s.waitUntil("b to be retiring", func() bool { return len(s.State.Retiring) > 0 })
	removal.Cancel()
	s.awaitOperation(s.beginApply(makePlacementFile(1, "abcdexyz")))
	s.awaitOperation(s.beginMove(d))
	s.awaitOperation(s.beginMove(s.b))
}

// makeSharedMachineFile has the machines a, b and c, as far as names has their nodes. Node a2 is on machine a.
func makeSharedMachineFile(generation uint64, names ...string) *topology.File {
	var nodes []topology.NodeSpec
	for _, name := range names {
		nodes = append(nodes, makeNode(name, name[:1]))
	}
	file := makeFile(nodes)
	file.Generation, file.Tiles = generation, file.Tiles[:1]
	file.Tiles[0].Name, file.Tiles[0].PrivateStrips = soleTile, []string{soleTile}
	return file
}

// If c were dropped first, the tile would have two replicas, and could replace neither.
func TestRemovalReplacesReplicasBeforeItDropsOne(t *testing.T) {
	s := newScenario(t, makeSharedMachineFile(1, "a", "a2", "b", "c"), 1, nil)
	s.startAll()
	committed := s.commit(s.GetNode("a"), privateKey)
	s.awaitOperation(s.beginApply(makeSharedMachineFile(2, "a2", "b")))
	s.RunFor(settleTime)
	s.requireConvergence()
	s.requireLive(s.GetNode("a"), privateKey, committed)
}

// c stays retiring, so the tile cannot get the third replica that a move needs.
func TestMoveIsRefusedIfAnInterruptedRemovalLeavesTwoMachines(t *testing.T) {
	s := newScenario(t, makeSharedMachineFile(1, "a", "a2", "b", "c"), 1, nil)
	s.startAll()
	removal := s.beginApply(makeSharedMachineFile(2, "a", "a2", "b"))
	s.waitUntil("c to be retiring", func() bool { return len(s.State.Retiring) > 0 })
	removal.Cancel()
	s.waitUntil("the tile to have two replicas", func() bool { return len(s.ListReplicas(soleTile)) == 2 })
	move := controller.Command{MoveTile: topology.NewTileID(soleTile), ToNode: s.GetNode("a2").ID}
	s.requireRefusal(s.Control(move), "add a third machine")
	s.awaitOperation(s.beginApply(makeSharedMachineFile(1, "a", "a2", "b", "c")))
	s.awaitOperation(s.Control(move))
}

func TestTwoMachinesRefuseToMoveAReplica(t *testing.T) {
	s := newScenario(t, makeSharedMachineFile(1, "a", "a2", "b"), 1, nil)
	s.startAll()
	s.requireRefusal(s.Control(controller.Command{MoveTile: topology.NewTileID(soleTile), ToNode: s.GetNode("a2").ID}), "add a third machine")
	s.requireRefusal(s.beginApply(makeSharedMachineFile(2, "a2", "b")), "add a third machine")
	_, err := s.Apply(s.compile(makeSharedMachineFile(2, "a", "a2", "c")), true)
	s.require(err != nil && strings.Contains(err.Error(), "a generation of their own"), fmt.Sprint("a refusal of the file, but got ", err))
}

// b is the only spare node, and nobody cancels its removal.
func TestInterruptedRemovalDoesNotPreventARepair(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abcd", "first@a"), 1)
	removal := s.beginApply(makeGroupFile(2, "acd", "first@a"))
	s.waitUntil("b to lose its replica", func() bool { return !slices.Contains(s.ListReplicas("first"), s.GetNode("b")) })
	removal.Cancel()
	s.RunFor(settleTime)
	s.GetNode("c").Machine.LosePower()
	s.RunFor(stallTimeout)
	s.require(slices.Contains(s.ListReplicas("first"), s.GetNode("b")), fmt.Sprint("b to replace c, but the replicas are ", s.ListReplicas("first")))
}
