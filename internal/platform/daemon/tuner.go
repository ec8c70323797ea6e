package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"syscall"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/affinity"
	"github.com/sarnhold-transit/sheafstore/internal/platform/hugepage"
)

const (
	// tuneInterval is short enough that a burst gets its processors before queues grow long.
	tuneInterval = 100 * time.Millisecond
	// The processor count doubles when its utilization exceeds growUtilization, and halves after
	// shrinkDelay below shrinkUtilization. A second processor adds wake-ups, so it pays only near
	// saturation. Halving at shrinkUtilization stays below growUtilization.
	growUtilization   = 0.8
	shrinkUtilization = 0.35
	shrinkDelay       = 2 * time.Second
	// packedProcessorCount is the least that a packed node uses. With four, the collector has a processor
	// of its own, and one is usually free to poll for disk completions (journal/decisions/packed-node.md).
	packedProcessorCount = 4
	// largeRecoveryBytes is the heap from which a node starts with as many. It applies its log in two long
	// iterations, during which nothing is tuned and the collector would share its processor (journal/measurements/recovery-time.md).
	largeRecoveryBytes = 16 << 20

	// The heap's headroom aims for a garbage collection each minCollectionInterval, or less often if that would mark more
	// than markedBytesPerSecond. The collector's share of a core is then the same for any heap (journal/decisions/freeing-space.md).
	minCollectionInterval = time.Second
	markedBytesPerSecond  = 64 << 20
	maxTakenShare         = 0.9
	// preferredCollectionInterval applies on one core, where a collection delays the event loop, as long as the
	// whole heap stays within the limit of the headroom and within maxPreferredHeapBytes (journal/decisions/dense-tail.md).
	// A larger heap takes longer to mark, so it gets a second for each preferredMarkedBytesPerSecond if that is more.
	preferredCollectionInterval   = time.Minute
	preferredMarkedBytesPerSecond = 1 << 20
	maxPreferredHeapBytes         = 300 << 20
	// packedCollectionInterval applies to a packed node on several cores, within half the limit of the headroom. It
	// doubles the node's memory, for 5% more throughput (journal/decisions/cell-layout.md).
	packedCollectionInterval = 10 * time.Second
	// allocationSmoothing is the weight of one tuneInterval in the allocation rate.
	allocationSmoothing = 0.1
	// baseHeadroomBytes and tileHeadroomBytes limit that headroom, for the node and for each tile.
	baseHeadroomBytes = 64 << 20
	tileHeadroomBytes = 4 << 20
	// defaultGCPercent is Go's default, at which the heap may reach minHeapBytes. The headroom is at least that, and
	// minGCPercent of the heap.
	defaultGCPercent = 100
	minGCPercent     = 40
	minHeapBytes     = 4 << 20
	// gcPercentTolerance is the factor by which the setting may differ from its target.
	gcPercentTolerance = 1.15

	// packedTileCount is the number of tiles from which a node's heap is large whatever its load.
	packedTileCount = 16
	// coreReservedBytes, for each of up to maxReservedCoreCount cores, and tileReservedBytes are the address
	// space that may get huge pages. It costs a thousandth of its size in resident metadata. A heap that
	// outgrows it continues on small pages.
	coreReservedBytes    = 768 << 20
	maxReservedCoreCount = 3
	tileReservedBytes    = 8 << 20
	// smallPageBytes covers the peak of parsing a city's topology, so a quiet node gets no huge page.
	smallPageBytes = 96 << 20
	// packedSmallPageBytes covers the heap of a packed node with few cells.
	packedSmallPageBytes = 48 << 20
)

// reserveHeap prepares huge pages for the heap of a packed node, and of any other that grows large.
func reserveHeap(tileCount int) *hugepage.Prefaulter {
	// The first use of a huge page can take 9 ms, and a single core cannot spend them beside the event loop.
	if runtime.NumCPU() == 1 {
		return nil
	}
	reservedBytes := coreReservedBytes * min(runtime.NumCPU(), maxReservedCoreCount)
	if tileCount < packedTileCount {
		return hugepage.ReserveHeap(reservedBytes, smallPageBytes)
	}
	return hugepage.ReserveHeap(reservedBytes+tileCount*tileReservedBytes, packedSmallPageBytes)
}

