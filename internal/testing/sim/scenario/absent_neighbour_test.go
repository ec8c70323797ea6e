package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// One of the two absent tiles is the parent of the joining tile in the spanning tree.
func TestTileJoinsAStripThroughAnyNeighbour(t *testing.T) {
	for present, absentNodes := range map[string]string{"first": "def", "second": "abc"} {
		t.Run(present, func(t *testing.T) {
			groups, tiles := "abc def ghi xyz", []string{"first@a", "second@d", "added@g"}
			s := startUnchecked(t, addOverlaps(makeGroupFile(1, groups, tiles...), "line", "first-second"), 1)
			s.writeValue("first/line/note/k", cell.NewText("kept"))
			s.RunFor(settleTime)
			s.isolate(s.listNodes(absentNodes)...)
			s.RunFor(settleTime)
			s.beginApply(addOverlaps(makeGroupFile(2, groups, tiles...), "line", "first-second", "first-added", "second-added"))
			s.RunFor(3 * settleTime)
			result := s.readOverlap("added", present+"-added")
			s.require(result.Status == node.StatusAgreed && len(result.Cells) == 1, "the healthy overlap to be agreed with the strip's cell")
			s.writeValue("added/line/note/other", cell.NewText("written"))
		})
	}
}

func TestPurgesThatWaitForANeighbourDelayNoOtherStrip(t *testing.T) {
	const keyCount = 300
	s := startUnchecked(t, addOverlaps(makeGroupFile(1, "abc def xyz", "west@a", "east@d"), "border", "west-east"), 1)
	for index := range keyCount {
		s.writeValue(fmt.Sprint("west/border/note/", index), cell.Deleted)
	}
	s.RunFor(time.Second)
	west := s.GetNode("a")
	// The first purge shows that west has its watermark. No purge is acknowledged.
	first := resolveKey(west, "west/border/note/0")
	s.require(s.RunUntil(time.Minute, func() bool { return west.StateMachine().InspectTiles().InspectCell(first).IsEmpty() }), "a purge")
	s.isolate(s.listNodes("def")...)
	intercept[wire.Exchange](s.scenario, nil, west)
	s.RunFor(10 * time.Second)
	s.writeValue("west/west/note/k", cell.Deleted)
	s.RunFor(45 * time.Second)
	s.require(s.readKey("west/west/note/k").Cells[0].Register == "", "the key of the private strip to be purged")
}

func TestFailoverDoesNotWaitForANeighbourThatFailedEarlier(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.openLineAtF(s.third)
	written := s.commit(s.third, lineKey)
	s.RunFor(settleTime)
	intercept[wire.Exchange](s.scenario, s.third, nil)
	s.RunFor(1200 * time.Millisecond)
	s.f.Crash()
	s.electFor("f", s.b1)
	s.requireAgreed(s.beginRead(s.c, time.Second), written)
	s.requireConvergence()
}

func TestFailoverDoesNotWaitForANeighbourWithoutShortReadTimeouts(t *testing.T) {
	for _, wasOpen := range []bool{false, true} {
		t.Run(fmt.Sprint("wasOpen=", wasOpen), func(t *testing.T) {
			s := startLine(t, "m-f", noLogRewrites)
			if wasOpen {
				s.openLineAtF(s.third)
			}
			s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 15 * time.Millisecond}
			var written *promise.Write
			for end := s.Now() + 35*time.Second; s.Now() < end; {
				written = s.commit(s.third, lineKey)
				s.requireAgreed(s.checker.ReadOverlap(promise.OverlapQuery{Tile: "f", Overlap: "f-third", Timeout: time.Second}, nil), written)
			}
			s.resumeRules()
			intercept[wire.Exchange](s.scenario, s.third, nil)
			s.f.Crash()
			s.electFor("f", s.b1)
			s.requireAgreed(s.beginRead(s.c, time.Second), written)
			s.requireConvergence()
		})
	}
}

func TestShortReadTimeoutOfTheNeighbourOpensAWideStrip(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	// The start reads every tile with a short timeout.
	s.RunFor(settleTime)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 15 * time.Millisecond}
	for range 20 {
		s.beginRead(s.c, 100*time.Millisecond)
		s.awaitWrite(s.f, s.commit(s.c, lineKey))
	}
	s.RunFor(200 * time.Millisecond)
	written := s.commit(s.c, lineKey)
	committedAt := s.Now()
	s.awaitWrite(s.f, written)
	s.require(s.Now()-committedAt < 45*time.Millisecond, "f to show the cell sooner than its transfer and commit allow")
}
