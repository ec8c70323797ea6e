package daemon

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