// runtimeTuner fits the Go runtime to the node's load. Load differs a hundredfold between tiles and
// over time, so no fixed setting suits a given tile count (journal/decisions/wake-ups.md).
//
// A quiet node runs on one processor, where passing work between goroutines wakes no thread, and
// keeps a small heap. A busy node gets more processors and collects garbage less often. The
// environment variables GOMAXPROCS and GOGC each turn off their half.
type runtimeTuner struct {
	tasks   *taskRunner
	filter  taskFilter
	surveys *surveyFilter
	// hasExtraTiles, unless nil, is that method of the node.
	hasExtraTiles func() bool

	minProcessorCount, maxProcessorCount, processorCount int
	lastBusyAt                                           time.Time
	// maxHeadroomBytes is 0 if the collector is not tuned.
	maxHeadroomBytes uint64
	// gcPercent is the headroom, and runtimeGCPercent the runtime's setting, which includes the runway of collector.
	gcPercent, runtimeGCPercent int
	collector                   earlyCollector
	allocatedBytesPerSecond     float64
	hasOneCore, isPacked        bool
	// takenShare is the part of a single core that other processes and the hypervisor take.
	takenShare float64

	sampledAt      time.Time
	cpuTime        time.Duration
	allocatedBytes uint64
	heap           *heapReader
}

func newRuntimeTuner(tileCount int, tasks *taskRunner, surveys *surveyFilter) *runtimeTuner {
	t := &runtimeTuner{
		tasks: tasks, surveys: surveys, maxProcessorCount: 1, processorCount: 1, heap: newHeapReader(),
		gcPercent: defaultGCPercent, runtimeGCPercent: defaultGCPercent, sampledAt: time.Now(), cpuTime: readCPUTime(), hasOneCore: runtime.NumCPU() == 1,
	}
	_ = affinity.AvoidDiskInterruptCore() // After a failure the node runs on every core.
	var liveBytes uint64
	t.allocatedBytes, liveBytes = t.heap.read()
	if os.Getenv("GOMAXPROCS") == "" {
		t.maxProcessorCount = runtime.GOMAXPROCS(0)
		if liveBytes > largeRecoveryBytes {
			t.processorCount, t.lastBusyAt = min(packedProcessorCount, t.maxProcessorCount), t.sampledAt
		}
		tasks.processors.setBaseCount(t.processorCount)
	} else {
		tasks.processors.setBaseCount(runtime.GOMAXPROCS(0))
	}
	t.setTileCount(tileCount)
	return t
}

// setTileCount takes the number of tiles that prefer the node, which the controller changes.
func (t *runtimeTuner) setTileCount(tileCount int) {
	t.minProcessorCount = 1
	if tileCount >= packedTileCount {
		t.minProcessorCount = min(packedProcessorCount, t.maxProcessorCount)
	}
	if os.Getenv("GOGC") == "" {
		t.maxHeadroomBytes, t.isPacked = baseHeadroomBytes+uint64(tileCount)*tileHeadroomBytes, tileCount >= packedTileCount
	}
}

// tune is called by every iteration of the event loop, so it needs no timer.
func (t *runtimeTuner) tune(now time.Time) {
	elapsed := now.Sub(t.sampledAt)
	if elapsed < tuneInterval {
		return
	}
	t.sampledAt = now
	if !t.filter.isUndisturbed(t.tasks) {
		t.cpuTime = readCPUTime()
		var liveBytes uint64
		t.allocatedBytes, liveBytes = t.heap.read()
		t.collectIfDue(liveBytes)
		return
	}
	if t.maxProcessorCount > 1 {
		cpuTime := readCPUTime()
		if count := max(t.chooseProcessorCount(now, float64(cpuTime-t.cpuTime)/float64(elapsed)), t.minProcessorCount); count != t.processorCount {
			t.processorCount = count
			t.tasks.processors.requestBaseCount(count)
		}
		t.cpuTime = cpuTime
	}
	if t.maxHeadroomBytes > 0 {
		allocatedBytes, liveBytes := t.heap.read()
		rate := t.allocatedBytesPerSecond
		if t.surveys.isUndisturbed() {
			rate = float64(allocatedBytes-t.allocatedBytes) / elapsed.Seconds()
		}
		t.allocatedBytes = allocatedBytes
		t.applyGCPercent(t.chooseGCPercent(rate, liveBytes), liveBytes)
	}
}

