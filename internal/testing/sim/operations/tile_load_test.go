package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The Go client merges the writes of a busy tile, so that has no more requests than a quiet one.
func TestTileLoadCountsTheWritesOfLargeRequests(t *testing.T) {
	t.Parallel()
	options := sim.NewOptions(*seed)
	options.DatagramCost, options.WriteCost = 10*time.Microsecond, 100*time.Microsecond
	cluster := sim.NewCluster(compile(t, makeRingFile(1, 3, 6)), options)
	loads := map[cell.TileID]uint64{}
	cluster.Network.Intercept = func(packet *sim.Packet) bool {
		if report, isReport := packet.DecodeMessage().(*wire.Report); isReport {
			for _, tile := range report.Tiles {
				loads[tile.Tile] = tile.Load
			}
		}
		return false
	}
	cluster.StartAll()
	cluster.RunFor(5 * time.Second)
	owner := cluster.GetOwner("t1")
	small, large := owner.Local.TilesByName["t1"], owner.Local.TilesByName["t4"]
	submitWrites := func(tile *topology.LocalTile, writeCount int) {
		request := &node.WriteRequest{Tile: tile, Done: func(node.WriteResults, error) {}}
		for index := range writeCount {
			key := node.Key{Strip: tile.StripsByName[tile.Name], Field: owner.Local.FieldsByName["note"], Name: fmt.Sprint(index)}
			request.Writes = append(request.Writes, node.Write{Key: key, Value: cell.NewText("value")})
		}
		owner.Submit(func(n *node.Node) { n.Write(request) })
	}
	for range 100 {
		submitWrites(small, 1)
		submitWrites(large, 100)
		cluster.RunFor(100 * time.Millisecond)
	}
	if loads[small.ID] == 0 || loads[large.ID] < 10*loads[small.ID] {
		t.Errorf("requests of 1 and 100 writes have the loads %d and %d, expected a ratio of at least 10", loads[small.ID], loads[large.ID])
	}
}
