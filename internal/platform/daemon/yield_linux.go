package daemon

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// yielder gives the event loop's only processor to the goroutines whose descriptors are ready.
//
// runtime.Gosched does not: the scheduler polls the network only if no goroutine is runnable, and otherwise every
// 10 ms. Each disk completion and each client's request would wait that long behind a busy loop. The
// yielder parks on an eventfd that it has just signalled, so the scheduler must poll before it resumes the loop.
type yielder struct {
	file *os.File
	raw  syscall.RawConn
	// signalOnce is signalUnlessParked, bound once so that yield does not allocate.
	signalOnce func(uintptr) bool
	isParked   bool
}

func newYielder() (*yielder, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	y := &yielder{file: os.NewFile(uintptr(descriptor), "eventfd")}
	y.signalOnce = y.signalUnlessParked
	y.raw, err = y.file.SyscallConn()
	return y, err
}

func (y *yielder) close() error { return y.file.Close() }

func (y *yielder) yield() {
	y.isParked = false
	_ = y.raw.Read(y.signalOnce) // fails only after close
	runQueuedGoroutines()
}

// signalUnlessParked never resets the counter. Each write is an event for the runtime's edge-triggered poller.
func (y *yielder) signalUnlessParked(descriptor uintptr) (isDone bool) {
	if y.isParked {
		return true
	}
	increment := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	y.isParked = errno == 0
	return !y.isParked
}

// runQueuedGoroutines yields twice, because every 61st time the scheduler resumes the caller first.
func runQueuedGoroutines() {
	runtime.Gosched()
	runtime.Gosched()
}

// sleepWithProcessor keeps the processor from every other goroutine. A signal ends it early, so it does not delay a collection.
func sleepWithProcessor(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}
