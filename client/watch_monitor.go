package client

import "time"

// watchMonitor detects that a watch stream is silent. It is paused while the caller handles a response, so
// a slow handler is not mistaken for a silent node, and never runs beside reportSilence.
type watchMonitor struct {
	silenceTimeout time.Duration
	silenceTimer   *time.Timer
	isPaused       bool
	// silenceReports receives a value after each call of reportSilence.
	silenceReports chan struct{}
	// reconnectTimer ends a stream that has had no response for reconnectDelay.
	reconnectTimer *time.Timer
	reconnectDelay time.Duration
}

// startWatchMonitor allows the first response openTimeout more than the others.
func startWatchMonitor(silenceTimeout, openTimeout, retryTimeout time.Duration, reconnect, reportSilence func()) *watchMonitor {
	m := &watchMonitor{silenceTimeout: silenceTimeout, silenceReports: make(chan struct{}, 1), reconnectDelay: silenceTimeout + retryTimeout}
	m.reconnectTimer = time.AfterFunc(m.reconnectDelay+openTimeout, reconnect)
	m.silenceTimer = time.AfterFunc(silenceTimeout+openTimeout, func() {
		reportSilence()
		m.silenceReports <- struct{}{}
	})
	return m
}

// pause stops both timers, and waits for a call of reportSilence that has begun.
func (m *watchMonitor) pause() {
	m.reconnectTimer.Stop()
	if !m.isPaused && !m.silenceTimer.Stop() {
		<-m.silenceReports
	}
	m.isPaused = true
}

func (m *watchMonitor) resume() {
	m.isPaused = false
	m.silenceTimer.Reset(m.silenceTimeout)
	m.postponeReconnect()
}

// postponeReconnect records progress that a new stream would have to repeat.
func (m *watchMonitor) postponeReconnect() { m.reconnectTimer.Reset(m.reconnectDelay) }
