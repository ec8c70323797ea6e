package server

import (
	"context"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// multiplexedWrites feeds the writes of one multiplexer to their pipeline. While that is full they wait in a backlog,
// so that the connection's other calls are still read. The receiver and the sender both use it.
type multiplexedWrites struct {
	pipeline *writePipeline
	// refusal is nil if the connection's token permits writes.
	refusal error

	// mutex guards the input of pipeline and backlog.
	mutex sync.Mutex
	// backlog holds frames, and as much of limits.receivingBytes.
	backlog         []byte
	backlogArrivals arrival.Log
}

// receiveWrite reads the next frame, which is a write of payloadBytes.
func (m *multiplexer) receiveWrite(ctx context.Context, frames *multiplex.Reader, payloadBytes int) (err error) {
	refusal := m.writes.refusal
	if refusal == nil && payloadBytes > codec.MaxRequestBytes {
		refusal = codec.ErrRequestTooLarge
	}
	if refusal == nil && payloadBytes > minCountedBytes {
		if refusal = m.inputMemory.Reserve(payloadBytes); refusal == nil {
			defer m.inputMemory.Add(-payloadBytes)
		}
	}
	var frame multiplex.Frame
	stop := m.limitFrameTime(frames)
	if payloadBytes > largeMessageBytes {
		m.uploadReportTime = time.Now().Add(uploadReportInterval)
		defer func() { m.uploadReportTime = time.Time{} }()
	}
	if refusal == nil {
		frame, err = frames.ReadFrame()
	} else {
		err = frames.DiscardFrame(payloadBytes)
	}
	stop()
	for err == nil && !m.writes.offer(frame, refusal, m.arrivals.GetArrivalTime()) {
		m.writes.submit()
		err = m.hasCapacity.Wait(ctx)
	}
	return err
}

// uploadReportInterval is below the 430 ms that a client allows for largeMessageBytes without a report.
const uploadReportInterval = 100 * time.Millisecond

// reportUploadProgress follows each input. The client cannot otherwise tell a slow upload from a frozen node, since buffers hide both.
func (m *multiplexer) reportUploadProgress() {
	if !m.uploadReportTime.IsZero() && time.Now().After(m.uploadReportTime) {
		m.uploadReportTime = time.Now().Add(uploadReportInterval)
		m.queueReply(reply{kind: multiplex.KindUploadProgress})
	}
}

// offer takes a request or its refusal, and reports so. It does not if the client exceeds its window, or the node its memory.
func (w *multiplexedWrites) offer(frame multiplex.Frame, refusal error, arrivalTime time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case len(w.backlog) == 0 && !w.pipeline.isFull():
		w.pipeline.setArrivalTime(arrivalTime)
		w.pipeline.acceptRequest(frame.Payload, refusal)
	case refusal == nil && len(w.backlog) < multiplex.WriteWindowBytes && w.pipeline.server.limits.receivingBytes.Reserve(multiplex.HeaderBytes+len(frame.Payload)) == nil:
		w.backlog = multiplex.AppendFrame(w.backlog, frame)
		w.backlogArrivals.Append(multiplex.HeaderBytes+len(frame.Payload), arrivalTime)
		w.pipeline.submitReceived()
	default:
		return false
	}
	return true
}

func (w *multiplexedWrites) submit() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pipeline.submitReceived()
}

// releaseResults replaces answered writes in the pipeline with those of the backlog.
func (w *multiplexedWrites) releaseResults(writes []*pendingWrite) {
	w.pipeline.releaseResults(writes)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.backlog) == 0 {
		return
	}
	rest := w.backlog
	for len(rest) > 0 && !w.pipeline.isFull() {
		var frame multiplex.Frame
		frame, rest = multiplex.CutFrame(rest)
		w.pipeline.setArrivalTime(w.backlogArrivals.Consume(multiplex.HeaderBytes + len(frame.Payload)))
		w.pipeline.acceptRequest(frame.Payload, nil)
	}
	w.shortenBacklog(rest)
}

// shortenBacklog keeps only rest, the end of the backlog, and submits the accepted requests. It needs the mutex.
func (w *multiplexedWrites) shortenBacklog(rest []byte) {
	w.pipeline.server.limits.receivingBytes.Release(len(w.backlog) - len(rest))
	if w.backlog = rest; len(rest) == 0 {
		w.backlog = nil
	}
	w.pipeline.submitReceived()
	w.pipeline.hasCapacity.Notify()
}

// endInput drops the backlog, and returns the time within which each other write has its result.
func (w *multiplexedWrites) endInput() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.shortenBacklog(nil)
	return w.pipeline.endInput()
}
