package daemon

import (
	"bytes"
	"io"
	"os/signal"
	"syscall"
	"time"
)

const (
	// maxQueuedLogRecords holds minutes of a failing node's warnings. Further records are dropped.
	maxQueuedLogRecords = 1024
	// logFlushTimeout keeps a blocked log from blocking the exit.
	logFlushTimeout = time.Second
)

// LogWriter writes log records on a goroutine of its own. The event loop logs when the disk stalls,
// and must then still fail its requests on time, although the log may be on that disk or in a full pipe.
type LogWriter struct {
	output io.Writer
	tasks  chan func()
}

// NewLogWriter returns a LogWriter whose goroutine lasts as long as the process. From then on the
// process survives the exit of its log's reader, which by default ends a Go program with SIGPIPE.
func NewLogWriter(output io.Writer) *LogWriter {
	signal.Ignore(syscall.SIGPIPE)
	w := &LogWriter{output: output, tasks: make(chan func(), maxQueuedLogRecords)}
	go func() {
		for task := range w.tasks {
			task()
		}
	}()
	return w
}

// Write queues one record, or drops it if the queue is full. It neither blocks nor fails.
func (w *LogWriter) Write(record []byte) (int, error) {
	queued := bytes.Clone(record)
	select {
	case w.tasks <- func() { _, _ = w.output.Write(queued) }: // a failing log has nowhere to report to
	default:
	}
	return len(record), nil
}

// Flush waits until the queued records are written, or for logFlushTimeout.
func (w *LogWriter) Flush() {
	flushed, timeout := make(chan struct{}), time.After(logFlushTimeout)
	select {
	case w.tasks <- func() { close(flushed) }:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}
