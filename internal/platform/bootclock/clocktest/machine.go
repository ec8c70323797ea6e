// Package clocktest injects suspends and steps of the wall clock into a bootclock.Clock.
package clocktest

import (
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
)

// Machine is a bootclock.Source whose clocks run with the real ones.
type Machine struct {
	// LacksBootClock substitutes the wall clock, as on systems other than Linux.
	LacksBootClock bool

	mutex                  sync.Mutex
	wallOffset, bootOffset time.Duration
}

// Suspend advances every clock but the monotonic one by duration, at once.
func (m *Machine) Suspend(duration time.Duration) { m.addOffsets(duration, duration) }

// StepWallClock moves the wall clock by step.
func (m *Machine) StepWallClock(step time.Duration) {
	if m.LacksBootClock {
		m.addOffsets(step, step)
	} else {
		m.addOffsets(step, 0)
	}
}

func (m *Machine) addOffsets(wall, boot time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.wallOffset, m.bootOffset = m.wallOffset+wall, m.bootOffset+boot
}

// ReadRuntimeClocks implements bootclock.Source.
func (m *Machine) ReadRuntimeClocks() (monotonic, wall time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	monotonic, wall = bootclock.System{}.ReadRuntimeClocks()
	return monotonic, wall + m.wallOffset
}

// ReadBootClock implements bootclock.Source.
func (m *Machine) ReadBootClock() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	monotonic, _ := bootclock.System{}.ReadRuntimeClocks()
	return monotonic + m.bootOffset
}
