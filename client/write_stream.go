package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

const (
	// While requests are unanswered, batchesPerRoundTrip batches leave in each round trip, and one at least every
	// maxHoldDelay. Overload thus enlarges the batches instead of the queue.
	batchesPerRoundTrip = 3
	maxHoldDelay        = 100 * time.Millisecond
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

// writeStream carries the write requests for one address, on an upgraded connection of its own if that is possible.
//
// The generated stream hands each message through a pipe and flushes it, which costs two goroutine
// switches and a system call per request. Here callers append frames to a buffer,
// so whatever accumulates during one socket write leaves with the next.
//
// A request on an idle stream leaves at once. While a slow node has not answered earlier ones, requests gather
// and leave together, as in Nagle's algorithm. Each batch costs the node one fsync and one set of
// peer messages, and a busier node gets larger batches (journal/batching.md, journal/dense-edge.md).
type writeStream struct {
	endpoint
	responseTimeout        time.Duration
	cancel                 context.CancelCauseFunc
	isClosed, hasConnected atomic.Bool

	mutex     sync.Mutex
	hasUnsent sync.Cond
	unsent    bytes.Buffer
	// unanswered has nil in place of an abandoned attempt.
	unanswered  queue[*writeRequest]
	closeError  error
	answerCount uint64
	// isMonitored is set while a timer will check answerCount for progress.
	isMonitored bool
	// releasedBytes is the part of unsent that may leave, and releasedCount counts the requests released so far.
	releasedBytes int
	releasedCount uint64
	releasedAt    time.Time
	holdTimer     *time.Timer
	// roundTrip is a moving average. A sample runs from sampledAt until answerCount reaches sampledCount.
	roundTrip    time.Duration
	sampledAt    time.Time
	sampledCount uint64
}

func openWriteStream(ctx context.Context, transport *transport, destination endpoint, responseTimeout time.Duration) *writeStream {
	s := &writeStream{endpoint: destination, responseTimeout: responseTimeout, roundTrip: minHeldRoundTrip}
	s.hasUnsent.L = &s.mutex
	s.holdTimer = time.AfterFunc(maxHoldDelay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.release()
	})
	ctx, s.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isClosed.Store(true)
		s.hasUnsent.Broadcast()
	})
	go func() {
		isRefused, err := s.run(ctx, transport)
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		s.fail(convertConnectionError(s.address, err), isRefused)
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
		s.startHold()
	}
	if !s.isMonitored {
		s.monitorProgress()
	}
}

// startHold releases the unsent requests when the next batch is due. The caller holds the mutex.
func (s *writeStream) startHold() {
	if delay := min(s.roundTrip/batchesPerRoundTrip, maxHoldDelay) - time.Since(s.releasedAt); delay > 0 {
		s.holdTimer.Reset(delay)
	} else {
		s.release()
	}
}

// abandonAttempts returns the selected unanswered requests, whose outcomes the stream then no longer reports.
func (s *writeStream) abandonAttempts(isSelected func(*writeRequest) bool) (abandoned []*writeRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requests := s.unanswered.list()
	for index, request := range requests {
		if request != nil && isSelected(request) {
			abandoned, requests[index] = append(abandoned, request), nil
		}
	}
	return abandoned
}

// release lets every unsent request leave. The caller holds the mutex.
func (s *writeStream) release() {
	if s.unsent.Len() > s.releasedBytes {
		s.releasedBytes, s.releasedCount = s.unsent.Len(), s.answerCount+uint64(s.unanswered.len())
		if s.releasedAt = time.Now(); s.sampledCount <= s.answerCount {
			s.sampledAt, s.sampledCount = s.releasedAt, s.releasedCount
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

// waitUntilReleased returns when frames are released or the stream is closed. The caller holds the mutex.
func (s *writeStream) waitUntilReleased() {
	for s.releasedBytes == 0 && !s.isClosed.Load() {
		s.hasUnsent.Wait()
	}
}

// takeReleased waits for released bytes and moves them to buffer. It returns 0 if the stream is closed.
func (s *writeStream) takeReleased(buffer []byte) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitUntilReleased()
	size := copy(buffer, s.unsent.Next(min(len(buffer), s.releasedBytes)))
	s.releasedBytes -= size
	return size
}

// run carries the requests until it fails, and reports whether no unanswered request had an effect.
func (s *writeStream) run(ctx context.Context, transport *transport) (isRefused bool, err error) {
	connection, err := transport.upgrade(ctx, s.endpoint, multiplex.WriteStreamPath, multiplex.WriteStreamProtocol)
	s.hasConnected.Store(true)
	if errors.Is(err, errUpgradeDeclined) {
		return s.sendBatches(ctx, transport)
	} else if err != nil {
		return true, err
	}
	// The caller ends ctx. A failed write leaves the connection open, since responses may still wait in it.
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	go s.sendRequests(connection)
	_, err = s.receiveResponses(connection)
	return false, fmt.Errorf("write stream ended: %w", err)
}

// sendRequests writes whatever is released, until the stream is closed or a write fails.
func (s *writeStream) sendRequests(connection io.Writer) {
	buffer := make([]byte, minSendBufferBytes)
	for size := s.takeReleased(buffer); size > 0; size = s.takeReleased(buffer) {
		if _, err := connection.Write(buffer[:size]); err != nil {
			return
		}
		if size == len(buffer) && size < maxSendBufferBytes {
			buffer = make([]byte, 2*size)
		}
	}
}

func (s *writeStream) receiveResponses(body io.Reader) (responseCount int, _ error) {
	frames := frameReader{reader: bufio.NewReader(body)}
	var response sheafv1.WriteResponse
	for ; ; responseCount++ {
		if err := frames.readMessage(&response); err != nil {
			return responseCount, err
		}
		s.mutex.Lock()
		if s.unanswered.len() == 0 {
			s.mutex.Unlock()
			return responseCount, errors.New("received a response without a request")
		}
		request := s.unanswered.pop()
		if s.answerCount++; s.answerCount == s.sampledCount {
			// A sample is limited, so that one stall does not start or prolong the hold.
			s.roundTrip += (min(time.Since(s.sampledAt), 2*max(s.roundTrip, minHeldRoundTrip)) - s.roundTrip) / 8
		}
		if s.answerCount == s.releasedCount {
			s.release()
		}
		s.mutex.Unlock()
		if request != nil {
			isRefused := response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED
			request.writer.finishAttempt(request, &response, decodeWriteError(&response), isRefused)
		}
	}
}

func (s *writeStream) fail(err error, isRefused bool) {
	s.cancel(err)
	s.mutex.Lock()
	s.closeError = err
	s.isClosed.Store(true)
	s.unsent, s.releasedBytes = bytes.Buffer{}, 0
	requests := s.unanswered.takeAll()
	s.mutex.Unlock()
	for _, request := range requests {
		if request != nil {
			request.writer.finishAttempt(request, nil, err, isRefused)
		}
	}
}
