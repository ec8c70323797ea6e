package client

import (
	"cmp"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// A node's defaults for a WatchRequest.
const (
	defaultHeartbeatIntervalMs = 250
	defaultReadTimeoutMs       = 100
)

// maxClockDrift is the rate at which two monotonic clocks may diverge: Linux slews each by at most 0.05%.
const maxClockDrift = 0.001

// watchMonitor detects that a watch stream is silent or behind. It is paused while the caller handles a
// response, so a slow handler is not mistaken for a silent node, and never runs beside reportSilence.
type watchMonitor struct {
	// A response may be maxDelay late, because a heartbeat is a read and may take the read timeout.
	heartbeatInterval, maxDelay time.Duration
	silenceTimer                *time.Timer
	isPaused                    bool
	// silenceReports receives a value after each call of reportSilence.
	silenceReports chan struct{}
	// reconnectTimer ends a stream that has had no timely response for reconnectDelay.
	reconnectTimer *time.Timer
	reconnectDelay time.Duration

	// isLate is set from a silence until the next timely response.
	isLate bool
	// startTime is the arrival of the last timely response, less its elapsed_ms.
	startTime time.Time
	// earliestStartTime is the least such time of any response, which a growing queue cannot postpone.
	// elapsed is the elapsed_ms of the last response.
	earliestStartTime time.Time
	elapsed           time.Duration
	// trustedFrom is after the first response if that may have waited in transit. The responses behind it
	// have then arrived too, and have corrected earliestStartTime.
	trustedFrom time.Time
}

func startWatchMonitor(request *sheafv1.WatchRequest, config *Config, reconnect, reportSilence func()) *watchMonitor {
	m := &watchMonitor{
		heartbeatInterval: toDuration(cmp.Or(request.HeartbeatIntervalMs, defaultHeartbeatIntervalMs)),
		silenceReports:    make(chan struct{}, 1),
		startTime:         time.Now(),
	}
	m.maxDelay = max(m.heartbeatInterval, toDuration(cmp.Or(request.TimeoutMs, defaultReadTimeoutMs)))
	m.reconnectDelay = m.heartbeatInterval + m.maxDelay + config.RetryTimeout
	m.reconnectTimer = time.AfterFunc(m.reconnectDelay+config.ResponseTimeout, reconnect)
	m.silenceTimer = time.AfterFunc(m.heartbeatInterval+m.maxDelay+config.ResponseTimeout, func() {
		reportSilence()
		m.silenceReports <- struct{}{}
	})
	return m
}

// pause records the arrival of a response.
func (m *watchMonitor) pause(response *sheafv1.WatchResponse) {
	m.stopSilenceTimer()
	elapsed := time.Duration(response.ElapsedMs) * time.Millisecond
	startTime := time.Now().Add(-elapsed)
	m.updateEarliestStartTime(startTime, elapsed)
	if m.isLate = m.isLate && startTime.Sub(m.startTime) > m.maxDelay; !m.isLate {
		m.startTime = startTime
		m.reconnectTimer.Stop()
	} else if slices.ContainsFunc(response.Events, (*sheafv1.WatchEvent).GetSnapshot) {
		m.postponeReconnect()
	}
}

// updateEarliestStartTime must run before m.startTime changes, which until the first response is the time of the request.
func (m *watchMonitor) updateEarliestStartTime(startTime time.Time, elapsed time.Duration) {
	isFirst := m.earliestStartTime.IsZero()
	if isFirst && startTime.Sub(m.startTime) > m.maxDelay {
		m.trustedFrom = time.Now().Add(m.maxDelay)
	}
	drift := time.Duration(maxClockDrift * float64(elapsed-m.elapsed))
	m.earliestStartTime, m.elapsed = m.earliestStartTime.Add(drift), elapsed
	if isFirst || startTime.Before(m.earliestStartTime) {
		m.earliestStartTime = startTime
	}
}

// isStale reports whether the last response is by now too old to show an overlap as agreed. It may
// have waited in transit, or behind the events of a slow handler.
func (m *watchMonitor) isStale() bool {
	now := time.Now()
	return m.isLate || now.Before(m.trustedFrom) || now.Sub(m.earliestStartTime)-m.elapsed > m.maxDelay
}

func (m *watchMonitor) resume() {
	m.isPaused = false
	m.silenceTimer.Reset(m.heartbeatInterval + m.maxDelay)
	if !m.isLate {
		m.postponeReconnect()
	}
}

// postponeReconnect records progress that a new stream would have to repeat.
func (m *watchMonitor) postponeReconnect() { m.reconnectTimer.Reset(m.reconnectDelay) }

func (m *watchMonitor) stop() {
	m.stopSilenceTimer()
	m.reconnectTimer.Stop()
}

func (m *watchMonitor) stopSilenceTimer() {
	if !m.isPaused && !m.silenceTimer.Stop() {
		<-m.silenceReports
		m.isLate = true
	}
	m.isPaused = true
}
