package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The drain begins after the tile has returned to a, and before the controller has a report of that.
func TestDrainDoesNotCompleteOnEarlierReports(t *testing.T) {
	for seed := range uint64(5) {
		s := startUnchecked(t, makeGroupFile(1, "abc xyz", "depot@a"), seed)
		preferred := s.GetNode("a")
		preferred.Leave(preferred.Start)
		s.waitUntil("a handover", func() bool { return s.GetOwner("depot") != preferred })
		s.waitUntil("the tile to return", func() bool { return isOwner(preferred, "depot") })
		s.awaitOperation(s.Control(controller.Command{Drain: "a"}))
		s.require(!isOwner(preferred, "depot"), fmt.Sprint("the drained machine to own no tile with seed ", seed))
	}
}

func TestDrainOutlastsTheReplacementOfTheMachinesOnlyNode(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abcd", "depot@a"), 1)
	s.awaitOperation(s.Control(controller.Command{Drain: "d"}))
	file := makeGroupFile(2, "abce", "depot@a")
	file.Nodes[3].Machine = "d"
	s.applyFile(file)
	s.require(len(s.State.Drained) == 1, "the machine to stay drained")
	s.applyFile(makeGroupFile(3, "abc", "depot@a"))
	s.require(len(s.State.Drained) == 0, "the drain to end with its machine")
}

func TestDrainedMachineReplacesADeadOneIfNoOtherCan(t *testing.T) {
	for name, replaceMachine := range map[string]func(uncheckedScenario){
		"repair":  func(s uncheckedScenario) { s.RunFor(2 * time.Minute) },
		"removal": func(s uncheckedScenario) { s.applyFile(makeGroupFile(2, "bcd", "depot@b")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeGroupFile(1, "abcd", "depot@a"), 1)
			s.awaitOperation(s.Control(controller.Command{Drain: "d"}))
			s.GetNode("a").Crash()
			replaceMachine(s)
			s.require(!isOwner(s.GetNode("d"), "depot"), "the drained machine to own no tile")
			s.GetNode("b").Crash()
			s.RunFor(settleTime)
			s.writeValue(depotPath, cell.NewText("written"))
		})
	}
}

// The machine fails just before the command, so that the owners still report its replicas as ready.
func TestDrainDoesNotCountOnAMachineThatHasJustFailed(t *testing.T) {
	for _, machines := range []string{"abc", "abc xyz"} {
		for _, pair := range []string{"ab", "ac", "ba", "bc", "ca", "cb"} {
			failed, drained := pair[:1], pair[1:]
			s := startUnchecked(t, makeGroupFile(1, machines, "depot@a"), 1)
			s.GetNode(failed).Crash()
			drain := s.Control(controller.Command{Drain: drained})
			s.RunFor(5 * time.Second)
			if drain.IsDone {
				t.Errorf("with the machines %q, the drain of %s has ended, expected it to wait for %s", machines, drained, failed)
			}
			s.GetNode(failed).Start()
			s.awaitOperation(drain)
		}
	}
}
