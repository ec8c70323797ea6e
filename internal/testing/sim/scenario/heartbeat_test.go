package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// heartbeatCounts is a watch's sink that counts the agreed events of each instant, which share a response.
type heartbeatCounts struct {
	clock  *sim.Clock
	byTime map[time.Duration]int
}

func (h *heartbeatCounts) IsFull() bool { return false }

func (h *heartbeatCounts) End(error) {}

func (h *heartbeatCounts) Deliver(event node.WatchEvent) {
	if event.Status == node.StatusAgreed && !event.IsSnapshot {
		h.byTime[h.clock.Now()]++
	}
}

func TestHeartbeatsWaitForEachOtherButNotForASilentNeighbour(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: time.Millisecond, Max: 2 * time.Millisecond}
	counts := &heartbeatCounts{clock: &s.Clock, byTime: map[time.Duration]int{}}
	tile := s.f.Local.TilesByName["f"]
	s.f.Submit(func(machine *node.Node) {
		_, err := machine.StartWatch(&node.WatchRequest{
			Tile: tile, Overlaps: tile.Overlaps, Timeout: 100 * time.Millisecond, HeartbeatInterval: 250 * time.Millisecond, Sink: counts,
		})
		s.require(err == nil, "the watch to start")
	})
	requireHeartbeats := func(expectedPerResponse int) {
		s.RunFor(time.Second)
		clear(counts.byTime)
		s.RunFor(2 * time.Second)
		s.require(len(counts.byTime) == 8, "one response for each heartbeat interval")
		for _, actual := range counts.byTime {
			s.require(actual == expectedPerResponse, "each response to hold the heartbeat of every overlap whose neighbour answers")
		}
	}
	requireHeartbeats(2)
	// With b1, the third tile loses the quorum that could take it over.
	s.third.Crash()
	s.b1.Crash()
	requireHeartbeats(1)
}

// Each event loop iteration lists one cell, so the snapshot of c-f takes over a second. The checker times the events of f-third.
func TestLargeSnapshotDoesNotDelayHeartbeatsOfAnotherOverlap(t *testing.T) {
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, func(config *node.Config) { config.ScanCellCount = 1 }))
	s.startAll()
	request := &promise.Request{Tile: "f"}
	for index := range 500 {
		request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: "border", Field: "peak", Name: fmt.Sprint(index)}})
	}
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	s.RunFor(settleTime)
	s.Options.BatchLatency = sim.Latency{Min: 3 * time.Millisecond, Max: 3 * time.Millisecond}
	replies, agreedCount := intercept[wire.Exchange](s.scenario, s.c, s.f), s.checker.AgreedCount
	s.checker.StartWatch("f")
	s.waitUntil("an agreed event of f-third", func() bool { return s.checker.AgreedCount > agreedCount })
	s.remove(replies)
	s.RunFor(settleTime)
}

// A probe interval is half a round trip here, so two unanswered probes are normal and must not spread a suspicion.
func TestSuspicionEndsWhenRoundTripNearsTheFailureTimeout(t *testing.T) {
	const maxProbesPerSecond = 40
	s := newReplicaSet(t, "abc", 1, func(config *node.Config) { config.FailureTimeout = 20 * time.Millisecond })
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 4 * time.Millisecond, Max: 10 * time.Millisecond}
	s.startAll()
	s.awaitOperation(s.beginApply(makeGroupFile(2, "abc", "a@a", "b@b")))
	s.RunFor(settleTime)
	probeCount := 0
	s.OnSend = func(_ *sim.Node, datagram wire.Datagram) {
		for _, packet := range (&sim.Packet{Payload: datagram.Payload}).Split() {
			if packet.MessageType() == wire.TypeProbe {
				probeCount++
			}
		}
	}
	for range 300 {
		s.b.Submit(func(machine *node.Node) { machine.SuspectOwner(machine.Topology().GetRouteByName(soleTile)) })
		probeCount = 0
		s.RunFor(time.Second)
		s.require(probeCount <= maxProbesPerSecond, fmt.Sprintf("at most %d probes in a second, but there are %d", maxProbesPerSecond, probeCount))
	}
}
