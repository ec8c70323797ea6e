// Package affinity keeps a process off the core that completes the machine's disk requests.
//
// A disk with one queue, as in many virtual machines, interrupts one core. At 10,000 fsyncs a second that
// core has little time left, but the scheduler does not know unless the kernel accounts for interrupt time.
// It even prefers the core for the threads that those interrupts wake. An event loop that lands there
// stalls for 5 to 20 ms, which doubled the packed city's p99 (journal/decisions/packed-tail.md).
package affinity

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// minCoreCount is the machine size from which leaving one core unused costs little.
	minCoreCount = 16
	// minInterruptShare is the share of disk completions above which a core is avoided. A disk with a
	// queue for each core spreads them, and then no core is.
	minInterruptShare = 0.75
)

// AvoidDiskInterruptCore removes the core that has handled most disk completions since boot from the
// affinity of all threads of this process. It does nothing if the affinity is already restricted.
func AvoidDiskInterruptCore() error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() < minCoreCount {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	// /proc/softirqs also lists cores that could be added to the machine, and /proc/stat does not.
	statistics, err := files.Stat()
	if err != nil || allowed.Count() < len(statistics.CPU) {
		return err
	}
	core, err := findDiskInterruptCore()
	if core < 0 {
		return err
	}
	allowed.Clear(core)
	return setProcessAffinity(&allowed)
}

// findDiskInterruptCore returns the result of chooseCore for this machine, or -1 with an error.
func findDiskInterruptCore() (int, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return -1, err
	}
	interrupts, err := files.Softirqs()
	if err != nil {
		return -1, err
	}
	return chooseCore(interrupts.Block), nil
}

// chooseCore returns the core to avoid or -1, given the disk completions of each core.
func chooseCore(completionCounts []uint64) int {
	var total uint64
	busiest := 0
	for core, count := range completionCounts {
		if total += count; count > completionCounts[busiest] {
			busiest = core
		}
	}
	if total == 0 || float64(completionCounts[busiest]) <= minInterruptShare*float64(total) {
		return -1
	}
	return busiest
}

// setProcessAffinity repeats until it finds no new thread, since a thread inherits its creator's affinity.
func setProcessAffinity(allowed *unix.CPUSet) error {
	isSet := map[int]bool{}
	for previousCount := -1; len(isSet) > previousCount; {
		previousCount = len(isSet)
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, entry := range entries {
			thread, err := strconv.Atoi(entry.Name())
			if err != nil || isSet[thread] {
				continue
			}
			isSet[thread] = true
			// The thread may have exited, and the kernel's io_uring workers refuse a change.
			if err := unix.SchedSetaffinity(thread, allowed); err != nil && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.EINVAL) {
				return fmt.Errorf("set the affinity of thread %d: %w", thread, err)
			}
		}
	}
	return nil
}
