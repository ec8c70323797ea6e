package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

const (
	// multiplexerIdleTimeout closes a connection without calls. A node that declined the upgrade is asked
	// again after the same time.
	multiplexerIdleTimeout = time.Minute
	// maxUnconsumedBytes is the backlog at which a watch is paused, until its consumer takes the backlog.
	maxUnconsumedBytes = 1 << 20
)

// errMultiplexerRetired means that a call must start on a new multiplexer.
var errMultiplexerRetired = errors.New("the multiplexed connection is closed")

// multiplexer carries concurrent reads or watches to one node on one connection. Callers append frames
// to a buffer that one goroutine writes. Another appends each received frame to its call's buffer, and
// the caller decodes it.
type multiplexer struct {
	// ctx ends with the connection, and its cause is the error of the open calls.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// opened is closed once the node has accepted the upgrade.
	opened    chan struct{}
	hasUnsent chan struct{}

	mutex      sync.Mutex
	unsent     []byte
	calls      map[uint64]*multiplexedCall
	lastCallID uint64
	// silentSince is the time of the last input, or of the first call after an idle time.
	silentSince time.Time
	// isAwaitingInput is set from the start of a call until the next input, even if the call ends first.
	isAwaitingInput bool
}

func openMultiplexer(ctx context.Context, transport *transport, destination endpoint, responseTimeout time.Duration) *multiplexer {
	m := &multiplexer{opened: make(chan struct{}), hasUnsent: make(chan struct{}, 1), calls: map[uint64]*multiplexedCall{}, silentSince: time.Now()}
	m.ctx, m.cancel = context.WithCancelCause(context.Background())
	fail := func(err error) { m.cancel(convertConnectionError(destination.address, err)) }
	go func() {
		defer context.AfterFunc(ctx, func() { fail(context.Cause(ctx)) })()
		connection, err := transport.upgrade(m.ctx, destination, multiplex.Path, multiplex.Protocol)
		if err != nil {
			fail(err)
			return
		}
		close(m.opened)
		go func() { fail(m.receiveFrames(connection)) }()
		go func() { fail(m.sendFrames(connection)) }()
		fail(m.monitorSilence(responseTimeout))
		_ = connection.Close() // The calls have their error already.
	}()
	return m
}

// isUsable reports whether the connection is open or opening, or its node declined the upgrade recently.
func (m *multiplexer) isUsable() bool {
	err := context.Cause(m.ctx)
	return err == nil || errors.Is(err, errUpgradeDeclined) && time.Since(m.silentSince) < multiplexerIdleTimeout
}

// waitUntilOpen returns the error of the upgrade, or that of ctx.
func (m *multiplexer) waitUntilOpen(ctx context.Context) error {
	select {
	case <-m.opened:
		return nil
	default:
	}
	select {
	case <-m.opened:
		return nil
	case <-m.ctx.Done():
		return context.Cause(m.ctx)
	case <-ctx.Done():
		return convertContextError(ctx)
	}
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// queueFrame sends frame soon. The caller holds the mutex.
func (m *multiplexer) queueFrame(frame multiplex.Frame) {
	m.unsent = multiplex.AppendFrame(m.unsent, frame)
	notify(m.hasUnsent)
}

func (m *multiplexer) sendFrames(connection io.Writer) error {
	var frames []byte
	for {
		select {
		case <-m.hasUnsent:
		case <-m.ctx.Done():
			return m.ctx.Err()
		}
		m.mutex.Lock()
		frames, m.unsent = m.unsent, frames[:0]
		m.mutex.Unlock()
		if _, err := connection.Write(frames); err != nil {
			return err
		}
	}
}

// activityReader restarts the multiplexer's silence at each read, so that a long frame is no silence.
type activityReader struct {
	*multiplexer
	source io.Reader
}

func (r activityReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.silentSince, r.isAwaitingInput = time.Now(), false
	return size, err
}

func (m *multiplexer) receiveFrames(connection io.Reader) error {
	frames := multiplex.NewReader(activityReader{m, connection}, maxResponseBytes)
	for {
		frame, err := frames.ReadResponse()
		if err != nil {
			return err
		}
		m.mutex.Lock()
		// A ping has the call ID 0, and a cancelled call is no longer listed.
		if call := m.calls[frame.CallID]; call != nil {
			call.addFrame(frame)
		}
		m.mutex.Unlock()
	}
}

// monitorSilence returns when the connection has ended or must end. While calls are open, it pings a
// node that has been silent for responseTimeout, and gives it the same time to answer.
func (m *multiplexer) monitorSilence(responseTimeout time.Duration) error {
	timer := time.NewTimer(responseTimeout)
	defer timer.Stop()
	var pingTime time.Time
	for {
		select {
		case <-timer.C:
		case <-m.ctx.Done():
			return m.ctx.Err()
		}
		m.mutex.Lock()
		silence, delay := time.Since(m.silentSince), responseTimeout
		isIdle := len(m.calls) == 0 && !m.isAwaitingInput
		var err error
		switch {
		case pingTime.After(m.silentSince):
			err = fmt.Errorf("no response to a ping within %v", responseTimeout)
		case isIdle && silence >= multiplexerIdleTimeout:
			m.cancel(errMultiplexerRetired)
		case isIdle:
		case silence < responseTimeout:
			delay -= silence
		default:
			pingTime, m.isAwaitingInput = time.Now(), true
			m.queueFrame(multiplex.Frame{Kind: multiplex.KindPing})
		}
		m.mutex.Unlock()
		if err != nil {
			return err
		}
		timer.Reset(delay)
	}
}
