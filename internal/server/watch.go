package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// relayOverheadBytes is the memory of a forwarded watch's further goroutines.
const relayOverheadBytes = 8 << 10

func (s *Server) handleWatch(ctx context.Context, message *sheafv1.WatchRequest, stream *connect.ServerStream[codec.Message]) error {
	if err := getCall(ctx).reserveRequest(message); err != nil {
		return err
	}
	if codec.IsDistrict(message) {
		return s.handleDistrictWatch(ctx, message, stream)
	}
	tile, err := s.resolveWatchedTile(ctx, message.Tile)
	if err != nil {
		return err
	}
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	current, output := getCall(ctx), s.newWatchOutput(ctx, stream.Conn(), cancel)
	watch := &forward.Watch{Call: s.newForwardCall(ctx, tile), Request: message, Send: output.sendResponse}
	if !current.mayForward() {
		return s.addOwner(tile.Name, s.runLocalWatch(ctx, watch, new(watchSink)))
	}
	identities := s.newTileIdentities(tile)
	watch.Send = func(owner node.Ownership, events []codec.WatchEvent, size int) error {
		if err := identities.checkReplacement(); err != nil {
			cancel(err)
			return err
		}
		return output.sendResponse(owner, events, size)
	}
	watch.ReserveRelay = sync.OnceValue(func() error { return current.reserveBytes(relayOverheadBytes + s.limits.countedWindowBytes) })
	return s.followOwner(ctx, watch)
}

// followOwner completes watch, and runs it at each owner of its tile.
func (s *Server) followOwner(ctx context.Context, watch *forward.Watch) error {
	watch.Memory = getCall(ctx).newAccount(s.limits.watchEventBytes)
	watch.Memory.Group = codec.HashWatch(watch.Request, watch.Part)
	defer watch.Memory.Close()
	watch.RunLocally = func() error {
		local := &forward.Watch{Call: watch.Call, Request: watch.Request, Part: watch.Part}
		local.Send = func(owner node.Ownership, events []codec.WatchEvent, size int) error {
			return cmp.Or(watch.Send(owner, events, size), watch.RecordLocalEvents(events))
		}
		return s.runLocalWatch(ctx, local, new(watchSink))
	}
	return watch.FollowOwner(ctx)
}

// resolveWatchedTile returns the entry of the named tile, or a refusal.
func (s *Server) resolveWatchedTile(ctx context.Context, name string) (*owners.Tile, error) {
	local := s.owners.Topology()
	tile, err := s.owners.ResolveTile(name)
	return tile, s.confirmNotFoundByMajority(ctx, local, getCall(ctx).authorization, name, err)
}

