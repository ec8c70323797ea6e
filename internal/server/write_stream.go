package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// maxStreamPendingBytes limits the requests of one stream that have no response yet. At the limit
// the stream stops reading, and flow control slows the client. It admits about 10,000 single
// writes, which is 500,000 a second at a commit latency of 20 ms.
const maxStreamPendingBytes = 4 << 20

// While the writes of all streams exceed sharedPendingBytes, each stream stops reading at minStreamPendingBytes.
// The node's queue then stays short enough to commit, however many streams send without pausing, and a stream
// that sends little is not held up (journal/overload.md).
const (
	sharedPendingBytes    = 8 << 20
	minStreamPendingBytes = 64 << 10
)

// writeConnection carries the messages of one write stream. One goroutine receives and another sends.
type writeConnection interface {
	// receiveRequest returns the next encoded request, which is valid until the next call, or a refusal
	// of it. err ends the input. It calls writeStream.submitReceived before it waits for the client.
	receiveRequest() (data []byte, refusal, err error)
	// interruptInput makes receiveRequest fail. Any goroutine may call it.
	interruptInput()
	// sendResponses sends the message that appendResponse encodes for each of writes, with one flush.
	sendResponses(writes []*pendingWrite, appendResponse func([]byte, *pendingWrite) []byte) error
}

// writeStream serves one WriteStream with two goroutines, which exchange batches and not messages.
// The receiver decodes everything that has arrived and submits it in few functions. The node marks
// requests as complete, in any order. The sender encodes the complete prefix and flushes once.
type writeStream struct {
	*writePipeline
	connection writeConnection
	// pendingBytes is the size of the requests without a response.
	pendingBytes atomic.Int64
	hasCapacity  signal // wakes the receiver
}

func (s *Server) newWriteStream(ctx context.Context, mayForward bool) *writeStream {
	return &writeStream{writePipeline: s.newWritePipeline(ctx, mayForward), hasCapacity: newSignal()}
}

// getQueuedBytes returns the size of the request, which is not 0 even if it was refused.
func (w *pendingWrite) getQueuedBytes() int64 { return int64(max(w.size, requestOverheadBytes)) }

// submitReceived uses several short functions, which lets the event loop handle acknowledgements in between.
func (w *writeStream) submitReceived() { w.submitBatch(node.MaxPrefetchCount) }

// serve returns when the input has ended and every request has its response, or when the connection fails.
func (w *writeStream) serve(ctx context.Context) error {
	// A shutdown ends the input alone, so that each submitted request still gets its response.
	inputContext, cancelInput := w.server.withLifetime(ctx)
	defer cancelInput(nil)
	defer context.AfterFunc(inputContext, w.connection.interruptInput)()

	var sender sync.WaitGroup
	sender.Go(func() { cancelInput(w.sendResponses(ctx)) })
	err := w.receiveRequests(inputContext)
	w.submitReceived()
	w.endInput()
	sender.Wait()
	return err
}

func (w *writeStream) isFull() bool {
	pendingBytes := w.pendingBytes.Load()
	return pendingBytes >= maxStreamPendingBytes ||
		pendingBytes >= minStreamPendingBytes && w.server.limits.pendingWriteBytes.usage.Load() >= sharedPendingBytes
}

func (w *writeStream) receiveRequests(ctx context.Context) error {
	for {
		for w.isFull() {
			w.submitReceived()
			select {
			case <-w.hasCapacity:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		switch data, refusal, err := w.connection.receiveRequest(); {
		case err == nil:
			w.pendingBytes.Add(w.acceptRequest(w.server.owners.snapshot.Load(), data, refusal).getQueuedBytes())
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, io.EOF):
			return nil
		default:
			return err
		}
	}
}

func (w *writeStream) sendResponses(ctx context.Context) (err error) {
	var writes []*pendingWrite
	for isLast := false; !isLast && err == nil; clear(writes) {
		if writes, isLast, err = w.waitForResults(ctx, writes[:0]); len(writes) > 0 {
			err = w.sendBatch(writes)
		}
	}
	return err
}

// sendBatch sends the responses to writes with one flush.
func (w *writeStream) sendBatch(writes []*pendingWrite) error {
	now := w.server.backend.Now()
	err := w.connection.sendResponses(writes, func(buffer []byte, write *pendingWrite) []byte {
		if write.err != nil {
			code, _ := codec.ClassifyError(write.err)
			w.server.metrics.countFailure(sheafv1connect.SheafServiceWriteStreamProcedure, code)
		}
		return w.server.appendWriteResponse(buffer, write, now)
	})
	var size int64
	for _, write := range writes {
		size += write.getQueuedBytes()
		write.release()
	}
	if w.pendingBytes.Add(-size)+size >= minStreamPendingBytes {
		w.hasCapacity.notify()
	}
	return err
}
