package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestAddedTileRetainsItsChangesWithoutAReader(t *testing.T) {
	const retention = time.Minute
	nodes := []topology.NodeSpec{makeNode("a", "m-a", "b", "c"), makeNode("b", "m-b", "a", "c"), makeNode("c", "m-c", "a", "b")}
	first, second := makeFile(nodes), makeFile(nodes)
	first.Tiles, second.Tiles, second.Generation = first.Tiles[1:2], second.Tiles[:2], 2
	s := streamedTile{scenario: newScenario(t, first, 1, func(config *node.Config) {
		config.MinRewriteBytes, config.RepairDelay, config.ChangeRetention = 20_000, time.Hour, retention
	})}
	s.a, s.b, s.consumer = s.Nodes[0], s.Nodes[1], s.checker.NewConsumer()
	s.startAll()
	s.awaitOperation(s.beginApply(second))
	// The lease counts from the first log rewrite, and not from the apply.
	s.RunFor(2 * retention)
	s.overwriteKeys()
	s.a.Crash()
	s.electFor("a", s.b)
	s.overwriteKeys()
	s.requireStream(s.consumer)
	s.require(s.checker.ChangeCount == 200, fmt.Sprintf("200 changes, but there are %d", s.checker.ChangeCount))

	s.RunFor(retention + time.Second)
	s.overwriteKeys()
	s.require(getRetainedBytes(s.b) == 0, "no second lease without a reader")
}
