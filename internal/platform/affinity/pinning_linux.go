package affinity

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// ReserveCores removes count cores from the affinity of all threads of this process, which keeps at least one, and returns them.
// The core that completes the disk's requests is not among them: a node there would pay for the fsyncs of all others.
func ReserveCores(count int) (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	if allowed.Count() <= count {
		return nil, fmt.Errorf("this process may use %d cores, expected at least %d", allowed.Count(), count+1)
	}
	diskCore, _ := findDiskInterruptCore() // Without the kernel's counts no core is avoided.
	cores = selectReservedCores(&allowed, count, diskCore)
	for _, core := range cores {
		allowed.Clear(core)
	}
	return cores, setProcessAffinity(&allowed)
}

// selectReservedCores returns the last count cores of allowed other than diskCore.
func selectReservedCores(allowed *unix.CPUSet, count, diskCore int) (cores []int) {
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	cores = slices.DeleteFunc(cores, func(core int) bool { return core == diskCore })
	return cores[len(cores)-count:]
}

// RunOnCore runs task with the calling thread restricted to core, so that a process that it starts inherits that
// restriction. The goroutine must be locked to its thread.
func RunOnCore(core int, task func() error) error {
	var original, restricted unix.CPUSet
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	restricted.Set(core)
	if err := unix.SchedSetaffinity(0, &restricted); err != nil {
		return fmt.Errorf("restrict a thread to core %d: %w", core, err)
	}
	err := task()
	return errors.Join(err, os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(0, &original)))
}
