package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// connectionIdleTimeout closes a connection without calls. A node that declined the upgrade is asked
	// again after the same time.
	connectionIdleTimeout = time.Minute
	// maxResponseBytes bounds the allocation for a corrupt length. The results of 10,000 writes that
	// each supersede 1,000 siblings are smaller.
	maxResponseBytes = 1 << 30
)

// errConnectionRetired means that a call must start on a new connection.
var errConnectionRetired = errors.New("the idle connection is closed")

// connection carries all writes, reads and watches to one node. Callers append frames to buffers, which one goroutine
// writes, so whatever accumulates during one socket write leaves with the next. Another goroutine completes the
// writes, and appends every other frame to its call's buffer for the caller to decode.
//
// If the address declines the upgrade, writes leave as batches in ordinary calls, and other calls bypass the connection.
type connection struct {
	endpoint
	responseTimeout time.Duration
	// ctx ends with the connection, and its cause is the error of the open calls.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// opened is closed once the node has answered the upgrade request, which sets isDeclined, openedAt and acceptsDeltas.
	opened        chan struct{}
	openedAt      time.Time
	acceptsDeltas bool
	isDeclined    atomic.Bool
	// accepted is closed once the TCP connection exists. followsUnanswered reports that the previous one got no further,
	// and followsFailedDial that it did not get so far.
	accepted                             chan struct{}
	followsUnanswered, followsFailedDial bool
	createdAt                            time.Time
	// hasUnsent and batchTimer each make everything leave that is unsent.
	hasUnsent  wait.Signal
	batchTimer *time.Timer

	mutex sync.Mutex
	// unsent holds the frames other than writes.
	unsent     []byte
	calls      map[uint64]*multiplexedCall
	lastCallID uint64
	// token is the one that the node has accepted for the upgraded connection, or "". offeredToken is the latest replacement.
	token, offeredToken string

	writes writeQueue
	turns  writerTurns
	// silentSince is the time of the last input, or of the first call after an idle time.
	silentSince time.Time
	// isAwaitingInput is set from the start of a call until the next input, even if the call ends first.
	isAwaitingInput bool
	// inputCount counts the reads of the socket, of which the last was at inputTime.
	inputCount uint64
	inputTime  time.Time
	// fragmentReportedAt belongs to reportFragment.
	fragmentReportedAt time.Time
}

// getConnection returns the connection to destination that is open or opening, or opens one.
func (c *Client) getConnection(destination endpoint) *connection {
	c.connectionsMutex.Lock()
	defer c.connectionsMutex.Unlock()
	current := c.connections[destination]
	if current == nil || current.ctx.Err() != nil {
		previous := current
		current = newConnection(destination, c.config.ResponseTimeout)
		if previous != nil {
			current.followsUnanswered, current.followsFailedDial = previous.isUnanswered(), !isClosed(previous.accepted)
		}
		c.connections[destination] = current
		go current.run(c.ctx, c.transport)
	}
	return current
}

func newConnection(destination endpoint, responseTimeout time.Duration) *connection {
	c := &connection{
		endpoint: destination, responseTimeout: responseTimeout, opened: make(chan struct{}), hasUnsent: wait.NewSignal(),
		batchTimer: time.NewTimer(math.MaxInt64), calls: map[uint64]*multiplexedCall{}, silentSince: time.Now(),
		accepted: make(chan struct{}), createdAt: time.Now(),
	}
	c.writes.roundTrip = minBatchingRoundTrip
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c
}

// fail ends the connection. Only the first cause counts.
func (c *connection) fail(cause error) { c.cancel(convertConnectionError(c.address, cause)) }

// run carries the calls until the connection fails or clientContext ends.
func (c *connection) run(clientContext context.Context, transport *transport) {
	defer context.AfterFunc(clientContext, func() { c.fail(context.Cause(clientContext)) })()
	socket, err := transport.upgrade(withProgressHandler(c.ctx, sync.OnceFunc(func() { close(c.accepted) })), c.endpoint)
	c.setToken(socket.token)
	c.writes.hasUploadReports.Store(socket.reportsUploads)
	isRefused := err != nil
	if c.isDeclined.Store(errors.Is(err, errUpgradeDeclined)); err == nil || c.isDeclined.Load() {
		c.openedAt, c.acceptsDeltas = time.Now(), socket.acceptsDeltas
		close(c.opened)
		go c.monitorSilence()
	}
	if c.isDeclined.Load() {
		isRefused, err = c.sendBatches(transport)
	} else if err == nil {
		context.AfterFunc(c.ctx, func() { _ = socket.Close() }) // The calls have their error already.
		if socket.acceptsCompression {
			go c.sendFrames(&compressingWriter{socket: socket})
		} else {
			go c.sendFrames(socket)
		}
		err = c.receiveFrames(socket)
	}
	c.fail(err)
	c.failWrites(context.Cause(c.ctx), isRefused)
	c.grantTurns()
}

