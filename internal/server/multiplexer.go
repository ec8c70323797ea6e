package server

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/permission"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// maxQueuedReplyCount limits the replies that wait for a client which sends and does not receive. At
// the limit the connection is not read, and TCP slows the client.
const maxQueuedReplyCount = 1024

// multiplexedCallBytes is callOverheadBytes for a multiplexed unary call.
const multiplexedCallBytes = 4 << 10

// finalWriteTimeout bounds how long a client that does not receive can delay the close of its connection, once
// its writes have their results.
const finalWriteTimeout = time.Second

// multiplexer serves the calls of one upgraded connection with two goroutines. The receiver starts calls. The event
// loop queues their results. The sender encodes whatever is queued and writes once. A large response has a goroutine of
// its own, so that neither its encoding nor its transfer delays a small one.
type multiplexer struct {
	server      *Server
	caller      *caller
	connection  *upgradedConnection
	hasOutput   wait.Signal // wakes the sender
	hasCapacity wait.Signal // wakes the receiver
	writes      multiplexedWrites
	schedule    sentSchedule
	// connectionID is that of each deltaBaseKey.
	connectionID uint64
	// authorization is nil until replaceToken succeeds.
	authorization atomic.Pointer[string]
	// responseMemory is what the replies and the writes hold of limits.responseBytes.
	responseMemory *quota.Account
	// inputMemory is what the frame that is arriving holds of limits.receivingBytes.
	inputMemory   *quota.Account
	inputProgress quota.Progress
	// arrivals dates the frames. Only the receiver uses it.
	arrivals *arrival.Meter
	// uploadReportTime is zero unless a large write is arriving. Only the receiver uses it.
	uploadReportTime time.Time
	// ownerWatches holds the cancel function of each call of WatchOwners. Only the receiver uses it.
	ownerWatches map[uint64]context.CancelFunc
	// Each of these admits one large response at a time to encoding and sending.
	largeReadMutex, largeEventMutex wait.Lock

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
	// isDelta is set for the response to a read with multiplex.DeltaFlag, which has named baseChecksum.
	isDelta      bool
	baseChecksum uint64
	// callBytes is the result of reserveCall, or 0. responseBytes is what the reply holds of limits.responseBytes.
	callBytes, responseBytes int
}

func (s *Server) newMultiplexer(connection *upgradedConnection) *multiplexer {
	pipeline := s.newWritePipeline(connection.request.Context(), false)
	pipeline.confirmsNotFound, pipeline.authorization = true, connection.request.Header.Get("Authorization")
	pipeline.isUnordered, pipeline.memory = true, s.limits.responseBytes.NewAccount(connection.progress.Load, connection.disconnect)
	m := &multiplexer{
		server: s, caller: getCaller(connection.request.Context()),
		connection: connection, hasOutput: pipeline.hasProgress, hasCapacity: pipeline.hasCapacity,
		writes:  multiplexedWrites{pipeline: pipeline, refusal: checkRequirement(permission.WriteTiles, pipeline.token)},
		watches: map[uint64]*multiplexedWatch{}, ownerWatches: map[uint64]context.CancelFunc{},

		responseMemory: pipeline.memory, connectionID: rand.Uint64(),
	}
	m.inputMemory = s.limits.receivingBytes.NewAccount(m.inputProgress.Load, connection.interruptInput)
	return m
}

// serve returns when the input has ended and each submitted write has its response. A shutdown ends the input alone.
// It is reported to the watches; the client repeats its other calls when the connection closes. After a revocation it repeats
// all, with a renewed token if it has one.
func (m *multiplexer) serve(frames *multiplex.Reader) {
	ctx, cancel := context.WithCancel(m.server.lifetime)
	context.AfterFunc(ctx, m.connection.interruptInput)
	defer cancelAtRevocation(m.connection.request.Context(), func(error) { cancel() })()
	var sender sync.WaitGroup
	sender.Go(func() {
		m.sendOutput()
		cancel()
	})
	for m.receiveFrame(ctx, frames) == nil && ctx.Err() == nil {
		m.arrivals.EndMessage()
	}
	cancel()
	m.endWatches(context.Cause(m.server.lifetime))
	defer time.AfterFunc(m.writes.endInput()+finalWriteTimeout, m.connection.disconnect).Stop()
	sender.Wait()
	m.close()
}

