package hugepage

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
	"unsafe"
)

const (
	hugePageBytes = 2 << 20
	// releaseChunkBytes is the least free range that ReleaseHeap finds.
	releaseChunkBytes = 256 << 10
	// sampleInterval is a tenth of lookaheadDuration, so that growth may speed up tenfold between samples.
	sampleInterval    = 100 * time.Millisecond
	lookaheadDuration = time.Second
	// minLookaheadBytes covers one large allocation, and maxLookaheadBytes bounds the memory that is
	// resident in vain if the growth stops.
	minLookaheadBytes = 16 << 20
	maxLookaheadBytes = 256 << 20
	// A worker keeps its processor during a fault, and populates about 200 MB/s in a new VM. There is at
	// most one for each processorsPerWorker, so that the node keeps the rest.
	processorsPerWorker = 4
)

// Prefaulter makes the pages above a growing heap resident before the allocator reaches them.
//
// The first access to a huge page clears it. In a virtual machine whose host has not backed that memory
// yet, this takes 512 host faults, or about 9 ms, during which the allocating goroutine cannot run or be
// preempted. The Prefaulter takes those faults on other threads (journal/decisions/page-faults.md).
//
// A nil Prefaulter populates nothing. Only ReleaseHeap may run on another goroutine.
type Prefaulter struct {
	// heapStart is the heap's lowest address. Huge pages begin at start and stop at end.
	heapStart, start, end uintptr
	// next is the address below which pages have been requested.
	next          uintptr
	retainedBytes uintptr
	sampledAt     time.Time
	samples       []metrics.Sample
	// pages holds the addresses that wait for a worker. If it is full, the allocator takes the fault.
	pages       chan uintptr
	workerCount atomic.Int32
	// peakEnd is the highest address that the heap or the Prefaulter has reached since the last ReleaseHeap.
	peakEnd atomic.Uintptr
	// isReleasing is set during ReleaseHeap, whose allocations are no growth.
	isReleasing atomic.Bool
}

// The indexes of Prefaulter.samples. The samples from objectsIndex on add up to the resident heap.
const (
	goalIndex = iota
	releasedIndex
	objectsIndex
)

// newPrefaulter takes the range of huge pages at the top of the heap.
func newPrefaulter(start, end uintptr) *Prefaulter {
	p := &Prefaulter{start: start, end: end, pages: make(chan uintptr, maxLookaheadBytes/hugePageBytes), samples: []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}}
	p.retainedBytes = p.readRetainedBytes()
	p.heapStart = end - p.retainedBytes - uintptr(p.samples[releasedIndex].Value.Uint64())
	if start < p.heapStart || start > end {
		return nil // The heap is not contiguous, so the range may include addresses that are not mapped.
	}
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
	wasReleasing := p.isReleasing.Load()
	elapsed, retainedBytes := now.Sub(p.sampledAt), p.readRetainedBytes()
	if p.sampledAt = now; wasReleasing || p.isReleasing.Load() {
		return
	}
	start, end := p.takeRange(retainedBytes, uintptr(p.samples[goalIndex].Value.Uint64()), elapsed)
	p.peakEnd.Store(max(p.peakEnd.Load(), end, p.heapStart+retainedBytes))
	for ; start < end && len(p.pages) < cap(p.pages); start += hugePageBytes {
		p.pages <- start
	}
	for range min(len(p.pages), max(runtime.GOMAXPROCS(0)/processorsPerWorker, 1)-int(p.workerCount.Load())) {
		p.workerCount.Add(1)
		go p.populatePages()
	}
}

// ReleaseHeap collects garbage and returns all free memory to the kernel. It may run beside Advance.
//
// The runtime releases only pages that it has used. The rest of a huge page, and a page that was populated
// in vain, would stay resident, so this first allocates the free space. That touches no memory.
func (p *Prefaulter) ReleaseHeap() {
	// The first collection only moves the contents of each sync.Pool to its victim cache.
	runtime.GC()
	debug.FreeOSMemory()
	if p == nil || p.peakEnd.Load() <= p.start {
		return
	}
	p.isReleasing.Store(true)
	defer p.isReleasing.Store(false)
	gcPercent, memoryLimit := debug.SetGCPercent(-1), debug.SetMemoryLimit(math.MaxInt64)
	var chunks [][]byte
	for address, end := uintptr(0), min(p.peakEnd.Swap(0)+maxLookaheadBytes, p.end); address+2*releaseChunkBytes < end; {
		chunks = append(chunks, make([]byte, releaseChunkBytes))
		address = uintptr(unsafe.Pointer(&chunks[len(chunks)-1][0]))
	}
	debug.FreeOSMemory()
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(memoryLimit)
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

// populatePages takes the faults of the queued pages, until there are none.
func (p *Prefaulter) populatePages() {
	defer p.workerCount.Add(-1)
	for {
		select {
		case address := <-p.pages:
			prefaultPage(address)
			runtime.Gosched()
		default:
			return
		}
	}
}

// prefaultPage writes to a page without changing it. MADV_POPULATE_WRITE is the rejected alternative: it holds
// the process's mmap lock during the fault, and the allocator calls mmap for its metadata as the heap grows.
//
// The collector must not see a pointer to a free page. With no safe point in the function, it never scans
// this frame precisely.
//
//go:noinline
//go:nosplit
//go:nocheckptr
func prefaultPage(address uintptr) { atomic.AddUint32((*uint32)(unsafe.Add(nil, address)), 0) }
