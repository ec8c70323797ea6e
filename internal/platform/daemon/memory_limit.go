package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// cgroupRuntimePercent is the Go runtime's share of a cgroup's memory. The executable, socket buffers and unwritten
// pages of the log take the rest.
const cgroupRuntimePercent = 75

// applyMemoryLimit returns the memory limit of the Go runtime. Unless GOMEMLIMIT has set one, it is derived from that of the cgroup.
func applyMemoryLimit() int64 {
	if cgroupLimit, err := memlimit.FromCgroup(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(cgroupLimit / 100 * cgroupRuntimePercent))
	}
	return debug.SetMemoryLimit(-1)
}

const (
	// exhaustedHeapPercent is the share of the memory limit from which the live heap makes a node refuse writes. The rest
	// is for the runtime's own memory, and for the garbage without which the collector would run continuously.
	exhaustedHeapPercent = 80
	// From exhaustedReplicaHeapPercent, the owners of the node's other replicas refuse writes too. It is higher, so that
	// a node which its own tiles or clients have filled stops no other node's tiles.
	exhaustedReplicaHeapPercent = 90
	// recountInterval is the time between the collections that a node forces meanwhile. Only a collection measures the
	// live heap, and a node that refuses writes may not allocate enough to start one.
	recountInterval = 2 * time.Second
)

// memoryGuard tells the node whether its live heap has reached the memory limit.
type memoryGuard struct {
	heap                 *heapReader
	sampledAt, countedAt time.Time
	isCollecting         atomic.Bool
	isExhausted          atomic.Bool
}

// memoryConsumer is the part of node.Node that a memoryGuard informs.
type memoryConsumer interface {
	SetMemoryExhausted(bool)
	SetReplicaMemoryExhausted(bool)
}

// check is called by every iteration of the event loop.
func (g *memoryGuard) check(now time.Time, n memoryConsumer) {
	if now.Sub(g.sampledAt) < tuneInterval {
		return
	}
	if g.sampledAt = now; g.heap == nil {
		g.heap = newHeapReader()
	}
	_, liveBytes := g.heap.read()
	bytesPerPercent := readMemoryLimit() / 100
	n.SetReplicaMemoryExhausted(liveBytes > bytesPerPercent*exhaustedReplicaHeapPercent)
	isExhausted := liveBytes > bytesPerPercent*exhaustedHeapPercent
	g.isExhausted.Store(isExhausted)
	if n.SetMemoryExhausted(isExhausted); isExhausted && now.Sub(g.countedAt) >= recountInterval && g.isCollecting.CompareAndSwap(false, true) {
		g.countedAt = now
		go func() {
			runtime.GC()
			g.isCollecting.Store(false)
		}()
	}
}

// readMemoryLimit returns the present memory limit of the Go runtime.
func readMemoryLimit() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/gc/gomemlimit:bytes"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64()
}
