package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// heartbeatLog describes the events of many watches.
type heartbeatLog struct {
	scenario *scenario
	// countsByTime holds the number of events at each instant.
	countsByTime   map[time.Duration]int
	longestGap     time.Duration
	unsettledCount int
}

type heartbeatSink struct {
	log         *heartbeatLog
	deliveredAt time.Duration
}

func (*heartbeatSink) IsFull() bool { return false }
func (*heartbeatSink) End(error)    {}

func (h *heartbeatSink) Deliver(event node.WatchEvent) {
	log, now := h.log, h.log.scenario.Now()
	log.countsByTime[now]++
	if h.deliveredAt != 0 {
		log.longestGap = max(log.longestGap, now-h.deliveredAt)
	}
	h.deliveredAt = now
	if event.Status != node.StatusAgreed {
		log.unsettledCount++
	}
}

func TestBusyNodeSendsItsHeartbeatsTogether(t *testing.T) {
	const interval, watchCount = 250 * time.Millisecond, 2000
	s := startLineOnOneNode(t)
	log, tile := &heartbeatLog{scenario: s.scenario, countsByTime: map[time.Duration]int{}}, s.c.Local.TilesByName["c"]
	s.c.Submit(func(machine *node.Node) {
		for range watchCount {
			request := &node.WatchRequest{Tile: tile, Overlaps: tile.Overlaps[:1], Timeout: watchTimeout, HeartbeatInterval: interval}
			request.Sink = &heartbeatSink{log: log}
			_, err := machine.StartWatch(request)
			s.require(err == nil, "the watch to start")
		}
	})
	for _, step := range []struct {
		busyShare  float64
		duration   time.Duration
		phaseCount int
	}{{0, time.Second, 4}, {1, time.Second, 1}, {0, time.Second, 1}, {0, 10 * time.Second, 4}} {
		s.c.Submit(func(machine *node.Node) { machine.SetPressure(step.busyShare) })
		s.RunFor(step.duration)
		clear(log.countsByTime)
		s.RunFor(interval)
		s.require(len(log.countsByTime) == step.phaseCount, fmt.Sprintf("%d instants with heartbeats %v after a busy share of %v, but they are %v",
			step.phaseCount, step.duration, step.busyShare, log.countsByTime))
	}
	s.require(log.longestGap <= interval*11/10 && log.unsettledCount == 0,
		fmt.Sprintf("an agreed event in each interval, but the longest gap is %v and %d are unsettled", log.longestGap, log.unsettledCount))
}
