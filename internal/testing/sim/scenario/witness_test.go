package scenario

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func (s uncheckedScenario) declareLost(machine string) {
	for _, n := range s.Nodes {
		if n.IsRunning() {
			n.Submit(func(stateMachine *node.Node) { stateMachine.DeclareLost(machine) })
		}
	}
}

// stopWithRemovedWitness shrinks three machines to two. Only the controller stores that generation, and then loses its disk, so the other
// machine still counts the removed one among the witnesses of the cluster state.
func stopWithRemovedWitness(t *testing.T) (s uncheckedScenario, wipedName, intactName string) {
	t.Helper()
	file := makeGroupFile(1, "abc", "depot@a")
	s = startUnchecked(t, file, 1)
	s.writeValue(depotPath, cell.NewText("kept"))
	next := makeGroupFile(2, "abc", "depot@a")
	next.Nodes = next.Nodes[:2]
	next.Nodes[0].Backups, next.Nodes[1].Backups = nil, nil
	removal := s.beginApply(next)
	s.waitUntil("generation 2", func() bool { return s.State.Document.Generation == 2 })
	removal.Cancel()
	wiped, intact := s.GetController(), s.GetNode("a")
	if intact == wiped {
		intact = s.GetNode("b")
	}
	s.require(intact.Local.Generation == 1, "generation 1 on "+intact.Name)
	s.cutAllPower()
	wiped.Machine.Wipe()
	return s, wiped.Name, intact.Name
}

func TestDeclarationReplacesARemovedWitness(t *testing.T) {
	s, _, _ := stopWithRemovedWitness(t)
	s.startAndSettle("ab")
	s.requireReleaseByDeclaration("c")
}

func TestReturnOfAWitnessWithdrawsItsDeclaration(t *testing.T) {
	s, wipedName, intactName := stopWithRemovedWitness(t)
	s.startAndSettle(intactName)
	s.declareLost("c")
	s.RunFor(settleTime)
	s.startAndSettle("c")
	s.GetNode("c").Crash()
	s.startAndSettle(wipedName)
	s.requireReleaseByDeclaration("c")
}

// The cluster state is on a, b and e. Of five machines it needs three with their own disks. A move may be known only to a, c and d.
func TestDeclarationDoesNotReplaceAnotherWitness(t *testing.T) {
	file := makeGroupFile(1, "abcde", "depot@e")
	s := startUnchecked(t, file, 1)
	s.writeValue(depotPath, cell.NewText("kept"))
	s.cutAllPower()
	s.GetNode("a").Machine.Wipe()
	s.startAndSettle("abe")
	detail := s.describeCommandRefusal("b")
	s.require(strings.Contains(detail, `["c" "d"]`) && !strings.Contains(detail, "declare-lost"), "only the advice to start c or d, but it was: "+detail)
	s.declareLost("d")
	s.RunFor(10 * time.Second)
	s.require(!s.hasOwner("depot"), "the tile to wait for c")
	detail = s.describeCommandRefusal("b")
	s.require(strings.Contains(detail, `["c"]`) && !strings.Contains(detail, "declare-lost"), "only the advice to start c, but it was: "+detail)
	_, detail = s.GetNode("b").StateMachine().State()
	s.require(strings.Contains(detail, "most machines must confirm"), "the status to show the wait for c, but it was: "+detail)
	s.startAndSettle("c")
	s.RunFor(2 * settleTime)
	s.requireShownValue(depotPath, "kept")
}

// describeCommandRefusal returns the reason that the named node gives for having no controller.
func (s uncheckedScenario) describeCommandRefusal(name string) string {
	s.t.Helper()
	var refusal error
	request := &node.ControlRequest{Done: func(_ controller.Progress, err error) { refusal = err }}
	s.GetNode(name).Submit(func(stateMachine *node.Node) { stateMachine.Control(request) })
	s.waitUntil("a command to be refused", func() bool { return refusal != nil })
	return refusal.Error()
}

func (s uncheckedScenario) requireReleaseByDeclaration(machine string) {
	s.t.Helper()
	s.RunFor(10 * time.Second)
	s.require(!s.hasOwner("depot"), "the tile to wait")
	detail := s.describeCommandRefusal("b")
	s.declareLost(machine)
	s.RunFor(2 * settleTime)
	s.require(s.hasOwner("depot"), "an owner after the declaration")
	s.requireShownValue(depotPath, "kept")
	s.require(strings.Contains(detail, strconv.Quote(machine)) && strings.Contains(detail, "declare-lost"), "the advice to start or declare "+machine+", but it was: "+detail)
}

// K462: b looked wiped, c was wiped and e was new, so the cluster state had too few witnesses although all machines ran.
func TestMachineIsAddedOnlyOnceNoStateVoterLacksADiskID(t *testing.T) {
	s := uncheckedScenario{newScenario(t, makeGroupFile(1, "abcd", "depot@d"), 1, nil)}
	s.Hooks, s.Options.Trace = sim.Hooks{}, nil
	s.StartAll()
	s.waitUntil("the creation of the cluster", func() bool { return s.GetNode("d").StateMachine().ClusterState() != nil })
	s.GetNode("b").Crash()
	addition := s.beginApply(makeGroupFile(2, "abcde", "depot@d"))
	s.GetNode("e").Crash()
	s.awaitOperation(addition)
	s.waitUntil("generation 2", func() bool { return s.GetNode("d").Local.Generation == 2 })
	s.RunFor(100 * time.Millisecond)
	s.cutAllPower()
	s.GetNode("c").Machine.Wipe()
	s.startAndSettle("abcde")
	s.requireRedundancy()
	s.writeValue(depotPath, cell.NewText("kept"))
}
