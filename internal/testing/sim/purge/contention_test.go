package purge

import (
	"flag"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

var contendingTileCount = flag.Int("tile-count", 200, "the number of tiles that write one key at once")

func TestAllTilesWriteOneKeyAtOnce(t *testing.T) {
	// Without a collector, each tile would get a message and send an acknowledgement for each other tile.
	const maxPacketsPerTile = 250
	for name, configure := range map[string]func(l line){
		"healthy": func(line) {},
		"loss":    func(l line) { l.Network.LossProbability = 0.02 },
		"collector is cut off": func(l line) {
			l.Network.Intercept = func(packet *sim.Packet) bool {
				for _, part := range packet.Split() {
					if message, ok := part.DecodeMessage().(*wire.Broadcast); ok && message.Kind == wire.BroadcastReport && message.HopCount == 0 {
						return true
					}
				}
				return false
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tileCount := *contendingTileCount
			l := startLine(t, tileCount, tileCount)
			configure(l)
			sumNodes := func(count func(*sim.Node) uint64) (total uint64) {
				for _, n := range l.Nodes {
					total += count(n)
				}
				return total
			}
			countPackets := func(n *sim.Node) uint64 { return n.Sent[wire.ClassGossip].Packets }
			startedAt, packetsBefore := l.Now(), sumNodes(countPackets)
			for tile := range tileCount {
				n, key := l.getKey(tile, "line", "speed-limit")
				n.Submit(func(machine *node.Node) {
					machine.Write(&node.WriteRequest{Tile: key.Strip.Tile, Writes: []node.Write{{Key: key, Value: cell.NewInteger(int64(tile))}}, Done: func(_ node.WriteResults, err error) {
						l.require(err == nil, "the write to commit, but it returned %v", err)
					}})
				})
			}
			l.require(l.PollUntil(3*time.Second, 20*time.Millisecond, func() bool {
				for tile := range tileCount {
					if l.inspect(tile, "line", "speed-limit").Summarize().LiveCount != tileCount {
						return false
					}
				}
				return true
			}), "every tile to list every write within 3 s")
			duration := l.Now() - startedAt
			l.RunFor(time.Second)
			packetsPerTile := (sumNodes(countPackets) - packetsBefore) / uint64(tileCount)
			t.Logf("%d tiles agree after %v, with %d gossip packets for each", tileCount, duration, packetsPerTile)
			l.require(packetsPerTile <= maxPacketsPerTile, "at most %d gossip packets for each tile, but there are %d", maxPacketsPerTile, packetsPerTile)
			l.require(sumNodes(func(n *sim.Node) uint64 { return n.StateMachine().Summarize().AbortCount }) == 0, "no abort")
		})
	}
}
