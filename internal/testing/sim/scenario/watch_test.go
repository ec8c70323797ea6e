package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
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

const watchTimeout = 100 * time.Millisecond

// requireSteadyAgreement watches the overlap of c and f while both write key 100 times a second.
func (s line) requireSteadyAgreement(watcher string, key promise.Key, latency sim.Latency) {
	s.t.Helper()
	s.Network.Intercept, s.Network.Latency = nil, latency
	write := func(duration time.Duration) {
		for range duration / (10 * time.Millisecond) {
			s.checker.SubmitWrite(makeRequest(s.c, key), nil)
			s.checker.SubmitWrite(makeRequest(s.f, key), nil)
			s.RunFor(10 * time.Millisecond)
		}
	}
	write(time.Second)
	n, gaps := s.GetNode(watcher), &agreementGaps{clock: &s.Clock, lastAt: s.Now()}
	overlaps := []*topology.LocalOverlap{n.Local.TilesByName[watcher].OverlapsByName["c-f"]}
	n.Submit(func(machine *node.Node) {
		_, err := machine.StartWatch(&node.WatchRequest{Tile: overlaps[0].Tile, Overlaps: overlaps, Timeout: watchTimeout, HeartbeatInterval: 250 * time.Millisecond, Sink: gaps})
		s.require(err == nil, "the watch to start")
	})
	write(10 * time.Second)
	s.t.Logf("watcher at %s: %d agreed and %d unsettled events, longest gap %v", watcher, gaps.agreedCount, gaps.others, gaps.longest)
	if gaps.agreedCount < 100 || gaps.others > 0 {
		s.t.Errorf("watcher at %s: expected at least 100 agreed events and no other", watcher)
	}
}

// An overloaded machine stretches the round trip to most of the watch's timeout. The watch must then
// not discard each round in flight by reporting a timeout just before its reply arrives.
func TestWatchKeepsAgreeingWhenTheRoundTripNearsItsTimeout(t *testing.T) {
	for _, key := range []promise.Key{borderKey, lineKey} {
		t.Run(key.Strip, func(t *testing.T) {
			for seed, watcher := range slices.Repeat([]string{"c", "f"}, 3) {
				for _, disablesShortcuts := range []bool{true, false} {
					s := newLine(newScenario(t, makeLineFile("m-f"), uint64(seed), func(config *node.Config) { config.DisableShortcuts = disablesShortcuts }))
					s.startAll()
					s.requireSteadyAgreement(watcher, key, sim.Latency{Min: 20 * time.Millisecond, Max: 45 * time.Millisecond})
				}
			}
		})
	}
}
