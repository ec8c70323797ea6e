package daemon

// Under a steady load the Go runtime starts a collection 4 MiB, or 5% of the headroom, before the heap reaches its goal. Whoever
// allocates that much during the marking must then finish it, which stops the only processor for 100 to 400 ms. A checkpoint,
// a large read or the load of a tile suffices. A node on one core therefore sets a higher goal, and starts each collection itself:
//
//	live heap |---------- headroom ----------|---- runway ----| the runtime's goal
//	                                         ^ the collection starts, and runs on the background worker
//
// A node that takes a failed node's tiles has no time to spare, and their load would bring its next collection forward. While it has
// them, its headroom is postponementFactor times as large.
//
// The runtime's own trigger remains for a burst that the tuner's interval misses (journal/decisions/rare-collections.md).

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

const (
	// runwayDivisor makes the runway half of the headroom. The runtime's earliest trigger, at 70% of both, then follows the headroom's end.
	runwayDivisor = 2
	// postponementFactor moves the next collection of a node at the national load beyond an outage of half a minute.
	postponementFactor = 2
	// triggerAllocationBytes is a large object, whose allocation always tests the trigger.
	triggerAllocationBytes = 64 << 10
)

// earlyCollector starts the collections of a node on one core.
type earlyCollector struct {
	cycleCount uint64
	// baseBytes is the process's total allocation when cycleCount was first seen.
	baseBytes  uint64
	hasStarted bool
	// isPostponed delays the start. isExtended then lasts until the collection has ended, since the heap may be above the ordinary goal.
	isPostponed, isExtended bool
}

func (c *earlyCollector) setPostponement(isPostponed bool) {
	c.isPostponed, c.isExtended = isPostponed, c.isExtended || isPostponed
}

// extendHeadroom returns the headroom from which the runtime's goal follows.
func (c *earlyCollector) extendHeadroom(gcPercent int) int {
	if c.isExtended {
		return postponementFactor * gcPercent
	}
	return gcPercent
}

// addRunway returns the runtime's setting for a headroom of gcPercent.
func addRunway(gcPercent int) int { return gcPercent + gcPercent/runwayDivisor }

// startIfDue takes the process's total allocation, and the heap after the last collection. It does not wait for the collection.
func (c *earlyCollector) startIfDue(allocatedBytes, liveBytes uint64, gcPercent int) {
	cycles := [...]runtimemetrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	if runtimemetrics.Read(cycles[:]); cycles[0].Value.Uint64() != c.cycleCount {
		*c = earlyCollector{cycleCount: cycles[0].Value.Uint64(), baseBytes: allocatedBytes}
	}
	if c.isPostponed {
		gcPercent *= postponementFactor
	}
	if c.hasStarted || allocatedBytes-c.baseBytes < max(liveBytes, minHeapBytes)/100*uint64(gcPercent) {
		return
	}
	c.hasStarted = true
	// runtime.GC would also sweep the whole heap at once, during which the scheduler does not poll the network.
	previousPercent := debug.SetGCPercent(0)
	runtime.KeepAlive(allocateBytes(triggerAllocationBytes))
	debug.SetGCPercent(previousPercent)
}

// allocateBytes is not inlined, so that its result is on the heap.
//
//go:noinline
func allocateBytes(size int) []byte { return make([]byte, size) }
