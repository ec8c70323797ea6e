package daemon

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/hugepage"
)

const (
	// releaseInterval is the time between two decisions, and so the least between two forced collections.
	releaseInterval = 4 * time.Second
	// A node is quiet if it allocates less than a quietHeapDivisor-th of its heap, or than minShrunkBytes, in that time.
	quietHeapDivisor = 16
	// minShrunkBytes is the least by which the state must have shrunk, besides a quarter of its size.
	minShrunkBytes = 2 << 20
	// minBurstBytes is the allocation in one releaseInterval that leaves a heap worth releasing.
	minBurstBytes = 64 << 20
)

// memoryReleaser returns memory to the operating system once a node has become quiet after a burst, or
// after its state has shrunk. The runtime does so only after a collection, for which a quiet process waits two
// minutes, and then slowly. A busy node collects by itself, and would reuse the memory (journal/decisions/freeing-space.md).
type memoryReleaser struct {
	heap           *heapReader
	filter         taskFilter
	sampledAt      time.Time
	allocatedBytes uint64
	// peakStateBytes and hasHadBurst describe the time since the last release.
	peakStateBytes uint64
	hasHadBurst    bool
}

// releaseIfDue is called by every iteration of the event loop.
func (r *memoryReleaser) releaseIfDue(now time.Time, n *node.Node, tasks *taskRunner, prefaulter *hugepage.Prefaulter) {
	if now.Sub(r.sampledAt) < releaseInterval {
		return
	}
	if r.heap == nil {
		r.heap = newHeapReader()
		r.allocatedBytes, _ = r.heap.read()
	}
	allocatedBytes, liveBytes := r.heap.read()
	if r.filter.isUndisturbed(tasks) && r.isReleaseDue(allocatedBytes-r.allocatedBytes, liveBytes, n.EstimateMemory()) {
		go tasks.run(prefaulter.ReleaseHeap)
	}
	r.sampledAt, r.allocatedBytes = now, allocatedBytes
}

// isReleaseDue takes the allocation of one releaseInterval, the heap after the last collection, and node.EstimateMemory.
func (r *memoryReleaser) isReleaseDue(allocatedBytes, liveBytes, stateBytes uint64) bool {
	r.peakStateBytes = max(r.peakStateBytes, stateBytes)
	if allocatedBytes > max(liveBytes/quietHeapDivisor, minShrunkBytes) {
		r.hasHadBurst = r.hasHadBurst || allocatedBytes > minBurstBytes
		return false
	}
	if !r.hasHadBurst && r.peakStateBytes-stateBytes < max(r.peakStateBytes/4, minShrunkBytes) {
		return false
	}
	r.peakStateBytes, r.hasHadBurst = stateBytes, false
	return true
}
