package bench

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// heapChunkBytes is the unit in which prepareHeap touches memory.
	heapChunkBytes = 4 << 20
	// maxPreparedBytes covers the packed city, and applies when the collector is off. With $GOMEMLIMIT, that limit does.
	maxPreparedBytes = 2 << 30
)

// prepareHeap collects the garbage of the preparation, and makes the heap resident up to the size of
// the next collection. A page fault during the load would be charged to the cluster, and in a new
// virtual machine one for a huge page takes 9 ms (journal/decisions/packed-tail.md).
func prepareHeap() {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	goalBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		goalBytes = min(goalBytes, liveBytes+maxPreparedBytes)
	}
	chunks := make([][]byte, (goalBytes-min(liveBytes, goalBytes))/heapChunkBytes)
	var group sync.WaitGroup
	for index := range chunks {
		group.Go(func() {
			chunks[index] = make([]byte, heapChunkBytes)
			for offset := 0; offset < heapChunkBytes; offset += os.Getpagesize() {
				chunks[index][offset] = 1
			}
		})
	}
	group.Wait()
	clear(chunks)
	runtime.GC()
}
