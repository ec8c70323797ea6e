package daemon

import (
	"slices"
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
	tuner := &runtimeTuner{maxHeadroomBytes: 256 << 20, gcPercent: defaultGCPercent}
	for _, step := range []struct {
		allocatedBytesPerSecond float64
		liveBytes               uint64
		expected                float64
	}{
		{1 << 20, 2 << 20, 100}, {16 << 20, 2 << 20, 400}, {1 << 30, 2 << 20, 6400}, {1 << 30, 128 << 20, 200},
		{1 << 30, 1 << 30, 40}, {48 << 20, 128 << 20, 75}, {0, 128 << 20, 40}, {0, 4 << 20, 100},
	} {
		for range 100 {
			tuner.gcPercent = tuner.chooseGCPercent(step.allocatedBytesPerSecond, step.liveBytes)
		}
		if ratio := float64(tuner.gcPercent) / step.expected; max(ratio, 1/ratio) > gcPercentTolerance {
			t.Fatalf("after %+v the GC percentage is %d", step, tuner.gcPercent)
		}
	}
}

func TestOneCoreCollectsRarelyWithinItsHeapLimit(t *testing.T) {
	for _, test := range []struct {
		allocatedBytesPerSecond     float64
		liveBytes, maxHeadroomBytes uint64
		expected                    int
	}{
		{1 << 20, 16 << 20, 256 << 20, 375}, {32 << 20, 16 << 20, 256 << 20, 1500}, {32 << 20, 16 << 20, 512 << 20, 1775},
		{3 << 19, 100 << 20, 512 << 20, 150}, {4 << 20, 100 << 20, 512 << 20, 200},
	} {
		tuner := &runtimeTuner{maxHeadroomBytes: test.maxHeadroomBytes, gcPercent: defaultGCPercent, hasOneCore: true, allocatedBytesPerSecond: test.allocatedBytesPerSecond}
		if percent := tuner.chooseGCPercent(test.allocatedBytesPerSecond, test.liveBytes); percent != test.expected {
			t.Errorf("with %+v the GC percentage is %d", test, percent)
		}
	}
}

func TestPackedNodeCollectsRarelyWithinHalfItsHeadroom(t *testing.T) {
	for allocatedBytesPerSecond, expected := range map[float64]int{4 << 20: 250, 32 << 20: 800} {
		tuner := &runtimeTuner{maxHeadroomBytes: 256 << 20, gcPercent: defaultGCPercent, isPacked: true, allocatedBytesPerSecond: allocatedBytesPerSecond}
		if percent := tuner.chooseGCPercent(allocatedBytesPerSecond, 16<<20); percent != expected {
			t.Errorf("at %v bytes/s the GC percentage is %d, expected %d", allocatedBytesPerSecond, percent, expected)
		}
	}
}

func TestCollectorTakesItsShareOfWhatIsLeftOfTheCore(t *testing.T) {
	const liveBytes, allocatedBytesPerSecond = 256 << 20, 32 << 20
	choosePercent := func(busyShare, usedCores float64) int {
		tuner := &runtimeTuner{hasOneCore: true, maxHeadroomBytes: 1 << 30, gcPercent: 1, allocatedBytesPerSecond: allocatedBytesPerSecond}
		tuner.setPressure(busyShare, usedCores)
		return tuner.chooseGCPercent(allocatedBytesPerSecond, liveBytes)
	}
	if alone, shared := choosePercent(0.25, 0.25), choosePercent(1, 0.25); shared != 4*alone {
		t.Errorf("GOGC is %d with a quarter of the core and %d with all of it, expected four times as much", shared, alone)
	}
}

func TestSurveyFilterSkipsEachIntervalThatASurveyOverlaps(t *testing.T) {
	var filter surveyFilter
	actual := []bool{filter.isUndisturbed()}
	filter.beginSurvey()()
	actual = append(actual, filter.isUndisturbed(), filter.isUndisturbed())
	end := filter.beginSurvey()
	actual = append(actual, filter.isUndisturbed(), filter.isUndisturbed())
	end()
	actual = append(actual, filter.isUndisturbed(), filter.isUndisturbed())
	if expected := []bool{true, false, true, false, false, false, true}; !slices.Equal(actual, expected) {
		t.Errorf("the intervals are undisturbed: %v, expected %v", actual, expected)
	}
}
