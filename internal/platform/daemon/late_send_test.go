package daemon

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestLongIterationSendsItsRepliesBeforeItsEnd(t *testing.T) {
	c := startPacedCluster(t, loopPacer{})
	loop := c.loops[0]
	var peer *topology.Peer
	c.loops[1].call(func() { peer = c.loops[1].node.Topology().Self })
	ping := codec.AppendBytes(wire.Header{Nonce: 1}.Append(nil), []byte{byte(wire.TypePing)})
	for gap, isSent := range map[time.Duration]bool{-time.Hour: false, 2 * maxSendGap: true} {
		loop.call(func() {
			loop.node.TakeDatagrams()
			loop.sentAt = loop.Now() - gap
			loop.deliverDatagram(peer.ID, ping)
			if queuedCount := len(loop.node.TakeDatagrams()); (queuedCount == 0) != isSent {
				t.Errorf("%d datagrams wait for the flush %v after the last send, expected that the reply has left: %t", queuedCount, gap, isSent)
			}
		})
	}
}

// K422.
func TestWallClockAdvancesWithAPauseWithinAnIteration(t *testing.T) {
	c := startPacedCluster(t, loopPacer{})
	loop, timestamps := c.loops[0], make(chan uint64, 1)
	var resumedAt time.Time
	clustertest.WaitUntil(t, "a write commits", func() bool {
		loop.Submit(func(n *node.Node) {
			time.Sleep(100 * time.Millisecond)
			resumedAt = time.Now()
			loop.receiveDatagrams()
			tile := n.Topology().TilesByName["west"]
			key := node.Key{Strip: tile.StripsByName["west-depot"], Field: n.Topology().FieldsByName["note"], Name: "key"}
			n.Write(&node.WriteRequest{Tile: tile, Writes: []node.Write{{Key: key, Value: cell.NewText("text")}}, Done: func(results node.WriteResults, _ error) {
				var timestamp uint64
				for result := range results.All() {
					timestamp = result.Timestamp
				}
				timestamps <- timestamp
			}})
		})
		timestamp := <-timestamps
		if timestamp != 0 && int64(timestamp) < resumedAt.UnixMicro() {
			t.Errorf("the write has the timestamp %d, expected at least %d, the end of the pause", timestamp, resumedAt.UnixMicro())
		}
		return timestamp != 0
	})
}
