//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// simulateThirdTileAfterFailover adds t3 to the strip of t1 and t2 while t1 is cut off. The trigger is a failover of t2 just before,
// while its strip is open.
func simulateThirdTileAfterFailover(t *testing.T, hasTrigger bool) string {
	c := startCluster(t, junctionGroups, "t1@a", "t2@d", "t3@g", "t1-t2")
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block"})
	c.RunFor(time.Second)
	c.cutOffFirstTile()
	if hasTrigger {
		c.restartNodes("d")
	}
	c.applyFile(makeFile(2, junctionGroups, junctionEntries...))
	c.waitUntil("t2 and t3 to install the generation", func() bool {
		return min(c.GetOwner("t2").Local.Revision, c.GetOwner("t3").Local.Revision) == c.State.Revision
	})
	return c.describeUnsettledJunction(1)
}

// simulateMoveOfRetainedChanges expects a tile with 49 kB of live data to move within stepTimeout, at a tenth of the gossip budget.
// The trigger is that an apply has added the tile, which then retains its changes.
func simulateMoveOfRetainedChanges(t *testing.T, hasTrigger bool) string {
	const groups = "abc xyz"
	options, entries := sim.NewOptions(1), []string{"other@a", "depot@b"}
	options.Configure = func(config *node.Config) { config.GossipBytesPerSecond /= 10 }
	firstEntries := entries
	if hasTrigger {
		firstEntries = entries[:1]
	}
	c := startClusterWith(t, options, groups, firstEntries...)
	c.applyFile(makeFile(2, groups, entries...))
	for range 500 {
		c.writeLargeCells("depot", "depot", 1)
	}
	startTime := c.Now()
	move := c.Control(controller.Command{MoveTile: c.GetTileID("depot"), ToNode: c.GetNode("x").ID})
	c.RunUntil(10*time.Minute, func() bool { return move.IsDone })
	if c.requireNoError(move.Err); c.Now()-startTime > stepTimeout {
		return fmt.Sprintf("the move took %v", c.Now()-startTime)
	}
	return ""
}
