package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

func (s *Server) handleWatch(ctx context.Context, message *sheafv1.WatchRequest, stream *connect.ServerStream[encodedMessage]) error {
	tile, err := s.owners.resolveTile(message.Tile)
	if err != nil {
		return err
	}
	watch := &clientWatch{server: s, connection: stream.Conn(), message: message, tile: tile, startTime: s.backend.Now()}
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	if !getCall(ctx).mayForward() {
		return s.addOwner(tile.name, watch.serveLocally(ctx))
	}
	return watch.followOwner(ctx)
}

// runLocalWatch watches on this node until that fails. send also gets one response without events if the
// watch has no overlap, since nothing else would carry the response headers.
func (s *Server) runLocalWatch(ctx context.Context, request *node.WatchRequest, sink *watchSink, send func(*watchResponse) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hasEvents := newSignal()
	request.Sink, sink.onEvents, sink.onEnd = sink, hasEvents.notify, cancel
	writer := getCall(ctx).writer
	sink.memory = s.limits.watchEventBytes.newHolder(writer.progress.Load, writer.interrupt)
	defer sink.memory.close()
	defer s.submitWatchAction(sink, (*node.Node).StopWatch)
	_, err := callNode(ctx, s, func(n *node.Node, done func(struct{}, error)) { done(struct{}{}, sink.start(n, request)) })
	if err == nil && len(request.Overlaps) == 0 {
		err = send(&watchResponse{sink: sink})
	}
	for err == nil {
		select {
		case <-hasEvents:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if response := sink.prepareResponse(); len(response.events) > 0 {
			if err = send(&response); err == nil && s.finishResponse(&response) {
				hasEvents.notify()
			}
		}
	}
	return err
}

// expiringResponse is a watch's response whose agreed events may expire before it leaves.
type expiringResponse interface {
	// expireEvents unsettles the agreed events whose expiry is before the node time now, and returns their number.
	expireEvents(now time.Duration) int
	// appendMessage appends the encoding as of the node time now.
	appendMessage(buffer []byte, now time.Duration) []byte
}

// expireEvents reports whether any event of response has expired since the last call.
func (s *Server) expireEvents(response expiringResponse, now time.Duration) bool {
	count := response.expireEvents(now)
	if count > 0 {
		s.metrics.expiredEvents.Add(float64(count))
	}
	return count > 0
}

// sendWatchResponse sends a response of about size bytes.
func (s *Server) sendWatchResponse(ctx context.Context, connection connect.StreamingHandlerConn, response expiringResponse, size int) error {
	writer := getCall(ctx).writer
	if size >= largeMessageBytes {
		writer.setWriteDeadline(time.Now().Add(transferTimeout))
		defer writer.setWriteDeadline(time.Time{})
	}
	message := acquireResponse((*sheafv1.WatchResponse)(nil))
	defer releaseResponse(message)
	// Encoding can take longer than the watch's timeout, as JSON above all. The response is therefore
	// held back, and encoded again if an event has expired meanwhile.
	s.expireEvents(response, s.backend.Now())
	for {
		message.data = response.appendMessage(message.data[:0], s.backend.Now())
		writer.cork()
		if err := connection.Send(message); err != nil || !s.expireEvents(response, s.backend.Now()) {
			return errors.Join(err, writer.uncork())
		}
	}
}
