package purge

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestBoundDoesNotOvertakeTheBacklogOfItsSender(t *testing.T) {
	l, names := startLine(t, 2, 6, func(config *node.Config) { config.GossipBytesPerSecond = 100_000 }), listKeyNames(10_000)
	l.dropGossip(l.Nodes[1])
	l.write(1, "pair0", written, names...)
	for tile := range 2 {
		l.write(tile, "pair0", deleted, "k")
	}
	l.RunFor(forgetDuration)
	l.Network.Intercept = nil
	l.RunFor(2 * forgetDuration)
	for tile := range 2 {
		l.requireLive(tile, "pair0", names...)
	}
}

func TestWatermarkEntersTheLogAfterTheLearnedCellsThatItCovers(t *testing.T) {
	l := startLine(t, 2, 6, func(config *node.Config) { config.HasColdBackups = true })
	for _, name := range []string{"opens-the-strip", "unlogged"} {
		l.write(1, "pair0", written, name)
		l.RunFor(100 * time.Millisecond)
	}
	l.write(0, "pair0", deleted, "k")
	l.require(l.RunUntil(forgetDuration, func() bool { return l.inspect(0, "pair0", "k").IsEmpty() }), "the key to be purged")
	l.Nodes[0].Crash()
	l.RunFor(3 * time.Second)
	for tile := range 2 {
		l.requireLive(tile, "pair0", "unlogged")
	}
}

func TestRewriteKeepsTheCutoff(t *testing.T) {
	l := startLine(t, 2, 4, func(config *node.Config) { config.MinRewriteBytes = 1 << 10 })
	l.write(1, "pair0", deleted, "k")
	l.RunFor(forgetDuration)
	for range 200 {
		l.write(0, "own", written, "fills-the-log")
	}
	l.setWallClocks(-time.Hour)
	l.restartAll()
	l.RunFor(time.Second)
	l.write(0, "pair0", written, "after-the-log-rewrite")
	l.RunFor(time.Second)
	for tile := range 2 {
		l.requireLive(tile, "pair0", "after-the-log-rewrite")
	}
}

func TestDeleteWithAConcurrentValueIsNotPurged(t *testing.T) {
	l := startLine(t, 2, 6)
	l.dropGossip(l.Nodes[1])
	l.write(1, "pair0", written, "k")
	l.write(0, "pair0", deleted, "k")
	l.Network.Intercept = nil
	l.write(0, "pair0", deleted, "raises-the-watermark")
	l.RunFor(forgetDuration)
	l.requireCellCount(2)
	for tile := range 2 {
		l.requireLive(tile, "pair0", "k")
	}
}

func TestOnlyTheDeleteOfARemovedTileIsPurged(t *testing.T) {
	l := startLine(t, 4, 4)
	l.write(0, "line", written, "deleted", "overwritten")
	l.RunFor(100 * time.Millisecond)
	l.write(3, "line", deleted, "deleted")
	l.write(3, "line", written, "overwritten")
	l.RunFor(100 * time.Millisecond)
	l.resize(3)
	l.RunFor(forgetDuration)
	l.requireCellCount(3)
	for tile := range 3 {
		l.requireLive(tile, "line", "overwritten")
	}
}

func TestCorridorOfNewTilesInheritsThePromiseWithoutPolling(t *testing.T) {
	const tileCount = 12
	l := startLine(t, 2, tileCount, func(config *node.Config) { config.PurgeDelay = 20 * time.Second })
	l.resize(tileCount)
	l.write(tileCount-1, "line", written, "k")
}

func TestWriteOfASlowClockSurvivesOnAStripThatWasAddedAgain(t *testing.T) {
	l := startLine(t, 2, 4, func(config *node.Config) { config.MinRewriteBytes = 1 << 20 })
	l.write(0, "pair0", deleted, "k")
	l.RunFor(forgetDuration)
	l.resize(1)
	l.RunFor(time.Second)
	l.Machines[1].SetWallClock(-time.Hour, false)
	l.resize(2)
	l.RunFor(time.Second)
	l.write(1, "pair0", written, "k", "other")
	l.RunFor(time.Second)
	for tile := range 2 {
		l.requireLive(tile, "pair0", "k", "other")
	}
}