// runLocalWatch watches on this node until that fails. The heartbeats of a watch without overlaps
// are responses without events. It uses only the Tile, Request, Part and Send of watch.
func (s *Server) runLocalWatch(ctx context.Context, watch *forward.Watch, sink *watchSink) error {
	local, tile, send := s.owners.Topology(), watch.Tile, watch.Send
	request, manifest, err := codec.ResolveWatchPart(local, watch.Request, watch.Part)
	if isRemoved := local.GetRoute(tile.Route.Load().ID) == nil; err != nil && isRemoved {
		return err
	} else if err != nil {
		return s.confirmNotFoundByMajority(ctx, local, getCall(ctx).authorization, tile.Name, err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hasEvents := wait.NewSignal()
	request.Sink, sink.backend, sink.hasOutput, sink.onEnd = sink, s.backend, hasEvents, cancel
	sink.memory, sink.isJSON = getCall(ctx).newAccount(s.limits.watchEventBytes), getCall(ctx).isForJSON
	sink.memory.Group, sink.includesExpiry = codec.HashWatch(watch.Request, watch.Part), watch.Request.IncludeExpiry && manifest == nil
	if manifest != nil {
		sink.coordinates = manifest.District.Coordinates
	}
	defer sink.memory.Close()
	defer s.submitWatchAction(sink, (*node.Node).StopWatch)
	_, err = callNode(ctx, s, func(n *node.Node, done func(struct{}, error)) { done(struct{}{}, sink.start(n, request)) })
	if err == nil && manifest != nil {
		err = send(s.owners.GetOwnOwnership(tile), []codec.WatchEvent{*manifest}, 0)
	}
	for err == nil && len(request.Overlaps) == 0 {
		if err = send(s.owners.GetOwnOwnership(tile), nil, 0); err == nil && wait.Sleep(ctx, request.HeartbeatInterval) != nil {
			err = context.Cause(ctx)
		}
	}
	for err == nil {
		if err := hasEvents.Wait(ctx); err != nil {
			return err
		}
		s.yield()
		response := sink.prepareResponse()
		err = response.sendWithinLimit(ctx, func() error { return send(s.owners.GetOwnOwnership(tile), response.events, response.size) })
		if err == nil {
			s.finishResponse(&response)
		}
	}
	return err
}

// watchOutput is the stream of a call of Watch or ForwardWatch.
type watchOutput struct {
	server     *Server
	call       *call
	connection connect.StreamingHandlerConn
	// startTime is the node time at which the request arrived.
	startTime time.Duration
	// cancel ends the call after a failure of the stream.
	cancel context.CancelCauseFunc
	// clock is nil unless the caller is a node that forwards the watch.
	clock      *atomic.Pointer[forward.ClockPairing]
	hasHeaders bool
}

// sendResponse sends the headers, which name owner, unless they have been sent, and then any events, of about size bytes.
func (o *watchOutput) sendResponse(owner node.Ownership, events []codec.WatchEvent, size int) error {
	writer := o.call.writer
	if !o.hasHeaders {
		o.hasHeaders = true
		owners.SetHeaders(writer.Header(), owner)
	}
	writer.setWriteDeadline(time.Now().Add(transferTimeout))
	defer writer.setWriteDeadline(time.Time{})
	message := codec.Encoder{Prototype: (*sheafv1.WatchResponse)(nil), Run: func(encode func(func([]byte) []byte)) {
		responses := []watchResponse{{events: events, size: size, startTime: o.startTime}}
		if o.clock != nil {
			responses[0].clock = o.clock.Load()
		}
		o.server.encodeUnexpired(responses, func(now time.Duration) {
			encode(func(buffer []byte) []byte { return responses[0].appendMessage(buffer, now) })
		})
	}}
	err := o.connection.Send(message)
	if err != nil {
		o.cancel(err)
	}
	return err
}

func (s *Server) handleForwardWatch(ctx context.Context, stream *connect.BidiStream[sheafv1.ForwardWatchRequest, codec.Message]) error {
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	current := getCall(ctx)
	output := s.newWatchOutput(ctx, stream.Conn(), cancel)
	first := new(sheafv1.ForwardWatchRequest)
	err := current.body.receiveMessage(stream.Conn(), first)
	if err == nil {
		err = current.reserveRequest(first)
	}
	if err != nil {
		return err
	}
	clock, leaveClock := s.sharedClocks.Join(first.Part.GetClockId())
	defer leaveClock()
	recordReading := func(message *sheafv1.ForwardWatchRequest) {
		clock.Store(&forward.ClockPairing{Remote: time.Duration(message.ClockNs), Local: s.backend.Now()})
	}
	output.clock = clock
	recordReading(first)
	tile, err := s.resolveWatchedTile(ctx, first.Watch.GetTile())
	if err != nil {
		return err
	}
	sink := new(watchSink)
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer current.body.Close()
	receiver.Go(func() {
		for {
			message := new(sheafv1.ForwardWatchRequest)
			if err := current.body.receiveMessage(stream.Conn(), message); err != nil {
				cancel(err)
				return
			}
			recordReading(message)
			s.repeatStatuses(sink, message.DowngradedEvents[:min(len(message.DowngradedEvents), maxSinkBytes/eventOverheadBytes)])
		}
	})
	err = s.runLocalWatch(ctx, &forward.Watch{Call: forward.Call{Tile: tile}, Request: first.Watch, Part: first.Part, Send: output.sendResponse}, sink)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return s.addOwner(tile.Name, err)
}
