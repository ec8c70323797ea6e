package daemon

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// loopTimeSlice is the scheduler's time slice for the event loop on a machine with one core. The kernel runs
// threads with the shorter default first, so the disk and network threads finish their work before an iteration
// begins. Nodes that share the core also interrupt each other less often (journal/decisions/sparse-tail.md).
const loopTimeSlice = 10 * time.Millisecond

// setTimeSlice applies to the calling thread, and 0 selects the default. It needs no privilege and does not change
// the thread's share of the core. Kernels before Linux 6.12 ignore it, and a failure leaves the thread unchanged.
func setTimeSlice(slice time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	attributes, err := unix.SchedGetAttr(0, 0)
	// The flag below would take an operator's policy or raised priority from new threads.
	if err != nil || attributes.Policy != unix.SCHED_NORMAL || attributes.Nice < 0 {
		return
	}
	// The flag keeps the thread's io_uring workers from inheriting the slice.
	attributes.Runtime, attributes.Flags = uint64(slice), unix.SCHED_FLAG_RESET_ON_FORK
	_ = unix.SchedSetAttr(0, attributes, 0)
}
