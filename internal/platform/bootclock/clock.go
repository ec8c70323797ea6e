// Package bootclock provides a monotonic clock that includes the time for which the machine was suspended, which
// Go's own omits on Linux and macOS. Leases and the age of a watch's events are measured with it.
//
// Reading CLOCK_BOOTTIME is a system call in Go. A suspend also moves the wall clock ahead of the monotonic one,
// and time.Now reads both without one. The call is therefore made only when their difference has changed
// (journal/decisions/suspend-clock.md).
package bootclock

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minJump is the least change of the difference between two clocks that is not taken for an error of measurement.
	minJump = time.Millisecond
	// A measurement that has taken more than maxMeasurementDuration was interrupted, and is made again. The
	// limit of maxMeasurementCount is for a process whose every system call is slow, as under a tracer.
	maxMeasurementDuration = minJump / 10
	maxMeasurementCount    = 16
)

// Source provides a machine's clocks. Their origins are arbitrary.
type Source interface {
	// ReadRuntimeClocks returns the clock that may stop in a suspend, and the wall clock.
	ReadRuntimeClocks() (monotonic, wall time.Duration)
	// ReadBootClock returns a clock that runs in a suspend. It may be slow.
	ReadBootClock() time.Duration
}

// System is the Source of this machine.
type System struct{}

var processStartTime = time.Now()

// ReadRuntimeClocks implements Source.
func (System) ReadRuntimeClocks() (monotonic, wall time.Duration) {
	now := time.Now()
	return now.Sub(processStartTime), time.Duration(now.UnixNano())
}

// Clock measures the time since its creation. It never runs backwards. Any goroutine may call its methods.
type Clock struct {
	source Source
	origin time.Duration
	// wallLead is the wall clock less the monotonic one, as of the last update of suspendedDuration.
	wallLead, suspendedDuration atomic.Int64

	mutex sync.Mutex
	// bootLead is the boot clock less the monotonic one, as of its last jump.
	bootLead time.Duration
}

// New returns a clock that starts at 0.
func New(source Source) *Clock {
	c := &Clock{source: source}
	c.origin, _ = source.ReadRuntimeClocks()
	bootLead, wallLead := c.measureLeads()
	c.bootLead = bootLead
	c.wallLead.Store(int64(wallLead))
	return c
}

// Now returns the time since New, suspends included.
func (c *Clock) Now() time.Duration {
	monotonic, wall := c.source.ReadRuntimeClocks()
	if (wall - monotonic - time.Duration(c.wallLead.Load())).Abs() >= minJump {
		c.updateSuspendedDuration()
	}
	return monotonic - c.origin + c.SuspendedDuration()
}

// SuspendedDuration returns the part of the latest result of Now that Go's timers have not counted.
func (c *Clock) SuspendedDuration() time.Duration { return time.Duration(c.suspendedDuration.Load()) }

func (c *Clock) updateSuspendedDuration() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	bootLead, wallLead := c.measureLeads()
	if jump := bootLead - c.bootLead; jump.Abs() >= minJump {
		c.bootLead = bootLead
		c.suspendedDuration.Add(int64(max(jump, 0)))
	}
	// This comes last, so that a concurrent call of Now either waits for the mutex or sees the new duration.
	c.wallLead.Store(int64(wallLead))
}

// measureLeads reads the wall clock first, so that a suspend in between causes another update.
func (c *Clock) measureLeads() (bootLead, wallLead time.Duration) {
	for count := 1; ; count++ {
		before, wall := c.source.ReadRuntimeClocks()
		boot := c.source.ReadBootClock()
		if after, _ := c.source.ReadRuntimeClocks(); after-before <= maxMeasurementDuration || count == maxMeasurementCount {
			return boot - before, wall - before
		}
	}
}
