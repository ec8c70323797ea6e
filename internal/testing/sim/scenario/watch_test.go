package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// agreementGaps is a watch's sink that measures the longest time without an agreed event.
type agreementGaps struct {
	clock               *sim.Clock
	lastAt, longest     time.Duration
	agreedCount, others int
}

func (g *agreementGaps) IsFull() bool { return false }

func (g *agreementGaps) End(error) { g.others++ }

func (g *agreementGaps) Deliver(event node.WatchEvent) {
	if event.Status != node.StatusAgreed {
		g.others++
		return
	}
	g.agreedCount++
	g.longest, g.lastAt = max(g.longest, g.clock.Now()-g.lastAt), g.clock.Now()
}

// An overloaded machine stretches the round trip to most of the watch's timeout. The watch must then
// not discard each round in flight by reporting a timeout just before its reply arrives.
func TestWatchKeepsAgreeingWhenTheRoundTripNearsItsTimeout(t *testing.T) {
	const timeout = 100 * time.Millisecond
	for seed, watcher := range slices.Repeat([]string{"c", "f"}, 3) {
		// At this round trip the default lease lapses now and then, which rightly gives an unsettled event.
		s := newLine(newScenario(t, makeLineFile("m-f"), uint64(seed), func(config *node.Config) {
			config.DisableShortcuts, config.FailureTimeout = true, 3*timeout
		}))
		s.startAll()
		s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 20 * time.Millisecond, Max: 45 * time.Millisecond}
		write := func(duration time.Duration) {
			for range duration / (10 * time.Millisecond) {
				s.checker.SubmitWrite(makeRequest(s.c, borderKey), nil)
				s.checker.SubmitWrite(makeRequest(s.f, borderKey), nil)
				s.RunFor(10 * time.Millisecond)
			}
		}
		write(time.Second)
		n, gaps := s.GetNode(watcher), &agreementGaps{clock: &s.Clock, lastAt: s.Now()}
		overlaps := []*topology.LocalOverlap{n.Local.TilesByName[watcher].OverlapsByName["c-f"]}
		n.Submit(func(machine *node.Node) {
			_, err := machine.StartWatch(&node.WatchRequest{Tile: overlaps[0].Tile, Overlaps: overlaps, Timeout: timeout, HeartbeatInterval: 250 * time.Millisecond, Sink: gaps})
			s.require(err == nil, "the watch to start")
		})
		write(10 * time.Second)
		t.Logf("watcher at %s: %d agreed and %d unsettled events, longest gap %v", watcher, gaps.agreedCount, gaps.others, gaps.longest)
		if gaps.agreedCount < 100 || gaps.others > 0 {
			t.Errorf("watcher at %s: expected at least 100 agreed events and no other", watcher)
		}
	}
}
