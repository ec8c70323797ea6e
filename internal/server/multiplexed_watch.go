package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// multiplexedWatch is one watch of a multiplexer, whose mutex guards the flags.
type multiplexedWatch struct {
	watchSink
	// isDeferred is set while the watch is paused and has events. An ended watch stays paused.
	isPaused, isDeferred bool
	// pauseTimer is nil unless the client has paused the watch.
	pauseTimer *time.Timer
	// heartbeats is nil unless the watch has multiplex.DeltaFlag. Only the goroutine that sends its response uses it.
	heartbeats *codec.HeartbeatEncoder
}

func (m *multiplexer) startWatch(ctx context.Context, frame multiplex.Frame) error {
	s, message := m.server, new(sheafv1.WatchRequest)
	if err := decodeRequest(frame, message); err != nil {
		return err
	}
	local, tile := s.owners.Topology(), message.Tile // A closure must not keep message.
	request, err := codec.ResolveWatch(local, message)
	if isNotFound(err) {
		authorization := m.getAuthorization()
		return m.replyLater(message, func() reply {
			return m.newErrorReply(frame.Kind, frame.CallID, s.confirmNotFoundByMajority(ctx, local, authorization, tile, err))
		})
	} else if err != nil {
		return s.addOwner(tile, err)
	}
	w := &multiplexedWatch{watchSink: watchSink{backend: s.backend, callID: frame.CallID, includesExpiry: message.IncludeExpiry}}
	request.Sink, w.startTime, w.hasOutput, w.onEvents = &w.watchSink, s.backend.Now(), m.hasOutput, func() { m.markReady(w) }
	if frame.Kind&multiplex.DeltaFlag != 0 {
		w.heartbeats = new(codec.HeartbeatEncoder)
	}
	w.onEnd = func(cause error) { m.endWatch(w.callID, s.addOwner(tile, cause)) }

	// The mutex keeps endWatch from submitting the stop before the start.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.watches[w.callID] != nil {
		return newCallIDError(w.callID)
	}
	if err := m.reserveStream(); err != nil {
		return err
	}
	// This bounds the starts that wait for a stalled event loop, which outlast a cancellation.
	if err := s.limits.nodeCalls.Reserve(1); err != nil {
		m.releaseStream()
		return err
	}
	m.watches[w.callID] = w
	w.memory = s.limits.watchEventBytes.NewAccount(func() uint64 { return m.getWatchProgress(w) }, func() { m.evictWatch(w) })
	w.memory.Group = codec.HashWatch(message, nil)
	s.backend.Submit(func(n *node.Node) {
		s.limits.nodeCalls.Release(1)
		if err := w.start(n, request); err != nil {
			w.End(err)
		}
	})
	return nil
}

// reserveStream takes what one watch holds of the limits until releaseStream.
func (m *multiplexer) reserveStream() error {
	if err := m.server.limits.streams.Reserve(1); err != nil {
		return err
	}
	err := getConnection(m.connection.request.Context()).quota.BeginStream()
	if err != nil {
		m.server.limits.streams.Release(1)
	}
	return err
}

func (m *multiplexer) releaseStream() {
	getConnection(m.connection.request.Context()).quota.EndStream()
	m.server.limits.streams.Release(1)
}

// endWatch stops a watch unless it has ended, and reports cause to the client unless that is nil.
func (m *multiplexer) endWatch(callID uint64, cause error) {
	m.mutex.Lock()
	w := m.watches[callID]
	if w == nil {
		m.mutex.Unlock()
		return
	}
	delete(m.watches, callID)
	w.isPaused = true
	w.stopPauseTimer()
	m.mutex.Unlock()
	w.memory.Close()
	m.server.submitWatchAction(&w.watchSink, (*node.Node).StopWatch)
	m.releaseStream()
	if cause != nil {
		m.queueReply(m.newErrorReply(multiplex.KindWatch, callID, cause))
	}
}

func (m *multiplexer) endWatches(cause error) {
	m.mutex.Lock()
	callIDs := slices.Collect(maps.Keys(m.watches))
	m.mutex.Unlock()
	for _, callID := range callIDs {
		m.endWatch(callID, cause)
	}
}

// getWatchProgress counts the progress of the connection, on which a watch may have to wait for its turn.
func (m *multiplexer) getWatchProgress(w *multiplexedWatch) uint64 {
	if m.isWatchPaused(w) {
		return 0
	}
	return m.connection.progress.Load()
}

func (m *multiplexer) evictWatch(w *multiplexedWatch) {
	if m.isWatchPaused(w) {
		m.endWatch(w.callID, m.server.limits.watchEventBytes.Overload)
	} else {
		m.connection.disconnect() // The blocked sender refers to the events.
	}
}

func (m *multiplexer) isWatchPaused(w *multiplexedWatch) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return w.isPaused
}

func (m *multiplexer) setWatchPaused(callID uint64, isPaused bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	w := m.watches[callID]
	if w == nil {
		return
	}
	if !isPaused {
		w.stopPauseTimer()
	} else if w.pauseTimer == nil {
		w.pauseTimer = time.AfterFunc(transferTimeout, func() { m.expirePause(w) })
	}
	if w.isPaused = isPaused; w.isDeferred && !isPaused {
		w.isDeferred, m.readyWatches = false, append(m.readyWatches, w)
		m.hasOutput.Notify()
	}
}

var errPausedTooLong = &node.Error{Code: node.CodeUnavailable, Message: fmt.Sprintf("the watch was paused for %v with over %d bytes of events unread", transferTimeout, largeMessageBytes)}

// expirePause ends a watch that has been paused for transferTimeout, once enough events wait for it.
func (m *multiplexer) expirePause(w *multiplexedWatch) {
	m.mutex.Lock()
	isExpired := w.pauseTimer != nil && w.queuedBytes.Load() >= largeMessageBytes
	if w.pauseTimer != nil && !isExpired {
		w.pauseTimer.Reset(transferTimeout)
	}
	m.mutex.Unlock()
	if isExpired {
		m.endWatch(w.callID, errPausedTooLong)
	}
}

// stopPauseTimer needs the multiplexer's mutex.
func (w *multiplexedWatch) stopPauseTimer() {
	if w.pauseTimer != nil {
		w.pauseTimer.Stop()
		w.pauseTimer = nil
	}
}

func (m *multiplexer) markReady(w *multiplexedWatch) {
	m.mutex.Lock()
	m.readyWatches = append(m.readyWatches, w)
	m.mutex.Unlock()
}

// takeWatchResponses appends one response of each ready watch, so that a long snapshot takes turns with
// the other watches. The caller holds the mutex.
func (m *multiplexer) takeWatchResponses(responses []watchResponse) []watchResponse {
	for _, w := range m.readyWatches {
		if w.isDeferred = w.isPaused; !w.isPaused {
			response := w.prepareResponse()
			response.heartbeats = w.heartbeats
			responses = append(responses, response)
		}
	}
	clear(m.readyWatches)
	m.readyWatches = m.readyWatches[:0]
	return responses
}
