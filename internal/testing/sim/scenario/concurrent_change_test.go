package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestSecondDepartureWaitsForTheFirst(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	partition := s.cutGossip("d")
	first := s.beginApply(makeOverlapsFile(2, "t1-t2"))
	s.RunFor(time.Second)
	revision := s.State.DepartureRevision
	second := s.beginApply(makeOverlapsFile(2, "t2-t3"))
	s.RunFor(time.Minute)
	s.require(revision != 0 && s.State.DepartureRevision == revision, fmt.Sprintf("the departure of revision %d, but it is that of %d", revision, s.State.DepartureRevision))
	s.requireWait(second, "another 'sheaf topology apply'")
	first.Cancel()
	s.RunFor(7 * time.Second)
	s.writeValue("t3/line/note/k", cell.NewText("v"))
	s.remove(partition)
	s.awaitOperation(second)
}

func TestWaitingRemovalOfNodeDoesNotProlongInterruptedDeparture(t *testing.T) {
	makeFileOfMembers := func(generation uint64, overlaps ...string) *topology.File {
		return addOverlaps(makeGroupFile(generation, "abcd", "t1@a", "t2@b", "t3@c"), "line", overlaps...)
	}
	s := startUnchecked(t, makeFileOfMembers(1, "t1-t2", "t2-t3"), 1)
	s.Control(controller.Command{Drain: "d"})
	s.RunFor(settleTime)
	withoutNode := makeFileOfMembers(2, "t1-t2", "t2-t3")
	withoutNode.Nodes = slices.Delete(withoutNode.Nodes, 2, 3)
	for index := range withoutNode.Nodes {
		withoutNode.Nodes[index].Backups = nil
	}
	nodeRemoval := s.beginApply(withoutNode)
	s.cutGossip("b")
	departure := s.beginApply(makeFileOfMembers(2, "t2-t3"))
	s.RunFor(settleTime)
	s.requireRefusedWrite("t1/line/note/k")
	departure.Cancel()
	s.RunFor(7 * time.Second)
	s.requireWait(nodeRemoval, "being removed")
	s.require(len(s.State.Retiring) == 1, "the node to be retiring still")
	s.writeValue("t1/line/note/k", cell.NewText("v"))
}
