package daemon

import "testing"

func TestMemoryIsReleasedOnceAfterBurstOrShrinkage(t *testing.T) {
	const mib = 1 << 20
	var releaser memoryReleaser
	for index, step := range []struct {
		allocatedBytes, liveBytes, stateBytes uint64
		expected                              bool
	}{
		{mib, 10 * mib, mib, false},
		{500 * mib, 400 * mib, 300 * mib, false},
		{mib, 400 * mib, 300 * mib, true},
		{mib, 400 * mib, 280 * mib, false},
		{40 * mib, 400 * mib, 10 * mib, false},
		{mib, 400 * mib, 10 * mib, true},
		{mib, 20 * mib, 9 * mib, false},
	} {
		if actual := releaser.isReleaseDue(step.allocatedBytes, step.liveBytes, step.stateBytes); actual != step.expected {
			t.Errorf("step %d: isReleaseDue is %v, expected %v", index, actual, step.expected)
		}
	}
}
