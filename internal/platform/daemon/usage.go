package daemon

import (
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
)

const (
	// usageInterval is just under the second after which the node's own timer wakes an idle loop.
	usageInterval = 900 * time.Millisecond
	// The speed is the median of the last speedSampleCount measurements, each a sort of speedInputLength numbers.
	speedSampleCount = 15
	speedInputLength = 512
)

// usageMeter measures the process's CPU time and the machine's speed for the controller.
type usageMeter struct {
	tasks  *taskRunner
	filter taskFilter
	// usage.CPUTime replaces each interval in which a task ran by the load before it: a compile is no reason to move a tile.
	usage     controller.Usage
	sampledAt time.Time
	cpuTime   time.Duration
	usedCores float64

	speedSamples []time.Duration
	pressure     pressureMeter
}

// newUsageMeter must precede any change of GOMAXPROCS, whose default reflects a cgroup's CPU limit.
func newUsageMeter(tasks *taskRunner) *usageMeter {
	m := &usageMeter{tasks: tasks, usage: controller.Usage{CoreCount: runtime.NumCPU()}}
	if os.Getenv("GOMAXPROCS") == "" {
		m.usage.CoreCount = min(m.usage.CoreCount, runtime.GOMAXPROCS(0))
	}
	return m
}

// sample is called by every iteration of the event loop, so it needs no timer.
func (m *usageMeter) sample(now time.Time) (usage controller.Usage, isDue bool) {
	elapsed := now.Sub(m.sampledAt)
	if elapsed < usageInterval {
		return usage, false
	}
	cpuTime := readCPUTime()
	if isUndisturbed := m.filter.isUndisturbed(m.tasks); isUndisturbed && !m.sampledAt.IsZero() {
		m.usedCores = float64(cpuTime-m.cpuTime) / float64(elapsed)
	}
	m.usage.CPUTime += time.Duration(m.usedCores * float64(elapsed))
	m.sampledAt, m.cpuTime = now, cpuTime
	m.usage.Speed = m.addSpeedSample(timeFixedComputation())
	return m.usage, true
}

// samplePressure returns the machine's busy share. It follows each sample that was due.
func (m *usageMeter) samplePressure() float64 {
	return m.pressure.sample(m.usedCores, m.usage.CoreCount)
}

// addSpeedSample returns the speed in computations per second, or 0 if the thread's clock is too coarse.
func (m *usageMeter) addSpeedSample(duration time.Duration) float64 {
	if len(m.speedSamples) == speedSampleCount {
		m.speedSamples = slices.Delete(m.speedSamples, 0, 1)
	}
	m.speedSamples = append(m.speedSamples, duration)
	median := slices.Sorted(slices.Values(m.speedSamples))[(len(m.speedSamples)-1)/2]
	if median <= 0 {
		return 0
	}
	return 1 / median.Seconds()
}

// timeFixedComputation returns thread CPU time, which excludes the time that other processes have the core.
// The first pass warms the caches, which are cold on an idle machine. The second has other input, so that the
// branch predictor does not know it.
func timeFixedComputation() (duration time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var numbers [speedInputLength]uint64
	random := rand.NewPCG(1, 1)
	for range 2 {
		startTime := readThreadCPUTime()
		for index := range numbers {
			numbers[index] = random.Uint64()
		}
		slices.Sort(numbers[:])
		duration = readThreadCPUTime() - startTime
	}
	return duration
}

func readThreadCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value) // cannot fail with these arguments
	return time.Duration(value.Nano())
}
