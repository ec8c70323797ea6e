package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// t1 leaves its write with t2, and joins again through t3, which the write has not reached.
func TestNeighbourOfRejoiningTileDoesNotAgree(t *testing.T) {
	for _, overlap := range []string{"t1-t3", "t3-t1"} {
		t.Run(overlap, func(t *testing.T) {
			s := startUnchecked(t, makeOverlapsFile(1, "t1-t2", "t2-t3"), 1)
			intercept[wire.Broadcast](s.scenario, nil, nil)
			partition := s.cutGossip("dg")
			s.writeValue("t1/line/note/k", cell.NewText("new"))
			s.applyFile(makeOverlapsFile(2, "t2-t3"))
			s.applyFile(makeOverlapsFile(3, "t2-t3", overlap))
			s.RunFor(settleTime)
			s.require(s.readOverlap("t3", overlap).Status != node.StatusAgreed, "no agreement without the write of t1")
			s.remove(partition)
			s.RunFor(5 * settleTime)
			s.require(s.readOverlap("t3", overlap).Status == node.StatusAgreed, "agreement after the join")
			s.requireShownValue("t3/line/note/k", "new")
		})
	}
}

// t1 purges its delete and leaves, so that only t5 has the watermark. In the second case t2 must relay it.
// In the third, no remaining tile has the floor.
func TestRejoinedTileRejectsValueThatItHasDeleted(t *testing.T) {
	for _, overlaps := range [][]string{{"t2-t5", "t5-t1", "t1-t3"}, {"t5-t2", "t2-t1", "t1-t3"}, {"t5-t1", "t1-t3"}} {
		t.Run(fmt.Sprint(overlaps), func(t *testing.T) {
			s := startWithEarlyPurges(t, makeFiveTileFile(1, "t1-t5", "t5-t2", "t2-t3"))
			s.writeValue("t1/line/note/k", cell.NewText("old"))
			s.RunFor(settleTime)
			intercept[wire.Broadcast](s.scenario, nil, nil)
			partition := s.cutGossip("a")
			s.writeValue("t1/line/note/k", cell.Deleted)
			s.writeValue("t5/line/note/raises_the_target", cell.Deleted)
			s.RunFor(time.Minute)
			s.remove(partition)
			partition, lastPartition := s.cutGossip("d"), s.cutGossip("g")
			s.RunFor(time.Minute)
			s.requireShownValue("t5/line/note/k", "absent")
			s.allowsEarlyPurges = false
			s.applyFile(makeFiveTileFile(2, "t5-t2", "t2-t3"))
			s.RunFor(settleTime)
			s.remove(partition)
			s.RunFor(5 * settleTime)
			// Without the bounds of t3, the tree raises no watermark.
			if file := makeFiveTileFile(3, overlaps...); len(overlaps) == 2 {
				s.applyAbandoningRunningNodes("def", file)
			} else {
				s.applyAbandoning(file)
			}
			getWatermark := s.observeWatermarks(s.GetNode("a"))
			s.RunFor(5 * settleTime)
			s.require(getWatermark() > 1, "t1 to adopt the watermark of t5")
			s.cutGossip("d")
			s.cutGossip("x")
			s.remove(lastPartition)
			s.RunFor(5 * settleTime)
			s.requireShownValue("t1/line/note/k", "absent")
		})
	}
}
