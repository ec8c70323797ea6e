package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// beginStalledMove places depot on target, which gets no append until the rule is removed. It returns the backup that stays.
func (s uncheckedScenario) beginStalledMove(target *sim.Node) (remaining *sim.Node, appends *rule) {
	s.t.Helper()
	appends, move := intercept[wire.Append](s.scenario, nil, target), s.beginTileMove("depot", target.Name)
	s.waitUntil("a placement on "+target.Name, func() bool { return slices.Contains(s.ListReplicas("depot"), target) })
	move.Cancel()
	return slices.DeleteFunc(s.ListReplicas("depot"), func(n *sim.Node) bool { return n == target || n == s.GetOwner("depot") })[0], appends
}

func TestOutgoingVoterReturnsAfterTwoFailures(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "depot@a"), 1)
	target := s.GetNode("d")
	remaining, _ := s.beginStalledMove(target)
	target.Crash()
	remaining.Crash()
	s.RunFor(stallTimeout)
	replicas := s.ListReplicas("depot")
	s.require(!slices.Contains(replicas, target) && !slices.Contains(replicas, remaining), fmt.Sprint("a repair of both replicas, but they are ", replicas))
}

// moveWithinMachine is a move of depot to d, whose machine has the outgoing voter, after the third replica was excluded.
type moveWithinMachine struct {
	uncheckedScenario
	owner, excluded, target *sim.Node
}

func startMoveWithinMachine(t *testing.T, groups, outgoing string) moveWithinMachine {
	file := makeGroupFile(1, groups, "depot@a")
	file.Nodes[3].Machine, file.Nodes[3].Backups = outgoing, nil
	s := moveWithinMachine{uncheckedScenario: startUnchecked(t, file, 1)}
	s.writeValue(depotPath, cell.NewText("kept"))
	s.target = s.GetNode("d")
	headers := observe(s.scenario, nil, nil, func(request *wire.Append) bool {
		return request.HasHeader && request.Header.GetMember(s.target.ID).IsVoter && request.Header.GetMember(s.GetNode(outgoing).ID).IsVoter
	})
	t.Cleanup(func() { s.require(!headers.hasMatched(), "no header with two voters on one machine") })
	appends := intercept[wire.Append](s.scenario, nil, s.target)
	s.beginTileMove("depot", "d")
	s.waitUntil("a placement on d", func() bool { return slices.Contains(s.ListReplicas("depot"), s.target) })
	s.owner = s.GetOwner("depot")
	s.excluded = slices.DeleteFunc(s.ListReplicas("depot"), func(n *sim.Node) bool { return n == s.target || n == s.owner })[0]
	s.excluded.Crash()
	s.RunFor(time.Second)
	s.remove(appends)
	s.RunFor(2 * settleTime)
	return s
}

func TestMoveWithinAMachineCompletesAfterTheThirdReplicaIsRestored(t *testing.T) {
	for _, outgoing := range []string{"a", "b"} {
		t.Run("restart, from "+outgoing, func(t *testing.T) {
			s := startMoveWithinMachine(t, "abcd", outgoing)
			s.excluded.Start()
			s.awaitOwner(s.target, "depot")
			s.requireShownValue(depotPath, "kept")
		})
		t.Run("repair, from "+outgoing, func(t *testing.T) {
			s := startMoveWithinMachine(t, "abc def xyz", outgoing)
			s.RunFor(stallTimeout)
			s.require(isOwner(s.target, "depot") && s.isRedundancyRestored(s.excluded), fmt.Sprint("the move and the repair, but the replicas are ", s.ListReplicas("depot")))
			s.requireShownValue(depotPath, "kept")
		})
	}
}

// requireDeclarationAdvice requires that depot on n waits for no replica but the named one.
func (s uncheckedScenario) requireDeclarationAdvice(n *sim.Node, name string) {
	s.t.Helper()
	detail := s.describeWait(n, "depot")
	s.require(strings.Contains(detail, fmt.Sprintf("replica %q", name)) && strings.Count(detail, `replica "`) == 1 && strings.Contains(detail, "declare-lost"),
		"the advice to start or declare "+name+", but it is: "+detail)
}

func TestDeclarationReleasesAMoveWithinAMachineAfterASecondFailure(t *testing.T) {
	for _, losesOwner := range []bool{false, true} {
		t.Run(fmt.Sprint("loses owner ", losesOwner), func(t *testing.T) {
			s := startMoveWithinMachine(t, "abc def xyz", "a")
			lost, survivor := s.target.Machine, s.owner
			if losesOwner {
				lost, survivor = s.owner.Machine, s.target
			}
			lost.Wipe()
			s.startAndSettle(s.excluded.Name)
			s.requireDeclarationAdvice(survivor, lost.Name)
			s.declareLost(lost.Name)
			s.RunFor(2 * settleTime)
			s.requireShownValue(depotPath, "kept")
			s.writeValue(depotPath, cell.NewText("next"))
		})
	}
}

