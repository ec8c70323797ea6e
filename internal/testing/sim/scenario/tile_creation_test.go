package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// f has no replica, so no owner reports it as silent.
func TestNewTileWhoseReplicaDiedIsCreated(t *testing.T) {
	for _, downtime := range []time.Duration{0, stallTimeout} {
		s := startUnchecked(t, addOverlaps(makeGroupFile(1, "abc defg xyz", "first@a", "second@b"), "line", "first-second"), 1)
		s.GetNode("f").Machine.LosePower()
		s.RunFor(downtime)
		tiles, overlaps := []string{"first@a", "second@b", "added@d"}, []string{"first-second", "second-added"}
		s.applyFile(addOverlaps(makeGroupFile(2, "abc defg xyz", tiles...), "line", overlaps...))
		s.RunFor(settleTime)
		s.writeValue(addedTilePath, cell.NewText("kept"))
		s.writeValue("first/line/note/k", cell.Deleted)
		s.applyFile(addOverlaps(makeGroupFile(3, "abc deg xyz", tiles...), "line", overlaps...))
		s.RunFor(stallTimeout)
		s.require(s.readKey("first/line/note/k").Cells[0].Register == "", "the strip to purge")
		s.requireShownValue(addedTilePath, "kept")
	}
}

func TestNewTileIsCreatedOnTwoOfThreeMachines(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	s.GetNode("b").Crash()
	s.applyFile(makeGroupFile(2, "abc", "first@a", "added@b"))
	s.writeValue(addedTilePath, cell.NewText("kept"))
	s.GetNode("b").Start()
	s.waitUntil("a third replica", func() bool { return len(s.ListReplicas("added")) == 3 })
}

// All replicas of the first attempt are cut off together, after they have created the log.
func TestAbandonedAttemptNeverServes(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a"), 1)
	abandoned, reports := s.listNodes("def"), intercept[wire.Report](s.scenario, s.GetNode("d"), nil)
	s.applyFile(makeGroupFile(2, "abc def xyz", "first@a", "added@d"))
	s.require(s.countLogHolders("added") == 3, "the first attempt to have a log")
	s.isolate(abandoned...)
	s.remove(reports)
	// Each restart raises the epoch of the abandoned log.
	for _, n := range abandoned {
		n.Crash()
		s.startAndSettle(n.Name)
		s.require(!slices.Contains(abandoned, s.GetOwner("added")) || !s.hasOwner("added"), "the first attempt not to serve")
	}
	s.writeValue(addedTilePath, cell.NewText("kept"))
	s.Network.Heal()
	s.awaitOperation(s.beginTileMove("added", "d"))
	s.RunFor(3 * settleTime)
	s.requireShownValue(addedTilePath, "kept")
	s.require(s.countLogHolders("added") == 3, fmt.Sprint("3 holders of the log, but there are ", s.countLogHolders("added")))
}

// d keeps the log of the first attempt, whose other voters are lost.
func TestReplicaOfBothAttemptsDropsItsFirstLog(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a"), 1)
	reports := intercept[wire.Report](s.scenario, s.GetNode("e"), nil)
	s.applyFile(makeGroupFile(2, "abc def xyz", "first@a", "added@e"))
	s.require(s.countLogHolders("added") == 3, "the first attempt to have a log")
	s.GetNode("e").Crash()
	s.GetNode("f").Crash()
	s.remove(reports)
	s.RunFor(2 * settleTime)
	s.writeValue(addedTilePath, cell.NewText("v"))
}

// a is placed nowhere, and its old disk knows only nodes that have been removed.
func TestControllerFindsASpareNodeThatKnowsNoPeer(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@b"), 1)
	a := s.GetNode("a")
	image := a.Machine.TakeImage()
	s.applyFile(makeGroupFile(2, "abcdef", "first@b"))
	a.Machine.RollBack(image)
	s.RunFor(2 * time.Minute)
	s.applyFile(makeGroupFile(3, "adef", "first@d"))
	s.startAndSettle("a")
	s.require(a.Local.Generation == 3, "a to install generation 3")
}

