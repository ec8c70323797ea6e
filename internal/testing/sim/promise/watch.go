package promise

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The default settings of a watch, and the longest time for which its last event may be agreed.
const (
	watchTimeout      = 100 * time.Millisecond
	heartbeatInterval = 250 * time.Millisecond
	maxAgreedSilence  = 500 * time.Millisecond
	// maxSlewedTimeout is watchTimeout on a clock that is slow by sim.MaxSlew.
	maxSlewedTimeout = watchTimeout*10/9 + 1
	// leaseMemory is the time after which no lease or round from before it can still count.
	leaseMemory = 500 * time.Millisecond
)

// stateFormatter prints the status of an overlap.
type stateFormatter node.OverlapState

func (s stateFormatter) String() string {
	return fmt.Sprintf("%s, version %d, reason %d", [...]string{"no status", "AGREED", "unsettled", "historical"}[s.Status], s.Version, s.Reason)
}

// Watch watches every overlap of a tile, and checks each event against the cells that the events
// so far add up to.
type Watch struct {
	Tile string

	checker *Checker
	owner   *sim.Node
	// startCount identifies the owner's process.
	startCount int
	handle     *node.Watch
	views      map[string]*watchedOverlap
	isStopped  bool
	// fullUntil is the time until which the sink accepts no event.
	fullUntil time.Duration
	// district is nil unless the watch is a part of one.
	district *District
}

type watchedOverlap struct {
	// cells is nil before the first event.
	cells         Cells
	digest        uint64
	lastEventTime time.Duration
	// strips lists those whose cells the events have.
	strips   []*topology.LocalStrip
	isSource bool
	covered  []*coveredCopy
}

// StartWatch watches a tile at its latest owner.
func (c *Checker) StartWatch(tileName string) *Watch { return c.StartWatchAt(nil, tileName, nil) }

// StartWatchAt returns nil if n does not run with a replica of the tile, or the tile has no overlap. Unless
// previous is nil, it stops that watch and resumes from its cells.
func (c *Checker) StartWatchAt(n *sim.Node, tileName string, previous *Watch) *Watch {
	owner, tile := c.getTile(n, tileName)
	if tile == nil || len(tile.Overlaps) == 0 {
		return nil
	}
	return c.startWatch(owner, &node.WatchRequest{Tile: tile, Overlaps: tile.Overlaps}, previous, nil)
}

// startWatch completes a request that has its tile, overlaps and selections.
func (c *Checker) startWatch(owner *sim.Node, request *node.WatchRequest, previous *Watch, district *District) *Watch {
	tileName := request.Tile.Name
	w := &Watch{Tile: tileName, checker: c, owner: owner, startCount: owner.StartCount, views: map[string]*watchedOverlap{}, district: district}
	request.Timeout, request.HeartbeatInterval, request.ResumesWithChanges, request.Sink = watchTimeout, heartbeatInterval, true, w
	for index, overlap := range request.Overlaps {
		view := &watchedOverlap{lastEventTime: c.cluster.Now(), strips: overlap.Strips}
		if district != nil {
			view.strips, view.isSource = request.Selections[index].Delivered, request.Selections[index].IsSource
		}
		if previous != nil && previous.district == nil && previous.views[overlap.Name] != nil {
			view.cells, view.digest = maps.Clone(previous.views[overlap.Name].cells), previous.views[overlap.Name].digest
		}
		w.views[overlap.Name], request.ResumeDigests = view, append(request.ResumeDigests, view.digest)
	}
	if previous != nil {
		previous.Stop()
		c.ResumedWatchCount++
	}
	c.countDeposedCall(owner, tileName)
	owner.Submit(func(machine *node.Node) {
		var err error
		w.handle, err = machine.StartWatch(request)
		w.isStopped = err != nil
		c.cluster.Tracef("client", "watches %s at %s: error %v", tileName, owner, err)
	})
	return w
}

// End implements node.WatchSink.
func (w *Watch) End(err error) {
	w.checker.cluster.Tracef("client", "watch of %s at %s ends: %v", w.Tile, w.owner, err)
	w.isStopped = true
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
	c.addCells(view.cells, event.Cells)
	c.checkReturnedCells(overlap.Tile, c.addCells(Cells{}, event.Cells))
	c.checkRestoredCells(overlap.Tile, c.listKeys(view.strips), view.cells)
	w.checkCoverage(view, &event)
	start := max(view.lastEventTime, now-watchTimeout)
	if !w.owner.HasRunSince(now - watchTimeout) {
		start = max(view.lastEventTime, now-maxSlewedTimeout)
	}
	view.lastEventTime, view.digest = now, event.Digest
	if event.Status != node.StatusAgreed || w.owner.NodeTime() > event.Expiry {
		return
	}
	seen := observation{event.OverlapState, start, c.listKeys(view.strips), view.cells}
	// Under a clock beyond the bound the event may be old, but its version still has one content.
	if slices.ContainsFunc(c.cluster.Machines, func(machine *sim.Machine) bool { return !machine.IsSlewBoundedSince(now - leaseMemory) }) {
		if !overlap.IsPrivate() {
			c.checkVersionContent(seen)
		}
		return
	}
	c.checkNotDeposed(overlap.Tile, w.owner.GetOwnerEpoch(w.Tile), start, "an agreed event")
	if overlap.IsPrivate() {
		c.checkPrivateEvent(overlap, view.cells, start)
	} else {
		c.checkAgreed(seen)
	}
	c.cluster.Schedule(maxAgreedSilence, func() {
		if view.lastEventTime == now && w.owner.HasRunSince(now) && !w.isStopped && w.fullUntil < now {
			c.cluster.Failf("P3: the watch of %s at %s has had no event for %v after an agreed one", overlap.Name, overlap.Tile.Name, maxAgreedSilence)
		}
	})
}
