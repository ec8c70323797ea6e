package daemon

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// newTestRunner returns a runner that restores the present GOMAXPROCS.
func newTestRunner() *taskRunner {
	runner := &taskRunner{}
	runner.processors.setBaseCount(runtime.GOMAXPROCS(0))
	return runner
}

// waitUntilIdle returns once the last task's memory has been released.
func (r *taskRunner) waitUntilIdle() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
}

func TestTaskHasItsOwnProcessorAndReturnsItsMemory(t *testing.T) {
	const garbageBytes = 64 << 20
	runner, baseCount := newTestRunner(), runtime.GOMAXPROCS(0)
	var countDuringTask int
	runner.run(func() {
		countDuringTask = runtime.GOMAXPROCS(0)
		garbage := make([]byte, garbageBytes)
		for index := 0; index < len(garbage); index += 1024 {
			garbage[index] = 1
		}
	})
	runner.waitUntilIdle()
	if countAfter := runtime.GOMAXPROCS(0); countDuringTask != baseCount+1 || countAfter != baseCount {
		t.Errorf("GOMAXPROCS is %d during the task and %d after it, expected %d and %d", countDuringTask, countAfter, baseCount+1, baseCount)
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	if retainedBytes := statistics.HeapSys - statistics.HeapReleased; retainedBytes >= garbageBytes/2 {
		t.Errorf("the heap retains %d bytes after a task with %d bytes of garbage", retainedBytes, garbageBytes)
	}
}

// A SIGSTOP that arrives while a thread exits may never complete; see taskQueue.
func TestTaskThreadDoesNotExit(t *testing.T) {
	runner, threadIDs := newTestRunner(), map[int]bool{}
	for range 10 {
		runner.run(func() { threadIDs[unix.Gettid()] = true })
	}
	runner.waitUntilIdle()
	if len(threadIDs) != 1 || threadIDs[unix.Getpid()] {
		t.Errorf("10 tasks ran on the threads %v, expected one that is not the main thread", threadIDs)
	}
}

func TestUsageExcludesTasks(t *testing.T) {
	runner, now := newTestRunner(), time.Now()
	meter := newUsageMeter(runner)
	spin := func() {
		for startTime := readCPUTime(); readCPUTime()-startTime < 20*time.Millisecond; {
			timeFixedComputation()
		}
	}
	meter.sample(now)
	if _, isDue := meter.sample(now.Add(usageInterval / 2)); isDue {
		t.Error("a sample is due before usageInterval")
	}
	runner.run(spin)
	runner.waitUntilIdle()
	if usage, _ := meter.sample(now.Add(time.Second)); usage.CPUTime != 0 {
		t.Errorf("CPU time is %v after only a task, expected 0", usage.CPUTime)
	}
	spin()
	if usage, _ := meter.sample(now.Add(2 * time.Second)); usage.CPUTime < 19*time.Millisecond || usage.CoreCount < 1 {
		t.Errorf("usage is %+v after 20 ms of other work", usage)
	}
}

func TestSpeedIgnoresOutliersAndFollowsALastingChange(t *testing.T) {
	var meter usageMeter
	for _, step := range []struct {
		duration    time.Duration
		sampleCount int
		expected    float64
	}{{0, speedSampleCount, 0}, {time.Second / 4, speedSampleCount, 4}, {time.Second, speedSampleCount / 2, 4}, {time.Second, 1, 1}} {
		var speed float64
		for range step.sampleCount {
			speed = meter.addSpeedSample(step.duration)
		}
		if speed != step.expected {
			t.Errorf("after %+v the speed is %v", step, speed)
		}
	}
}
