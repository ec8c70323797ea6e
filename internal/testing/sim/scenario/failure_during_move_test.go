package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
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
	s.remove(appends)
	joins := observe(s.scenario, lost, target, func(request *wire.Append) bool {
		return request.HasHeader && request.Header.GetMember(target.ID).IsVoter && request.Header.GetMember(s.GetNode("a").ID).IsVoter
	})
	s.waitUntil("d to become a voter", joins.hasMatched)
	intercept[wire.AppendAck](s.scenario, target, lost)
	s.RunFor(settleTime / 10)
	lost.Machine.Wipe()
	s.startAndSettle(excluded.Name)
	detail := s.describeWait(target, "depot")
	s.require(strings.Contains(detail, fmt.Sprintf("replica %q", lost.Name)) && !strings.Contains(detail, `replica "a"`) && strings.Contains(detail, "declare-lost"),
		"the advice to start or declare "+lost.Name+", but it is: "+detail)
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
	remaining.Crash()
	s.RunFor(2 * settleTime)
	s.remove(appends)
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
