package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

const (
	// maxSinkBytes limits the events that wait for one watcher. Beyond it the node coalesces.
	maxSinkBytes = 256 << 10
	// eventOverheadBytes is the memory of an event without its cells.
	eventOverheadBytes = 128
)

// watchSink is the queue between the event loop and the goroutine that sends one watch's responses.
type watchSink struct {
	// onEvents is called in the event loop when events stops being empty. It must not block.
	onEvents func()
	// queuedBytes is the size of the events that have been delivered and not sent.
	queuedBytes atomic.Int64
	// watch is nil unless StartWatch has succeeded on owner. Only the event loop uses the two.
	owner *node.Node
	watch *node.Watch
	// startTime is the node time at which the request arrived.
	startTime time.Duration

	mutex  sync.Mutex
	events []queuedEvent

	// taken holds the events that the sender has taken, of which it has sent sentCount.
	taken     []queuedEvent
	sentCount int
}

type queuedEvent struct {
	node.WatchEvent
	size int
	// wasAgreed is true if the node delivered the event as agreed, whatever it is sent as.
	wasAgreed bool
}

// start runs in the event loop.
func (w *watchSink) start(n *node.Node, request *node.WatchRequest) (err error) {
	w.owner = n
	w.watch, err = n.StartWatch(request)
	return err
}

// IsFull implements node.WatchSink.
func (w *watchSink) IsFull() bool { return w.queuedBytes.Load() >= maxSinkBytes }

// Deliver implements node.WatchSink.
func (w *watchSink) Deliver(event node.WatchEvent) {
	size := eventOverheadBytes + codec.EstimateSize(event.Cells)
	w.queuedBytes.Add(int64(size))
	w.mutex.Lock()
	w.events = append(w.events, queuedEvent{event, size, event.Status == node.StatusAgreed})
	isFirst := len(w.events) == 1
	w.mutex.Unlock()
	if isFirst {
		w.onEvents()
	}
}

// listUnsent returns the oldest events that have not been sent.
func (w *watchSink) listUnsent() []queuedEvent {
	if w.sentCount == len(w.taken) {
		w.mutex.Lock()
		w.taken, w.events, w.sentCount = w.events, w.taken[:0], 0
		w.mutex.Unlock()
	}
	return w.taken[w.sentCount:]
}

// discardSent removes the first count events of listUnsent, and reports whether any event is left.
func (w *watchSink) discardSent(count int) (hasEvents bool) {
	clear(w.taken[w.sentCount:][:count])
	w.sentCount += count
	return len(w.listUnsent()) > 0
}

// watchRegistry holds the cancel function of each open watch.
type watchRegistry struct{ cancelFunctions sync.Map }

func (r *watchRegistry) add(sink *watchSink, cancel context.CancelCauseFunc) {
	r.cancelFunctions.Store(sink, cancel)
}

func (r *watchRegistry) remove(sink *watchSink) { r.cancelFunctions.Delete(sink) }

func (r *watchRegistry) endAll(cause error) {
	for _, cancel := range r.cancelFunctions.Range {
		cancel.(context.CancelCauseFunc)(connect.NewError(connect.CodeUnavailable, cause))
	}
}
