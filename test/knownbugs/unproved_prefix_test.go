//go:build knownbugs

package knownbugs

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const junctionGroups = "abc def ghi xyz"

var junctionEntries = []string{"t1@a", "t2@d", "t3@g", "t1-t2", "t2-t3"}

func (c simulatedCluster) listNodes(letters string) (nodes []*sim.Node) {
	for name := range strings.SplitSeq(letters, "") {
		nodes = append(nodes, c.GetNode(name))
	}
	return nodes
}

// cutOffFirstTile leaves the replicas of t1 only their links to each other and to the controller.
func (c simulatedCluster) cutOffFirstTile() {
	c.Network.Block(c.listNodes("abc"), c.listNodes("defghi"))
	c.Network.Block(c.listNodes("defghi"), c.listNodes("abc"))
}

func (c simulatedCluster) countSharedCells(tile string) int {
	owner := c.GetOwner(tile)
	return len(owner.StateMachine().InspectTiles().InspectStrip(owner.Local.TilesByName[tile].StripsByName[sharedStrip]))
}

// describeUnsettledJunction expects t2 and t3 to agree on cellCount cells, which are all that were written, while t1 is cut off.
func (c simulatedCluster) describeUnsettledJunction(cellCount int) string {
	c.t.Helper()
	c.cutOffFirstTile()
	c.RunFor(settleTime)
	result := c.readOverlap("t3", "t2-t3")
	if len(result.Cells) != cellCount {
		c.t.Fatalf("t3 has %d cells, expected %d", len(result.Cells), cellCount)
	}
	if result.Status != node.StatusAgreed {
		return fmt.Sprintf("t2-t3 holds every write, and is unsettled with the reason %d", result.Reason)
	}
	return ""
}

// simulateNewOwnerCutOff has the trigger that the new owner of t1 is cut off as soon as t2 has its writes, instead of a second later.
func simulateNewOwnerCutOff(t *testing.T, hasTrigger bool) string {
	c := startCluster(t, junctionGroups, junctionEntries...)
	c.cutOffFirstTile()
	// These exceed the stage of t2.
	const keyCount = 40
	for index := range keyCount {
		c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: fmt.Sprint(index), text: strings.Repeat("x", 2000)})
	}
	c.commitWrite(textWrite{tile: "t2", strip: sharedStrip, key: "second"})
	c.crashNodes("a")
	// The new owner's first exchange is lost, so its cells leave before it has those of t2.
	c.Network.Intercept = func(packet *sim.Packet) bool {
		return slices.Contains(c.listNodes("bc"), packet.From) && slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool {
			exchange, isExchange := part.DecodeMessage().(*wire.Exchange)
			return isExchange && exchange.Echo == 0
		})
	}
	c.Network.Heal()
	c.waitUntil("t2 to learn the writes of t1", func() bool { return c.countSharedCells("t2") == keyCount+1 })
	if !hasTrigger {
		c.RunFor(time.Second)
	}
	return c.describeUnsettledJunction(keyCount + 1)
}
