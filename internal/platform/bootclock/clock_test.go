package bootclock_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock/clocktest"
)

func TestClockCountsSuspendsAndNeverRunsBackwards(t *testing.T) {
	for name, test := range map[string]struct {
		lacksBootClock              bool
		suspend, wallStep, expected time.Duration
	}{
		"no jump":                          {},
		"suspend":                          {suspend: 5 * time.Second, expected: 5 * time.Second},
		"step forwards":                    {wallStep: time.Hour},
		"step backwards":                   {wallStep: -time.Hour},
		"suspend and step backwards":       {suspend: 5 * time.Second, wallStep: -time.Hour, expected: 5 * time.Second},
		"suspend, by the wall clock":       {lacksBootClock: true, suspend: 5 * time.Second, expected: 5 * time.Second},
		"step forwards, by the wall clock": {lacksBootClock: true, wallStep: time.Hour, expected: time.Hour},
		"step back, by the wall clock":     {lacksBootClock: true, wallStep: -time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			machine := &clocktest.Machine{LacksBootClock: test.lacksBootClock}
			machine.Suspend(time.Hour)
			clock := bootclock.New(machine)
			checkReadings := func(expected time.Duration) {
				var readers sync.WaitGroup
				for range 4 {
					readers.Go(func() {
						if actual := clock.Now(); actual != expected {
							t.Errorf("%s: the clock reads %v, expected %v", name, actual, expected)
						}
					})
				}
				readers.Wait()
			}
			time.Sleep(time.Second)
			machine.Suspend(test.suspend)
			machine.StepWallClock(test.wallStep)
			checkReadings(time.Second + test.expected)
			machine.Suspend(time.Minute)
			checkReadings(time.Second + test.expected + time.Minute)
		})
	}
}

func TestSystemBootClockRunsWithTheMonotonicClock(t *testing.T) {
	const sleepDuration = 20 * time.Millisecond
	startTime := time.Now()
	first := bootclock.System{}.ReadBootClock()
	time.Sleep(sleepDuration)
	if actual := (bootclock.System{}).ReadBootClock() - first; actual < sleepDuration || actual > time.Since(startTime) {
		t.Errorf("the boot clock advanced by %v, expected %v to %v", actual, sleepDuration, time.Since(startTime))
	}
}

func BenchmarkRead(b *testing.B) {
	startTime := time.Now()
	for name, read := range map[string]func() time.Duration{
		"monotonic":  func() time.Duration { return time.Since(startTime) },
		"boot clock": bootclock.System{}.ReadBootClock,
		"Clock":      bootclock.New(bootclock.System{}).Now,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
