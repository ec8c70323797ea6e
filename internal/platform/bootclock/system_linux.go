package bootclock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootClock implements Source.
func (System) ReadBootClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
		panic(fmt.Errorf("read CLOCK_BOOTTIME, which every kernel that Go supports has: %w", err))
	}
	return time.Duration(reading.Nano())
}