func (c *connection) isOpened() bool { return isClosed(c.opened) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// waitUntilOpen returns the error of the upgrade, or that of ctx.
func (c *connection) waitUntilOpen(ctx context.Context) error {
	if c.isOpened() {
		return nil
	}
	select {
	case <-c.opened:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	case <-ctx.Done():
		return convertContextError(ctx)
	}
}

// queueFrame sends frame soon. The caller holds the mutex.
func (c *connection) queueFrame(frame multiplex.Frame) {
	c.unsent = multiplex.AppendFrame(c.unsent, frame)
	if !frame.Kind.IsRead() || c.scheduleSend(maxReadFrameDelay) {
		c.hasUnsent.Notify()
	}
}

// takeFrames waits until frames are due, and appends them to buffer. It appends none once the connection has ended.
func (c *connection) takeFrames(buffer []byte) []byte {
	for len(buffer) == 0 && c.ctx.Err() == nil {
		c.grantTurns()
		select {
		case <-c.hasUnsent:
		case <-c.batchTimer.C:
		case <-c.ctx.Done():
		}
		c.collectBatch()
		c.recallExpiredWrites()
		c.mutex.Lock()
		if c.ctx.Err() == nil { // failWrites reports the unsent writes as refused.
			buffer, c.unsent = c.takeWrites(append(buffer, c.unsent...)), c.unsent[:0]
			c.updateBacklog()
		}
		c.mutex.Unlock()
	}
	return buffer
}

// sendFrames leaves the connection open after a failed write, since responses may still wait in it.
func (c *connection) sendFrames(socket io.Writer) {
	for frames := c.takeFrames(nil); len(frames) > 0; frames = c.takeFrames(recycleBuffer(frames)) {
		if _, err := socket.Write(frames); err != nil {
			return
		}
	}
}

// compressingWriter takes whole frames for a node that accepts multiplex.KindCompressed.
type compressingWriter struct {
	socket io.Writer
	buffer []byte
}

func (w *compressingWriter) Write(frames []byte) (int, error) {
	if len(frames) < multiplex.MinCompressedBytes {
		return w.socket.Write(frames)
	}
	output := multiplex.AppendRequests(w.buffer, frames)
	w.buffer = recycleBuffer(output)
	if _, err := w.socket.Write(output); err != nil {
		return 0, err
	}
	return len(frames), nil
}

// activityReader restarts the connection's silence at each read, so that a long frame is no silence.
type activityReader struct {
	*connection
	source io.Reader
}

func (r activityReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.silentSince, r.isAwaitingInput = time.Now(), false
	r.inputCount, r.inputTime = r.inputCount+1, r.silentSince
	return size, err
}

func (c *connection) receiveFrames(socket io.Reader) error {
	frames := multiplex.NewReader(activityReader{c, socket}, maxResponseBytes)
	var response sheafv1.WriteResponse
	for {
		frame, err := frames.ReadResponse()
		switch {
		case err != nil:
		case frame.Kind == multiplex.KindWrite:
			err = c.completeWrite(frame.CallID, frame.Payload, &response)
		case frame.Kind == multiplex.KindUploadProgress:
			c.mutex.Lock()
			c.recordWriteProgress()
			c.mutex.Unlock()
		case frame.Kind == multiplex.KindSchedule:
			err = c.receiveSchedule(frame.Payload)
		case frame.Kind == multiplex.KindToken:
			c.setToken(string(frame.Payload))
		case frame.Kind == multiplex.KindError && frame.CallID == 0: // Of the frames without a call, only a token can fail.
			err = c.checkTokenRefusal(frame.Payload)
		default:
			c.deliverFrame(frame)
		}
		if err != nil {
			return err
		}
	}
}

// monitorSilence runs until the connection ends. While calls are open, it pings a node that has been silent for
// responseTimeout, and gives it the same time to answer.
func (c *connection) monitorSilence() {
	var pingTime time.Time
	for delay := c.responseTimeout; wait.Sleep(c.ctx, delay) == nil; {
		c.mutex.Lock()
		silence, isIdle := time.Since(c.silentSince), len(c.calls) == 0 && !c.isAwaitingInput
		switch delay = c.responseTimeout; {
		case c.writes.attempts.len() > 0 && time.Now().Before(c.writes.estimateUploadEnd()):
			pingTime = time.Time{} // A ping waits behind the upload.
		case pingTime.After(c.silentSince):
			c.fail(fmt.Errorf("no response to a ping within %v", c.responseTimeout))
		case isIdle && c.writes.attempts.len() == 0 && silence >= connectionIdleTimeout:
			c.fail(errConnectionRetired)
		case isIdle:
		case silence < c.responseTimeout:
			delay -= silence
		default:
			pingTime, c.isAwaitingInput = time.Now(), true
			c.queueFrame(multiplex.Frame{Kind: multiplex.KindPing})
		}
		c.mutex.Unlock()
	}
}
