package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// A node's defaults for a WatchRequest.
const (
	defaultHeartbeatIntervalMs = 250
	defaultReadTimeoutMs       = 100
)

// Watch calls handle with each event of the requested overlaps, one at a time. It returns when ctx
// ends, handle returns an error, or the node rejects the request, and never returns nil.
//
// When the connection fails or two heartbeats are missed, handle receives for each overlap an
// unsettled event with the reason NODE_UNREACHABLE. Watch reconnects if the connection has failed, or
// if no event follows within RetryTimeout (with DisableRetries it returns at once). The caller
// keeps an overlap's cells until a snapshot replaces them.
//
// An agreed event that has waited for longer than a heartbeat interval, in transit or behind a slow
// handle, is delivered as unsettled with the reason TIMEOUT. The wait is counted from the stream's fastest
// response, so a watch that takes longer than that interval to open is unsettled for one more. Watch replaces
// a stream whose events stay late for 2 s, or whose node's clock falls behind.
func (c *Client) Watch(ctx context.Context, request *sheafv1.WatchRequest, handle func(*sheafv1.WatchEvent) error) error {
	heartbeatInterval := toDuration(cmp.Or(request.HeartbeatIntervalMs, defaultHeartbeatIntervalMs))
	// A response may be maxDelay late, because a heartbeat is a read and may take the read timeout.
	maxDelay := max(heartbeatInterval, toDuration(cmp.Or(request.TimeoutMs, defaultReadTimeoutMs)))
	w := watch{client: c, request: request, handle: handle, silenceTimeout: heartbeatInterval + maxDelay, unreported: map[string]struct{}{}}
	for _, overlap := range request.Overlaps {
		w.unreported[overlap] = struct{}{}
	}
	for {
		w.clock = newWatchClock(maxDelay)
		err := w.receiveEvents(ctx, c.config.ResponseTimeout)
		for err == nil {
			err = w.receiveEvents(ctx, 0)
		}
		if stopError := cmp.Or(w.handlerError, c.checkContext(ctx)); stopError != nil {
			return stopError
		}
		if !isTransient(err) {
			return err
		}
		if w.reportUnreachable(); w.handlerError != nil {
			return w.handlerError
		}
		c.router.reportFailure(request.Tile)
		if c.config.DisableRetries {
			return err
		}
		sleep(ctx, w.backoff.takeDelay())
	}
}

type watch struct {
	client       *Client
	request      *sheafv1.WatchRequest
	handle       func(*sheafv1.WatchEvent) error
	handlerError error
	// unreported holds the overlaps whose last event was not NODE_UNREACHABLE.
	unreported     map[string]struct{}
	backoff        backoff
	silenceTimeout time.Duration
	clock          watchClock
}

// receiveEvents runs one stream until it fails. It returns nil if the stream must be replaced at once.
//
// Silence is reported at once, but the stream is kept: an overloaded node would have to send every
// snapshot again on a new one. What follows a silence may have waited in transit, so it counts as
// unsettled until a response's elapsed_ms shows that the stream has caught up.
func (w *watch) receiveEvents(ctx context.Context, openTimeout time.Duration) error {
	address, err := w.client.router.resolveTile(ctx, w.request.Tile)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.client.ctx, cancel)()
	monitor := startWatchMonitor(w.silenceTimeout, openTimeout, w.client.config.RetryTimeout, cancel, func() {
		if w.reportUnreachable(); w.handlerError != nil || w.client.config.DisableRetries {
			cancel()
		}
	})
	defer monitor.pause()
	convertError := func(err error) error {
		if ctx.Err() != nil {
			return newCodedError(connect.CodeUnavailable, "node at %s missed two heartbeats", address)
		}
		return cmp.Or(normalizeError(ctx, err), newCodedError(connect.CodeUnavailable, "node at %s ended the watch", address))
	}

	requestTime := time.Now()
	stream, err := w.client.openWatch(ctx, address, w.request)
	if err != nil {
		return convertError(err)
	}
	defer func() {
		cancel()
		_ = stream.Close()
	}()
	w.clock.startStream(requestTime, time.Now())
	// joined holds the parts of a large event that have arrived. Each part is alone in its response.
	var joined *sheafv1.WatchEvent
	for stream.Receive() {
		events := stream.Msg().Events
		if joined != nil && len(events) > 0 {
			events[0].Cells, events[0].Snapshot = append(joined.Cells, events[0].Cells...), joined.Snapshot
			joined = nil
		}
		if len(events) == 1 && events[0].Partial {
			joined = events[0]
			monitor.postponeReconnect()
			continue
		}
		if monitor.pause(); ctx.Err() != nil {
			break
		}
		elapsed := time.Duration(stream.Msg().ElapsedMs) * time.Millisecond
		needsBaseline := w.clock.recordResponse(time.Now(), elapsed, slices.ContainsFunc(events, (*sheafv1.WatchEvent).GetSnapshot))
		w.backoff = backoff{}
		if w.deliverEvents(events); w.handlerError != nil || needsBaseline {
			return w.handlerError
		}
		monitor.resume()
	}
	return convertError(stream.Err())
}

func (w *watch) deliverEvents(events []*sheafv1.WatchEvent) {
	for _, event := range events {
		if event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED && w.clock.isStale(time.Now()) {
			event.Status, event.Version = sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, 0
			event.Reason = sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT
		}
		w.unreported[event.Overlap] = struct{}{}
		if w.handlerError = w.handle(event); w.handlerError != nil {
			return
		}
	}
}

func (w *watch) reportUnreachable() {
	for _, overlap := range slices.Sorted(maps.Keys(w.unreported)) {
		w.handlerError = w.handle(&sheafv1.WatchEvent{
			Overlap: overlap,
			Status:  sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED,
			Reason:  sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE,
		})
		if w.handlerError != nil {
			return
		}
	}
	clear(w.unreported)
}
