package server

// The methods Write, ForwardWrites and WriteStream, each of which only feeds a writePipeline.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// runWrites calls deliver with the result of each encoded request, in order. For startDeadline see writePipeline.
func (s *Server) runWrites(ctx context.Context, mayForward bool, startDeadline time.Duration, requests [][]byte, deliver func(*pendingWrite)) error {
	pipeline := s.newWritePipeline(ctx, mayForward)
	pipeline.startDeadline = startDeadline
	pipeline.arrivalTime, pipeline.authorization = getCall(ctx).arrivalTime, getCall(ctx).authorization
	for _, data := range requests {
		pipeline.acceptRequest(data, nil)
	}
	// In one function of the event loop, a change of the tile's owner cannot refuse a request and admit a later one.
	pipeline.submitBatch(math.MaxInt)
	pipeline.endInput()
	return pipeline.deliverResults(ctx, func(writes []*pendingWrite) error {
		for _, write := range writes {
			deliver(write)
		}
		return nil
	})
}

func (s *Server) handleWrite(ctx context.Context, message *codec.WriteRequest) (response *codec.Message, failure error) {
	current, local := getCall(ctx), s.owners.Topology()
	current.clearRefused()
	if isGRPCRetry(current.request) {
		if err := checkRepeatable(current.request, message.Data); err != nil {
			current.writer.mayOmitHeaders = false
			return nil, err
		}
	}
	if isCallerGone(ctx) {
		markRefused(current.writer, current.request)
		return nil, errCallerGone
	}
	err := s.runWrites(ctx, current.mayForward(), 0, [][]byte{message.Data}, func(write *pendingWrite) {
		if failure = write.Err; failure == nil {
			owners.SetHeaders(current.writer.Header(), write.Owner)
			response = &codec.Message{Prototype: (*sheafv1.WriteResponse)(nil), Data: s.appendWriteResponse(nil, write, s.backend.Now())}
		} else if _, isRefused := codec.ClassifyError(failure); isRefused &&
			(!mayCommitInLaterAttempt(current.request, failure, codec.FindWriteProducer(message.Data)) || !isRepeatable(current.request, message.Data)) {
			markRefused(current.writer, current.request)
		}
	})
	if isNotFound(failure) {
		failure = s.confirmNotFoundByMajority(ctx, local, current.authorization, codec.FindWriteTile(message.Data), failure)
	}
	// A retry policy could apply a write with an unknown outcome twice, or replace its error with a refusal.
	if _, isRefused := codec.ClassifyError(failure); err != nil || !isRefused {
		current.writer.mayOmitHeaders = false
	} else if current.writer.mayOmitHeaders && !isRepeatable(current.request, message.Data) {
		forbidGRPCRetry(current.writer)
	}
	return response, cmp.Or(err, failure)
}

// runRelayedWrites is the forward.WriteHandler for a tile that this node owns. The start deadline of request is on its own clock.
func (s *Server) runRelayedWrites(ctx context.Context, request *sheafv1.ForwardWritesRequest) (*sheafv1.ForwardWritesResponse, error) {
	request.StartDeadline.ProcessId = s.processID
	return s.handleForwardWrites(ctx, request)
}

func (s *Server) handleForwardWrites(ctx context.Context, request *sheafv1.ForwardWritesRequest) (*sheafv1.ForwardWritesResponse, error) {
	if len(request.Requests) > forward.MaxBatchCount {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the batch has %d requests; the limit is %d", len(request.Requests), forward.MaxBatchCount))
	}
	response := new(sheafv1.ForwardWritesResponse)
	defer func() {
		response.SendTime = &sheafv1.ProcessTime{ProcessId: s.processID, ClockNs: int64(s.backend.Now())}
	}()
	startDeadline := time.Duration(request.StartDeadline.GetClockNs())
	if request.StartDeadline != nil && (request.StartDeadline.ProcessId != s.processID || s.backend.Now() >= startDeadline) {
		response.IsLate = true
		return response, nil
	}
	return response, s.runWrites(ctx, false, startDeadline, request.Requests, func(write *pendingWrite) {
		if write.Err == nil {
			response.Epoch = write.Owner.Epoch
		}
		response.Responses = append(response.Responses, s.appendWriteResponse(nil, write, s.backend.Now()))
	})
}

