package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startNearBorder returns the tiles west and east with an open strip "border", on round trips of 2 ms.
func startNearBorder(t *testing.T, configure func(*node.Config)) uncheckedScenario {
	s := startUncheckedWithConfig(t, addOverlaps(makeGroupFile(1, "abc def", "west@a", "east@d"), "border", "west-east"), 1, configure)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: time.Millisecond}
	for range 50 {
		s.commitTexts(textBatch{"east", "border", 0, 1, 10})
		s.RunFor(20 * time.Millisecond)
	}
	return s
}

// The writes take half of the agreement budget, and five times the gossip budget. A round holds 100 kB, and a burst exceeds that.
func TestBusyOverlapIsAgreedAgainAfterItsBacklogHasExceededARound(t *testing.T) {
	s := startNearBorder(t, func(config *node.Config) {
		config.AgreementBytesPerSecond, config.DefaultBudgets.AgreementBytes = 2_000_000, false
		config.GossipBytesPerSecond, config.DefaultBudgets.GossipBytes = 200_000, false
	})
	s.startOverwriting(textBatch{"east", "border", 0, 10, 1000}, 100_000, 10*time.Millisecond)
	s.commitTexts(textBatch{"east", "border", 100_000, 500, 1000})
	for deadline := s.Now() + 2*time.Second; s.readOverlap("west", "west-east").Status != node.StatusAgreed; {
		s.require(s.Now() < deadline, "an agreed read within 2 s of the burst")
	}
}

// K411. Draining the eight backlogs takes the whole agreement budget for several seconds.
func TestBacklogsOfWatchedOverlapsLeaveAnIdleOverlapAgreed(t *testing.T) {
	const bulkCount, readCount = 8, 40
	file := makeGroupFile(1, "abc def")
	for index := range bulkCount + 1 {
		west, east := fmt.Sprint("west", index), fmt.Sprint("east", index)
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: west, Node: "a"}, topology.TileSpec{Name: east, Node: "d"})
		addOverlaps(file, fmt.Sprint("border", index), west+"-"+east)
	}
	s := startUncheckedWithConfig(t, file, 1, func(config *node.Config) {
		config.AgreementBytesPerSecond, config.DefaultBudgets.AgreementBytes = 500_000, false
		config.GossipBytesPerSecond, config.DefaultBudgets.GossipBytes = 250_000, false
	})
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: time.Millisecond}
	for index := range bulkCount {
		tile := s.GetNode("d").Local.TilesByName[fmt.Sprint("east", index)]
		request := &node.WatchRequest{Tile: tile, Overlaps: tile.Overlaps, Timeout: 100 * time.Millisecond, HeartbeatInterval: 250 * time.Millisecond}
		request.Sink = functionSink(func(node.WatchEvent) {})
		s.GetNode("d").Submit(func(machine *node.Node) { _, _ = machine.StartWatch(request) })
	}
	s.RunFor(time.Second)
	for index := range bulkCount {
		s.commitTexts(textBatch{fmt.Sprint("west", index), fmt.Sprint("border", index), 0, 400, 1000})
	}
	for range readCount {
		start, result := s.Now(), s.readOverlap("west8", "west8-east8")
		s.require(result.Status == node.StatusAgreed && s.Now()-start < 50*time.Millisecond, "the idle overlap to be agreed within 50 ms")
		s.RunFor(50 * time.Millisecond)
	}
}