// close releases what the open calls hold.
func (m *multiplexer) close() {
	m.connection.disconnect()
	m.responseMemory.Close()
	m.inputMemory.Close()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	for index := range m.replies {
		m.releaseReply(&m.replies[index])
	}
}

// receiveFrame waits for one frame and starts its call. An error ends the input.
func (m *multiplexer) receiveFrame(ctx context.Context, frames *multiplex.Reader) error {
	if !frames.HasFrame() {
		m.writes.submit()
		frames.ReleaseBuffer(minCountedBytes)
	}
	kind, payloadBytes, err := frames.PeekHeader()
	switch {
	case err != nil:
		return err
	case kind == multiplex.KindWrite:
		return m.receiveWrite(ctx, frames, payloadBytes)
	case payloadBytes > multiplex.MaxRequestBytes:
		return fmt.Errorf("a frame has a payload of %d bytes, expected at most %d", payloadBytes, multiplex.MaxRequestBytes)
	}
	for kind != multiplex.KindCompressed && m.isBacklogged() {
		if err := m.hasCapacity.Wait(ctx); err != nil {
			return err
		}
	}
	defer m.limitFrameTime(frames)()
	frame, err := frames.ReadFrame()
	if err != nil {
		return err
	}
	if kind == multiplex.KindCompressed {
		return frames.Decompress(frame.Payload, multiplex.MaxCompressedRequestBytes)
	}
	if err := m.handleFrame(ctx, frame); err != nil {
		m.queueReply(m.newErrorReply(frame.Kind, frame.CallID, err))
	}
	return nil
}

