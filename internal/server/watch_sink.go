package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

const (
	// maxSinkBytes limits the events that wait for one watcher. Beyond it the node coalesces.
	maxSinkBytes = 256 << 10
	// eventOverheadBytes is the memory of an event without its cells.
	eventOverheadBytes = 128
)

// watchSink is the queue between the event loop and the goroutine that sends one watch's responses.
type watchSink struct {
	// callID is that of a multiplexed watch.
	callID  uint64
	backend Backend
	isJSON  bool
	// includesExpiry is sheaf.v1.WatchRequest.include_expiry.
	includesExpiry bool
	// hasOutput wakes the sender. onEvents, unless nil, runs before each notification, and must not block.
	hasOutput wait.Signal
	onEvents  func()
	// onEnd ends the watch with a cause. It must not block either.
	onEnd func(error)
	// queuedBytes is the size of the events that have been delivered and not sent.
	queuedBytes atomic.Int64
	// memory holds as much of limits.watchEventBytes.
	memory *quota.Account
	// coordinates is nil, or that of a codec.DistrictEvent.
	coordinates *topology.LocalStrip
	// watch is nil unless StartWatch has succeeded. Only the event loop uses it and overlaps.
	watch    *node.Watch
	overlaps []*topology.LocalOverlap
	// startTime is the node time at which the request arrived.
	startTime time.Duration

	mutex  sync.Mutex
	events []codec.WatchEvent
	// isSending is set from a call of requestResponse until every event has been sent.
	isSending bool

	// taken holds the events that the sender has taken, of which it has sent sentCount.
	taken     []codec.WatchEvent
	sentCount int
}

// start runs in the event loop.
func (w *watchSink) start(n *node.Node, request *node.WatchRequest) (err error) {
	w.overlaps, request.IsMemoryExhausted = request.Overlaps, w.memory.MustWait
	w.memory.IsEvictedWhenSmall.Store(true)
	w.watch, err = n.StartWatch(request)
	return err
}

// IsFull implements node.WatchSink. While the node's allowance is used up, only a watch that has sent everything gets further events.
func (w *watchSink) IsFull() bool {
	queuedBytes := w.queuedBytes.Load()
	return queuedBytes >= maxSinkBytes || queuedBytes > 0 && w.memory.CheckExhausted()
}

// Deliver implements node.WatchSink.
func (w *watchSink) Deliver(event node.WatchEvent) {
	size := eventOverheadBytes + codec.EstimateSize(event.Cells) + codec.EstimateCoverageSize(event.Coverage)
	w.queuedBytes.Add(int64(size))
	w.memory.Add(size)
	queued := codec.WatchEvent{
		WatchEvent: event, Size: size, IsJSON: w.isJSON, IncludesExpiry: w.includesExpiry, District: codec.NewDistrictEvent(&event, w.coordinates),
	}
	w.mutex.Lock()
	w.events = append(w.events, queued)
	isFirst := !w.isSending
	w.isSending = true
	w.mutex.Unlock()
	if isFirst {
		w.backend.NotifyAfterFlush(w.requestResponse())
	}
}

// requestResponse asks for one response, and returns the signal that the caller must notify. It is not called again before finishResponse.
func (w *watchSink) requestResponse() wait.Signal {
	if w.onEvents != nil {
		w.onEvents()
	}
	return w.hasOutput
}

// End implements node.WatchSink.
func (w *watchSink) End(cause error) { w.onEnd(cause) }

// listUnsent returns the oldest events that have not been sent.
func (w *watchSink) listUnsent() []codec.WatchEvent {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.sentCount == len(w.taken) {
		w.taken, w.events, w.sentCount = w.events, w.taken[:0], 0
		w.isSending = len(w.taken) > 0
	}
	return w.taken[w.sentCount:]
}

// discardSent removes the first count events of listUnsent, and asks for a response if any event is left.
func (w *watchSink) discardSent(count int) {
	clear(w.taken[w.sentCount:][:count])
	if w.sentCount += count; len(w.listUnsent()) > 0 {
		w.requestResponse().Notify()
	}
}
