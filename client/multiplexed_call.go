package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// maxRetainedCallBytes is the largest buffer that a call keeps for reuse. It holds a typical tile.
const maxRetainedCallBytes = 256 << 10

// multiplexerKey separates a node's watches from its reads, so that a large read delays no event. The
// calls that follow owners go with the watches.
type multiplexerKey struct {
	endpoint
	isWatch bool
}

// multiplexedCall is a read or a watch on a multiplexer. One goroutine uses it.
type multiplexedCall struct {
	multiplexer *multiplexer
	id          uint64
	isWatch     bool
	hasFrames   chan struct{}
	// The multiplexer's mutex guards received and isPaused.
	received []byte
	isPaused bool
	// taken is an earlier content of received, and unconsumed is its end.
	taken, unconsumed []byte
}

// callPool lets reads reuse the buffers of earlier ones.
var callPool = sync.Pool{New: func() any { return &multiplexedCall{hasFrames: make(chan struct{}, 1)} }}

// startCall sends request on a multiplexed connection. It returns neither a call nor an error if the
// request needs an ordinary call.
func (c *Client) startCall(ctx context.Context, destination endpoint, kind multiplex.Kind, request proto.Message) (*multiplexedCall, error) {
	if len(c.config.CallOptions) > 0 {
		return nil, nil
	}
	payload, err := c.transport.codec.Marshal(request)
	if err != nil || len(payload) > multiplex.MaxRequestBytes {
		return nil, nil // The ordinary call reports an invalid request.
	}
	for {
		m := c.getMultiplexer(multiplexerKey{destination, kind != multiplex.KindReadOverlap && kind != multiplex.KindReadTile})
		if err := m.waitUntilOpen(ctx); errors.Is(err, errUpgradeDeclined) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		if call, err := m.startCall(kind, payload); !errors.Is(err, errMultiplexerRetired) {
			return call, err
		}
	}
}

func (c *Client) getMultiplexer(key multiplexerKey) *multiplexer {
	c.multiplexersMutex.Lock()
	defer c.multiplexersMutex.Unlock()
	m := c.multiplexers[key]
	if m == nil || !m.isUsable() {
		m = openMultiplexer(c.ctx, c.transport, key.endpoint, c.config.ResponseTimeout)
		c.multiplexers[key] = m
	}
	return m
}

func (m *multiplexer) startCall(kind multiplex.Kind, payload []byte) (*multiplexedCall, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := context.Cause(m.ctx); err != nil {
		return nil, err
	}
	if len(m.calls) == 0 && !m.isAwaitingInput {
		m.silentSince = time.Now()
	}
	m.isAwaitingInput = true
	m.lastCallID++
	call := callPool.Get().(*multiplexedCall)
	call.multiplexer, call.id, call.isWatch = m, m.lastCallID, kind == multiplex.KindWatch || kind == multiplex.KindWatchOwners
	m.calls[call.id] = call
	m.queueFrame(multiplex.Frame{Kind: kind, CallID: call.id, Payload: payload})
	return call, nil
}

// addFrame queues a copy of frame for the consumer. The caller holds the multiplexer's mutex.
func (c *multiplexedCall) addFrame(frame multiplex.Frame) {
	c.received = multiplex.AppendFrame(c.received, frame)
	notify(c.hasFrames)
	if c.isWatch && !c.isPaused && len(c.received) >= maxUnconsumedBytes {
		c.isPaused = true
		c.multiplexer.queueFrame(multiplex.Frame{Kind: multiplex.KindPauseWatch, CallID: c.id})
	}
}

func (c *multiplexedCall) takeFrames() {
	c.multiplexer.mutex.Lock()
	defer c.multiplexer.mutex.Unlock()
	c.taken, c.received = c.received, recycleCallBuffer(c.taken)
	c.unconsumed = c.taken
	if c.isPaused {
		c.isPaused = false
		c.multiplexer.queueFrame(multiplex.Frame{Kind: multiplex.KindResumeWatch, CallID: c.id})
	}
}

func recycleCallBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedCallBytes {
		return nil
	}
	return buffer[:0]
}

// receiveResponse decodes the call's next response into message, or returns the error that ended the call.
func (c *multiplexedCall) receiveResponse(ctx context.Context, codec connect.Codec, message proto.Message) error {
	for len(c.unconsumed) == 0 {
		select {
		case <-c.hasFrames:
			c.takeFrames()
		case <-c.multiplexer.ctx.Done():
			if c.takeFrames(); len(c.unconsumed) == 0 {
				return context.Cause(c.multiplexer.ctx)
			}
		case <-ctx.Done():
			return convertContextError(ctx)
		}
	}
	var frame multiplex.Frame
	if frame, c.unconsumed = multiplex.CutFrame(c.unconsumed); frame.Kind == multiplex.KindResponse {
		return codec.Unmarshal(frame.Payload, message)
	}
	failure := new(sheafv1.WriteError)
	if err := proto.Unmarshal(frame.Payload, failure); err != nil {
		return err
	}
	return decodeWriteError(&sheafv1.WriteResponse{Error: failure})
}

// close ends the call, which must not be used again.
func (c *multiplexedCall) close() {
	m := c.multiplexer
	m.mutex.Lock()
	delete(m.calls, c.id)
	if c.isWatch {
		m.queueFrame(multiplex.Frame{Kind: multiplex.KindCancelWatch, CallID: c.id})
	}
	m.mutex.Unlock()
	*c = multiplexedCall{hasFrames: c.hasFrames, received: recycleCallBuffer(c.taken)}
	callPool.Put(c)
}

// readNode makes one attempt of a read, on a multiplexed connection or else with ordinaryCall.
func readNode[Request proto.Message, Response any](
	ctx context.Context, c *Client, destination endpoint, kind multiplex.Kind, request Request,
	ordinaryCall func(sheafv1connect.SheafServiceClient, context.Context, Request) (*Response, error),
) (*Response, error) {
	call, err := c.startCall(ctx, destination, kind, request)
	if err != nil {
		return nil, err
	}
	if call == nil {
		return ordinaryCall(c.transport.getService(destination), ctx, request)
	}
	defer call.close()
	response := new(Response)
	if err := call.receiveResponse(ctx, c.transport.codec, any(response).(proto.Message)); err != nil {
		return nil, err
	}
	return response, nil
}

// responseStream is the part of connect.ServerStreamForClient that the client uses.
type responseStream[Response any] interface {
	Receive() bool
	Msg() *Response
	Err() error
	Close() error
}

// openStream starts a server stream, on a multiplexed connection or else with ordinaryCall.
func openStream[Request proto.Message, Response any](
	ctx context.Context, c *Client, destination endpoint, kind multiplex.Kind, request Request,
	ordinaryCall func(sheafv1connect.SheafServiceClient, context.Context, Request) (*connect.ServerStreamForClient[Response], error),
) (responseStream[Response], error) {
	call, err := c.startCall(ctx, destination, kind, request)
	if err != nil {
		return nil, err
	}
	if call == nil {
		return ordinaryCall(c.transport.getService(destination), ctx, request)
	}
	return &multiplexedStream[Response]{ctx: ctx, call: call, codec: c.transport.codec}, nil
}

// multiplexedStream implements responseStream.
type multiplexedStream[Response any] struct {
	ctx      context.Context
	call     *multiplexedCall
	codec    connect.Codec
	response Response
	err      error
}

func (s *multiplexedStream[Response]) Receive() bool {
	message := any(&s.response).(proto.Message)
	proto.Reset(message)
	s.err = s.call.receiveResponse(s.ctx, s.codec, message)
	return s.err == nil
}

func (s *multiplexedStream[Response]) Msg() *Response { return &s.response }

func (s *multiplexedStream[Response]) Err() error { return s.err }

func (s *multiplexedStream[Response]) Close() error {
	s.call.close()
	return nil
}
