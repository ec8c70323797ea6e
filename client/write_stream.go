package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

const (
	// maxHoldDelay bounds the time that a request waits for the answer to an earlier one. It exceeds the
	// round trip of an overloaded node, so that overload enlarges the batches instead of the queue.
	maxHoldDelay = 100 * time.Millisecond
	// maxHeldBytes is a batch that is worth its packets, so a bulk load stays pipelined.
	maxHeldBytes = 16 << 10
	// minHeldRoundTrip is the round trip from which requests are held. A node that answers sooner has CPU to
	// spare, so holding would only add delay. If the smaller batches slow it, the hold returns
	// (journal/write-path.md).
	minHeldRoundTrip = 4 * time.Millisecond
	// Most streams are quiet, so the buffer of a socket write doubles only when a batch fills it.
	minSendBufferBytes = 1 << 10
	maxSendBufferBytes = 64 << 10
)

// writeStream is one WriteStream call on a connection of its own, which is upgraded if the node allows.
//
// The generated stream hands each message through a pipe and flushes it, which costs two goroutine
// switches and a system call per request. Here callers append frames to a buffer,
// so whatever accumulates during one socket write leaves with the next.
//
// A request on an idle stream leaves at once. While a slow node has not answered earlier ones, requests gather
// and leave together, as in Nagle's algorithm. A node then handles one batch per round trip, with one
// fsync and one set of peer messages, and a busier node gets larger batches (journal/batching.md).
type writeStream struct {
	address         string
	responseTimeout time.Duration
	cancel          context.CancelCauseFunc
	isClosed        atomic.Bool

	mutex       sync.Mutex
	hasUnsent   sync.Cond
	unsent      bytes.Buffer
	unanswered  queue[*writeRequest]
	closeError  error
	answerCount uint64
	// isMonitored is set while a timer will check answerCount for progress.
	isMonitored bool
	// releasedBytes is the part of unsent that may leave, and releasedCount counts the requests released so far.
	releasedBytes int
	releasedCount uint64
	holdTimer     *time.Timer
	// roundTrip is a moving average. A sample runs from sampledAt until answerCount reaches sampledCount.
	roundTrip    time.Duration
	sampledAt    time.Time
	sampledCount uint64
}

func openWriteStream(ctx context.Context, transport *transport, address string, responseTimeout time.Duration) *writeStream {
	s := &writeStream{address: address, responseTimeout: responseTimeout, roundTrip: minHeldRoundTrip}
	s.hasUnsent.L = &s.mutex
	s.holdTimer = time.AfterFunc(maxHoldDelay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.release()
	})
	ctx, s.cancel = context.WithCancelCause(ctx)
	go func() {
		isRefused, err := s.run(ctx, transport)
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if !errors.As(err, new(*connect.Error)) {
			err = newCodedError(connect.CodeUnavailable, "node at %s: %w", address, err)
		}
		s.fail(err, isRefused)
	}()
	return s
}

// enqueue starts an attempt. The stream reports its outcome to request.writer from another goroutine.
func (s *writeStream) enqueue(request *writeRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeError != nil {
		go request.writer.finishAttempt(request, nil, s.closeError, true)
		return
	}
	wasHolding := s.unsent.Len() > s.releasedBytes
	s.unsent.Write(appendRequestFrame(s.unsent.AvailableBuffer(), request))
	s.unanswered.push(request)
	// A request also joins a released batch that the transport has not taken yet.
	if s.answerCount == s.releasedCount || s.releasedBytes > 0 || s.unsent.Len() >= maxHeldBytes || s.roundTrip < minHeldRoundTrip {
		s.release()
	} else if !wasHolding {
		s.holdTimer.Reset(maxHoldDelay)
	}
	if !s.isMonitored {
		s.monitorProgress()
	}
}

// release lets every unsent request leave. The caller holds the mutex.
func (s *writeStream) release() {
	if s.unsent.Len() > s.releasedBytes {
		s.releasedBytes, s.releasedCount = s.unsent.Len(), s.answerCount+uint64(s.unanswered.len())
		if s.sampledCount <= s.answerCount {
			s.sampledAt, s.sampledCount = time.Now(), s.releasedCount
		}
		s.holdTimer.Stop()
		s.hasUnsent.Signal()
	}
}

