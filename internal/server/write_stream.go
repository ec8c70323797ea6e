package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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

// Responses keep their order, so a refusal as unavailable would wait for the commit timeout of the requests
// before it. Those that have waited for maxBlockingDuration are therefore answered with an unknown outcome.
const (
	maxBlockingDuration   = 50 * time.Millisecond
	blockingCheckInterval = 10 * time.Millisecond
)

var errAbandoned = errors.New("the outcome is unknown: the write has not committed yet, and the node already refuses later writes of this stream")

// maxPooledWriteCount and maxPooledDataBytes are the largest capacities of a request's buffers that are kept for reuse.
const (
	maxPooledWriteCount = 256
	maxPooledDataBytes  = 16 << 10
)

// writeConnection carries the messages of one write stream. One goroutine receives and another sends.
type writeConnection interface {
	// receiveRequest returns the next encoded request, which is valid until the next call, or a refusal
	// of it. err ends the input. It calls writeStream.submitBatch before it waits for the client.
	receiveRequest() (data []byte, refusal, err error)
	// interruptInput makes receiveRequest fail. Any goroutine may call it.
	interruptInput()
	// sendResponses sends the message that appendResponse encodes for each of writes, with one flush.
	sendResponses(writes []*streamWrite, appendResponse func([]byte, *streamWrite) []byte) error
}

// writeStream serves one WriteStream with two goroutines, which exchange batches and not messages.
// The receiver decodes everything that has arrived and submits it in few functions. The node marks
// requests as complete, in any order. The sender encodes the complete prefix and flushes once.
type writeStream struct {
	server     *Server
	connection writeConnection
	// relay is nil if the stream refuses the requests for other nodes' tiles.
	relay *writeRelay
	// requests is the event loop's buffer in startWrites.
	requests []*node.WriteRequest

	// receivedCount is the number of requests so far.
	receivedCount uint64
	// batch holds the requests that the receiver has not submitted yet.
	batch []*streamWrite
	// pendingBytes is the size of the requests without a response, in batch or in queue.
	pendingBytes atomic.Int64
	hasProgress  signal // wakes the sender
	hasCapacity  signal // wakes the receiver
	// mayBlockRefusal is set while queue may hold a request that the node has refused as unavailable.
	mayBlockRefusal atomic.Bool

	mutex        sync.Mutex
	queue        []*streamWrite
	isInputEnded bool
}

type streamWrite struct {
	pendingWrite
	stream *writeStream
	// ordinal is the index of the request in its stream.
	ordinal    uint64
	isComplete atomic.Bool
	// done is complete, bound once.
	done func(node.WriteResults, error)
}

// streamWritePool halves the garbage of a write, and with it the collections of a busy node.
var streamWritePool = sync.Pool{New: func() any {
	write := new(streamWrite)
	write.done = write.complete
	return write
}}

// complete runs in the event loop. The node does not use a request after calling its Done.
func (w *streamWrite) complete(results node.WriteResults, err error) {
	if relay := w.stream.relay; relay != nil && w.stream.server.needsForwarding(&w.pendingWrite, err) {
		w.recordFailure(err)
		relay.enqueue(w, true)
	} else {
		w.finish(results, err)
	}
}

// finish records the request's final result.
func (w *streamWrite) finish(results node.WriteResults, err error) {
	stream := w.stream
	stream.server.completeWrite(&w.pendingWrite, results, err)
	isBlockedRefusal := isRefusedAsUnavailable(w.err)
	w.isComplete.Store(true) // From here on the sender may release w.
	if isBlockedRefusal {
		stream.mayBlockRefusal.Store(true)
	}
	stream.hasProgress.notify()
}

// isRefusedAsUnavailable excludes the refusal of a node that is not the owner, whose earlier writes may be about to commit.
func isRefusedAsUnavailable(err error) bool {
	if err == nil || isNotOwner(err) {
		return false
	}
	code, isRefused := codec.ClassifyError(err)
	return isRefused && code == connect.CodeUnavailable
}

// release returns a complete request to streamWritePool.
func (w *streamWrite) release() {
	writes := w.request.Writes
	clear(writes)
	w.pendingWrite, w.stream = pendingWrite{data: w.data[:0]}, nil
	w.isComplete.Store(false)
	if cap(writes) <= maxPooledWriteCount {
		w.request.Writes = writes[:0]
	}
	if cap(w.data) > maxPooledDataBytes {
		w.data = nil
	}
	streamWritePool.Put(w)
}

// getQueuedBytes returns the size of the request, which is not 0 even if it was refused.
func (w *streamWrite) getQueuedBytes() int64 { return int64(max(w.size, requestOverheadBytes)) }

func newWriteStream(server *Server) *writeStream {
	return &writeStream{server: server, hasProgress: newSignal(), hasCapacity: newSignal()}
}

// serve returns when the input has ended and every request has its response, or when the connection fails.
func (w *writeStream) serve(ctx context.Context) error {
	// A shutdown ends the input alone, so that each submitted request still gets its response.
	inputContext, endInput := w.server.withLifetime(ctx)
	defer endInput(nil)
	defer context.AfterFunc(inputContext, w.connection.interruptInput)()

	var sender sync.WaitGroup
	sender.Go(func() { endInput(w.sendResponses(ctx)) })
	err := w.receiveRequests(inputContext)
	w.submitBatch()
	w.mutex.Lock()
	w.isInputEnded = true
	w.mutex.Unlock()
	w.hasProgress.notify()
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
			w.submitBatch()
			select {
			case <-w.hasCapacity:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		switch data, refusal, err := w.connection.receiveRequest(); {
		case err == nil:
			w.acceptRequest(data, refusal)
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, io.EOF):
			return nil
		default:
			return err
		}
	}
}

