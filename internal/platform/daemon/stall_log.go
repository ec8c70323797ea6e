package daemon

// A late event loop has many causes: its own work, the collector, other goroutines, other processes, the hypervisor, or the disk
// behind a page fault. None is visible afterwards, so the loop keeps a recent reading of the counters that tell them apart, and
// logs their growth after a stall (journal/decisions/needless-failovers.md).

import (
	"log/slog"
	runtimemetrics "runtime/metrics"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

const (
	// minStallDuration is two thirds of the default failure timeout.
	minStallDuration = 100 * time.Millisecond
	// stallLogInterval bounds the log of a node that stalls all the time. The histogram counts every stall.
	stallLogInterval = time.Second
	// processSampleInterval bounds the CPU time from before a stall that counts towards it.
	processSampleInterval = 10 * time.Millisecond
	// The machine's times cost a read of /proc/stat. For stallMemory after a stall they are read four times as often.
	machineSampleInterval = time.Second
	stallMemory           = time.Minute
)

// loopPhase is a part of an iteration.
type loopPhase int

const (
	// phaseWake is the time by which the iteration began after its deadline.
	phaseWake loopPhase = iota
	phaseReceive
	phaseCompletions
	phaseRequests
	phaseFlush
	phaseCount
)

var phaseNames = [phaseCount]string{"wake", "receive", "completions", "requests", "flush"}

// processSample holds cumulative counters of this process.
type processSample struct {
	time                     time.Duration
	cpuTime                  time.Duration
	majorFaults, preemptions int
}

// machineSample holds cumulative counters that cost more to read. cores is zero for a process that is almost idle.
type machineSample struct {
	processSample
	cores           coreTimes
	collectionCount uint64
}

// stallLog times the iterations of the event loop. All its times are node times.
type stallLog struct {
	logger       *slog.Logger
	stallSeconds prometheus.Histogram

	// dueAt is when the present iteration should have begun.
	dueAt     time.Duration
	phaseEnds [phaseCount]time.Duration
	process   processSample
	machine   machineSample
	// loggedAt is 0 before the first stall.
	loggedAt time.Duration
}

func sampleProcess(now time.Duration) processSample {
	var usage syscall.Rusage
	// An ordinary call would wake the runtime's monitor thread. It cannot fail with these arguments.
	_, _, _ = unix.RawSyscall(unix.SYS_GETRUSAGE, unix.RUSAGE_SELF, uintptr(unsafe.Pointer(&usage)), 0)
	return processSample{now, time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int(usage.Majflt), int(usage.Nivcsw)}
}

// readCollector returns the number of completed collections, and how much of its goal the heap has reached.
func readCollector() (collectionCount, heapPercent uint64) {
	samples := [...]runtimemetrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	runtimemetrics.Read(samples[:])
	return samples[0].Value.Uint64(), 100 * samples[1].Value.Uint64() / max(samples[2].Value.Uint64(), 1)
}

// endIteration follows phaseFlush.
func (s *stallLog) endIteration() {
	now := s.phaseEnds[phaseFlush]
	if duration := now - s.dueAt; duration >= minStallDuration {
		s.stallSeconds.Observe(duration.Seconds())
		if s.loggedAt == 0 || now-s.loggedAt >= stallLogInterval {
			s.loggedAt = now
			s.logger.Warn("the event loop stalled", s.describeStall(now)...)
		}
	}
	if now-s.process.time < processSampleInterval {
		return
	}
	s.process = sampleProcess(now)
	interval := machineSampleInterval
	if s.loggedAt != 0 && now-s.loggedAt < stallMemory {
		interval /= 4
	}
	if elapsed := now - s.machine.time; elapsed >= interval {
		isBusy := float64(s.process.cpuTime-s.machine.cpuTime) >= minPressureCores*float64(elapsed)
		s.machine = machineSample{processSample: s.process}
		s.machine.collectionCount, _ = readCollector()
		if isBusy {
			s.machine.cores = readCoreTimes()
		}
	}
}

func (s *stallLog) describeStall(now time.Duration) (attributes []any) {
	addDuration := func(name string, duration time.Duration) {
		attributes = append(attributes, name, max(duration, 0).Round(time.Millisecond))
	}
	addDuration("duration", now-s.dueAt)
	startTime := s.dueAt
	for phase, endTime := range s.phaseEnds {
		addDuration(phaseNames[phase], endTime-startTime)
		startTime = endTime
	}
	process := sampleProcess(now)
	addDuration("cpu", process.cpuTime-s.process.cpuTime)
	collectionCount, heapPercent := readCollector()
	attributes = append(attributes, "major_faults", process.majorFaults-s.process.majorFaults,
		"preemptions", process.preemptions-s.process.preemptions, "heap_percent_of_goal", heapPercent)
	addDuration("window", now-s.machine.time)
	attributes = append(attributes, "collections", collectionCount-s.machine.collectionCount)
	if before := s.machine.cores; before != (coreTimes{}) {
		cores := readCoreTimes()
		steal, busy := convertSeconds(cores.steal-before.steal), convertSeconds(cores.busy-before.busy)
		addDuration("steal", steal)
		addDuration("other_processes", busy-steal-(process.cpuTime-s.machine.cpuTime))
	}
	return attributes
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
