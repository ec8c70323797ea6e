package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// failAfterRewrite restarts n, without gossip, after a log rewrite has replaced its log so far.
func (s line) failAfterRewrite(n *sim.Node, fail func(*sim.Machine)) {
	s.t.Helper()
	var end uint64
	isOwnLog := func(m *wire.Append) bool { return m.Tile == topology.NewTileID(n.Name) }
	position := observe(s.scenario, n, nil, isOwnLog, func(m *wire.Append) bool {
		end = max(end, m.Offset+uint64(len(m.Data)))
		return true
	})
	s.startAll()
	s.remove(position)
	trimmed := observe(s.scenario, n, nil, isOwnLog, func(m *wire.Append) bool { return m.Start >= end })
	for range 100 {
		if !trimmed.hasMatched() {
			s.commit(n, promise.Key{Strip: n.Name, Field: "note", Name: "filler"})
		}
	}
	s.require(end > 0 && trimmed.hasMatched(), "a log rewrite to replace the earlier records")
	s.startAll()
	intercept[wire.Exchange](s.scenario, nil, n)
	fail(n.Machine)
	s.restart(n)
}

// Without the superseded write, the tile would show nothing and reuse its timestamp.
func TestRewriteKeepsSupersededWrite(t *testing.T) {
	s := startLine(t, "m-f", 1)
	s.c.Machine.SetWallClock(0, true)
	first := s.commit(s.c, lineKey)
	s.awaitWrite(s.f, first)
	s.awaitWrite(s.c, s.commit(s.f, lineKey))
	s.failAfterRewrite(s.c, (*sim.Machine).Wipe)

	s.require(len(listLiveVersions(s.readCell(s.c, lineKey))) == 1, "c to list its write or the one that superseded it")
	last := s.commit(s.c, lineKey)
	s.require(last.Version.Timestamp > first.Version.Timestamp, "a new timestamp under a frozen clock")
	s.requireConvergence()
}

// Only the older of f's two deltas names the write of c, so the last one alone would revive it.
func TestRewriteKeepsContextOfEarlierDeltas(t *testing.T) {
	s := startLine(t, "m-f", 1)
	s.awaitWrite(s.f, s.commit(s.c, lineKey))
	intercept(s.scenario, s.f, nil, hasCells)
	s.commit(s.f, lineKey)
	last := s.commit(s.f, lineKey)
	s.require(len(last.Supersedes) == 1, "the last delta to name only its direct predecessor")
	s.rules = nil
	s.failAfterRewrite(s.f, (*sim.Machine).Wipe)

	entryCount := 0
	for range s.readCell(s.f, lineKey).Entries() {
		entryCount++
	}
	s.require(entryCount == 2, "f to remember that it superseded the write of c")
	s.requireConvergence()
	s.requireLive(s.c, lineKey, last)
}

// Under the max rule a tile may show a concurrent write instead of its own, which it then lists.
func TestOwnWriteThatLosesMergeIsListed(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	key := promise.Key{Strip: "line", Field: "peak", Name: "k"}
	intercept[wire.Exchange](s.scenario, nil, nil)
	lower, higher := s.commit(s.f, key), s.commit(s.c, key)
	s.requireConvergence()
	s.requireLive(s.f, key, lower, higher)
}

func TestPendingWritesGetIncreasingTimestampsUnderFrozenClock(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.c.Machine.SetWallClock(0, true)
	first, second := makeRequest(s.c, lineKey), makeRequest(s.c, lineKey)
	pending := s.checker.SubmitWrite(first, nil)
	s.require(pending.Outcome == promise.OutcomePending, "the first write to be pending")
	s.requireOutcome(s.checker.SubmitWrite(second, nil), promise.OutcomeAcknowledged)
	s.require(second.Writes[0].Version.Timestamp == first.Writes[0].Version.Timestamp+1, "the second timestamp to follow the pending one")
	s.c.Machine.Wipe()
	s.requireConvergence()
	s.requireLive(s.f, lineKey, second.Writes[0])
}

// One message carries cells of the wide strip and of the border, so both go into the replicated log.
func TestRewriteKeepsEveryLearnedCellOfTheLog(t *testing.T) {
	s := startLine(t, "m-c", 1)
	request := &promise.Request{Tile: "f", Writes: []*promise.Write{{Key: lineKey}, {Key: borderKey}}}
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	s.awaitWrite(s.c, request.Writes[1])
	s.failAfterRewrite(s.c, (*sim.Machine).LosePower)
	s.requireLive(s.c, borderKey, request.Writes[1])
}
