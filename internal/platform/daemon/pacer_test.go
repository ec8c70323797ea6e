package daemon

import (
	"testing"
	"time"
)

func TestOnlyABusyNodeThatSharesOneCoreIsPaced(t *testing.T) {
	for ramp, getInterval := range map[pacingRamp]func(loopPacer) time.Duration{
		localPacing.admission: func(p loopPacer) time.Duration { return p.admissionInterval },
		localPacing.iteration: func(p loopPacer) time.Duration { return p.iterationInterval },
		localPacing.tick:      func(p loopPacer) time.Duration { return p.exactTickInterval },
	} {
		for _, step := range []struct {
			busyShare, usedCores float64
			coreCount            int
			expected             time.Duration
		}{
			{1, 0.4, 1, ramp.maxInterval}, {(ramp.maxBusyShare + ramp.minBusyShare) / 2, 0.3, 1, ramp.maxInterval / 2},
			{ramp.minBusyShare, 0.3, 1, 0}, {1, ramp.minUsedCores * 0.9, 1, 0}, {1, 0.95, 1, 0}, {1, 0.4, 2, 0},
		} {
			pacer := loopPacer{admissionInterval: time.Millisecond, iterationInterval: time.Millisecond}
			for range 20 {
				pacer.adjustIntervals(step.busyShare, step.usedCores, step.coreCount)
			}
			if actual := getInterval(pacer); (actual - step.expected).Abs() > time.Microsecond {
				t.Errorf("after %+v the interval of %+v is %v", step, ramp, actual)
			}
		}
	}
}

func TestRequestsOfOneTickAreAdmittedOnceAllHaveArrived(t *testing.T) {
	const millisecond = time.Millisecond
	firstTick := time.Unix(0, int64(7*millisecond))
	tick := firstTick.Add(1000 * localPacing.tick.maxInterval)
	for _, test := range []struct{ admittedAt, now, expected time.Duration }{
		{-20 * millisecond, 0, tickArrivalDelay},
		{-20 * millisecond, millisecond, tickArrivalDelay},
		{-20 * millisecond, tickArrivalDelay, -8 * millisecond},
		{-2 * millisecond, -millisecond, tickArrivalDelay},
		{tickArrivalDelay, 5 * millisecond, tickArrivalDelay + localPacing.admission.maxInterval},
	} {
		pacer := loopPacer{
			admissionInterval: localPacing.admission.maxInterval, exactTickInterval: localPacing.tick.maxInterval, firstTick: firstTick, admittedAt: tick.Add(test.admittedAt),
		}
		if actual := pacer.getAdmissionTime(tick.Add(test.now)).Sub(tick); actual != test.expected {
			t.Errorf("with %+v the admission is %v after the tick", test, actual)
		}
	}
}

func TestRemoteBackupsGetFinerTicksAndShorterCycles(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct {
		hasRemoteBackups                bool
		busyShare                       float64
		expectedTick, expectedIteration time.Duration
	}{
		{true, 0.5, 0, 0}, {true, 0.575, 0, millisecond / 2}, {true, 0.6, 4 * millisecond, millisecond}, {true, 0.7, 12 * millisecond, 3 * millisecond},
		{true, 1, 24 * millisecond, 6 * millisecond}, {false, 0.65, 0, 0}, {false, 0.72, 12 * millisecond, 3 * millisecond},
	} {
		pacer := loopPacer{hasRemoteBackups: test.hasRemoteBackups}
		for range 30 {
			pacer.adjustIntervals(test.busyShare, 0.3, 1)
		}
		if tick, iteration := pacer.getTickInterval(), pacer.iterationInterval.Round(time.Microsecond); tick != test.expectedTick || iteration != test.expectedIteration {
			t.Errorf("with %+v the ticks are %v apart, and the iterations %v", test, tick, iteration)
		}
	}
}

func TestRequestAfterATickIsAdmittedAtOnceWithRemoteBackups(t *testing.T) {
	pacer := loopPacer{hasRemoteBackups: true, firstTick: time.Unix(0, 0)}
	for range 30 {
		pacer.adjustIntervals(1, 0.3, 1)
	}
	pacer.admittedAt = pacer.firstTick.Add(tickArrivalDelay)
	if now := pacer.admittedAt.Add(time.Millisecond); pacer.getAdmissionTime(now).After(now) {
		t.Errorf("a request that missed its tick by 1 ms waits for %v", pacer.getAdmissionTime(now).Sub(now))
	}
}
