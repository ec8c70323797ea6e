package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net/http/httptrace"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// maxRetainedBytes is the largest buffer that is kept for reuse. It holds a typical tile.
	maxRetainedBytes = 256 << 10
	// maxUnconsumedBytes is the backlog at which a watch is paused, until its consumer takes the backlog.
	maxUnconsumedBytes = 1 << 20
	// fragmentReportsPerTimeout shortens the timeout of a read that waits behind another's response by at most that fraction.
	fragmentReportsPerTimeout = 16
)

// multiplexedCall is a read or a watch on a connection. One goroutine uses it.
type multiplexedCall struct {
	connection *connection
	// pool takes the call when it has ended.
	pool      *sync.Pool
	id        uint64
	isWatch   bool
	hasFrames wait.Signal
	// codec decodes the responses.
	codec connect.Codec
	// base is nil unless the call is a read with multiplex.DeltaFlag.
	base *readBase
	// mutex guards the next three fields. It is taken after the connection's, so that a consumer rarely needs that.
	mutex    sync.Mutex
	received []byte
	isPaused bool
	// isBehindFragment reports that a part of any read's response has arrived since takeFrames.
	isBehindFragment bool
	// taken is an earlier content of received, and unconsumed is its end.
	taken, unconsumed []byte
}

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
		connection := c.getConnection(destination)
		if err := connection.waitUntilOpen(ctx); err != nil || connection.isDeclined.Load() {
			return nil, err
		}
		// A watch dates its events from here, as it does for an ordinary call.
		if trace := httptrace.ContextClientTrace(ctx); kind == multiplex.KindWatch && trace != nil && trace.GotConn != nil {
			trace.GotConn(httptrace.GotConnInfo{})
		}
		if call, err := c.startCallOn(connection, kind, payload); !errors.Is(err, errConnectionRetired) {
			return call, err
		}
	}
}

// startCallOn asks for deltas if the node accepts that. Another codec than the client's own could not decode those of a watch.
func (c *Client) startCallOn(connection *connection, kind multiplex.Kind, payload []byte) (*multiplexedCall, error) {
	codec := c.transport.codec
	var base *readBase
	switch {
	case !connection.acceptsDeltas:
	case kind == multiplex.KindWatch && c.config.Codec == nil:
		kind, codec = kind|multiplex.DeltaFlag, new(heartbeatDecoder)
	case kind.IsRead() && multiplex.ChecksumBytes+len(payload) <= multiplex.MaxRequestBytes:
		base = c.readBases.takeBase(hashReadRequest(kind, payload))
		prefix := binary.BigEndian.AppendUint64(make([]byte, 0, multiplex.ChecksumBytes+len(payload)), base.checksum)
		kind, codec, payload = kind|multiplex.DeltaFlag, deltaDecoder{codec, base}, append(prefix, payload...)
	}
	call, err := connection.startCall(&c.callPool, kind, payload)
	if err == nil {
		call.codec, call.base = codec, base
	}
	return call, err
}

func (c *connection) startCall(pool *sync.Pool, kind multiplex.Kind, payload []byte) (*multiplexedCall, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := context.Cause(c.ctx); err != nil {
		return nil, err
	}
	if len(c.calls) == 0 && !c.isAwaitingInput {
		c.silentSince = time.Now()
	}
	c.isAwaitingInput = true
	c.lastCallID++
	call, isPooled := pool.Get().(*multiplexedCall)
	if !isPooled {
		call = &multiplexedCall{pool: pool, hasFrames: wait.NewSignal()}
	}
	call.connection, call.id, call.isWatch = c, c.lastCallID, kind&^multiplex.DeltaFlag == multiplex.KindWatch || kind == multiplex.KindWatchOwners
	c.calls[call.id] = call
	c.queueFrame(multiplex.Frame{Kind: kind, CallID: call.id, Payload: payload})
	return call, nil
}

// deliverFrame queues a copy of frame for the consumer of its call. It wakes that outside the mutex, which can take a system call.
// If the call has ended meanwhile, the next user of its signal finds no frame and waits again.
func (c *connection) deliverFrame(frame multiplex.Frame) {
	if hasFrames := c.appendReceived(frame); hasFrames != nil {
		hasFrames.Notify()
	}
}

