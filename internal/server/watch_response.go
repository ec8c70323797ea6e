package server

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// watchResponse is one response of a watch, from prepareResponse until finishResponse.
type watchResponse struct {
	sink   *watchSink
	events []queuedEvent
	// size is the estimated size of events.
	size int
	// remaining holds the cells that did not fit. Only an event that is alone has any.
	remaining []node.Cell
}

// measureBatch returns how many items are sent together within maxBytes, and their size. A larger item goes alone.
func measureBatch[Item any](items []Item, maxBytes int, getSize func(*Item) int) (count, size int) {
	for count < len(items) && (count == 0 || size+getSize(&items[count]) < maxBytes) {
		size += getSize(&items[count])
		count++
	}
	return count, size
}

// prepareResponse returns the watch's next response, which may have no events. A large event goes alone, so
// that no other expires while it is being encoded.
func (w *watchSink) prepareResponse() watchResponse {
	unsent := w.listUnsent()
	count, size := measureBatch(unsent, largeMessageBytes, func(event *queuedEvent) int { return event.size })
	return watchResponse{sink: w, events: unsent[:count], size: size}
}

func (r *watchResponse) expireEvents(now time.Duration) (count int) {
	for index := range r.events {
		if codec.ExpireWatchEvent(&r.events[index].WatchEvent, now) {
			count++
		}
	}
	return count
}

// appendMessage appends the sheaf.v1.WatchResponse as of the node time now.
func (r *watchResponse) appendMessage(buffer []byte, now time.Duration) []byte {
	for index := range r.events {
		buffer, r.remaining = codec.AppendWatchEvent(buffer, &r.events[index].WatchEvent)
	}
	return codec.AppendWatchElapsed(buffer, now-r.sink.startTime)
}

// finishResponse removes what was sent from the sink, and reports whether the sink has further events.
func (s *Server) finishResponse(response *watchResponse) (hasEvents bool) {
	s.metrics.watchEvents.Add(float64(len(response.events)))
	s.metrics.watchResponses.Inc()
	if len(response.remaining) > 0 {
		response.events[0].Cells, response.events[0].IsSnapshot = response.remaining, false
		return true
	}
	sink, size := response.sink, int64(response.size)
	s.reportDowngrades(sink, listDowngrades(response.events))
	sink.memory.add(-response.size)
	if queued := sink.queuedBytes.Add(-size); queued < maxSinkBytes && queued+size >= maxSinkBytes {
		s.submitWatchAction(sink, (*node.Node).ResumeWatch)
	}
	return sink.discardSent(len(response.events))
}

// downgrade is an agreed event that was sent as unsettled.
type downgrade struct {
	overlap  *topology.LocalOverlap
	isUrgent bool
}

func listDowngrades(events []queuedEvent) []downgrade {
	var downgrades []downgrade
	for index := range events {
		if event := &events[index]; event.wasAgreed && event.Status != node.StatusAgreed {
			// Heartbeats expire under overload, which repeating them at once would amplify.
			downgrades = append(downgrades, downgrade{event.Overlap, event.IsSnapshot || len(event.Cells) > 0})
		}
	}
	return downgrades
}

func (s *Server) reportDowngrades(sink *watchSink, downgrades []downgrade) {
	if downgrades == nil {
		return
	}
	s.submitWatchAction(sink, func(n *node.Node, watch *node.Watch) {
		for _, downgraded := range downgrades {
			n.RepeatWatchStatus(watch, downgraded.overlap, downgraded.isUrgent)
		}
	})
}

// submitWatchAction runs action in the event loop, unless the watch did not start.
func (s *Server) submitWatchAction(sink *watchSink, action func(*node.Node, *node.Watch)) {
	s.backend.Submit(func(n *node.Node) {
		if sink.watch != nil {
			action(n, sink.watch)
		}
	})
}
