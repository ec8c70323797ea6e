//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func init() { simulationsByName["small_surplus"] = withControl(simulateSmallSurplus) }

// readFirstOffset returns the offset at which a stream of tile without a cursor begins.
func (c simulatedCluster) readFirstOffset(tile string) uint64 {
	c.t.Helper()
	var reader changes.Reader
	var page changes.Page
	owner := c.GetOwner(tile)
	for deadline := c.Now() + stepTimeout; len(page.Data) == 0; c.RunFor(20 * time.Millisecond) {
		if c.Now() > deadline {
			c.t.Fatalf("at %v: expected a page of tile %s", c.Now(), tile)
		}
		owner.Submit(func(stateMachine *node.Node) {
			var err error
			page, err = stateMachine.ReadChanges(owner.Local.GetRouteByName(tile), &reader, 1<<10)
			c.requireNoError(err)
		})
	}
	return page.Offset
}

// simulateSmallSurplus expects a stream without a cursor to begin with changes that only c retains. The trigger is that c has 550 kB
// for them instead of 2 MB, beside the owner's 400 kB.
func simulateSmallSurplus(t *testing.T, hasTrigger bool) string {
	options := sim.NewOptions(1)
	options.Configure = func(config *node.Config) { config.MinRewriteBytes, config.ChangeRetentionBytes = 20_000, 1<<30 }
	c := startClusterWith(t, options, "abc", "depot@a")
	c.readFirstOffset("depot")
	backupFreeBytes := int64(2_000_000)
	if hasTrigger {
		backupFreeBytes = 550_000
	}
	c.GetNode("a").SetFreeMemory(400_000)
	c.GetNode("b").SetFreeMemory(400_000)
	c.GetNode("c").SetFreeMemory(backupFreeBytes)
	for range 3000 {
		c.commitWrite(textWrite{tile: "depot", strip: "depot", key: "k", text: fmt.Sprint(c.Random.Perm(300))})
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(300 * time.Millisecond)
	offset := c.readFirstOffset("depot")
	countBytes := func(name string) uint64 { return c.GetNode(name).StateMachine().Summarize().Retained.RetainedBytes }
	surplusBytes := int64(countBytes("c")) - int64(countBytes("a"))
	if c.crashNodes("c"); surplusBytes > 0 && offset == c.readFirstOffset("depot") {
		return fmt.Sprintf("a stream without a cursor omits the %d bytes that only c retains", surplusBytes)
	}
	return ""
}