// e learns of the second attempt while d still owns the log of the first, and sends it that log again.
func TestReplicaTakesNoAppendOfAnAbandonedAttempt(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a"), 1)
	d, e := s.GetNode("d"), s.GetNode("e")
	intercept[wire.Report](s.scenario, d, nil)
	s.applyFile(makeGroupFile(2, "abc def xyz", "first@a", "added@d"))
	s.require(s.countLogHolders("added") == 3, "the first attempt to have a log")
	s.isolate(s.listNodes("def")...)
	s.withholdState(d)
	s.RunFor(time.Minute)
	s.require(!slices.Contains(s.ListReplicas("added"), e), "a second attempt without e")
	s.Network.Heal()
	s.RunFor(5 * settleTime)
	e.Crash()
	s.startAndSettle("e")
	s.require(!slices.Contains(e.StateMachine().InspectReplicas(), s.GetTileID("added")), "e to hold no log of the tile")
}

func TestTileWithTwoReplicasIsNotRedundantOnThreeMachines(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	b := s.GetNode("b")
	b.Crash()
	s.applyFile(makeGroupFile(2, "abc", "first@a", "added@a"))
	s.RunFor(2 * settleTime)
	reports := intercept[wire.Report](s.scenario, b, nil)
	s.startAndSettle("b")
	s.RunFor(5 * settleTime)
	s.require(len(s.ListReplicas("added")) == 2 && !s.takeSurvey(s.GetNode("a")).IsRedundant, "no report of redundancy with two replicas")
	s.remove(reports)
	s.RunFor(5 * settleTime)
	s.require(len(s.ListReplicas("added")) == 3 && s.takeSurvey(s.GetNode("a")).IsRedundant, "redundancy with three replicas")
}

func TestNewTileDoesNotWaitForOneAddedNode(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	addition := s.beginApply(makeGroupFile(2, "abcd", "first@a", "added@d"))
	s.GetNode("d").Crash()
	s.awaitOperation(addition)
	s.RunFor(2 * settleTime)
	s.require(s.hasOwner("added"), "the tile to be served without d")
	s.writeValue(addedTilePath, cell.NewText("kept"))
	s.GetNode("d").Start()
	s.awaitOwner(s.GetNode("d"), "added")
	s.requireShownValue(addedTilePath, "kept")
}

// The second attempt leaves out a, which is cut off and drained, and then loses c.
func TestNewTileIsCreatedOnADrainedMachineIfNoOtherAnswers(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@b"), 1)
	a, c := s.GetNode("a"), s.GetNode("c")
	s.awaitOperation(s.Control(controller.Command{Drain: "a"}))
	s.isolate(a)
	queries := intercept(s.scenario, nil, nil, func(query *wire.Query) bool { return query.Tile != s.GetTileID("first") })
	s.awaitOperation(s.beginApply(makeGroupFile(2, "abc", "first@b", "added@b")))
	s.RunFor(time.Second)
	s.waitUntil("an attempt without a", func() bool { return len(s.ListReplicas("added")) == 2 })
	s.Network.Heal()
	s.RunFor(settleTime)
	c.Machine.Wipe()
	s.remove(queries)
	s.waitUntil("an owner of the added tile", func() bool { return s.hasOwner("added") })
	s.RunFor(settleTime)
	s.require(!isOwner(a, "added"), "the drained node not to own the tile")
	s.writeValue(addedTilePath, cell.NewText("kept"))
	c.Start()
	s.waitUntil("a third replica", func() bool { return len(s.ListReplicas("added")) == 3 })
}

func TestNewTileGetsItsThirdReplicaWhenADrainedMachineReturns(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@b"), 1)
	a := s.GetNode("a")
	s.awaitOperation(s.Control(controller.Command{Drain: "a"}))
	s.isolate(a)
	s.awaitOperation(s.beginApply(makeGroupFile(2, "abc", "first@b", "added@b")))
	s.waitUntil("an owner with two replicas", func() bool { return s.hasOwner("added") && len(s.ListReplicas("added")) == 2 })
	s.RunFor(settleTime)
	s.writeValue(addedTilePath, cell.NewText("kept"))
	s.Network.Heal()
	s.waitUntil("a third replica", func() bool { return len(s.ListReplicas("added")) == 3 })
	s.RunFor(settleTime)
	s.require(!isOwner(a, "added"), "the drained node not to own the tile")
	s.GetNode("b").Machine.LosePower()
	s.waitUntil("a failover to c", func() bool { return isOwner(s.GetNode("c"), "added") })
	s.requireShownValue(addedTilePath, "kept")
}
