package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// reasonSink is a watch's sink that records the reason of each event.
type reasonSink struct{ reasons []agreement.Reason }

func (r *reasonSink) IsFull() bool                  { return false }
func (r *reasonSink) End(error)                     {}
func (r *reasonSink) Deliver(event node.WatchEvent) { r.reasons = append(r.reasons, event.Reason) }

// watchReasons watches tile c at node c.
func (s line) watchReasons() *reasonSink {
	sink, tile := &reasonSink{}, s.c.Local.TilesByName["c"]
	s.c.Submit(func(machine *node.Node) {
		_, err := machine.StartWatch(&node.WatchRequest{Tile: tile, Overlaps: tile.Overlaps, Timeout: watchTimeout, HeartbeatInterval: 250 * time.Millisecond, Sink: sink})
		s.require(err == nil, "the watch to start")
	})
	return sink
}

// requireSteadyReason requires that, after 1.5 s, all events have the expected reason.
func (s line) requireSteadyReason(sink *reasonSink, expected agreement.Reason) {
	s.t.Helper()
	s.RunFor(1500 * time.Millisecond)
	sink.reasons = nil
	s.RunFor(settleTime)
	actual := slices.Compact(sink.reasons)
	s.require(slices.Equal(actual, []agreement.Reason{expected}), fmt.Sprintf("only reason %d, but the reasons are %v", expected, actual))
}

// Clients and forwarding nodes leave an owner on ReasonOwnerUnconfirmed, and on no reason that names the neighbour.
func TestWatchAtIsolatedOwnerReportsOwnerUnconfirmed(t *testing.T) {
	for _, losesNeighbourFirst := range []bool{false, true} {
		s := newLine(newScenario(t, makeLineFile("m-f"), 1, nil))
		s.startAll()
		sink := s.watchReasons()
		s.requireSteadyReason(sink, agreement.ReasonNone)
		if losesNeighbourFirst {
			s.Network.Block([]*sim.Node{s.c, s.f}, []*sim.Node{s.c, s.f})
			s.requireSteadyReason(sink, agreement.ReasonNeighbourUnreachable)
		}
		s.Network.Isolate(s.c)
		s.requireSteadyReason(sink, agreement.ReasonOwnerUnconfirmed)
	}
}

func TestWatchReportsNeighbourAgainWhenBackupsReturn(t *testing.T) {
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, nil))
	s.startAll()
	sink := s.watchReasons()
	s.Network.Block([]*sim.Node{s.c, s.f}, []*sim.Node{s.c, s.f})
	s.b1.Pause()
	s.b2.Pause()
	s.requireSteadyReason(sink, agreement.ReasonOwnerUnconfirmed)
	s.b1.Resume()
	s.b2.Resume()
	s.requireSteadyReason(sink, agreement.ReasonNeighbourUnreachable)
}
