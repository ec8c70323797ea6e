package hugepage

import (
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// sampleInterval is a tenth of lookaheadDuration, so that growth may speed up tenfold between samples.
	sampleInterval    = 100 * time.Millisecond
	lookaheadDuration = time.Second
	// minLookaheadBytes covers one large allocation, and maxLookaheadBytes bounds the memory that is
	// resident in vain if the growth stops.
	minLookaheadBytes = 16 << 20
	maxLookaheadBytes = 256 << 20
	// taskBytes is the range of one goroutine. A thread populates only about 200 MB/s in a new VM, which
	// a saturated node exceeds.
	taskBytes = 16 << 20
)

// Prefaulter makes the pages above a growing heap resident before the allocator reaches them.
//
// The first access to a huge page clears it. In a virtual machine whose host has not backed that memory
// yet, this takes 512 host faults, or about 9 ms, during which the allocating goroutine cannot run or be
// preempted. The Prefaulter takes those faults on other threads (journal/page-faults.md).
//
// A nil Prefaulter does nothing. It is not safe for concurrent use.
type Prefaulter struct {
	// heapStart is the heap's lowest address. Huge pages begin at start and stop at end.
	heapStart, start, end uintptr
	// next is the address below which pages have been requested.
	next          uintptr
	retainedBytes uintptr
	sampledAt     time.Time
	samples       []metrics.Sample
}

// The indexes of Prefaulter.samples. The samples from objectsIndex on add up to the resident heap.
const (
	goalIndex = iota
	releasedIndex
	objectsIndex
)

// newPrefaulter takes the range of huge pages at the top of the heap. It returns nil on a single core,
// where a fault stops the node whichever thread takes it.
func newPrefaulter(start, end uintptr) *Prefaulter {
	if runtime.NumCPU() == 1 {
		return nil
	}
	p := &Prefaulter{start: start, end: end, samples: []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}}
	p.retainedBytes = p.readRetainedBytes()
	p.heapStart = end - p.retainedBytes - uintptr(p.samples[releasedIndex].Value.Uint64())
	return p
}

func (p *Prefaulter) readRetainedBytes() (total uintptr) {
	metrics.Read(p.samples)
	for _, sample := range p.samples[objectsIndex:] {
		total += uintptr(sample.Value.Uint64())
	}
	return total
}

// Advance starts to populate what the heap will need within lookaheadDuration. It does not block, and
// does nothing for a heap that is not growing, so an event loop may call it in every iteration.
func (p *Prefaulter) Advance(now time.Time) {
	if p == nil || now.Sub(p.sampledAt) < sampleInterval {
		return
	}
	elapsed, retainedBytes := now.Sub(p.sampledAt), p.readRetainedBytes()
	p.sampledAt = now
	start, end := p.takeRange(retainedBytes, uintptr(p.samples[goalIndex].Value.Uint64()), elapsed)
	for ; start < end; start += taskBytes {
		go populateRange(start, min(start+taskBytes, end))
	}
}

// takeRange returns the addresses to populate, given the heap's size and the size at which the next
// collection ends its growth. The runtime fills its heap from the lowest address.
func (p *Prefaulter) takeRange(retainedBytes, goalBytes uintptr, elapsed time.Duration) (start, end uintptr) {
	previousBytes, top := p.retainedBytes, p.heapStart+retainedBytes
	if p.retainedBytes = retainedBytes; retainedBytes <= previousBytes {
		if retainedBytes < previousBytes {
			p.next = min(p.next, top) // The runtime has released pages, which it may need again.
		}
		return 0, 0
	}
	lookaheadBytes := uintptr(float64(retainedBytes-previousBytes) * float64(lookaheadDuration) / float64(elapsed))
	lookaheadBytes = min(max(lookaheadBytes, minLookaheadBytes), maxLookaheadBytes)
	// Fragmentation takes a heap somewhat beyond its goal.
	limit := p.heapStart + max(goalBytes, retainedBytes) + goalBytes/8
	start, end = max(p.next, top, p.start)&^(hugePageBytes-1), min(top+lookaheadBytes, limit, p.end)&^(hugePageBytes-1)
	p.next = max(p.next, end)
	return start, end
}

// populateRange changes no content. Each call covers one page, because it delays the process's mmap calls.
func populateRange(start, end uintptr) {
	for ; start < end; start += hugePageBytes {
		// MADV_POPULATE_WRITE needs Linux 5.14. After a failure the allocator takes the fault as usual.
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return
		}
	}
}