// addVoterAsEarlierRelease ends the interception of appends, and lets owner add target to two voters although one of them
// shares its machine, as earlier releases did. owner sees target on a machine of its own until it has sent that header.
func (s *scenario) addVoterAsEarlierRelease(owner, target *sim.Node, appends *rule) {
	s.t.Helper()
	peer := owner.Local.NodesByID[target.ID]
	peer.Machine = "other"
	s.remove(appends)
	joins := observe(s, owner, target, func(request *wire.Append) bool {
		return request.HasHeader && !slices.ContainsFunc(target.Machine.Nodes, func(n *sim.Node) bool { return !request.Header.GetMember(n.ID).IsVoter })
	})
	s.waitUntil(target.Name+" to become a voter", joins.hasMatched)
	peer.Machine = target.Machine.Name
}

// d replaces a on the same machine while one backup is excluded. Adding that backup again without the other
// would let the other elect an old log together with an emptied machine a.
func TestTwoVotersOfOneMachineNameOnlyTheThirdAndAcceptItsDeclaration(t *testing.T) {
	file := makeGroupFile(1, "abc def xyz", "depot@a")
	file.Nodes[3].Machine = "a"
	s := startUnchecked(t, file, 1)
	s.writeValue(depotPath, cell.NewText("kept"))
	target := s.GetNode("d")
	_, appends := s.beginStalledMove(target)
	lost, excluded := s.GetOwner("depot"), s.GetNode("b")
	if lost == excluded {
		excluded = s.GetNode("c")
	}
	// The controller would otherwise replace d, which answers no append yet.
	intercept[wire.Report](s.scenario, lost, nil)
	excluded.Crash()
	s.RunFor(2 * settleTime)
	s.addVoterAsEarlierRelease(lost, target, appends)
	intercept[wire.AppendAck](s.scenario, target, lost)
	s.RunFor(settleTime / 10)
	lost.Machine.Wipe()
	s.startAndSettle(excluded.Name)
	s.requireDeclarationAdvice(target, lost.Name)
	for _, n := range []*sim.Node{s.GetNode("a"), target, excluded} {
		n.Submit(func(machine *node.Node) { machine.DeclareLost(lost.Name) })
	}
	s.RunFor(2 * settleTime)
	s.requireShownValue(depotPath, "kept")
}

// d replaces b on the same machine, and becomes a voter after c has been excluded.
func TestOneMachineDoesNotKeepTwoVoters(t *testing.T) {
	file := makeGroupFile(1, "abc def xyz", "depot@a")
	file.Nodes[3].Machine = "b"
	s := startUnchecked(t, file, 1)
	target := s.GetNode("d")
	remaining, appends := s.beginStalledMove(target)
	reports := intercept[wire.Report](s.scenario, s.GetOwner("depot"), nil)
	remaining.Crash()
	s.RunFor(2 * settleTime)
	s.addVoterAsEarlierRelease(s.GetOwner("depot"), target, appends)
	s.remove(reports)
	s.RunFor(2 * settleTime)
	s.writeValue(depotPath, cell.NewText("kept"))
	target.Machine.Wipe()
	s.startAndSettle(remaining.Name)
	for _, n := range s.listNodes("ac") {
		n.Submit(func(machine *node.Node) { machine.DeclareLost("b") })
	}
	s.RunFor(2 * settleTime)
	s.require(s.hasOwner("depot"), "an owner after the declaration")
	s.requireShownValue(depotPath, "kept")
}

// The moves in each direction hold all copy slots of the node to which the others must be reverted.
func TestSwapWithinAMachineDoesNotBlockRepairs(t *testing.T) {
	const tileCount = 200
	makeSwapFile := func(generation uint64) *topology.File {
		var tiles []string
		for index := range uint64(tileCount) {
			tiles = append(tiles, fmt.Sprintf("t%d@%c", index, "ad"[(index+generation)%2]))
		}
		file := makeGroupFile(generation, "abcd xyz", tiles...)
		file.Nodes[3].Machine, file.Nodes[3].Backups = "a", []string{"b", "c"}
		for index := range file.Tiles {
			file.Tiles[index].Pinned = true
		}
		return file
	}
	s := startUnchecked(t, makeSwapFile(1), 1)
	copies := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		request, isAppend := packet.DecodeMessage().(*wire.Append)
		return isAppend && s.State.Find(request.Tile).Added == packet.To.ID
	}}
	s.rules = append(s.rules, copies)
	s.awaitOperation(s.beginApply(makeSwapFile(2)))
	s.waitUntil("96 copies to each node", func() bool {
		return len(slices.DeleteFunc(s.State.Placements.ToSlice(), func(placement *clusterstate.Placement) bool { return placement.Added == 0 })) == 2*96
	})
	failed := s.GetNode("c")
	failed.Crash()
	s.RunFor(time.Second)
	s.remove(copies)
	s.RunFor(90 * time.Second)
	s.require(s.isRedundancyRestored(failed), "every replica of c to be rebuilt")
}