// limitFrameTime ends the input unless stop is called within transferTimeout, or the next frame has arrived already.
func (m *multiplexer) limitFrameTime(frames *multiplex.Reader) (stop func() bool) {
	if frames.HasFrame() {
		return func() bool { return false }
	}
	return time.AfterFunc(transferTimeout, m.connection.interruptInput).Stop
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
	case multiplex.KindReadOverlap, multiplex.KindReadOverlap | multiplex.DeltaFlag:
		return startMultiplexedRead(m, frame, new(sheafv1.ReadOverlapRequest), m.server.prepareOverlapRead)
	case multiplex.KindReadTile, multiplex.KindReadTile | multiplex.DeltaFlag:
		return startMultiplexedRead(m, frame, new(sheafv1.ReadTileRequest), m.server.prepareTileRead)
	case multiplex.KindWatch, multiplex.KindWatch | multiplex.DeltaFlag:
		local := m.server.owners.Topology()
		if err := m.checkWatchScope(frame); err != nil {
			return m.refuseOutOfScope(frame, local, err)
		}
		return m.startWatch(ctx, frame)
	case multiplex.KindPauseWatch, multiplex.KindResumeWatch:
		m.setWatchPaused(frame.CallID, frame.Kind == multiplex.KindPauseWatch)
	case multiplex.KindCancelWatch:
		m.endWatch(frame.CallID, nil)
		m.stopOwnerWatch(frame.CallID)
	case multiplex.KindWatchOwners:
		return m.startOwnerWatch(ctx, frame.CallID)
	case multiplex.KindToken:
		return m.replaceToken(frame)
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

// reserveCall takes what a unary call holds of the limits until releaseReply.
func (m *multiplexer) reserveCall(request proto.Message) (callBytes int, err error) {
	limits := &m.server.limits
	if callBytes, err = codec.MeasureRequest(request); err != nil {
		return 0, err
	}
	callBytes += multiplexedCallBytes
	if err = limits.callBytes.Reserve(callBytes); err != nil {
		return 0, err
	}
	if err = limits.unaryCalls.Reserve(1); err != nil {
		limits.callBytes.Release(callBytes)
	}
	return callBytes, err
}

// startMultiplexedRead applies the limits of a unary read, and submits it.
func startMultiplexedRead[Message forward.ReadRequest](m *multiplexer, frame multiplex.Frame, message Message, prepare func(Message, bool, bool) (preparedRead, error)) error {
	isDelta, baseChecksum := frame.Kind&multiplex.DeltaFlag != 0, uint64(0)
	if isDelta {
		if len(frame.Payload) < multiplex.ChecksumBytes {
			err := fmt.Errorf("a read has a payload of %d bytes, expected a checksum of %d", len(frame.Payload), multiplex.ChecksumBytes)
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		baseChecksum, frame.Payload = binary.BigEndian.Uint64(frame.Payload), frame.Payload[multiplex.ChecksumBytes:]
	}
	if err := decodeRequest(frame, message); err != nil {
		return err
	}
	s, kind, callID := m.server, frame.Kind, frame.CallID
	local := s.owners.Topology()
	if err := s.checkRead(m.caller, message, false); err != nil {
		return m.refuseOutOfScope(frame, local, err)
	}
	start, err := prepare(message, false, false)
	if tile := message.GetTile(); isNotFound(err) {
		return m.replyLater(message, func() reply {
			return m.newErrorReply(kind, callID, s.confirmNotFoundByMajority(s.lifetime, local, m.getAuthorization(), tile, err))
		})
	} else if err != nil {
		return s.addOwner(tile, err)
	}
	callBytes, err := m.reserveCall(message)
	if err != nil {
		return err
	}
	if err := s.limits.nodeCalls.Reserve(1); err != nil {
		m.releaseReply(&reply{callBytes: callBytes})
		return err
	}
	startTime, token := s.backend.Now(), m.caller.token
	s.queue.submitRead(queuedRead{start: start, arrivalTime: startTime, done: func(result readResult, err error) {
		s.limits.nodeCalls.Release(1)
		response := reply{kind: multiplex.KindResponse, callID: callID, appendPayload: result.appendResponse, isDelta: isDelta, baseChecksum: baseChecksum}
		if err == nil {
			// The read may have waited, and so hold values that were written after the tile lost the token's label.
			err = checkTile(token, s.owners.Topology(), message.GetTile())
		}
		if size := result.estimateSize(); err == nil && size >= minCountedBytes {
			response.responseBytes, err = size, m.responseMemory.Reserve(size)
		}
		if err != nil {
			response = m.newErrorReply(kind, callID, s.addOwner(message.GetTile(), err))
		} else {
			s.observeRead(message, startTime)
		}
		response.callBytes = callBytes
		m.addReply(response)
		s.backend.NotifyAfterFlush(m.hasOutput)
	}})
	return nil
}

// methodsByKind holds the metric label of each kind of call.
var methodsByKind = map[multiplex.Kind]string{
	multiplex.KindReadOverlap: "ReadOverlap", multiplex.KindReadTile: "ReadTile", multiplex.KindWatch: "Watch",
	multiplex.KindWatchOwners: "WatchOwners", multiplex.KindLocateTile: "LocateTile", multiplex.KindToken: "ReplaceToken",
}

// newErrorReply counts the failure of a call that a frame of requestKind started, and returns its reply.
func (m *multiplexer) newErrorReply(requestKind multiplex.Kind, callID uint64, err error) reply {
	code, _ := codec.ClassifyError(err)
	m.server.metrics.countFailure(methodsByKind[requestKind&^multiplex.DeltaFlag], code)
	return newMessageReply(multiplex.KindError, callID, codec.ConvertError(err))
}

func newCallIDError(callID uint64) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("call ID %d is already in use", callID))
}

// queueReply does not block, so the event loop may call it.
func (m *multiplexer) queueReply(queued reply) {
	m.addReply(queued)
	m.hasOutput.Notify()
}

// addReply is queueReply for a caller that notifies hasOutput itself.
func (m *multiplexer) addReply(queued reply) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		m.releaseReply(&queued)
		return
	}
	m.replies = append(m.replies, queued)
}

func (m *multiplexer) releaseReply(sent *reply) {
	if sent.callBytes > 0 {
		m.server.limits.unaryCalls.Release(1)
		m.server.limits.callBytes.Release(sent.callBytes)
	}
	if sent.responseBytes > 0 {
		m.responseMemory.Add(-sent.responseBytes)
	}
}
