package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// startWithOneFounder returns a cluster in which only t1 is a member of the strip, and holds a value.
func startWithOneFounder(t *testing.T) uncheckedScenario {
	t.Helper()
	file := makeOverlapsFile(1)
	file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "line")
	s := startUnchecked(t, file, 1)
	s.writeValue("t1/line/note/k", cell.NewText("old"))
	return s
}

func (s uncheckedScenario) requireLacksCells(expected bool, tiles ...string) {
	s.t.Helper()
	for _, tile := range tiles {
		owner := s.GetOwner(tile)
		actual := owner.StateMachine().InspectTiles().InspectLacksCells(resolveKey(owner, tile+"/line/note/k").Strip)
		s.require(actual == expected, fmt.Sprintf("InspectLacksCells of %s to be %v", tile, expected))
	}
}

func TestJoinWaitsForRemainingCellsAfterFounderIsAbandoned(t *testing.T) {
	s := startWithOneFounder(t)
	s.writeValue("t1/line/note/raises_the_watermark", cell.Deleted)
	s.RunFor(time.Minute)
	partition := s.cutGossip("dg")
	s.applyFile(makeOverlapsFile(2, "t1-t2", "t2-t3", "t3-t4"))
	s.RunFor(settleTime)
	s.isolate(s.listNodes("abc")...)
	s.applyAbandoning(makeOverlapsFile(3, "t2-t3", "t3-t4"))
	s.requireLacksCells(true, "t3", "t4")
	s.requireRefusedWrite("t4/line/note/new")
	s.remove(partition)
	s.RunFor(5 * settleTime)
	s.requireLacksCells(false, "t3", "t4")
	s.requireShownValue("t4/line/note/k", "old")
}

func TestJoinEndsIfEveryMemberWithCellsIsAbandoned(t *testing.T) {
	for _, overlaps := range [][]string{{}, {"t3-t4"}, {"t2-t3", "t3-t4"}, {"t2-t3", "t3-t4", "t2-t4"}} {
		t.Run(fmt.Sprint(overlaps), func(t *testing.T) {
			s := startWithOneFounder(t)
			s.cutGossip("a")
			s.applyFile(makeOverlapsFile(2, "t1-t2", "t2-t3", "t3-t4"))
			file := makeOverlapsFile(3, overlaps...)
			if len(overlaps) == 0 {
				file.Tiles[3].PrivateStrips = append(file.Tiles[3].PrivateStrips, "line")
			}
			s.applyAbandoningRunningNodes("abc", file)
			for _, member := range s.compile(file).GetStrip("line").Members {
				s.requireLacksCells(false, member.Name)
				s.writeValue(member.Name+"/line/note/new", cell.NewText("new"))
			}
		})
	}
}
