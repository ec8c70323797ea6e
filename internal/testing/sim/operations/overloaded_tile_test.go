package operations

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestOverloadedTileFailsNoWriteOfAnother(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(compile(t, makeRingFile(1, 3, 6)), sim.NewOptions(*seed))
	// The link carries 100 Mbit/s, and the busy tile is offered 500 Mbit/s for 3 s.
	cluster.Network.BytesPerSecond, cluster.Network.MaxQueueDelay = 12_500_000, 100*time.Millisecond
	cluster.StartAll()
	cluster.RunFor(2 * time.Second)
	owner, random := cluster.GetOwner("t1"), rand.NewChaCha8([32]byte{})
	committedCounts := map[string]int{}
	submitWrite := func(tileName string, index, textBytes int) {
		tile, text := owner.Local.TilesByName[tileName], make([]byte, textBytes)
		_, _ = random.Read(text) // It never fails. Random bytes defeat the link's compression.
		key := node.Key{Strip: tile.StripsByName[tileName], Field: owner.Local.FieldsByName["note"], Name: fmt.Sprint(index % 8)}
		request := &node.WriteRequest{Tile: tile, Writes: []node.Write{{Key: key, Value: cell.NewText(string(text))}}, Done: func(_ node.WriteResults, err error) {
			if err == nil {
				committedCounts[tileName]++
			}
		}}
		owner.Submit(func(n *node.Node) { n.Write(request) })
	}
	const busyCount, quietCount = 3000, 300
	for index := range busyCount {
		if submitWrite("t1", index, 62_500); index%(busyCount/quietCount) == 0 {
			submitWrite("t4", index, 10)
		}
		cluster.RunFor(time.Millisecond)
	}
	cluster.RunFor(2 * time.Second)
	if busy, quiet := committedCounts["t1"], committedCounts["t4"]; busy > busyCount/2 || quiet != quietCount || cluster.Err() != nil {
		t.Errorf("%d writes of the busy tile and %d of the quiet one committed, with the error %v, expected at most %d and all %d", busy, quiet, cluster.Err(), busyCount/2, quietCount)
	}
}