// monitorProgress cancels the stream unless a response arrives within responseTimeout. The caller
// holds the mutex, and a request is unanswered.
func (s *writeStream) monitorProgress() {
	s.isMonitored = true
	previousCount := s.answerCount
	time.AfterFunc(s.responseTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch {
		case s.unanswered.len() == 0:
			s.isMonitored = false
		case s.answerCount == previousCount:
			s.cancel(newCodedError(connect.CodeUnavailable, "node at %s sent no response for %v", s.address, s.responseTimeout))
		default:
			s.monitorProgress()
		}
	})
}

// requestBody is the stream as the transport sees it.
type requestBody struct{ *writeStream }

// Read blocks until frames are released or the stream is closed.
func (b requestBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.releasedBytes == 0 && !b.isClosed.Load() {
		b.hasUnsent.Wait()
	}
	if b.releasedBytes == 0 {
		return 0, io.EOF
	}
	size, err := b.unsent.Read(buffer[:min(len(buffer), b.releasedBytes)])
	b.releasedBytes -= size
	return size, err
}

// Close ends a Read.
func (b requestBody) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed.Store(true)
	b.hasUnsent.Broadcast()
	return nil
}

// run carries the call until it fails, and reports whether no unanswered request had an effect.
func (s *writeStream) run(ctx context.Context, transport *transport) (isRefused bool, err error) {
	connection, err := transport.upgrade(ctx, s.address, multiplex.WriteStreamPath, multiplex.WriteStreamProtocol)
	if err != nil {
		// An older node or a proxy needs HTTP/2, which also reports why a node refuses the call.
		return s.runCall(ctx, transport)
	}
	// The caller ends ctx. A failed write leaves the connection open, since responses may still wait in it.
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	go s.sendRequests(connection)
	return false, fmt.Errorf("write stream ended: %w", s.receiveResponses(connection))
}

// sendRequests writes whatever is released, until the stream is closed or a write fails.
func (s *writeStream) sendRequests(connection io.Writer) {
	buffer := make([]byte, minSendBufferBytes)
	for {
		size, err := requestBody{s}.Read(buffer)
		if err == nil {
			_, err = connection.Write(buffer[:size])
		}
		if err != nil {
			return
		}
		if size == len(buffer) && size < maxSendBufferBytes {
			buffer = make([]byte, 2*size)
		}
	}
}

// runCall is run for a node that does not upgrade the connection.
func (s *writeStream) runCall(ctx context.Context, transport *transport) (isRefused bool, err error) {
	url := transport.formatBaseURL(s.address) + sheafv1connect.SheafServiceWriteStreamProcedure
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, requestBody{s})
	if err != nil {
		return true, err
	}
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("Te", "trailers")
	transport.authorize(request)
	connection, err := transport.dial(ctx, s.address)
	if err != nil {
		return true, err
	}
	defer connection.Close()
	// The transport does not watch ctx while it is blocked in requestBody.Read.
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	response, err := connection.RoundTrip(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		if err := s.receiveResponses(response.Body); !errors.Is(err, io.EOF) {
			return false, err
		}
	}
	return decodeStreamEnd(response)
}

func (s *writeStream) receiveResponses(body io.Reader) error {
	frames := frameReader{reader: bufio.NewReader(body)}
	var response sheafv1.WriteResponse
	for {
		if err := frames.readMessage(&response); err != nil {
			return err
		}
		s.mutex.Lock()
		if s.unanswered.len() == 0 {
			s.mutex.Unlock()
			return errors.New("received a response without a request")
		}
		request := s.unanswered.pop()
		if s.answerCount++; s.answerCount == s.sampledCount {
			// A sample is limited, so that one stall does not start the hold.
			s.roundTrip += (min(time.Since(s.sampledAt), 2*minHeldRoundTrip) - s.roundTrip) / 8
		}
		if s.answerCount == s.releasedCount {
			s.release()
		}
		s.mutex.Unlock()
		isRefused := response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED
		request.writer.finishAttempt(request, response.Results, decodeWriteError(&response), isRefused)
	}
}

func (s *writeStream) fail(err error, isRefused bool) {
	s.cancel(err)
	s.mutex.Lock()
	s.closeError = err
	s.isClosed.Store(true)
	s.unsent, s.releasedBytes = bytes.Buffer{}, 0
	s.hasUnsent.Broadcast()
	requests := s.unanswered.takeAll()
	s.mutex.Unlock()
	for _, request := range requests {
		request.writer.finishAttempt(request, nil, err, isRefused)
	}
}
