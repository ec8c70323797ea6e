//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// maxListedDuration is the documented limit for the time from a delete until its purge.
const maxListedDuration = 45 * time.Second

// startDelayedLine returns the line t0 - t1 - ... with round trips of 30 ms.
func startDelayedLine(t *testing.T, tileCount int) simulatedCluster {
	t.Helper()
	entries := []string{"t0@a"}
	for index := 1; index < tileCount; index++ {
		entries = append(entries, fmt.Sprintf("t%d@%c", index, "abc"[index%3]), fmt.Sprintf("t%d-t%d", index-1, index))
	}
	c := startCluster(t, "abc", entries...)
	c.Network.Latency = sim.Latency{Min: 15 * time.Millisecond}
	c.RunFor(settleTime)
	return c
}

func (c simulatedCluster) resolveSharedKey(tile, name string) node.Key {
	local := c.GetOwner(tile).Local
	return node.Key{Strip: local.TilesByName[tile].StripsByName[sharedStrip], Field: local.FieldsByName["note"], Name: name}
}

func (c simulatedCluster) commitBatch(tile string, writes ...node.Write) {
	c.t.Helper()
	request, isCommitted := &node.WriteRequest{Tile: writes[0].Strip.Tile, Writes: writes}, false
	request.Done = func(_ node.WriteResults, err error) { isCommitted = err == nil }
	c.GetOwner(tile).Submit(func(stateMachine *node.Node) { stateMachine.Write(request) })
	c.waitUntil("the write to commit", func() bool { return isCommitted })
}

// describeLatePurges deletes one key each second for one purge delay, and returns "" if each is purged within maxListedDuration.
func (c simulatedCluster) describeLatePurges(tile string) string {
	c.t.Helper()
	const deleteCount = 20
	lateCount := 0
	for index := range deleteCount {
		key := c.resolveSharedKey(tile, fmt.Sprint("deleted-", index))
		c.commitBatch(tile, node.Write{Key: key, Value: cell.Deleted})
		c.Schedule(maxListedDuration, func() {
			if !c.GetOwner(tile).StateMachine().InspectTiles().InspectCell(key).IsEmpty() {
				lateCount++
			}
		})
		c.RunFor(time.Second)
	}
	if c.RunFor(maxListedDuration); lateCount > 0 {
		return fmt.Sprintf("%d of %d deleted keys were listed for over %v", lateCount, deleteCount, maxListedDuration)
	}
	return ""
}

// simulatePurgeOnLongStrip deletes at the first tile. The trigger is a line of 1,000 tiles instead of 20.
func simulatePurgeOnLongStrip(t *testing.T, hasTrigger bool) string {
	tileCount := 20
	if hasTrigger {
		tileCount = 1000
	}
	return startDelayedLine(t, tileCount).describeLatePurges("t0")
}
