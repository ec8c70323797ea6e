package daemon

import (
	"testing"
	"time"
)

func TestProcessorCountFollowsLoad(t *testing.T) {
	tuner, now := &runtimeTuner{maxProcessorCount: 6, processorCount: 1}, time.Now()
	for _, step := range []struct {
		usedCores float64
		duration  time.Duration
		expected  int
	}{
		{0.3, time.Second, 1}, {0.9, time.Second, 2}, {5, time.Second, 6},
		{0, shrinkDelay / 2, 6}, {0, shrinkDelay, 3}, {1.5, 5 * shrinkDelay, 3}, {0, 5 * shrinkDelay, 1},
	} {
		for end := now.Add(step.duration); now.Before(end); now = now.Add(tuneInterval) {
			tuner.processorCount = tuner.chooseProcessorCount(now, step.usedCores)
		}
		if tuner.processorCount != step.expected {
			t.Fatalf("after %+v the processor count is %d", step, tuner.processorCount)
		}
	}
}

func TestHeapHeadroomFollowsAllocationWithinItsLimit(t *testing.T) {
	tuner := &runtimeTuner{maxHeadroomBytes: 64 << 20, collectionInterval: collectionInterval, gcPercent: defaultGCPercent}
	for _, step := range []struct {
		allocatedBytesPerSecond float64
		liveBytes               uint64
		expected                int
	}{
		{1 << 20, 2 << 20, 100}, {30 << 20, 2 << 20, 400}, {1 << 30, 2 << 20, 1600},
		{1 << 30, 32 << 20, 200}, {1 << 30, 1 << 30, 100}, {1 << 30, 4 << 20, 1600}, {0, 4 << 20, 100},
	} {
		for range 10 {
			tuner.gcPercent = tuner.chooseGCPercent(step.allocatedBytesPerSecond, step.liveBytes)
		}
		if tuner.gcPercent != step.expected {
			t.Fatalf("after %+v the GC percentage is %d", step, tuner.gcPercent)
		}
	}
}
