package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Repair after an outage is the only traffic that no client paces, so it alone passes a congestion
// window. The node has one window for all peers, because the queue that they share is on its own link.
//
// Repair leaves in flights. A ping follows a flight's last message to each peer, and the next flight
// waits for the pongs. A pong that takes longer than the peer's usual round trip halves the window, and
// a flight without one increases it. As in Swift, a window below one datagram is a pause between
// datagrams, which lets the nodes of a machine share a slow link without a standing queue.
//
// A delay that persists at the smallest window has another cause: a busy CPU, other traffic or a longer
// route. The window then tolerates more of it, so that it cannot stay closed.
//
// The rejected alternatives are a window of at least one datagram, which keeps the queue that commits
// wait in, and a fixed share of the node's traffic, which slows a fast network (journal/decisions/congestion.md).

const (
	// MinGrantBytes is the least that a flow may send in its turn: a datagram less the fields of a message.
	MinGrantBytes = wire.MaxMessageSize - 80
	// messageOverheadBytes is what a message with its probe takes beyond the bytes that its flow requests.
	messageOverheadBytes = wire.PacketOverhead + 50
	// minWindowBytes is also the initial window. It keeps a flight in the network an eighth of the time,
	// so four nodes on one link take at most half of it.
	minWindowBytes = MinGrantBytes / 8
	// maxWindowBytes is what the default gossip budget of one tile permits in a round trip of 100 ms.
	maxWindowBytes = 1 << 20
	// maxFlightInterval sets the minimum rate: each of n flows gets a datagram within n intervals.
	maxFlightInterval = 250 * time.Millisecond
	// slowStartFlightCount is the number of consecutive timely flights from which each doubles the window.
	// After a delayed one the increase is an eighth, then two eighths, and so on.
	slowStartFlightCount = 8
	// minDelayTolerance keeps the jitter of a fast network from counting as a queue.
	minDelayTolerance = time.Millisecond
	// windowIdleTimeout is the time without a flight or a bypass after which the window starts again.
	windowIdleTimeout = time.Second
	// unusedGrantTimeout ends a flight that has sent no probe, because its flows wait for a budget.
	unusedGrantTimeout = time.Millisecond
)

// Flow is a sender's entry in the queue of the congestion window.
type Flow struct {
	// HandleGrant, unless nil, runs when a request that had to wait is granted.
	HandleGrant func()

	requestedBytes, grantedBytes int
	isQueued                     bool
}

// IsQueued reports that the flow waits for the window.
func (f *Flow) IsQueued() bool { return f.isQueued }

// probe is a peer's part in the flight.
type probe struct {
	isDue, isAwaited bool
	class            wire.Class
	roundTrip        *RoundTrip
	sentAt           time.Duration
}

// Window is the congestion window of a node's repair traffic. It serves its flows in order of arrival.
type Window struct {
	link  *Link
	queue []*Flow

	sizeBytes         int
	timelyFlightCount int
	delayTolerance    time.Duration
	// minSample is the shortest time to a pong since the window started.
	minSample time.Duration
	// readyAt is the time from which the next flight may leave.
	readyAt time.Duration
	timer   timer.Timer
	// bypassedAt is the last time at which a flow sent repair outside the window.
	bypassedAt time.Duration

	// The remaining fields describe the present flight.
	reservedBytes, consumedBytes int
	duePeers, awaitedPeers       []*Peer
	sentAt                       time.Duration
	isDelayed                    bool
}

func (w *Window) init(l *Link) {
	w.link = l
	l.clock.Init(&w.timer, w.handleTimer)
	w.reset()
}

func (w *Window) reset() {
	w.sizeBytes, w.timelyFlightCount, w.delayTolerance = minWindowBytes, slowStartFlightCount, minDelayTolerance
	w.readyAt, w.minSample = w.link.clock.Now, timer.Never
}

// Request reports whether flow, which has byteCount bytes to send, may call Consume. Otherwise it
// queues the flow.
func (w *Window) Request(flow *Flow, byteCount int) bool {
	flow.requestedBytes = byteCount
	switch {
	case flow.grantedBytes > 0 || flow.isQueued:
	case len(w.queue) == 0 && w.isOpen():
		w.grant(flow)
	default:
		flow.isQueued, w.queue = true, append(w.queue, flow)
	}
	return flow.grantedBytes > 0
}

// Consume ends the flow's turn. It returns the part of byteCount, a size before compression, that the
// caller may now send to peer in class. roundTrip is the caller's estimator for peer.
func (w *Window) Consume(flow *Flow, byteCount int, peer *Peer, class wire.Class, roundTrip *RoundTrip) int {
	// The window may have decreased while the flow waited for a budget.
	byteCount, flow.grantedBytes = min(byteCount, max(min(flow.grantedBytes, w.sizeBytes), MinGrantBytes)), 0
	w.consumedBytes += byteCount + messageOverheadBytes
	if !peer.probe.isDue {
		w.duePeers = append(w.duePeers, peer)
	}
	peer.probe.isDue, peer.probe.class, peer.probe.roundTrip = true, class, roundTrip
	return byteCount
}

