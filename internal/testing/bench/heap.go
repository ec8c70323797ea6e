package bench

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"github.com/sarnhold-transit/sheafstore/internal/platform/memorylimit"
)

const (
	// heapChunkBytes is the unit in which prepareHeap touches memory.
	heapChunkBytes = 4 << 20
	// maxPreparedBytes covers the packed city, and applies when the collector is off. With $GOMEMLIMIT, that limit does.
	maxPreparedBytes = 2 << 30
	// A collection delays the writes of about 50 ms, so one every 3 s decides the p99 (journal/decisions/packed-tail.md).
	// headroomBytesPerWrite, for each write in a second, holds the garbage of 12 s of the city load.
	headroomBytesPerWrite = 128 << 10
	maxHeadroomBytes      = 8 << 30
	// The headroom is at most the machine's memory over headroomDivisor, since local nodes need the rest.
	headroomDivisor = 8
)

// prepareHeap collects the garbage of the preparation, and makes the heap resident up to the size of
// the next collection. A page fault during the load would be charged to the cluster, and in a new
// virtual machine one for a huge page takes 9 ms (journal/decisions/packed-tail.md).
func prepareHeap(writeRate float64) {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	goalBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		headroomBytes := chooseHeadroom(writeRate)
		if os.Getenv("GOGC") == "" && liveBytes+headroomBytes > goalBytes {
			debug.SetGCPercent(int(100 * headroomBytes / liveBytes))
			goalBytes = liveBytes + headroomBytes
		}
		goalBytes = min(goalBytes, liveBytes+max(maxPreparedBytes, headroomBytes))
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

func chooseHeadroom(writeRate float64) uint64 {
	shareBytes := memorylimit.ReadShare(os.DirFS("/"), memorylimit.Sharing{NodeCount: 1}) / headroomDivisor
	return uint64(min(writeRate*headroomBytesPerWrite, maxHeadroomBytes, float64(shareBytes)))
}