func (c *connection) appendReceived(frame multiplex.Frame) (hasFrames wait.Signal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A ping has the call ID 0, and a cancelled call is no longer listed.
	call := c.calls[frame.CallID]
	if frame.Kind == multiplex.KindFragment && (call == nil || !call.isWatch) {
		c.reportFragment()
	}
	if call == nil {
		return nil
	}
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.received = multiplex.AppendFrame(call.received, frame)
	if call.isWatch && !call.isPaused && len(call.received) >= maxUnconsumedBytes {
		call.isPaused = true
		c.queueFrame(multiplex.Frame{Kind: multiplex.KindPauseWatch, CallID: call.id})
	}
	return call.hasFrames
}

// reportFragment restarts the timeouts of all reads: a node sends one large response at a time, also for a read that has
// ended, so they may wait for it. Waking them for every fragment would take time in the square of their number. It needs the mutex.
func (c *connection) reportFragment() {
	if time.Since(c.fragmentReportedAt) < c.responseTimeout/fragmentReportsPerTimeout {
		return
	}
	c.fragmentReportedAt = time.Now()
	for _, call := range c.calls {
		if !call.isWatch {
			call.mutex.Lock()
			call.isBehindFragment = true
			call.mutex.Unlock()
			call.hasFrames.Notify()
		}
	}
}

func (c *multiplexedCall) takeFrames() (isBehindFragment bool) {
	c.mutex.Lock()
	c.taken, c.received = c.received, recycleBuffer(c.taken)
	c.unconsumed = c.taken
	isPaused, isBehindFragment := c.isPaused, c.isBehindFragment
	c.isBehindFragment = false
	c.mutex.Unlock()
	if isPaused {
		c.resume()
	}
	return isBehindFragment
}

// resume holds the connection's mutex throughout, so that its frame precedes that of the next pause.
func (c *multiplexedCall) resume() {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPaused = false
	c.connection.queueFrame(multiplex.Frame{Kind: multiplex.KindResumeWatch, CallID: c.id})
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}

// receiveFrame returns the call's next frame, whose payload is valid until the next call.
func (c *multiplexedCall) receiveFrame(ctx context.Context) (frame multiplex.Frame, err error) {
	for len(c.unconsumed) == 0 {
		select {
		case <-c.hasFrames:
			if c.takeFrames() {
				reportProgress(ctx)
			}
		case <-c.connection.ctx.Done():
			if c.takeFrames(); len(c.unconsumed) == 0 {
				return frame, context.Cause(c.connection.ctx)
			}
		case <-ctx.Done():
			return frame, convertContextError(ctx)
		}
	}
	frame, c.unconsumed = multiplex.CutFrame(c.unconsumed)
	return frame, nil
}

// receiveResponse decodes the call's next response into message, or returns the error that ended the call.
func (c *multiplexedCall) receiveResponse(ctx context.Context, codec connect.Codec, message proto.Message) error {
	var fragments bytes.Buffer
	frame, err := c.receiveFrame(ctx)
	for ; err == nil && frame.Kind == multiplex.KindFragment; frame, err = c.receiveFrame(ctx) {
		fragments.Write(frame.Payload)
		reportProgress(ctx)
	}
	switch {
	case err != nil:
		return err
	case frame.Kind == multiplex.KindResponse && fragments.Len() > 0:
		return codec.Unmarshal(append(fragments.Bytes(), frame.Payload...), message)
	case frame.Kind == multiplex.KindResponse:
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
	connection := c.connection
	connection.mutex.Lock()
	delete(connection.calls, c.id)
	if c.isWatch {
		connection.queueFrame(multiplex.Frame{Kind: multiplex.KindCancelWatch, CallID: c.id})
	}
	connection.mutex.Unlock()
	*c = multiplexedCall{pool: c.pool, hasFrames: c.hasFrames, received: recycleBuffer(c.taken)}
	c.pool.Put(c)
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
	if call.base != nil {
		defer c.readBases.returnBase(call.base)
	}
	response := new(Response)
	if err := call.receiveResponse(ctx, call.codec, any(response).(proto.Message)); err != nil {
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
	return &multiplexedStream[Response]{ctx: ctx, call: call, codec: call.codec}, nil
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
