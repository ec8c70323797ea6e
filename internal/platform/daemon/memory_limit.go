package daemon

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// cgroupRuntimePercent is the Go runtime's share of a cgroup's memory. The executable, socket buffers and unwritten
// pages of the log take the rest.
const cgroupRuntimePercent = 75

// applyMemoryLimit returns the memory limit of the Go runtime. Unless GOMEMLIMIT has set one, it is derived from that of the cgroup.
func applyMemoryLimit() int64 {
	if cgroupLimit, err := memlimit.FromCgroup(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(cgroupLimit / 100 * cgroupRuntimePercent))
	}
	return debug.SetMemoryLimit(-1)
}
