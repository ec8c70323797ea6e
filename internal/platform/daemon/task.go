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

// taskQueue returns the channel of the goroutine that runs every task.
//
// The goroutine keeps its thread, since only a privileged process can raise a priority again. The thread must not
// exit either. An exiting thread waits for the io_uring workers that it started earlier, so a SIGSTOP that stops
// those workers first never completes (journal/decisions/incomplete-stop.md).
var taskQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go runTasks(queue)
	return queue
})

func runTasks(queue chan func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Tools report the main thread's priority as that of the process, so it stays locked until another thread has taken over.
	if unix.Gettid() == unix.Getpid() {
		go runTasks(queue)
		queue <- func() {}
		return
	}
	lowerThreadPriority()
	setTimeSlice(0) // The event loop may have used this thread.
	for task := range queue {
		task()
	}
}

// run returns when task has.
func (r *taskRunner) run(task func()) {
	r.mutex.Lock()
	r.phase.Add(1)
	r.processors.setExtraCount(1)
	isFinished := make(chan struct{})
	taskQueue() <- func() {
		defer r.mutex.Unlock()
		defer r.phase.Add(1)
		defer r.processors.setExtraCount(0)
		heap := newHeapReader()
		allocatedBefore, liveBytes := heap.read()
		task()
		close(isFinished)
		// A node whose own heap is larger than the task's reuses the memory, and its collection is expensive.
		if allocatedBytes, _ := heap.read(); allocatedBytes-allocatedBefore > max(liveBytes/2, minReleasedBytes) {
			debug.FreeOSMemory()
		}
	}
	<-isFinished
}

// lowerThreadPriority leaves the priority unchanged after a failure.
func lowerThreadPriority() {
	const priorityOffset = 20 // getpriority(2) returns 20 - nice
	thread := unix.Gettid()
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, priorityOffset-priority+taskNiceIncrement)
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
	baseCount, extraCount atomic.Int64
}

func (l *processorLimit) setBaseCount(count int) {
	l.baseCount.Store(int64(count))
	l.applyCounts()
}

func (l *processorLimit) setExtraCount(count int) {
	l.extraCount.Store(int64(count))
	l.applyCounts()
}

// requestBaseCount is setBaseCount for the event loop. runtime.GOMAXPROCS waits until a running collection has ended.
func (l *processorLimit) requestBaseCount(count int) {
	l.baseCount.Store(int64(count))
	go l.applyCounts()
}

func (l *processorLimit) applyCounts() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runtime.GOMAXPROCS(int(l.baseCount.Load() + l.extraCount.Load()))
}
