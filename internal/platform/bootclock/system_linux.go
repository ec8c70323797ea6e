package bootclock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootClock implements Source. `sheaf verify` patches its code, so it is not inlined.
//
//go:noinline
func (System) ReadBootClock() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// ReadRawClock implements OscillatorSource.
func (System) ReadRawClock() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

func readClock(id int32) time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(id, &reading); err != nil {
		panic(fmt.Errorf("read clock %d, which every kernel that Go supports has: %w", id, err))
	}
	return time.Duration(reading.Nano())
}
