package server

// A forwarded watch must not send an event as agreed later than its owner would, but the two nodes' clocks
// share no origin. The forwarding node therefore keeps sending readings of its clock. The owner pairs each
// with the time at which it arrived, which is later, and so converts an event's expiry into a time on the
// forwarding node's clock that is never too late. Delay in either direction only expires events early.

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

const (
	// clockSlewDivisor allows for clocks whose rates differ by a tenth.
	clockSlewDivisor = 10
	// minClockInterval limits the readings of a watch with a short timeout. Otherwise one is sent for each
	// timeout, so the allowance for slew costs an event at most a fifth of its time.
	minClockInterval = 10 * time.Millisecond
)

// serveRemotely passes on the events of a watch at target until that fails or the tile has another owner.
func (w *clientWatch) serveRemotely(ctx context.Context, target *topology.Peer) error {
	s := w.server
	s.metrics.forwardedRequests.WithLabelValues("watch").Inc()
	attempt := s.newRemoteAttempt(ctx, w.tile, target)
	callContext, cancel := context.WithCancelCause(ctx)
	memory := &relayMemory{memory: s.limits.watchEventBytes, writer: getCall(ctx).writer}
	attempt.OnProgress = func(byteCount int) error {
		if byteCount == 0 {
			return nil // A handshake reports from another goroutine.
		}
		return memory.addReceived(callContext, byteCount)
	}
	stream := s.forwardClients.watch.CallBidiStream(attempt.Attach(callContext))
	// The first Send creates the request, which only one goroutine may do.
	_ = stream.Send(nil) // Receive reports why a call failed.
	responses, downgrades := make(chan *watchResponse), make(chan []*sheafv1.DowngradedEvent)
	isRelayed := newSignal()
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel(nil)
	// The transport does not watch the context while it waits for the request's next message.
	context.AfterFunc(callContext, func() { _ = stream.CloseRequest() })
	first := proto.CloneOf(w.message)
	group.Go(func() { w.sendClockReadings(callContext, stream.Send, first, downgrades) })
	group.Go(func() {
		defer stream.CloseResponse() //nolint:errcheck // The call has failed already.
		for callContext.Err() == nil {
			message, err := stream.Receive()
			holder, response := memory.takeHolder(), &watchResponse{startTime: w.startTime}
			if err == nil {
				response.size = len(message.data)
				response.events, err = codec.DecodeForwardedEvents(message.data)
			}
			if err != nil {
				holder.close()
				cancel(attempt.convertError(callContext, err))
				return
			}
			select {
			case responses <- response:
				<-isRelayed
			case <-callContext.Done():
			}
			holder.close()
		}
	})

	var owner node.Ownership
	silenceTimer, heardAt := time.NewTimer(s.suspicionDelay), s.backend.Now()
	defer silenceTimer.Stop()
	for view := w.tile.view.Load(); w.sendError == nil; view = w.tile.view.Load() {
		if view.isSuperseded(target) {
			return attempt.convertError(callContext, errSuperseded)
		}
		select {
		case <-callContext.Done():
			return context.Cause(callContext)
		case <-view.isReplaced:
		case <-silenceTimer.C:
			s.suspectOwner(w.tile, s.suspicionDelay)
			if s.backend.Now()-heardAt >= 2*w.heartbeatInterval {
				w.reportUnreachable(ctx)
			}
			silenceTimer.Reset(s.suspicionDelay)
		case received := <-responses:
			if owner.Node == nil {
				owner = attempt.confirmOwner(parseEpochHeader(stream.ResponseHeader()))
				view.recordSuccess()
			}
			downgraded := w.relayResponse(ctx, owner, received)
			if isRelayed.notify(); downgraded != nil {
				select {
				case downgrades <- downgraded:
				case <-callContext.Done():
				}
			}
			// A watch without overlaps has no heartbeats.
			if heardAt = s.backend.Now(); len(received.events) > 0 {
				silenceTimer.Reset(w.heartbeatInterval + s.suspicionDelay)
			} else {
				silenceTimer.Stop()
			}
		}
	}
	return w.sendError
}

// sendClockReadings sends the requests of a call of ForwardWatch, and consumes downgrades, until ctx ends.
func (w *clientWatch) sendClockReadings(ctx context.Context, send func(*sheafv1.ForwardWatchRequest) error, first *sheafv1.WatchRequest, downgrades <-chan []*sheafv1.DowngradedEvent) {
	ticker := time.NewTicker(max(w.timeout, minClockInterval))
	defer ticker.Stop()
	for request := (&sheafv1.ForwardWatchRequest{Watch: first}); ctx.Err() == nil; {
		request.ClockNs = int64(w.server.backend.Now())
		_ = send(request) // Receive reports why a call failed, after the responses that it has buffered.
		request.Reset()
		select {
		case request.DowngradedEvents = <-downgrades:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// relayResponse sends the owner's events to the client, and returns those that expired on the way.
func (w *clientWatch) relayResponse(ctx context.Context, owner node.Ownership, response *watchResponse) []*sheafv1.DowngradedEvent {
	w.sendResponse(ctx, owner, response)
	// An owner that is cut off from its replicas does not learn of its successor.
	if slices.ContainsFunc(response.events, func(event codec.WatchEvent) bool { return event.Reason == agreement.ReasonOwnerUnconfirmed }) {
		w.server.suspectOwner(w.tile, w.server.suspicionDelay)
	}
	return codec.ListDowngrades(response.events)
}

// clockPairing holds a reading of another node's clock, and a node time that is no earlier than that reading.
type clockPairing struct{ remote, local time.Duration }

// convertTime returns a time on the other node's clock that is no later than the node time local.
func (p *clockPairing) convertTime(local time.Duration) time.Duration {
	distance := local - p.local
	return p.remote + distance - distance.Abs()/clockSlewDivisor
}

func (s *Server) handleForwardWatch(ctx context.Context, stream *connect.BidiStream[sheafv1.ForwardWatchRequest, encodedMessage]) error {
	current := getCall(ctx)
	var clock atomic.Pointer[clockPairing]
	receive := func() (*sheafv1.ForwardWatchRequest, error) {
		message, err := stream.Receive()
		current.body.endMessage()
		current.body.stopDeadline()
		clock.Store(&clockPairing{time.Duration(message.GetClockNs()), s.backend.Now()})
		return message, err
	}
	first, err := receive()
	if err != nil {
		return err
	}
	tile, err := s.owners.resolveTile(first.Watch.GetTile())
	if err != nil {
		return err
	}
	request, err := codec.ResolveWatch(s.owners.getTopology(), first.Watch)
	if err != nil {
		return s.addOwner(tile.name, err)
	}

	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	sink, hasHeaders := &watchSink{startTime: s.backend.Now()}, false
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer current.body.Close()
	receiver.Go(func() {
		for {
			message, err := receive()
			if err != nil {
				cancel(err)
				return
			}
			s.repeatStatuses(sink, message.DowngradedEvents[:min(len(message.DowngradedEvents), maxSinkBytes/eventOverheadBytes)])
		}
	})
	err = s.runLocalWatch(ctx, request, sink, func(response *watchResponse) error {
		if !hasHeaders {
			hasHeaders = true
			setOwnerHeaders(current.writer.Header(), s.owners.getOwnOwnership(tile))
		}
		response.clock = clock.Load()
		return s.sendWatchResponse(ctx, stream.Conn(), response)
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return s.addOwner(tile.name, err)
}
