package daemon

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minPressureCores is the use below which a process has nothing to batch, and so does not read /proc/stat.
const minPressureCores = 0.01

// pressureMeter measures the share of time in which the cores that the process may use are busy. The process's own
// CPU time omits most of what its packets and fsyncs cost: interrupts, kernel workers and the hypervisor.
type pressureMeter struct{ previous coreTimes }

// coreTimes holds cumulative seconds. Stolen time is busy, and time that waits for the disk is not.
type coreTimes struct{ busy, idle, steal float64 }

// sample returns the busy share since the previous call. The process has used usedCores of its limit of coreCount.
func (m *pressureMeter) sample(usedCores float64, coreCount int) float64 {
	var current coreTimes
	if usedCores >= minPressureCores {
		current = readCoreTimes()
	}
	return min(max(m.computeBusyShare(current), usedCores/float64(coreCount)), 1)
}

// computeBusyShare returns 0 if current or the previous reading is missing.
func (m *pressureMeter) computeBusyShare(current coreTimes) float64 {
	previous := m.previous
	m.previous = current
	busy, idle := current.busy-previous.busy, max(current.idle-previous.idle, 0)
	if previous == (coreTimes{}) || busy <= 0 {
		return 0
	}
	return busy / (busy + idle)
}

// readCoreTimes returns zeros if the kernel does not provide the times.
func readCoreTimes() (times coreTimes) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	statistics, _ := filesystem.Stat()
	for number, core := range statistics.CPU {
		if allowed.IsSet(int(number)) {
			times.busy += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
			times.steal += core.Steal
			times.idle += core.Idle + core.Iowait
		}
	}
	return times
}
