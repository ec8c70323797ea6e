package daemon

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// taskNiceIncrement gives a task's thread a third of the weight of the event loop's. A lower priority
	// would delay the loop too, because a collection must stop every thread.
	taskNiceIncrement = 5
	// minReleasedBytes is the least that a task must allocate for a forced collection to follow it.
	minReleasedBytes = 8 << 20
)

// taskRunner runs long computations, such as compiling the topology, beside the event loop. It runs one at
// a time, which bounds their memory.
//
// A goroutine that shares the loop's only processor is preempted every 10 ms at best, and each step of a
// commit would wait that long. So a task gets a processor and a thread of its own, and the kernel, which
// prefers a thread that wakes, shares the core.
type taskRunner struct {
	mutex      sync.Mutex
	processors processorLimit
	// phase is odd while a task runs. A measurement that spans a change of it includes a task's work.
	phase atomic.Uint64
}

// run returns when task has.
func (r *taskRunner) run(task func()) {
	r.mutex.Lock()
	r.phase.Add(1)
	r.processors.setExtraCount(1)
	isFinished := make(chan struct{})
	go func() {
		defer r.mutex.Unlock()
		defer r.phase.Add(1)
		defer r.processors.setExtraCount(0)
		// The thread ends with the goroutine, since only a privileged process can raise its priority again.
		runtime.LockOSThread()
		lowerThreadPriority()
		heap := newHeapReader()
		allocatedBefore, liveBytes := heap.read()
		task()
		close(isFinished)
		// A node whose own heap is larger than the task's reuses the memory, and its collection is expensive.
		if allocatedBytes, _ := heap.read(); allocatedBytes-allocatedBefore > max(liveBytes/2, minReleasedBytes) {
			debug.FreeOSMemory()
		}
	}()
	<-isFinished
}

// lowerThreadPriority leaves the priority unchanged after a failure. It spares the main thread, which cannot end.
func lowerThreadPriority() {
	const priorityOffset = 20 // getpriority(2) returns 20 - nice
	if thread := unix.Gettid(); thread != unix.Getpid() {
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, thread, priorityOffset-priority+taskNiceIncrement)
		}
	}
}

// taskFilter finds the intervals of a periodic measurement in which no task ran.
type taskFilter struct{ phase uint64 }

// isUndisturbed reports whether no task has run since the previous call.
func (f *taskFilter) isUndisturbed(runner *taskRunner) bool {
	previous := f.phase
	f.phase = runner.phase.Load()
	return f.phase == previous && f.phase%2 == 0
}

// processorLimit sets GOMAXPROCS to the sum of the tuner's count and that for a task.
type processorLimit struct {
	mutex                 sync.Mutex
	baseCount, extraCount int
}

func (l *processorLimit) setBaseCount(count int)  { l.update(&l.baseCount, count) }
func (l *processorLimit) setExtraCount(count int) { l.update(&l.extraCount, count) }

func (l *processorLimit) update(field *int, count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*field = count
	runtime.GOMAXPROCS(l.baseCount + l.extraCount)
}
