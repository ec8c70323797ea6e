package server

import (
	"context"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
)

// watchResponse is one response of a watch.
type watchResponse struct {
	// sink is nil unless the events come from this node's event loop.
	sink   *watchSink
	events []codec.WatchEvent
	// size is the estimated size of events.
	size int
	// startTime is the node time at which the watch's request arrived.
	startTime time.Duration
	// clock is nil unless the response goes to a node that forwards the watch.
	clock *forward.ClockPairing
	// heartbeats is nil unless the watch has multiplex.DeltaFlag.
	heartbeats *codec.HeartbeatEncoder
}

// measureBatch returns how many items are sent together within maxBytes, and their size. A larger item goes alone.
func measureBatch[Item any](items []Item, maxBytes int, getSize func(*Item) int) (count, size int) {
	for count < len(items) && (count == 0 || size+getSize(&items[count]) < maxBytes) {
		size += getSize(&items[count])
		count++
	}
	return count, size
}

// prepareResponse returns the watch's next response. A large event goes alone, so
// that no other expires while it is being encoded.
func (w *watchSink) prepareResponse() watchResponse {
	unsent := w.listUnsent()
	count, size := measureBatch(unsent, largeMessageBytes, func(event *codec.WatchEvent) int { return event.Size })
	return watchResponse{sink: w, events: unsent[:count], size: size, startTime: w.startTime}
}

// sendWithinLimit calls send, which encodes and writes the response, once there is memory for that.
func (r *watchResponse) sendWithinLimit(ctx context.Context, send func() error) error {
	if size := min(r.size, codec.MaxEventBytes); size >= largeMessageBytes {
		if err := r.sink.memory.BeginEncoding(ctx, size); err != nil {
			return err
		}
		defer r.sink.memory.EndEncoding(size)
	}
	return send()
}

// encodeUnexpired is the exit of every watch event. It calls encode, whose output the caller then writes at once.
// Encoding can take longer than a watch's timeout, as JSON above all, so it is repeated if an event has expired meanwhile.
func (s *Server) encodeUnexpired(responses []watchResponse, encode func(now time.Duration)) {
	prefetchEvents(responses)
	for isEncoded := false; ; isEncoded = true {
		now, expiredCount := s.backend.Now(), 0
		for _, response := range responses {
			for index := range response.events {
				if response.events[index].Expire(now) {
					expiredCount++
				}
			}
		}
		if expiredCount > 0 {
			s.metrics.expiredEvents.Add(float64(expiredCount))
		} else if isEncoded {
			return
		}
		encode(now)
	}
}

// appendMessage appends the sheaf.v1.WatchResponse or ForwardWatchResponse as of the node time now.
func (r *watchResponse) appendMessage(buffer []byte, now time.Duration) []byte {
	buffer = slices.Grow(buffer, min(r.size, codec.MaxEventBytes+largeMessageBytes))
	if r.heartbeats != nil {
		return codec.AppendWatchElapsed(r.heartbeats.AppendEvents(buffer, r.events, now), now-r.startTime)
	}
	for index := range r.events {
		r.events[index].SetSendTime(now)
		if buffer = r.events[index].Append(buffer); r.clock != nil {
			buffer = codec.AppendWatchExpiry(buffer, r.clock.ConvertTime(r.events[index].Expiry))
		}
	}
	return codec.AppendWatchElapsed(buffer, now-r.startTime)
}

// finishResponse removes what was sent from the sink.
func (s *Server) finishResponse(response *watchResponse) {
	s.metrics.watchEvents.Add(float64(len(response.events)))
	s.metrics.watchResponses.Inc()
	sink, size := response.sink, int64(response.size)
	if first := &response.events[0]; first.IsPartial() { // Such an event is alone.
		first.AdvanceToNextPart()
		sink.requestResponse().Notify()
		return
	}
	s.repeatStatuses(sink, codec.ListDowngrades(response.events))
	sink.memory.Add(-response.size)
	if queued := sink.queuedBytes.Add(-size); queued < maxSinkBytes && queued+size >= maxSinkBytes {
		s.submitWatchAction(sink, (*node.Node).ResumeWatch)
	}
	if size >= largeMessageBytes {
		s.submitWatchAction(sink, (*node.Node).ReportLargeEventSent)
	}
	sink.discardSent(len(response.events))
}

// repeatStatuses makes the node report the overlaps again whose agreed events the client received as unsettled.
func (s *Server) repeatStatuses(sink *watchSink, downgrades []*sheafv1.DowngradedEvent) {
	if len(downgrades) == 0 {
		return
	}
	isUrgent := map[string]bool{}
	for _, event := range downgrades {
		isUrgent[event.Overlap] = isUrgent[event.Overlap] || event.Urgent
	}
	s.submitWatchAction(sink, func(n *node.Node, watch *node.Watch) {
		for _, overlap := range sink.overlaps {
			if isUrgent, isDowngraded := isUrgent[overlap.Name]; isDowngraded {
				n.RepeatWatchStatus(watch, overlap, isUrgent)
			}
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
