package daemon

import (
	"testing"
	"time"
)

func TestOnlyABusyNodeThatSharesOneCoreIsPaced(t *testing.T) {
	for _, step := range []struct {
		busyShare, usedCores float64
		coreCount            int
		expected             time.Duration
	}{
		{1, 0.4, 1, maxIterationInterval}, {(fullyPacedBusyShare + minPacedBusyShare) / 2, 0.3, 1, maxIterationInterval / 2},
		{minPacedBusyShare, 0.2, 1, 0}, {1, 0.05, 1, 0}, {1, 0.95, 1, 0}, {1, 0.4, 2, 0},
	} {
		pacer := loopPacer{interval: time.Millisecond}
		for range 20 {
			pacer.adjustInterval(step.busyShare, step.usedCores, step.coreCount)
		}
		if (pacer.interval - step.expected).Abs() > time.Microsecond {
			t.Errorf("after %+v the interval is %v", step, pacer.interval)
		}
	}
}
