//go:build knownbugs

package knownbugs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// simulateLateBroadcast has the trigger that the network delays the writer's datagrams by most of the TTL, and then cuts it off.
func simulateLateBroadcast(t *testing.T, hasTrigger bool) string {
	const ttl = 20 * time.Second
	file := makeFile(1, junctionGroups, junctionEntries...)
	file.Fields[0].TTLMs = new(ttl.Milliseconds())
	c := simulatedCluster{sim.NewCluster(compileFile(t, file), sim.NewOptions(1)), t}
	c.StartAll()
	c.RunFor(settleTime)

	var delayed []*sim.Packet
	c.Network.Intercept = func(packet *sim.Packet) bool {
		isDelayed := hasTrigger && packet.From == c.GetNode("a") && slices.Contains(c.listNodes("defghi"), packet.To)
		if isDelayed {
			delayed = append(delayed, packet)
		}
		return isDelayed
	}
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block", text: "free"})
	overdueAt := c.Now() + ttl + 3*time.Second
	c.RunFor(ttl / 2)
	c.Network.Intercept = nil
	for _, packet := range delayed {
		c.Network.Deliver(packet)
	}
	c.cutOffFirstTile()
	c.RunFor(overdueAt - c.Now())

	if c.isAgreedOnFreshValue() {
		return fmt.Sprintf("t2-t3 is agreed on a value that is fresh 3 s after its TTL of %v", ttl)
	}
	return ""
}

// isAgreedOnFreshValue reads t2-t3 at t3, which must have one cell.
func (c simulatedCluster) isAgreedOnFreshValue() bool {
	c.t.Helper()
	result := c.readOverlap("t3", "t2-t3")
	if len(result.Cells) != 1 {
		c.t.Fatalf("t3 has %d cells, expected 1", len(result.Cells))
	}
	for entry := range result.Cells[0].Register.Entries() {
		if result.Status == node.StatusAgreed && !entry.IsExpired {
			return true
		}
	}
	return false
}
