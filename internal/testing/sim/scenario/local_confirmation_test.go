package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// startLineOnOneNode gives the tiles c and f to node c.
func startLineOnOneNode(t *testing.T) line {
	t.Helper()
	file := makeLineFile("m-f")
	file.Tiles[1].Node = "c"
	return startLineFile(t, file, noLogRewrites)
}

// A read that begins as a write at the other tile is acknowledged must not be agreed at the version before that write.
func TestReadWithinOneNodeIncludesTheOtherTilesAcknowledgedWrite(t *testing.T) {
	s := startLineOnOneNode(t)
	beginRead := func(tile string) *promise.Read {
		return s.checker.ReadOverlap(promise.OverlapQuery{Tile: tile, Overlap: "c-f", Timeout: time.Second}, nil)
	}
	for _, tiles := range [][2]string{{"c", "f"}, {"f", "c"}, {"f", "c"}, {"c", "f"}} {
		writer, reader := tiles[0], tiles[1]
		request := makeRequest(s.c, borderKey)
		request.Tile = writer
		var read *promise.Read
		s.checker.SubmitWrite(request, func(*promise.Attempt) { read = beginRead(reader) })
		s.waitUntil("the write to end", func() bool { return read != nil })
		s.requireAgreed(read, request.Writes[0])

		s.RunFor(100 * time.Millisecond)
		first, second := s.awaitRead(beginRead(writer)), s.awaitRead(beginRead(reader))
		s.require(first.Status == node.StatusAgreed && second.Status == node.StatusAgreed, "the unchanged overlap to be agreed on both sides")
		s.require(first.Version == second.Version && first.Version >= read.Version, "both sides to report the latest version")
	}
	s.requireConvergence()
}

// A watch's first event must not be the version before the write.
func TestWatchWithinOneNodeIncludesTheOtherTilesAcknowledgedWrite(t *testing.T) {
	for writer, reader := range map[string]string{"c": "f", "f": "c"} {
		s := startLineOnOneNode(t)
		for _, n := range []*sim.Node{s.c, s.f} {
			s.require(s.awaitRead(s.beginRead(n, time.Second)).Status == node.StatusAgreed, "both sides to know the latest version")
		}
		var log *eventLog
		s.checker.SubmitWrite(makeRequest(s.GetNode(writer), borderKey), func(*promise.Attempt) { log = s.beginWatch(s.c, reader) })
		s.waitUntil("an agreed event", func() bool { return log != nil && log.isLastAgreed })
		s.require(log.cellCount == 1, "the first agreed event to include the write")
		s.requireConvergence()
	}
}
