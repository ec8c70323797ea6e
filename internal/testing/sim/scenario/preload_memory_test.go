package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// depotBytes is the size of the values of the large depot.
const depotBytes = 4_000_000

// startWithLargeDepot leaves each node of small with memory for a log of the depot, but not for its cells.
func startWithLargeDepot(t *testing.T, file *topology.File, small string) uncheckedScenario {
	s := startWithMemory(t, file)
	for key := 0; key < 200; key += 10 {
		s.commitTexts(textBatch{"depot", "depot", key, 10, depotBytes / 200})
	}
	s.RunFor(stepTimeout)
	s.leaveNoMemoryForDepot(small)
	return s
}

func (s uncheckedScenario) leaveNoMemoryForDepot(letters string) {
	for _, n := range s.listNodes(letters) {
		n.SetFreeMemory(depotBytes * 2 / 3)
	}
	s.RunFor(settleTime)
}

// requireFreeMemoryFor requires that no node is exhausted at any time in duration.
func (s uncheckedScenario) requireFreeMemoryFor(duration time.Duration) {
	s.t.Helper()
	s.PollUntil(duration, 10*time.Millisecond, func() bool {
		for _, n := range s.Nodes {
			if n.IsRunning() {
				summary := n.StateMachine().Summarize()
				s.require(!summary.IsMemoryExhausted(), n.Name+" to keep some free memory")
			}
		}
		return false
	})
}

func TestTileReturnsOnlyOnceItsCellsFit(t *testing.T) {
	for name, isRestarted := range map[string]bool{"after a drain": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			s := startWithLargeDepot(t, makeGroupFile(1, "abc", "depot@a"), "")
			s.awaitOperation(s.Control(controller.Command{Drain: "a"}))
			s.RunFor(settleTime)
			s.leaveNoMemoryForDepot("a")
			if isRestarted {
				s.GetNode("a").Stop()
				s.GetNode("a").Start()
			}
			s.Control(controller.Command{Undrain: "a"})
			s.requireFreeMemoryFor(70 * time.Second)
			s.require(!isOwner(s.GetNode("a"), "depot"), "the tile to stay away")
			s.GetNode("a").SetMemoryLimit(ampleMemoryBytes)
			s.RunFor(3 * time.Second)
			s.require(isOwner(s.GetNode("a"), "depot"), "the tile to return without a backoff")
		})
	}
}

func TestTileGoesToTheBackupWhereItsCellsFit(t *testing.T) {
	for name, vacateOwner := range map[string]func(uncheckedScenario){
		"drain":    func(s uncheckedScenario) { s.Control(controller.Command{Drain: "a"}) },
		"shutdown": func(s uncheckedScenario) { s.GetNode("a").Leave(func() {}) },
		"crash":    func(s uncheckedScenario) { s.GetNode("a").Crash() },
		"removal":  func(s uncheckedScenario) { s.beginApply(makeGroupFile(2, "bcxyz", "depot@x")) },
	} {
		for small, large := range map[string]string{"b": "c", "c": "b"} {
			t.Run(name+", "+small, func(t *testing.T) {
				s := startWithLargeDepot(t, makeGroupFile(1, "abc xyz", "depot@a"), small)
				vacateOwner(s)
				s.requireFreeMemoryFor(stepTimeout)
				s.require(isOwner(s.GetNode(large), "depot"), large+" to own the tile")
			})
		}
	}
}

func TestFailoverIsNoSlowerIfABackupOrBothLackMemory(t *testing.T) {
	measureOutage := func(small string) time.Duration {
		s := startWithLargeDepot(t, makeGroupFile(1, "abc", "depot@a"), small)
		start := s.Now()
		s.GetNode("a").Crash()
		s.waitUntil("a new owner", func() bool { return isOwner(s.GetNode("b"), "depot") || isOwner(s.GetNode("c"), "depot") })
		return s.Now() - start
	}
	// A wait for another candidate's turn would add a whole failure timeout.
	maxOutage := measureOutage("") + 75*time.Millisecond
	for _, small := range []string{"b", "c", "bc"} {
		if outage := measureOutage(small); outage > maxOutage {
			t.Errorf("the outage is %v if %q lack memory, expected at most %v", outage, small, maxOutage)
		}
	}
}

func TestRemovalAddsAReplicaWithMemoryIfNoBackupHasAny(t *testing.T) {
	s := startWithLargeDepot(t, makeGroupFile(1, "abc xyz", "depot@a"), "bc")
	removal := s.beginApply(makeGroupFile(2, "bcxyz", "depot@x"))
	s.requireFreeMemoryFor(3 * stepTimeout)
	s.awaitOperation(removal)
	s.writeValue("depot/depot/note/new", cell.NewText("written"))
}

func TestMoveWaitsUntilTheCellsFit(t *testing.T) {
	for _, target := range []string{"b", "x"} {
		s := startWithLargeDepot(t, makeGroupFile(1, "abc xyz", "depot@a"), target)
		move := s.beginTileMove("depot", target)
		s.requireFreeMemoryFor(stepTimeout)
		s.requireWait(move, "memory limit")
		s.GetNode(target).SetMemoryLimit(ampleMemoryBytes)
		s.RunFor(stepTimeout)
		s.awaitOperation(move)
	}
}

func TestDefinitionIsInstalledWithinTheMemoryLimit(t *testing.T) {
	for small, expected := range map[string]struct{ isPreloaded, isMoved bool }{"": {true, false}, "a": {true, true}, "abc": {false, false}} {
		s := startWithLargeDepot(t, makeGroupFile(1, "abc", "depot@a"), small)
		s.writeValue("depot/depot/note/last", cell.NewText("kept"))
		owner, file := s.GetNode("a"), makeGroupFile(2, "abc", "depot@a")
		file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "yard")
		s.beginApply(file)
		s.waitUntil("a to install the generation", func() bool { return owner.Local.Generation == 2 })
		// The preload takes over 300 ms.
		s.requireFreeMemoryFor(100 * time.Millisecond)
		isInstalled := owner.Local.TilesByName["depot"].StripsByName["yard"] != nil
		s.require(isInstalled != expected.isPreloaded, fmt.Sprintf("a preload exactly if some replica has memory, with %q small", small))
		s.requireFreeMemoryFor(time.Second)
		s.require(isOwner(owner, "depot") != expected.isMoved, fmt.Sprintf("a handover exactly if only the owner lacks memory, with %q small", small))
		s.requireFreeMemoryFor(stepTimeout)
		s.require(isOwner(owner, "depot"), "the tile to end at its node")
		s.requireShownValue("depot/depot/note/last", "kept")
	}
}

func TestStatusSaysWhenTheSurvivorsCouldNotHoldATile(t *testing.T) {
	file := makeGroupFile(1, "abc", "depot@a")
	for index := range file.Nodes {
		file.Nodes[index].Site = "site-" + file.Nodes[index].Name
	}
	s := startWithLargeDepot(t, file, "b")
	s.RunFor(stepTimeout)
	s.require(!s.hasActivity("survivors"), "no warning while one backup has memory")
	s.leaveNoMemoryForDepot("c")
	s.RunFor(stepTimeout)
	s.requireActivity(`if site "site-a" fails, the survivors lack the memory for 5 MiB`)
	s.requireActivity(`if machine "a" fails`)
}