// handleWriteStream uses three goroutines, which exchange batches and not messages. This one decodes everything that
// has arrived and submits it. The second encodes the results, and the third sends them.
func (s *Server) handleWriteStream(ctx context.Context, stream *connect.BidiStream[codec.WriteRequest, codec.Message]) error {
	current, connection := getCall(ctx), stream.Conn()
	pipeline := s.newWritePipeline(ctx, current.mayForward())
	pipeline.memory = s.limits.responseBytes.NewAccount(current.writer.progress.Load, current.writer.interrupt)
	pipeline.memory.IsBacklog = true
	pipeline.confirmsNotFound, pipeline.authorization = true, current.authorization
	defer pipeline.memory.Close()
	if err := current.reserveBytes(readAheadBytes); err != nil {
		return err
	}
	current.clearRefused()
	current.body.stopDeadline()
	if err := connection.Send(nil); err != nil { // only the response headers
		return err
	}
	// A shutdown ends the input alone, so that each submitted request still gets its response.
	inputContext, cancelInput := s.withLifetime(ctx)
	defer cancelInput(nil)
	defer context.AfterFunc(inputContext, func() { _ = current.body.Close() })()

	backlog := newResponseBacklog(pipeline.memory)
	defer getConnection(ctx).plaintext.ControlCredit(current.streamID, backlog.mustWithholdCredit)()
	outputContext, cancelOutput := context.WithCancel(ctx)
	defer cancelOutput()
	var senders sync.WaitGroup
	defer senders.Wait()
	senders.Go(func() {
		defer backlog.endOutput()
		if err := pipeline.deliverResults(outputContext, func(writes []*pendingWrite) error {
			return s.encodeWriteResponses(outputContext, backlog, writes)
		}); err != nil {
			cancelInput(err)
		}
	})
	senders.Go(func() {
		defer cancelOutput()
		cancelInput(backlog.sendResponses(func(responses [][]byte) error {
			if backlog.mustWithholdCredit() {
				defer current.body.extendDeadline()
			}
			return sendWriteResponses(current, connection, responses)
		}))
	})
	defer pipeline.endInput()
	defer pipeline.submitReceived()
	err := receiveWrites(inputContext, connection, pipeline)
	return cmp.Or(context.Cause(inputContext), err)
}

// receiveWrites returns nil at the end of the stream.
func receiveWrites(ctx context.Context, connection connect.StreamingHandlerConn, pipeline *writePipeline) error {
	var message codec.WriteRequest
	current := getCall(ctx)
	isRetry := isGRPCRetry(current.request)
	for body := current.body; ; message.Data = recycleBuffer(message.Data) {
		for pipeline.isFull() {
			pipeline.submitReceived()
			if err := pipeline.hasCapacity.Wait(ctx); err != nil {
				return err
			}
		}
		if !body.hasMessage() {
			if pipeline.submitReceived(); cap(message.Data) > minCountedBytes {
				message.Data = nil // The stream may stay idle.
			}
		}
		err := body.receiveMessage(connection, &message)
		var refusal error
		switch {
		case err == nil && isRetry:
			if err := checkRepeatable(current.request, message.Data); err != nil {
				return err
			}
		case err == nil:
		case errors.Is(err, io.EOF):
			return nil
		case body.err != nil && !errors.Is(body.err, io.EOF):
			return body.err
		default:
			if refusal = convertReceiveError(err); refusal == nil {
				return err
			}
		}
		pipeline.setArrivalTime(current.arrivals.GetArrivalTime())
		pipeline.acceptRequest(message.Data, refusal)
		if current.request.Body == body { // Otherwise bufferBody has read all requests as one message.
			current.arrivals.EndMessage()
		}
	}
}

// convertReceiveError returns a refusal if err concerns one message, which Connect has consumed, or
// nil if the stream cannot continue.
func convertReceiveError(err error) error {
	switch failure := toConnectError(err); failure.Code() {
	case connect.CodeResourceExhausted:
		return codec.ErrRequestTooLarge
	case connect.CodeInvalidArgument:
		const maxMessageBytes = 200 // The decoder quotes the input.
		message := strings.ToValidUTF8(failure.Message()[:min(len(failure.Message()), maxMessageBytes)], "")
		return &node.Error{Code: node.CodeInvalidArgument, IsRefused: true, Message: message}
	default:
		return nil
	}
}

func (s *Server) encodeWriteResponses(ctx context.Context, backlog *responseBacklog, writes []*pendingWrite) error {
	request, now := getCall(ctx).request, s.backend.Now()
	return backlog.appendResponses(ctx, writes, func(buffer []byte, write *pendingWrite) []byte {
		if write.Err != nil && (isGRPCRetry(request) || mayCommitInLaterAttempt(request, write.Err, write.getProducerID()) && write.isRepeatableIfHedged()) {
			write.Err = retriedWriteError{write.Err}
		}
		return s.appendStreamResponse(buffer, write, now)
	})
}

func sendWriteResponses(current *call, connection connect.StreamingHandlerConn, responses [][]byte) (err error) {
	message := acquireResponse((*sheafv1.WriteResponse)(nil))
	defer releaseResponse(message)
	current.writer.cork()
	for _, response := range responses {
		message.Data = append(message.Data[:0], response...)
		if err = connection.Send(message); err != nil {
			break
		}
	}
	return errors.Join(err, current.writer.uncork())
}