func (w *Window) isOpen() bool {
	hasRoom := w.reservedBytes == 0 || w.sizeBytes > max(w.reservedBytes, MinGrantBytes)
	return hasRoom && len(w.awaitedPeers) == 0 && w.readyAt <= w.link.clock.Now
}

func (w *Window) isIdle() bool {
	return w.link.clock.Now-max(w.readyAt, w.bypassedAt) > windowIdleTimeout
}

// RecordBypass postpones the idle timeout, because a flow sends outside the window between two of its flights.
// With a distant peer that can outlast windowIdleTimeout, and each flight would then have the initial window.
func (w *Window) RecordBypass() {
	if !w.isIdle() {
		w.bypassedAt = w.link.clock.Now
	}
}

func (w *Window) grant(flow *Flow) {
	if w.isIdle() {
		w.reset()
	}
	flow.grantedBytes = max(w.sizeBytes-w.reservedBytes, MinGrantBytes)
	w.reservedBytes += min(flow.grantedBytes, flow.requestedBytes) + messageOverheadBytes
	w.timer.SetAfter(unusedGrantTimeout)
}

// sendProbes runs after the flight's fragments. A class that has spent its budget gets no probe, since
// the budget is then the tighter limit.
func (w *Window) sendProbes() {
	l, isFirst := w.link, len(w.awaitedPeers) == 0
	var timeout time.Duration
	for _, peer := range w.duePeers {
		p := &peer.probe
		if p.isDue = false; !p.isAwaited && l.Budgets[p.class].IsAvailable() {
			l.pack(peer, p.class, []byte{byte(wire.TypePing)})
			p.isAwaited, p.sentAt, w.awaitedPeers = true, l.clock.Now, append(w.awaitedPeers, peer)
			// The limit must not end the flight before a distant peer can answer.
			timeout = max(timeout, min(p.roundTrip.GetTimeout(1)+w.delayTolerance, maxFlightInterval+p.roundTrip.pathDelay))
		}
	}
	w.duePeers = w.duePeers[:0]
	if isFirst && len(w.awaitedPeers) > 0 {
		w.sentAt, w.isDelayed = l.clock.Now, false
		w.timer.SetAfter(timeout)
	}
}

// handlePong takes any pong as the answer to the probe. A stray one costs one flight's verdict.
func (w *Window) handlePong(peer *Peer) {
	p := &peer.probe
	if !p.isAwaited {
		return
	}
	p.isAwaited = false
	sample := w.link.clock.Now - p.sentAt
	w.minSample = min(w.minSample, sample)
	// A peer's first sample may include the flight's own queue, so it is compared with the fastest pong of any peer.
	if sample > max(cmp.Or(p.roundTrip.mean, w.minSample), p.roundTrip.pathDelay)+w.delayTolerance {
		w.isDelayed = true
	}
	if p.roundTrip.mean == 0 {
		p.roundTrip.AddSample(sample)
	}
	index := slices.Index(w.awaitedPeers, peer)
	if w.awaitedPeers = slices.Delete(w.awaitedPeers, index, index+1); len(w.awaitedPeers) == 0 {
		w.endFlight()
	}
}

func (w *Window) endFlight() {
	switch {
	case w.isDelayed:
		w.sizeBytes, w.timelyFlightCount = max(w.sizeBytes/2, minWindowBytes), 0
		if w.sizeBytes == minWindowBytes {
			w.delayTolerance = min(2*w.delayTolerance, maxFlightInterval)
		}
	case w.sizeBytes <= max(2*w.consumedBytes, MinGrantBytes):
		// A flight that used less, for lack of backlog or credit, is no evidence for a larger window.
		w.timelyFlightCount = min(w.timelyFlightCount+1, slowStartFlightCount)
		w.sizeBytes = min(w.sizeBytes+w.sizeBytes*w.timelyFlightCount/slowStartFlightCount, maxWindowBytes)
	}
	elapsed := w.link.clock.Now - w.sentAt
	interval := min(elapsed*MinGrantBytes/time.Duration(w.sizeBytes), maxFlightInterval)
	w.readyAt = w.sentAt + max(interval, elapsed)
	w.timer.Set(w.readyAt)
}

// handleTimer ends a flight whose probe is unanswered, or begins the next flight.
func (w *Window) handleTimer() {
	if len(w.awaitedPeers) > 0 {
		for _, peer := range w.awaitedPeers {
			peer.probe.isAwaited = false
			peer.RecordTimeout(peer.probe.sentAt)
		}
		w.awaitedPeers, w.isDelayed = w.awaitedPeers[:0], true
		w.endFlight()
		return
	}
	for w.reservedBytes, w.consumedBytes = 0, 0; len(w.queue) > 0 && w.isOpen(); {
		flow := w.queue[0]
		flow.isQueued, w.queue[0], w.queue = false, nil, w.queue[1:]
		if w.grant(flow); flow.HandleGrant != nil {
			flow.HandleGrant()
		}
	}
}