func (t *runtimeTuner) applyGCPercent(percent int, liveBytes uint64) {
	if t.collector.hasStarted {
		percent = max(percent, t.gcPercent) // The running collection keeps its runway.
	}
	if t.gcPercent = percent; t.hasOneCore {
		t.collector.setPostponement(t.hasExtraTiles != nil && t.hasExtraTiles())
		percent = addRunway(t.collector.extendHeadroom(percent))
	}
	if percent != t.runtimeGCPercent {
		t.runtimeGCPercent = percent
		debug.SetGCPercent(percent)
	}
	t.collectIfDue(liveBytes)
}

func (t *runtimeTuner) collectIfDue(liveBytes uint64) {
	if t.hasOneCore && t.runtimeGCPercent > t.gcPercent {
		t.collector.startIfDue(t.allocatedBytes, liveBytes, t.gcPercent)
	}
}

func (t *runtimeTuner) chooseProcessorCount(now time.Time, usedCores float64) int {
	utilization := usedCores / float64(t.processorCount)
	if utilization < shrinkUtilization && now.Sub(t.lastBusyAt) < shrinkDelay {
		return t.processorCount
	}
	t.lastBusyAt = now
	switch {
	case utilization > growUtilization:
		return min(2*t.processorCount, t.maxProcessorCount)
	case utilization < shrinkUtilization:
		return max(t.processorCount/2, 1)
	default:
		return t.processorCount
	}
}

// setPressure takes the machine's busy share, of which the process has caused usedCores. The collector's share is one of what is left.
// A node that has a fifth of its core would otherwise spend all of that on marking (journal/decisions/surges.md).
func (t *runtimeTuner) setPressure(busyShare, usedCores float64) {
	if t.hasOneCore {
		t.takenShare = min(max(busyShare-usedCores, 0), maxTakenShare)
	}
}

// chooseGCPercent takes the allocation rate of one tuneInterval.
func (t *runtimeTuner) chooseGCPercent(allocatedBytesPerSecond float64, liveBytes uint64) int {
	t.allocatedBytesPerSecond += allocationSmoothing * (allocatedBytesPerSecond - t.allocatedBytesPerSecond)
	heapBytes := float64(max(liveBytes, minHeapBytes))
	markSeconds := heapBytes / markedBytesPerSecond / (1 - t.takenShare)
	headroomBytes := min(t.allocatedBytesPerSecond*max(minCollectionInterval.Seconds(), markSeconds), float64(t.maxHeadroomBytes))
	if t.hasOneCore {
		spareBytes := float64(min(t.maxHeadroomBytes, maxPreferredHeapBytes)) - heapBytes
		preferredSeconds := max(preferredCollectionInterval.Seconds(), heapBytes/preferredMarkedBytesPerSecond)
		headroomBytes = max(headroomBytes, min(t.allocatedBytesPerSecond*preferredSeconds, spareBytes))
	} else if t.isPacked {
		headroomBytes = max(headroomBytes, min(t.allocatedBytesPerSecond*packedCollectionInterval.Seconds(), float64(t.maxHeadroomBytes)/2))
	}
	target := max(100*max(headroomBytes, minHeapBytes)/heapBytes, minGCPercent)
	if ratio := target / float64(t.gcPercent); ratio > gcPercentTolerance || ratio < 1/gcPercentTolerance {
		return int(target)
	}
	return t.gcPercent
}

type heapReader [2]runtimemetrics.Sample

func newHeapReader() *heapReader {
	return &heapReader{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
}

func (r *heapReader) read() (allocatedBytes, liveBytes uint64) {
	runtimemetrics.Read(r[:])
	return r[0].Value.Uint64(), r[1].Value.Uint64()
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