func TestRecordOfAWriteKeepsALearnedFloor(t *testing.T) {
	l := startLine(t, 2, 6, func(config *node.Config) { config.HasColdBackups = true })
	l.write(0, "pair0", deleted, "k")
	l.require(l.RunUntil(forgetDuration, func() bool { return l.inspect(1, "pair0", "k").GetFloor() != 0 }), "the key to be purged")
	l.write(1, "pair0", written, "k")
	l.dropGossip(l.Nodes[0])
	l.Nodes[1].Crash()
	// The first exchange would bring the floor back, so the register is inspected before it too.
	l.require(l.RunUntil(time.Second, func() bool { owner, _ := l.getKey(1, "pair0", "k"); return owner != l.Nodes[1] }), "a new owner")
	for range 2 {
		summary := l.inspect(1, "pair0", "k").Summarize()
		l.require(summary.LiveCount == 1 && summary.DeleteCount == 0, "the new owner to hold only the write, but the register has %+v", summary)
		l.RunFor(time.Second)
	}
}

// watcher applies the events of a watch to its cells.
type watcher struct {
	cells  map[string]cell.Register
	isFull bool
	// status is that of the last event.
	status node.Status
}

func (w *watcher) IsFull() bool { return w.isFull }
func (w *watcher) End(error)    {}

func (w *watcher) Deliver(event node.WatchEvent) {
	if w.status = event.Status; event.IsSnapshot {
		clear(w.cells)
	}
	for _, c := range event.Cells {
		w.cells[c.Name] = c.Register
	}
}

// startLaggingWatch returns a watcher of tile 0 that has the key "k", and has missed its deletion and removal.
func (l line) startLaggingWatch(heartbeatInterval time.Duration) *watcher {
	w := &watcher{cells: map[string]cell.Register{}}
	n, key := l.getKey(0, "pair0", "k")
	n.Submit(func(machine *node.Node) {
		_, err := machine.StartWatch(&node.WatchRequest{Tile: key.Strip.Tile, Overlaps: key.Strip.Overlaps, Timeout: time.Second, HeartbeatInterval: heartbeatInterval, Sink: w})
		l.require(err == nil, "the watch to start, but StartWatch returned %v", err)
	})
	l.write(1, "pair0", written, "k")
	l.require(l.RunUntil(time.Second, func() bool { return w.cells["k"] != "" }), "the watcher to receive the write")
	w.isFull = true
	l.write(1, "pair0", deleted, "k")
	l.RunFor(forgetDuration)
	w.isFull = false
	return w
}

func TestLaggingWatchLearnsOfARemovedKey(t *testing.T) {
	l := startLine(t, 2, 3)
	w := l.startLaggingWatch(time.Second)
	l.requireCellCount(0)
	l.require(l.RunUntil(2*time.Second, func() bool { return w.cells["k"] == "" }), "the watcher to drop the key")
}

// Each event loop iteration lists one cell.
func TestWatchIsUnsettledWhileItsSnapshotIsListed(t *testing.T) {
	l := startLine(t, 2, 3, func(config *node.Config) { config.ScanCellCount = 1 })
	l.write(1, "pair0", written, listKeyNames(300)...)
	w := l.startLaggingWatch(time.Minute) // A missed heartbeat would unsettle the watcher before the snapshot is due.
	l.require(w.status == node.StatusAgreed, "an agreed event before the snapshot")
	l.Options.BatchLatency = sim.Latency{Min: 3 * time.Millisecond, Max: 3 * time.Millisecond}
	l.RunFor(500 * time.Millisecond)
	l.require(w.status == node.StatusUnsettled && w.cells["k"] != "", "an unsettled event while the snapshot is listed")
	l.require(l.RunUntil(3*time.Second, func() bool { return w.status == node.StatusAgreed && w.cells["k"] == "" }), "the watcher to agree without the key")
}

func TestNewTileRepeatsALostRequestForThePromiseAtOnce(t *testing.T) {
	l := startLine(t, 2, 6, func(config *node.Config) { config.PurgeDelay = time.Minute })
	l.dropGossip(l.Nodes[2])
	l.resize(3)
	l.RunFor(20 * time.Millisecond)
	l.Network.Intercept = nil
	l.write(2, "line", written, "k")
}
