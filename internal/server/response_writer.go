package server

import (
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// corkedWriter lets a handler send several messages in one HTTP/2 frame, although Connect flushes
// after each.
type corkedWriter struct {
	http.ResponseWriter
	// buffered is nil unless the writer is corked.
	buffered *codec.Message
	// endDecoding releases the call's share of Server.decodingSlots, if it has one. A write may block, so it comes first.
	endDecoding func()
	// mayOmitHeaders is set while an error may still be sent as a Trailers-Only response.
	mayOmitHeaders bool
	// progress rises while the client takes the response.
	progress quota.Progress
	// stallTimer interrupts a write or flush that has waited for transferTimeout.
	stallTimer *time.Timer

	mutex sync.Mutex
	// isFinished is set when the handler returns or is interrupted, after which no deadline may be set.
	isFinished bool
}

func (w *corkedWriter) Write(data []byte) (int, error) {
	w.mayOmitHeaders = false
	if w.endDecoding(); w.buffered == nil {
		defer w.startStallTimer().Stop()
		return quota.WriteInParts(w.ResponseWriter, data, &w.progress)
	}
	w.buffered.Data = append(w.buffered.Data, data...)
	return len(data), nil
}

func (w *corkedWriter) Flush() {
	if w.mayOmitHeaders && w.Header()[http.TrailerPrefix+grpcStatusHeader] != nil {
		moveTrailersToHeaders(w.Header()) // Connect flushes for the last time.
		return
	}
	w.mayOmitHeaders = false
	if w.endDecoding(); w.buffered == nil {
		defer w.startStallTimer().Stop()
		w.progress.BeginTransfer()
		defer w.progress.EndTransfer()
		// The next Write reports a failure.
		_ = http.NewResponseController(w.ResponseWriter).Flush()
	}
}

func (w *corkedWriter) startStallTimer() *time.Timer {
	if w.stallTimer == nil {
		w.stallTimer = time.AfterFunc(transferTimeout, w.interrupt)
	} else {
		w.stallTimer.Reset(transferTimeout)
	}
	return w.stallTimer
}

// cork holds back what is written until uncork. It discards what a previous cork still holds.
func (w *corkedWriter) cork() { w.buffered = acquireResponse(nil) }

func (w *corkedWriter) uncork() error {
	buffered := w.buffered
	w.buffered = nil
	defer releaseResponse(buffered)
	_, err := w.Write(buffered.Data)
	w.Flush()
	return err
}

// Setting a deadline fails only on a closed connection, which the next transfer reports.

func (w *corkedWriter) setReadDeadline(deadline time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFinished {
		_ = http.NewResponseController(w.ResponseWriter).SetReadDeadline(deadline)
	}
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

// responsePool shares buffers among streams, most of which are idle at any time.
var responsePool = sync.Pool{New: func() any { return new(codec.Message) }}

// acquireResponse returns an empty message, for releaseResponse to take back.
func acquireResponse(prototype proto.Message) *codec.Message {
	response := responsePool.Get().(*codec.Message)
	response.Prototype = prototype
	return response
}

func releaseResponse(response *codec.Message) {
	response.Data = recycleBuffer(response.Data)
	responsePool.Put(response)
}
