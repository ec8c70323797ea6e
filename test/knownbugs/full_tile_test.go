//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// simulatePurgeAtFullTile deletes the oldest 70% of a strip's keys. The trigger is that the full tile lacks a third of all, instead of a tenth.
func simulatePurgeAtFullTile(t *testing.T, hasTrigger bool) string {
	const heldCount, batchSize = 5000, 100
	keyCount := heldCount * 11 / 10
	if hasTrigger {
		keyCount = heldCount * 3 / 2
	}
	c := startCluster(t, "abc xyz", "depot@a", "yard@x", "depot-yard")
	writeKeys := func(start, end int, value cell.Value) {
		for ; start < end; start += batchSize {
			var writes []node.Write
			for index := range batchSize {
				writes = append(writes, node.Write{Key: c.resolveSharedKey("depot", fmt.Sprint(start+index)), Value: value})
			}
			c.commitBatch("depot", writes...)
			c.RunFor(20 * time.Millisecond)
		}
	}
	writeKeys(0, heldCount, cell.NewText("a"))
	c.RunFor(stepTimeout)
	limitBytes := c.GetNode("x").StateMachine().CountMemory() * 100 / 86
	for _, name := range []string{"x", "y", "z"} {
		c.GetNode(name).SetMemoryLimit(limitBytes)
	}
	c.RunFor(settleTime)
	writeKeys(heldCount, keyCount, cell.NewText("a"))
	writeKeys(0, keyCount*7/10, cell.Deleted)
	c.RunFor(3 * maxListedDuration)
	if err := c.tryWrite(textWrite{tile: "yard", strip: sharedStrip, key: "added", text: "a"}); err != nil {
		return fmt.Sprint("after the deletes, a write failed: ", err)
	}
	return ""
}
