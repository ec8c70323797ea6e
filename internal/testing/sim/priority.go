package sim

import (
	"os"
	"strconv"
	"syscall"
)

// lowestPriority is the highest nice value.
const lowestPriority = 19

// LowerProcessPriority is for the TestMain of a package that only simulates. Its tests fill every core and have no
// deadlines, while 'go test ./...' runs other packages beside them against real timers. A failure only keeps the priority.
func LowerProcessPriority() {
	// Linux has a nice value for each thread, which a new thread inherits.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, threadID, lowestPriority)
		}
	}
}
