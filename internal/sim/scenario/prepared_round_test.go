package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/node"
	"github.com/sarnhold-transit/sheafstore/internal/sim"
	"github.com/sarnhold-transit/sheafstore/internal/sim/promise"
	"github.com/sarnhold-transit/sheafstore/internal/topology"
	"github.com/sarnhold-transit/sheafstore/internal/wire"
)

// changeSink is a watch's sink that counts the agreed events with cells.
type changeSink struct{ changeCount int }

func (*changeSink) IsFull() bool { return false }

func (c *changeSink) Deliver(event node.WatchEvent) {
	if event.Status == node.StatusAgreed && len(event.Cells) > 0 {
		c.changeCount++
	}
}

func TestPushAloneCompletesTheRoundOfAQuietWatchedOverlap(t *testing.T) {
	key := promise.Key{Strip: "border", Field: "note", Name: "k"}
	for _, names := range [][2]string{{"c", "f"}, {"f", "c"}} {
		s := startLine(t, "m-f", noSnapshots)
		writer, watcher, sink := s.GetNode(names[0]), s.GetNode(names[1]), &changeSink{}
		// The reply to this write's push shows that the reads of the start have ended.
		s.commit(writer, key)
		s.RunFor(100 * time.Millisecond)
		probes := observe[wire.Exchange](s.scenario, writer, watcher, func(m *wire.Exchange) bool { return m.RequestsReply && len(m.Cells) == 0 })
		s.commit(writer, key)
		s.require(!probes.hasMatched(), "no probe of an overlap that nobody watches")

		overlaps := []*topology.LocalOverlap{watcher.Local.Tiles[0].OverlapsByName["c-f"]}
		watcher.Submit(func(machine *node.Node) {
			_, err := machine.StartWatch(&node.WatchRequest{Overlaps: overlaps, Timeout: 100 * time.Millisecond, HeartbeatInterval: 250 * time.Millisecond, Sink: sink})
			s.require(err == nil, "the watch to start")
		})
		s.RunFor(time.Second)
		// Just after a heartbeat, the next one is too far away to serve the write.
		heartbeats := observe[wire.Exchange](s.scenario, watcher, writer, func(m *wire.Exchange) bool { return m.IsRound })
		s.waitUntil("a heartbeat", heartbeats.hasMatched)
		s.RunFor(10 * time.Millisecond)

		pushes := observe[wire.Exchange](s.scenario, writer, watcher, func(m *wire.Exchange) bool { return len(m.Cells) > 0 })
		previousCount := sink.changeCount
		s.commit(writer, key)
		s.waitUntil("the push", pushes.hasMatched)
		s.Network.Block([]*sim.Node{watcher}, []*sim.Node{writer})
		s.RunFor(10 * time.Millisecond)
		s.require(sink.changeCount == previousCount+1, "an agreed event with no message from the watcher after the push")
		s.requireConvergence()
	}
}
