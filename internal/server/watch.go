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
		err = send(&watchResponse{startTime: sink.startTime})
	}
	for err == nil {
		if err := hasEvents.wait(ctx); err != nil {
			return err
		}
		response := sink.prepareResponse()
		if err = send(&response); err == nil {
			s.finishResponse(&response)
		}
	}
	return err
}

// sendWatchResponse sends response on the stream of the call of ctx.
func (s *Server) sendWatchResponse(ctx context.Context, connection connect.StreamingHandlerConn, response *watchResponse) (err error) {
	writer := getCall(ctx).writer
	if response.size >= largeMessageBytes {
		writer.setWriteDeadline(time.Now().Add(transferTimeout))
		defer writer.setWriteDeadline(time.Time{})
	}
	s.encodeUnexpired([]watchResponse{*response}, func(now time.Duration) {
		message := acquireResponse((*sheafv1.WatchResponse)(nil))
		defer releaseResponse(message)
		message.data = response.appendMessage(message.data, now)
		writer.cork()
		err = connection.Send(message)
	})
	return errors.Join(err, writer.uncork())
}
