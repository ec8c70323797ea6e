package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// startDefaultWatch watches the overlap c-f at c with the API's defaults. It returns when c has just sent a renewal.
func (s line) startDefaultWatch() *eventLog {
	s.t.Helper()
	log, tile := &eventLog{node: s.c, clock: &s.Clock, timeout: 100 * time.Millisecond}, s.c.Local.TilesByName["c"]
	s.c.Submit(func(machine *node.Node) {
		_, err := machine.StartWatch(&node.WatchRequest{
			Tile: tile, Overlaps: []*topology.LocalOverlap{tile.OverlapsByName["c-f"]}, Timeout: log.timeout,
			HeartbeatInterval: agreement.MaxCheckInterval, Sink: log,
		})
		s.require(err == nil, "the watch to start")
	})
	s.RunFor(time.Second)
	renewals := observe[wire.Renewal](s.scenario, s.c, s.f)
	s.waitUntil("a renewal", renewals.hasMatched)
	s.remove(renewals)
	log.cellCount = 0
	return log
}

// The renewal times out in the step in which c gets a push that is too old for an event.
func TestCellsOfAnUnsettledEventAreAgreedBeforeTheNextHeartbeat(t *testing.T) {
	s := startLineWithReaderAtF(t)
	log := s.startDefaultWatch()
	replies := intercept[wire.RenewalReply](s.scenario, s.f, s.c)
	pushes := intercept[wire.Exchange](s.scenario, s.f, s.c)
	s.c.Pause()
	s.commit(s.f, borderKey)
	s.RunFor(105 * time.Millisecond)
	s.Network.Deliver(pushes.packets[0])
	s.RunFor(time.Millisecond)
	s.c.Resume()
	s.remove(pushes)
	isUnsettled := func() bool { return log.cellCount == 1 && !log.isLastAgreed }
	s.require(s.RunUntil(time.Millisecond, isUnsettled), "an unsettled event with the write")
	s.require(s.RunUntil(10*time.Millisecond, func() bool { return log.isLastAgreed }), "an agreed event within 10 ms")
	s.remove(replies)
	s.requireConvergence()
}

// The second write is accepted before the first has committed, or after it.
func TestTwoCloseWritesToARemoteWatcherNeedNoRound(t *testing.T) {
	for _, interval := range []time.Duration{remoteRoundTrip * 3 / 4, remoteRoundTrip * 5 / 4} {
		t.Run(interval.String(), func(t *testing.T) {
			s := startRemoteLine(t)
			log := s.startDefaultWatch()
			s.RunFor(100 * time.Millisecond)
			rounds := observe(s.scenario, s.c, s.f, func(m *wire.Exchange) bool { return m.IsRound })
			s.checker.SubmitWrite(makeRequest(s.f, borderKey), nil)
			s.RunFor(interval)
			s.commit(s.f, borderKey)
			s.require(s.RunUntil(remoteRoundTrip*9/10, func() bool { return log.cellCount == 2 }), "the second event within a round trip of its commit")
			s.require(log.isLastAgreed && !rounds.hasMatched(), fmt.Sprintf("agreed events without a round, but there are %d", len(rounds.packets)))
			s.requireConvergence()
		})
	}
}

// The write commits after f has answered the renewal, and before c could report that as a heartbeat.
func TestHeartbeatDoesNotVoidThePushOfAPendingWrite(t *testing.T) {
	s := startRemoteLine(t)
	log := s.startDefaultWatch()
	s.commit(s.f, borderKey)
	s.require(s.RunUntil(remoteRoundTrip*3/4, func() bool { return log.cellCount == 1 }), "the event half a round trip after the commit")
	s.require(log.isLastAgreed, "an agreed event")
	s.requireConvergence()
}