// acceptRequest adds the request in data to the batch, or its refusal if that is not nil.
func (w *writeStream) acceptRequest(data []byte, refusal error) {
	write := streamWritePool.Get().(*streamWrite)
	if refusal == nil {
		refusal = w.server.admitWrite(w.server.owners.snapshot.Load(), &write.pendingWrite, data, w.relay != nil)
	}
	if refusal != nil {
		write.pendingWrite = pendingWrite{err: refusal}
		write.isComplete.Store(true)
	} else {
		write.stream, write.ordinal, write.request.Done = w, w.receivedCount, write.done
		if w.relay != nil {
			write.data = append(write.data, data...)
		}
	}
	w.receivedCount++
	w.pendingBytes.Add(write.getQueuedBytes())
	w.batch = append(w.batch, write)
}

func (w *writeStream) submitBatch() {
	if len(w.batch) == 0 {
		return
	}
	now, admitted := w.server.backend.Now(), make([]*streamWrite, 0, len(w.batch))
	for _, write := range w.batch {
		if write.startTime = now; write.request.Done != nil {
			admitted = append(admitted, write)
		}
	}
	w.mutex.Lock()
	w.queue = append(w.queue, w.batch...)
	w.mutex.Unlock()
	if hasRefusal := len(admitted) < len(w.batch); hasRefusal {
		w.hasProgress.notify()
	}
	clear(w.batch)
	w.batch = w.batch[:0]
	// Several short functions let the event loop handle acknowledgements in between.
	start, writeCount := 0, 0
	for index, write := range admitted {
		if writeCount += max(len(write.request.Writes), 1); writeCount >= node.MaxPrefetchCount || index == len(admitted)-1 {
			writes := admitted[start : index+1]
			w.server.backend.Submit(func(n *node.Node) { w.startWrites(n, writes) })
			start, writeCount = index+1, 0
		}
	}
}

// startWrites passes each of writes to the node or to the relay. It runs in the event loop.
func (w *writeStream) startWrites(n *node.Node, writes []*streamWrite) {
	for _, write := range writes {
		if w.relay == nil || !w.relay.divert(write) {
			w.requests = append(w.requests, &write.request)
		}
	}
	submitWrites(n, w.requests)
	clear(w.requests)
	w.requests = w.requests[:0]
}

// takeCompletePrefix appends to prefix the requests that can be answered now, and reports whether
// they are the last of the stream.
func (w *writeStream) takeCompletePrefix(prefix []*streamWrite) (_ []*streamWrite, isLast bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 && w.queue[0].isComplete.Load() {
		prefix = append(prefix, w.queue[0])
		w.queue[0], w.queue = nil, w.queue[1:]
	}
	return prefix, w.isInputEnded && len(w.queue) == 0
}

// abandonBlockingWrites fails the requests that have kept a later refusal waiting for maxBlockingDuration.
func (w *writeStream) abandonBlockingWrites() {
	w.mayBlockRefusal.Store(false)
	now := w.server.backend.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The tiles of one preferred node mostly have the same replicas, and so become unavailable together.
	isBeforeRefusal := map[*topology.Peer]bool{}
	for index, write := range slices.Backward(w.queue) {
		if write.tile == nil {
			continue
		}
		switch preferred := write.tile.route.Load().Node; {
		case write.isComplete.Load():
			isBeforeRefusal[preferred] = isBeforeRefusal[preferred] || isRefusedAsUnavailable(write.err)
		case !isBeforeRefusal[preferred]:
		case now-write.startTime < maxBlockingDuration:
			w.mayBlockRefusal.Store(true)
		default:
			// The node still holds write, so a substitute takes its position.
			w.queue[index] = streamWritePool.Get().(*streamWrite)
			w.queue[index].size, w.queue[index].err = write.size, errAbandoned
			w.queue[index].isComplete.Store(true)
		}
	}
}

func (w *writeStream) sendResponses(ctx context.Context) error {
	var writes []*streamWrite
	var blockingCheck <-chan time.Time
	for isLast := false; !isLast; {
		if blockingCheck == nil && w.mayBlockRefusal.Load() {
			blockingCheck = time.After(blockingCheckInterval)
		}
		select {
		case <-w.hasProgress:
		case <-blockingCheck:
			blockingCheck = nil
			w.abandonBlockingWrites()
		case <-ctx.Done():
			return ctx.Err()
		}
		if writes, isLast = w.takeCompletePrefix(writes[:0]); len(writes) == 0 {
			continue
		}
		if err := w.sendBatch(writes); err != nil {
			return err
		}
		clear(writes)
	}
	return nil
}

// sendBatch sends the responses to writes with one flush.
func (w *writeStream) sendBatch(writes []*streamWrite) error {
	now := w.server.backend.Now()
	err := w.connection.sendResponses(writes, func(buffer []byte, write *streamWrite) []byte {
		if write.err != nil {
			code, _ := codec.ClassifyError(write.err)
			w.server.metrics.countFailure(sheafv1connect.SheafServiceWriteStreamProcedure, code)
		}
		return w.server.appendWriteResponse(buffer, &write.pendingWrite, now)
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
