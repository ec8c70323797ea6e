package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestBurstOnSlowLinkIsRefusedAndDoesNotTimeOut(t *testing.T) {
	compiled, err := topology.LoadTopology("../../../test/testdata/topology.json")
	if err != nil {
		t.Fatal(err)
	}
	cluster := sim.NewCluster(compiled, sim.NewOptions(1))
	// The link carries 100 Mbit/s, and the burst offers 500 Mbit/s for 3 s.
	cluster.Network.BytesPerSecond, cluster.Network.MaxQueueDelay = 12_500_000, 100*time.Millisecond
	cluster.StartAll()
	cluster.RunFor(time.Second)

	owner, random := cluster.Nodes[0], rand.NewChaCha8([32]byte{})
	tile := owner.Local.TilesByName["west"]
	var committedCount, overloadCount, otherCount int
	submitWrite := func(index int) {
		text := make([]byte, 62_500)
		_, _ = random.Read(text) // never fails; random bytes defeat the link's compression
		key := node.Key{Strip: tile.StripsByName["west-depot"], Field: owner.Local.FieldsByName["note"], Name: fmt.Sprint(index % 8)}
		request := &node.WriteRequest{Tile: tile, Writes: []node.Write{{Key: key, Value: cell.NewText(string(text))}}}
		request.Done = func(_ node.WriteResults, err error) {
			switch failure, _ := errors.AsType[*node.Error](err); {
			case err == nil:
				committedCount++
			case failure.IsRefused && failure.Code == node.CodeResourceExhausted:
				overloadCount++
			default:
				otherCount++
			}
		}
		owner.Submit(func(n *node.Node) { n.Write(request) })
	}
	for index := range 3000 {
		submitWrite(index)
		cluster.RunFor(time.Millisecond)
	}
	cluster.RunFor(2 * time.Second)
	t.Logf("%d writes committed, %d were refused as overload, and %d failed otherwise", committedCount, overloadCount, otherCount)
	if otherCount > 0 || overloadCount == 0 || cluster.Err() != nil {
		t.Errorf("expected only commits and refusals; the simulator's error is %v", cluster.Err())
	}

	expectedCount := committedCount + 1
	submitWrite(0)
	if !cluster.RunUntil(time.Second, func() bool { return committedCount == expectedCount }) {
		t.Error("a write after the burst did not commit")
	}
}
