package purge

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// Tile 1 has a bound of tile 0 that covers the delete, although tile 0 has not received the delete.
func TestDeleteIsNotPurgedBeforeEveryTileHoldsIt(t *testing.T) {
	l := startLine(t, 3, 9)
	l.write(1, "line", written, "k")
	l.RunFor(100 * time.Millisecond)
	l.dropGossip(l.Nodes[2])
	l.write(2, "line", deleted, "k")
	l.write(0, "line", deleted, "raises-the-target")
	l.RunFor(forgetDuration)
	l.dropGossip(l.Nodes[0])
	l.write(0, "line", written, "k")
	l.RunFor(forgetDuration)
	l.Network.Intercept = nil
	l.RunFor(forgetDuration)
	for tile := range 3 {
		summary := l.inspect(tile, "line", "k").Summarize()
		l.require(summary.LiveCount == 2 && summary.DeleteCount == 1, "tile %d to hold the value and the concurrent delete, but the register has %+v", tile, summary)
	}
	l.requireCellCount(3)
}

// The first two messages of each link whose common watermark covers the delete are lost.
func TestLostCommonWatermarkIsRequestedAgain(t *testing.T) {
	l := startLine(t, 3, 9)
	timestamp, lossCounts := l.write(2, "line", deleted, "k"), map[[2]*sim.Node]int{}
	l.Network.Intercept = func(packet *sim.Packet) bool {
		coversDelete := slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool {
			exchange, isExchange := part.DecodeMessage().(*wire.Exchange)
			return isExchange && slices.ContainsFunc(exchange.Bounds, func(bound wire.Bound) bool { return bound.CommonWatermark >= timestamp })
		})
		link := [2]*sim.Node{packet.From, packet.To}
		if coversDelete {
			lossCounts[link]++
		}
		return coversDelete && lossCounts[link] <= 2
	}
	l.require(l.RunUntil(forgetDuration, func() bool { return len(lossCounts) > 0 }), "a common watermark that covers the delete")
	l.require(l.RunUntil(purgeDelay/2, func() bool { return l.inspect(2, "line", "k").IsEmpty() }), "a purge before the next target")
}
