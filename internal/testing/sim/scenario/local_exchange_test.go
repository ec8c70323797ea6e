package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// commitAtF commits a write of the tile f on node c.
func (s line) commitAtF() *promise.Write {
	s.t.Helper()
	request := makeRequest(s.c, borderKey)
	request.Tile = "f"
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	return request.Writes[0]
}

func TestCellWithinOneNodeIsNotShownBeforeItsStripIsOpen(t *testing.T) {
	s := startLineOnOneNode(t)
	s.awaitRead(s.beginRead(s.c, time.Second))
	tile := s.c.Local.TilesByName["c"].ID
	appends := intercept(s.scenario, s.c, nil, hasData, func(m *wire.Append) bool { return m.Tile == tile })
	s.commitAtF()
	s.RunFor(200 * time.Millisecond)
	cells, _ := s.checker.Inspect("c", "border")
	s.require(appends.hasMatched() && cells[borderKey] == "", "c to have appended the cell, and not to show it")
	s.requireConvergence()
}

func TestWatchWithinOneNodeIsUnsettledOnceItsLeasesHaveEnded(t *testing.T) {
	s := startLineOnOneNode(t)
	log := s.beginWatch(s.c, "c")
	for range 2 {
		s.awaitWrite(s.c, s.commitAtF())
	}
	s.waitUntil("an agreed event", func() bool { return log.isLastAgreed && log.cellCount > 0 })
	s.isolate(s.c)
	s.RunFor(2 * time.Second)
	s.require(!log.isLastAgreed, "the deposed owner of both tiles to report no agreement")
	s.requireConvergence()
}
