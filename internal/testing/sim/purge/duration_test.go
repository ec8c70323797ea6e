package purge

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// K171: 2 of these deletes were listed for more than 45 s.
func TestDeletesOnALongStripAreListedForOneToAboutTwoDelays(t *testing.T) {
	const tileCount, deleteCount, delay, maxListedDuration = 240, 20, 20 * time.Second, 45 * time.Second
	l := startTopology(t, compileFile(t, makeLineFile(1, tileCount, 3)), func(config *node.Config) { config.PurgeDelay = delay })
	l.Network.Latency = sim.Latency{Min: 15 * time.Millisecond}
	l.RunFor(3 * time.Second)
	earlyCount, lateCount := 0, 0
	for index := range deleteCount {
		name := fmt.Sprint("deleted", index)
		l.Schedule(delay, func() {
			if l.inspect(tileCount/2, "line", name).IsEmpty() {
				earlyCount++
			}
		})
		l.Schedule(maxListedDuration, func() {
			if !l.inspect(tileCount/2, "line", name).IsEmpty() {
				lateCount++
			}
		})
		l.write(tileCount/2, "line", cell.Deleted, name)
		l.RunFor(time.Second)
	}
	l.RunFor(maxListedDuration)
	l.require(earlyCount+lateCount == 0, "each purge after %v to %v, but %d are earlier and %d later", delay, maxListedDuration, earlyCount, lateCount)
}

// K408: the purge waited at each hop for a broadcast of the key's collector, and took 1.6 s.
func TestPurgeOfAContendedReadingSpreadsAtOnce(t *testing.T) {
	const tileCount, maxSpreadDuration = 12, 200 * time.Millisecond
	file := makeLineFile(1, tileCount, 3)
	file.Fields[0].Supersedes = "own"
	l := startTopology(t, compileFile(t, file), func(config *node.Config) { config.PurgeDelay = 100 * time.Millisecond })
	areRegistersEqual := func() bool {
		for tile := range tileCount {
			if l.inspect(tile, "line", "key") != l.inspect(0, "line", "key") {
				return false
			}
		}
		return true
	}
	for tile := 1; tile < tileCount; tile++ {
		n, key := l.getKey(tile, "line", "key")
		request := &node.WriteRequest{Tile: key.Strip.Tile, Writes: []node.Write{{Key: key, Value: cell.NewInteger(int64(tile))}}}
		request.Done = func(_ node.WriteResults, err error) {
			l.require(err == nil, "the write to commit, but it returned %v", err)
		}
		n.Submit(func(machine *node.Node) { machine.Write(request) })
	}
	l.require(l.RunUntil(time.Second, func() bool {
		return l.inspect(0, "line", "key").Summarize().LiveCount == tileCount-1 && areRegistersEqual()
	}), "every tile to hold all readings")
	l.write(0, "line", cell.Deleted, "key")
	l.require(l.RunUntil(2*time.Second, func() bool { return l.inspect(0, "line", "key").HasOnlyValues() }), "t0 to purge its delete")
	l.require(l.RunUntil(maxSpreadDuration, areRegistersEqual), "the purge to reach every tile within %v", maxSpreadDuration)
}
