package replication

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestPrefetchingCreatesNoLogAndAcceptsTruncatedFrames(t *testing.T) {
	c := newTestCluster(t)
	const unknownTile = 12345
	var frames []byte
	for range 40 {
		for _, tile := range []cell.TileID{c.a.local.Routes.At(0).ID, unknownTile} {
			frames = codec.AppendBytes(frames, (&wire.Append{Tile: tile}).Append(nil))
			frames = codec.AppendBytes(frames, (&wire.AppendAck{Tile: tile}).Append(nil))
		}
	}
	for _, n := range c.listRunning() {
		for size := range len(frames) + 1 {
			n.host.PrefetchMessages(frames[:size])
		}
		if n.host.logsByTile[unknownTile] != nil {
			t.Errorf("node %q has a log for tile %d, expected none", n.local.Self.Name, unknownTile)
		}
	}
}
