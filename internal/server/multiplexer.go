package server

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// maxQueuedReplyCount limits the replies that wait for a client which sends and does not receive. At
// the limit the connection is not read, and TCP slows the client.
const maxQueuedReplyCount = 1024

// maxCompressedBytes bounds the memory of a compressed copy, which no limit counts, and the time between the
// check of an event's expiry and its write.
const maxCompressedBytes = 256 << 10

// finalWriteTimeout bounds how long a client that does not receive can delay the close of its connection.
const finalWriteTimeout = time.Second

// multiplexer serves the reads and watches of one upgraded connection with two goroutines. The receiver
// starts calls. The event loop queues their results. The sender encodes whatever is queued and writes once.
type multiplexer struct {
	server      *Server
	connection  *upgradedConnection
	hasOutput   signal // wakes the sender
	hasCapacity signal // wakes the receiver
	// responseMemory is what the replies hold of limits.responseBytes.
	responseMemory *memoryHolder
	// ownerWatches holds the cancel function of each call of WatchOwners. Only the receiver uses it.
	ownerWatches       map[uint64]context.CancelFunc
	acceptsCompression bool

	mutex   sync.Mutex
	replies []reply
	watches map[uint64]*multiplexedWatch
	// readyWatches lists the watches that have events to send.
	readyWatches []*multiplexedWatch
	isClosed     bool
}

// reply is a frame other than a watch's response.
type reply struct {
	kind   multiplex.Kind
	callID uint64
	// appendPayload is nil for a frame without a payload.
	appendPayload func([]byte) ([]byte, error)
	// callCount and responseBytes are what the reply holds of limits.unaryCalls and limits.responseBytes.
	callCount, responseBytes int
}

func (s *Server) serveMultiplexedCalls(connection *upgradedConnection, reader *bufio.Reader) {
	m := &multiplexer{
		server: s, connection: connection, hasOutput: newSignal(), hasCapacity: newSignal(), watches: map[uint64]*multiplexedWatch{},
		ownerWatches:       map[uint64]context.CancelFunc{},
		acceptsCompression: connection.request.Header.Get(multiplex.CompressionHeader) == multiplex.Compression,
	}
	m.responseMemory = s.limits.responseBytes.newHolder(connection.progress.Load, m.disconnect)
	defer m.responseMemory.close()
	ctx, cancel := context.WithCancel(s.lifetime)
	context.AfterFunc(ctx, func() { time.AfterFunc(finalWriteTimeout, m.disconnect) })
	var sender sync.WaitGroup
	sender.Go(func() {
		m.sendOutput(ctx)
		cancel()
		m.disconnect()
	})
	m.receiveFrames(ctx, multiplex.NewReader(reader, multiplex.MaxRequestBytes))
	cancel()
	sender.Wait()
	m.close()
}

func (m *multiplexer) disconnect() { _ = m.connection.Close() }

// close releases what the open calls hold.
func (m *multiplexer) close() {
	m.mutex.Lock()
	m.isClosed = true
	replies, callIDs := m.replies, slices.Collect(maps.Keys(m.watches))
	m.mutex.Unlock()
	for index := range replies {
		m.releaseReply(&replies[index])
	}
	for _, callID := range callIDs {
		m.endWatch(callID, nil)
	}
}

// receiveFrames returns when the connection fails or ctx ends.
func (m *multiplexer) receiveFrames(ctx context.Context, frames *multiplex.Reader) {
	for {
		for m.isBacklogged() {
			select {
			case <-m.hasCapacity:
			case <-ctx.Done():
				return
			}
		}
		frame, err := frames.ReadFrame()
		if err != nil {
			return
		}
		if err := m.handleFrame(ctx, frame); err != nil {
			m.queueReply(m.newErrorReply(frame.Kind, frame.CallID, err))
		}
	}
}

func (m *multiplexer) isBacklogged() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.replies) >= maxQueuedReplyCount
}

func (m *multiplexer) handleFrame(ctx context.Context, frame multiplex.Frame) error {
	switch frame.Kind {
	case multiplex.KindPing:
		m.queueReply(reply{kind: multiplex.KindPing, callID: frame.CallID})
	case multiplex.KindReadOverlap:
		return startMultiplexedRead(m, frame, new(sheafv1.ReadOverlapRequest), m.server.prepareOverlapRead)
	case multiplex.KindReadTile:
		return startMultiplexedRead(m, frame, new(sheafv1.ReadTileRequest), m.server.prepareTileRead)
	case multiplex.KindWatch:
		return m.startWatch(frame)
	case multiplex.KindPauseWatch, multiplex.KindResumeWatch:
		m.setWatchPaused(frame.CallID, frame.Kind == multiplex.KindPauseWatch)
	case multiplex.KindCancelWatch:
		m.endWatch(frame.CallID, nil)
		m.stopOwnerWatch(frame.CallID)
	case multiplex.KindWatchOwners:
		return m.startOwnerWatch(ctx, frame.CallID)
	case multiplex.KindLocateTile:
		return m.startLocateTile(ctx, frame)
	default:
		return connect.NewError(connect.CodeUnimplemented, fmt.Errorf("a request frame has the unknown kind %d", frame.Kind))
	}
	return nil
}

func decodeRequest(frame multiplex.Frame, message proto.Message) error {
	if err := proto.Unmarshal(frame.Payload, message); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("decode %s: %w", proto.MessageName(message), err))
	}
	return nil
}

