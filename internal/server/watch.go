package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

func (s *Server) handleWatch(ctx context.Context, message *sheafv1.WatchRequest, stream *connect.ServerStream[encodedMessage]) error {
	request, err := codec.ResolveWatch(s.topology, message)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.lifetime, func() { cancel(errShuttingDown) })()
	hasEvents := newSignal()
	sink := &watchSink{onEvents: hasEvents.notify, startTime: s.backend.Now()}
	request.Sink = sink
	// Registration precedes the start, so that EndWatches cannot miss a watch of the stopped node.
	s.watches.add(sink, cancel)
	defer s.watches.remove(sink)
	defer s.submitWatchAction(sink, (*node.Node).StopWatch)
	_, err = callNode(ctx, s, func(n *node.Node, done func(struct{}, error)) { done(struct{}{}, sink.start(n, request)) })
	if err != nil {
		return err
	}
	if len(request.Overlaps) == 0 {
		// No event will ever carry the response headers.
		if err := stream.Send(nil); err != nil {
			return err
		}
	}

	for {
		select {
		case <-hasEvents:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		response := sink.prepareResponse()
		if len(response.events) == 0 {
			continue
		}
		if err := s.sendResponse(ctx, stream, &response); err != nil {
			return err
		}
		if s.finishResponse(&response) {
			hasEvents.notify()
		}
	}
}

func (s *Server) sendResponse(ctx context.Context, stream *connect.ServerStream[encodedMessage], response *watchResponse) error {
	release, err := s.reserveWatchResponse(ctx, response.size)
	if err != nil {
		return err
	}
	defer release()
	writer := getCall(ctx).writer
	if response.size >= largeMessageBytes {
		writer.setWriteDeadline(time.Now().Add(transferTimeout))
		defer writer.setWriteDeadline(time.Time{})
	}
	message := acquireResponse((*sheafv1.WatchResponse)(nil))
	defer releaseResponse(message)
	// Encoding can take longer than the watch's timeout, as JSON above all. The response is therefore
	// held back, and encoded again if an event has expired meanwhile.
	s.expireEvents(response.events, s.backend.Now())
	for {
		message.data = response.appendMessage(message.data[:0], s.backend.Now())
		writer.cork()
		if err := stream.Send(message); err != nil || !s.expireEvents(response.events, s.backend.Now()) {
			return errors.Join(err, writer.uncork())
		}
	}
}
