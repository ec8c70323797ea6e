package affinity

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyADominantCoreIsChosen(t *testing.T) {
	for _, test := range []struct {
		completionCounts []uint64
		expected         int
	}{{nil, -1}, {[]uint64{0, 0}, -1}, {[]uint64{5, 0, 900, 3}, 2}, {[]uint64{9, 0}, 0}, {[]uint64{400, 100, 100, 100}, -1}} {
		if actual := chooseCore(test.completionCounts); actual != test.expected {
			t.Errorf("core %d for the counts %v, expected %d", actual, test.completionCounts, test.expected)
		}
	}
}

func TestAffinityAppliesToExistingThreads(t *testing.T) {
	var original, expected unix.CPUSet
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		t.Fatal(err)
	}
	for core := 0; expected.Count() == 0; core++ {
		if original.IsSet(core) {
			expected.Set(core)
		}
	}
	var started, checked sync.WaitGroup
	isChanged := make(chan struct{})
	for range 4 {
		started.Add(1)
		checked.Go(func() {
			runtime.LockOSThread()
			started.Done()
			<-isChanged
			var actual unix.CPUSet
			if err := unix.SchedGetaffinity(0, &actual); err != nil || actual != expected {
				t.Errorf("a thread may use %d cores (error %v), expected 1", actual.Count(), err)
			}
		})
	}
	started.Wait()
	err := setProcessAffinity(&expected)
	close(isChanged)
	checked.Wait()
	if restoreErr := setProcessAffinity(&original); err != nil || restoreErr != nil {
		t.Fatal(err, restoreErr)
	}
}