// startMultiplexedRead applies the limits of a unary read, and submits it.
func startMultiplexedRead[Message readMessage](m *multiplexer, frame multiplex.Frame, message Message, prepare func(Message, bool) (preparedRead, error)) error {
	if err := decodeRequest(frame, message); err != nil {
		return err
	}
	s, kind, callID := m.server, frame.Kind, frame.CallID
	start, err := prepare(message, false)
	if err != nil {
		return s.addOwner(message.GetTile(), err)
	}
	if err := s.limits.unaryCalls.reserve(1); err != nil {
		return err
	}
	if err := s.limits.nodeCalls.reserve(1); err != nil {
		s.limits.unaryCalls.release(1)
		return err
	}
	startTime := s.backend.Now()
	s.backend.Submit(func(n *node.Node) {
		start(n, func(result readResult, err error) {
			s.limits.nodeCalls.release(1)
			response := reply{kind: multiplex.KindResponse, callID: callID, appendPayload: result.appendResponse}
			if size := codec.EstimateSize(result.cells); size >= largeMessageBytes {
				response.responseBytes, err = size, m.responseMemory.reserve(size)
			}
			if err != nil {
				response = m.newErrorReply(kind, callID, s.addOwner(message.GetTile(), err))
			} else {
				s.observeRead(message, startTime)
			}
			response.callCount = 1
			m.queueReply(response)
		})
	})
	return nil
}

// methodsByKind holds the metric label of each kind of call.
var methodsByKind = map[multiplex.Kind]string{
	multiplex.KindReadOverlap: "ReadOverlap", multiplex.KindReadTile: "ReadTile", multiplex.KindWatch: "Watch",
	multiplex.KindWatchOwners: "WatchOwners", multiplex.KindLocateTile: "LocateTile",
}

// newErrorReply counts the failure of a call that a frame of requestKind started, and returns its reply.
func (m *multiplexer) newErrorReply(requestKind multiplex.Kind, callID uint64, err error) reply {
	code, _ := codec.ClassifyError(err)
	m.server.metrics.countFailure(methodsByKind[requestKind], code)
	return newMessageReply(multiplex.KindError, callID, codec.ConvertError(err))
}

func newCallIDError(callID uint64) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("call ID %d is already in use", callID))
}

// queueReply does not block, so the event loop may call it.
func (m *multiplexer) queueReply(queued reply) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		m.releaseReply(&queued)
		return
	}
	m.replies = append(m.replies, queued)
	m.hasOutput.notify()
}

func (m *multiplexer) releaseReply(sent *reply) {
	m.server.limits.unaryCalls.release(sent.callCount)
	if sent.responseBytes > 0 {
		m.responseMemory.add(-sent.responseBytes)
	}
}

// sendOutput returns when the connection fails or ctx ends.
func (m *multiplexer) sendOutput(ctx context.Context) {
	var replies []reply
	var responses []multiplexedResponse
	for {
		select {
		case <-m.hasOutput:
		case <-ctx.Done():
			m.reportShutdown()
			return
		}
		m.mutex.Lock()
		replies, m.replies = m.replies, replies[:0]
		responses = m.takeWatchResponses(responses[:0])
		m.mutex.Unlock()
		m.hasCapacity.notify()
		if m.sendReplies(replies) != nil || m.sendWatchResponses(responses) != nil {
			return
		}
		clear(replies)
		clear(responses)
	}
}

// reportShutdown ends each watch with the cause, if the server is stopping. The client repeats its other
// open calls when the connection closes.
func (m *multiplexer) reportShutdown() {
	cause := context.Cause(m.server.lifetime)
	if cause == nil {
		return
	}
	var replies []reply
	m.mutex.Lock()
	for callID := range m.watches {
		replies = append(replies, m.newErrorReply(multiplex.KindWatch, callID, connect.NewError(connect.CodeUnavailable, cause)))
	}
	m.mutex.Unlock()
	_ = m.sendReplies(replies) // The connection closes next.
}

// sendReplies releases every reply, even if it fails.
func (m *multiplexer) sendReplies(replies []reply) (err error) {
	output := acquireResponse(nil)
	defer releaseResponse(output)
	for index := range replies {
		if err == nil {
			output.data, err = appendReply(output.data, &replies[index])
		}
		if err == nil && (len(output.data) >= largeMessageBytes || index == len(replies)-1) {
			err = m.writeFrames(output.data)
			output.data = output.data[:0]
		}
		m.releaseReply(&replies[index])
	}
	return err
}

// writeFrames sends whole frames, compressed if that may save a segment.
func (m *multiplexer) writeFrames(frames []byte) error {
	if m.acceptsCompression && len(frames) >= multiplex.MinCompressedBytes && len(frames) <= maxCompressedBytes {
		output := acquireResponse(nil)
		defer releaseResponse(output)
		output.data = multiplex.AppendCompressed(output.data[:0], frames)
		frames = output.data
	}
	_, err := m.connection.Write(frames)
	return err
}

func appendReply(buffer []byte, sent *reply) (_ []byte, err error) {
	buffer, payloadOffset := multiplex.BeginFrame(slices.Grow(buffer, sent.responseBytes), sent.kind, sent.callID)
	if sent.appendPayload != nil {
		buffer, err = sent.appendPayload(buffer)
	}
	return multiplex.EndFrame(buffer, payloadOffset), err
}
