package server

import (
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
	// onEnd ends the watch with a cause. It must not block either, and any goroutine may call it.
	onEnd func(error)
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

// End implements node.WatchSink.
func (w *watchSink) End(cause error) { w.onEnd(cause) }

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

// watchRegistry holds the sink of each open watch.
type watchRegistry struct{ sinks sync.Map }

func (r *watchRegistry) add(sink *watchSink) { r.sinks.Store(sink, nil) }

func (r *watchRegistry) remove(sink *watchSink) { r.sinks.Delete(sink) }

func (r *watchRegistry) endAll(cause error) {
	for sink := range r.sinks.Range {
		sink.(*watchSink).End(connect.NewError(connect.CodeUnavailable, cause))
	}
}
