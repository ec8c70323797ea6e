package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// A node that owns both tiles confirms an unchanged overlap without an exchange. A read that begins as
// a write at the other tile is acknowledged must not be confirmed at the version before that write.
func TestReadWithinOneNodeIncludesTheOtherTilesAcknowledgedWrite(t *testing.T) {
	file := makeLineFile("m-f")
	file.Tiles[1].Node = "c"
	s := startLineFile(t, file, noSnapshots)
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
