package server

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// corkedWriter lets a handler send several messages in one HTTP/2 frame, although Connect flushes
// after each.
type corkedWriter struct {
	http.ResponseWriter
	// held is nil unless the writer is corked.
	held *encodedMessage
	// progress rises while the client takes the response.
	progress atomic.Uint64

	mutex sync.Mutex
	// isFinished is set when the handler returns or is interrupted, after which no deadline may be set.
	isFinished bool
}

func (w *corkedWriter) Write(data []byte) (int, error) {
	if w.held == nil {
		return writeInParts(w.ResponseWriter, data, &w.progress)
	}
	w.held.data = append(w.held.data, data...)
	return len(data), nil
}

func (w *corkedWriter) Flush() {
	if w.held == nil {
		// The next Write reports a failure.
		_ = http.NewResponseController(w.ResponseWriter).Flush()
	}
}

// cork holds back what is written until uncork. It discards what a previous cork still holds.
func (w *corkedWriter) cork() { w.held = acquireResponse(nil) }

func (w *corkedWriter) uncork() error {
	held := w.held
	w.held = nil
	defer releaseResponse(held)
	_, err := w.Write(held.data)
	w.Flush()
	return err
}

// Setting a deadline fails only on a closed connection, which the next transfer reports.

func (w *corkedWriter) setReadDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetReadDeadline(deadline)
}

func (w *corkedWriter) setWriteDeadline(deadline time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFinished {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
	}
}

// interrupt fails the current Write and all later ones. Any goroutine may call it at any time.
func (w *corkedWriter) interrupt() {
	w.setWriteDeadline(time.Unix(1, 0))
	w.finish()
}

func (w *corkedWriter) finish() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isFinished = true
}

// recycleBuffer empties buffer for reuse, unless one large message has inflated it.
func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > 2*largeMessageBytes {
		return nil
	}
	return buffer[:0]
}
