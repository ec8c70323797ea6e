package promise

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The default settings of a watch, and the longest time for which its last event may be agreed.
const (
	watchTimeout      = 100 * time.Millisecond
	heartbeatInterval = 250 * time.Millisecond
	maxAgreedSilence  = 500 * time.Millisecond
)

// stateFormatter prints the status of an overlap.
type stateFormatter node.OverlapState

func (s stateFormatter) String() string {
	return fmt.Sprintf("%s, version %d, reason %d", [...]string{"no status", "AGREED", "unsettled", "historical"}[s.Status], s.Version, s.Reason)
}

// Watch watches every overlap of a tile, and checks each event against the cells that the events
// so far add up to.
type Watch struct {
	checker *Checker
	owner   *sim.Node
	// startCount identifies the owner's process.
	startCount int
	handle     *node.Watch
	views      map[string]*watchedOverlap
	isStopped  bool
	// fullUntil is the time until which the sink accepts no event.
	fullUntil time.Duration
}

type watchedOverlap struct {
	// cells is nil before the first event.
	cells         Cells
	lastEventTime time.Duration
}

// StartWatch returns nil if no running process owns the tile, or the tile has no overlap.
func (c *Checker) StartWatch(tileName string) *Watch {
	owner, tile := c.getTile(tileName)
	if tile == nil || len(tile.Overlaps) == 0 {
		return nil
	}
	w := &Watch{checker: c, owner: owner, startCount: owner.StartCount, views: map[string]*watchedOverlap{}}
	for _, overlap := range tile.Overlaps {
		w.views[overlap.Name] = &watchedOverlap{lastEventTime: c.cluster.Now()}
	}
	owner.Submit(func(machine *node.Node) {
		var err error
		w.handle, err = machine.StartWatch(&node.WatchRequest{Overlaps: tile.Overlaps, Timeout: watchTimeout, HeartbeatInterval: heartbeatInterval, Sink: w})
		c.cluster.Tracef("client", "watches %s: error %v", tileName, err)
	})
	return w
}

func (w *Watch) isProcessRunning() bool {
	return w.owner.IsRunning() && w.owner.StartCount == w.startCount
}

func (w *Watch) submit(input func(*node.Node)) {
	if w.isProcessRunning() {
		w.owner.Submit(func(machine *node.Node) {
			if w.handle != nil && !w.isStopped {
				input(machine)
			}
		})
	}
}

// Stop ends the watch.
func (w *Watch) Stop() {
	w.submit(func(machine *node.Node) {
		machine.StopWatch(w.handle)
		w.isStopped = true
	})
}

// Stall makes the watcher too slow to accept events for duration.
func (w *Watch) Stall(duration time.Duration) {
	w.fullUntil = w.checker.cluster.Now() + duration
	w.checker.cluster.Schedule(duration, func() {
		w.submit(func(machine *node.Node) { machine.ResumeWatch(w.handle) })
	})
}

// IsFull implements node.WatchSink.
func (w *Watch) IsFull() bool { return w.checker.cluster.Now() < w.fullUntil }

// Deliver implements node.WatchSink.
func (w *Watch) Deliver(event node.WatchEvent) {
	c, overlap, now := w.checker, event.Overlap, w.checker.cluster.Now()
	if c.cluster.IsTracing() {
		c.cluster.Tracef("client", "watch of %s at %s: %s, %d cells", overlap.Name, overlap.Tile.Name, stateFormatter(event.OverlapState), len(event.Cells))
	}
	view := w.views[overlap.Name]
	if w.isStopped || view.cells == nil && !event.IsSnapshot {
		c.cluster.Failf("the watch of %s at %s has an event before its snapshot or after its end", overlap.Name, overlap.Tile.Name)
		return
	}
	if event.IsSnapshot {
		view.cells = Cells{}
	}
	view.cells.add(event.Cells)
	c.checkReturnedCells(overlap.Tile.Name, Cells{}.add(event.Cells))
	start := max(view.lastEventTime, now-watchTimeout)
	view.lastEventTime = now
	if event.Status != node.StatusAgreed || w.owner.NodeTime() > event.Expiry {
		return
	}
	c.checkAgreed(observation{event.OverlapState, start, c.listKeys(overlap.Strips), view.cells})
	c.cluster.Schedule(maxAgreedSilence, func() {
		hasKeptRunning := w.isProcessRunning() && !w.owner.IsPaused() && w.owner.RunningSince <= now
		if view.lastEventTime == now && hasKeptRunning && !w.isStopped && w.fullUntil < now {
			c.cluster.Failf("P3: the watch of %s at %s has had no event for %v after an agreed one", overlap.Name, overlap.Tile.Name, maxAgreedSilence)
		}
	})
}
