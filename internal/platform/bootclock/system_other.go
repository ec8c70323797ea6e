//go:build !linux

package bootclock

import "time"

// ReadBootClock implements Source with the wall clock. A step forwards then counts as a suspend, which only makes
// events expire early, and a step backwards is ignored.
func (System) ReadBootClock() time.Duration { return time.Duration(time.Now().UnixNano()) }

// ReadRawClock implements OscillatorSource with the monotonic clock, which macOS and Windows do not slew.
func (System) ReadRawClock() time.Duration { return time.Since(processStartTime) }
