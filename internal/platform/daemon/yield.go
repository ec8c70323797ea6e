package daemon

import (
	"os"
	"runtime"
	"syscall"
)

// yielder gives the only processor to the goroutines whose descriptors are ready.
//
// runtime.Gosched does not: the scheduler polls the network only if no goroutine is runnable, and otherwise every
// 10 ms. Each disk completion and each client's request would then wait that long behind a saturated event loop
// (journal/dense-failover.md).
type yielder struct {
	reader, writer *os.File
	buffer         [1]byte
}

func (y *yielder) yield() {
	if y.reader == nil {
		y.reader, y.writer, _ = os.Pipe() // Without a pipe only the runnable goroutines run.
	}
	if connection, err := y.reader.SyscallConn(); err == nil {
		isWritten := false
		// The first call makes the pipe readable and parks the goroutine until the next poll. The second empties the pipe.
		_ = connection.Read(func(descriptor uintptr) (isDone bool) {
			if isWritten {
				_, _ = syscall.Read(int(descriptor), y.buffer[:])
				return true
			}
			_, err := y.writer.Write(y.buffer[:])
			isWritten = err == nil
			return !isWritten
		})
	}
	runtime.Gosched()
}

func (y *yielder) close() { _, _ = y.reader.Close(), y.writer.Close() }
