package transport

import (
	"bytes"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

const (
	// maxSessionCount keeps both sessions of a simultaneous open and their predecessor, whose packets
	// may be in flight. It also limits, separately, the sessions that wait for confirmation.
	maxSessionCount = 3
	// maxQueueLength and maxQueuedBytes limit the datagrams that wait for a handshake, for one peer and
	// for all. The oldest, or at maxQueuedBytes the newest, is dropped; the node retransmits.
	maxQueueLength = 64
	maxQueuedBytes = 2 << 20
	// queueTimeout drops a queue whose datagrams the node has long since retransmitted or abandoned.
	queueTimeout = time.Second
	// silenceTimeout is how long a peer may leave packets unanswered before its address is checked.
	// It exceeds the pauses that a healthy process suffers.
	silenceTimeout = 2 * time.Second
	// The kernel holds the packets for an address that does not answer ARP for 3 s, and charges them to the socket's send buffer.
	// A peer that has left throttlePacketCount packets unanswered for throttleTimeout therefore gets one in each throttleInterval
	// while over half of that buffer is in use, and none above three quarters.
	throttlePacketCount = 8
	throttleTimeout     = 500 * time.Millisecond
	throttleInterval    = time.Second
)

// endpoint is the protocol between the plaintext datagrams of a node and the packets of its socket.
// It has no socket, clock or goroutine: its owner sets now and empties outbox.
type endpoint struct {
	topology *topology.Local
	identity *credentials.PeerIdentity
	logger   *slog.Logger
	// protocolVersion is the constant of that name, and maxClusterVersion is version.Highest, except in tests.
	protocolVersion   uint32
	maxClusterVersion version.Cluster
	finalization      *version.Latch
	// startLookup resolves a peer's host name in the background; completeLookup takes the result.
	startLookup func(peer topology.NodeID, hostPort string)
	// getBufferUsage returns the fraction of the socket's send buffer that is in use.
	getBufferUsage func() float64
	// isListeningAt reports that a socket of this node receives what its host sends to address.
	isListeningAt func(address netip.AddrPort) bool
	fileNodes     topology.FileNodes
	// conflicts and onUnresolvedPeer may be nil.
	conflicts        ConflictHandler
	onUnresolvedPeer func(*topology.Peer, netip.Addr)
	isolation        Isolation
	ownAddress
	rollback
	replacementState
	refusalReason atomic.Pointer[refusalReason]

	now    time.Time
	outbox outbox
	// self holds this node's own addresses, which are the source of its packets. It has no session.
	self *peer
	// peers holds only the nodes that this one has exchanged packets with.
	peers map[topology.NodeID]*peer
	// waitingPeers holds the peers whose handshake needs a timer.
	waitingPeers []*peer
	queuedBytes  int
	// reconnectLimiter limits the handshakes that unauthenticated packets start.
	reconnectLimiter *rate.Limiter
	// refusalLimiter limits the answers to removed nodes.
	refusalLimiter *rate.Limiter
	warningLimiter rate.Sometimes
	counters       counters
}

// peer is the state of the link to one node.
type peer struct {
	*topology.Peer
	peerAddress

	// sessions holds the confirmed sessions, oldest first. The last one sends; all of them receive.
	sessions []*session
	// unconfirmedSessions holds those that this node has answered and the initiator has not yet used.
	unconfirmedSessions []*session
	initiation          *initiation
	responseLimiter     *rate.Limiter
	nextReconnectAt     time.Time
	nextVersionErrorAt  time.Time

	queue []wire.Datagram
	// waitDeadline, unless zero, is when the peer leaves endpoint.waitingPeers and loses its queue.
	waitDeadline time.Time
	// silenceDeadline is zero if the sending session's address has answered since the last packet was sent.
	silenceDeadline time.Time
	// unansweredCount counts the calls of admitPacket since the peer's last packet. The first sets throttledFrom.
	unansweredCount                int
	throttledFrom, nextThrottledAt time.Time
	// expiresAt is zero unless the topology no longer has the node.
	expiresAt time.Time
	// introduction is that of the latest session, or nil.
	introduction *introduction
	// isAdmitted reports that this node, while isolated, has dropped a datagram that the peer sent with the same origin.
	isAdmitted bool
	// claimedAt is zero unless another process has asked for the name since the latest session was adopted.
	claimedAt time.Time
}

func newEndpoint(local *topology.Local, identity *credentials.PeerIdentity, logger *slog.Logger, startLookup func(topology.NodeID, string)) *endpoint {
	return &endpoint{
		topology:         local,
		identity:         identity,
		logger:           logger,
		protocolVersion:  protocolVersion,
		startLookup:      startLookup,
		getBufferUsage:   func() float64 { return 0 },
		isListeningAt:    func(netip.AddrPort) bool { return false },
		ownAddress:       ownAddress{hasStartedEmpty: local.Origin == 0},
		replacementState: newReplacementState(),
		self:             &peer{Peer: local.Self, peerAddress: parsePeerAddress(local.Self.PeerAddress)},
		peers:            map[topology.NodeID]*peer{},
		reconnectLimiter: rate.NewLimiter(reconnectsPerSecond, reconnectsPerSecond),
		refusalLimiter:   rate.NewLimiter(responsesPerSecond, responseBurst),
		warningLimiter:   rate.Sometimes{Interval: 10 * time.Second},

		maxClusterVersion: version.Highest,
		finalization:      version.NewLatch(),
	}
}

// getPeer returns nil unless id names another node of the topology, or one that it has just lost.
func (e *endpoint) getPeer(id topology.NodeID) *peer {
	if known := e.peers[id]; known != nil && !e.removeIfExpired(known) {
		e.endOutdatedSessions(known)
		return known
	}
	node := e.topology.NodesByID[id]
	if node == nil || id == e.topology.Self.ID {
		return nil
	}
	return e.addPeer(node)
}

func (e *endpoint) addPeer(node *topology.Peer) *peer {
	created := &peer{
		Peer:            node,
		peerAddress:     parsePeerAddress(node.PeerAddress),
		responseLimiter: rate.NewLimiter(responsesPerSecond, responseBurst),
	}
	e.peers[node.ID] = created
	return created
}

// getSendingSession returns nil if the peer has no usable session.
func (p *peer) getSendingSession() *session {
	if count := len(p.sessions); count > 0 && p.sessions[count-1].sentCount < maxPacketCount {
		return p.sessions[count-1]
	}
	return nil
}

// send encrypts a datagram, or queues it until a handshake completes.
func (e *endpoint) send(datagram wire.Datagram) {
	p := e.getPeer(datagram.Peer)
	if p == nil || e.isolation != NotIsolated || len(datagram.Payload) > wire.MaxRelayedPayloadSize {
		e.counters.drop(dropUnsendable, 1)
		return
	}
	e.checkSilence(p)
	current := p.getSendingSession()
	if current == nil {
		e.enqueue(p, datagram)
		e.connect(p)
		return
	}
	if !e.admitPacket(p) {
		return
	}
	e.pushData(current, datagram.Class, datagram.Payload)
	if current.sentCount >= rekeyPacketCount {
		e.connect(p)
	}
}

// admitPacket keeps the packets for silent peers from taking the whole send buffer. It counts a refusal as a dropped packet.
func (e *endpoint) admitPacket(p *peer) bool {
	if p.unansweredCount++; p.unansweredCount == 1 {
		p.throttledFrom = e.now.Add(throttleTimeout)
	}
	if p.unansweredCount <= throttlePacketCount || e.now.Before(p.throttledFrom) {
		return true
	}
	if usage := e.getBufferUsage(); usage > 0.75 || usage > 0.5 && e.now.Before(p.nextThrottledAt) {
		e.counters.drop(dropSendError, 1)
		return false
	}
	p.nextThrottledAt = e.now.Add(throttleInterval)
	return true
}

func (e *endpoint) pushData(s *session, class wire.Class, payload []byte) {
	e.outbox.push(s.address, class, s.appendPacket(e.outbox.buffer, e.getDataKind(), e.topology.Self.ID, payload))
}

func (e *endpoint) enqueue(p *peer, datagram wire.Datagram) {
	if len(p.queue) == maxQueueLength {
		e.counters.drop(dropNoSession, 1)
		e.queuedBytes -= len(p.queue[0].Payload)
		p.queue = slices.Delete(p.queue, 0, 1)
	}
	if e.queuedBytes+len(datagram.Payload) > maxQueuedBytes {
		e.counters.drop(dropNoSession, 1)
		return
	}
	datagram.Payload = bytes.Clone(datagram.Payload)
	e.queuedBytes += len(datagram.Payload)
	p.queue = append(p.queue, datagram)
}

// stopWaiting stops the peer's handshake timer and returns its queue.
func (e *endpoint) stopWaiting(p *peer) []wire.Datagram {
	e.waitingPeers = slices.DeleteFunc(e.waitingPeers, func(other *peer) bool { return other == p })
	queue := p.queue
	p.queue, p.waitDeadline = nil, time.Time{}
	for _, datagram := range queue {
		e.queuedBytes -= len(datagram.Payload)
	}
	return queue
}

// adoptSession makes a confirmed session the one that sends, and sends the queue on it.
func (e *endpoint) adoptSession(p *peer, s *session, address netip.AddrPort) {
	s.address = address
	p.keepOneProcess(s)
	p.sessions, p.introduction = appendSession(p.sessions, s), s.introduction
	e.recordAcceptance(p)
	e.noteRolledBackPeer(p)
	if p.hasLookupFailed && p.addresses.isEmpty() && e.onUnresolvedPeer != nil {
		e.onUnresolvedPeer(p.Peer, address.Addr())
	}
	p.initiation, p.silenceDeadline, p.unansweredSince, p.unansweredCount = nil, time.Time{}, time.Time{}, 0
	e.counters.sessionCount.Add(1)
	for _, datagram := range e.stopWaiting(p) {
		e.pushData(s, datagram.Class, datagram.Payload)
	}
}

func appendSession(sessions []*session, s *session) []*session {
	if len(sessions) == maxSessionCount {
		sessions = slices.Delete(sessions, 0, 1)
	}
	return append(sessions, s)
}

// receive handles one packet, which it may overwrite. The payload is empty unless the packet is an
// authentic datagram that has not arrived before.
func (e *endpoint) receive(packet []byte, source netip.AddrPort) (sender topology.NodeID, payload []byte) {
	if len(packet) < headerSize+tagSize || len(packet) > wire.MaxDatagramSize+wire.RelayOverhead {
		e.counters.drop(dropUnauthenticated, 1)
		return 0, nil
	}
	h := parseHeader(packet)
	switch p := e.getPeer(h.sender); {
	case e.isReplaced():
		e.receiveWhileReplaced(h, packet, source)
	case h.kind == kindReplacement:
		e.receiveNotice(packet)
	case p != nil && h.kind.isData():
		payload = e.receiveData(p, h, packet, source)
		if e.isolation != NotIsolated {
			p.isAdmitted = p.isAdmitted || len(payload) > 0 && p.introduction != nil && p.introduction.Origin == e.topology.Origin
			payload = nil
		}
	case h.kind == kindData && h.sender == e.topology.Self.ID:
		e.recordOwnAddress()
	case h.kind == kindInitiation && h.sender != e.topology.Self.ID:
		e.receiveInitiation(p, h, packet, source)
	case h.kind == kindInitiation:
		e.counters.drop(dropUnauthenticated, 1)
		e.answerWithNotice(packet, source)
	case p != nil && h.kind == kindResponse:
		e.receiveResponse(p, h, packet, source)
	case p != nil && h.kind == kindRefusal:
		e.receiveRefusal(p, h, packet, source)
	default:
		e.counters.drop(dropUnauthenticated, 1)
	}
	return h.sender, payload
}

func (e *endpoint) receiveData(p *peer, h header, packet []byte, source netip.AddrPort) []byte {
	s, isConfirmed := p.findSession(h.sessionIndex)
	if s == nil {
		e.counters.drop(dropUnknownSession, 1)
		e.reconnect(p)
		return nil
	}
	payload, err := s.decrypt(h.counter, packet)
	if err != nil {
		// After a restart, a new session can have the index of one that the peer still uses.
		e.counters.drop(dropUnauthenticated, 1)
		e.reconnect(p)
		return nil
	}
	if !s.window.accept(h.counter) {
		e.counters.drop(dropReplayed, 1)
		return nil
	}
	s.hasReceived, p.unansweredCount = true, 0
	e.observeDataKind(h.kind)
	if !isConfirmed {
		// Earlier unconfirmed sessions belong to abandoned handshakes, and must not replace this one.
		p.unconfirmedSessions = slices.Delete(p.unconfirmedSessions, 0, slices.Index(p.unconfirmedSessions, s)+1)
		s.response = nil
		e.adoptSession(p, s, source)
	}
	// Only a packet from the address that this node sends to shows that the peer still has it. A peer whose
	// address has changed, or a process that resumes on its old host, sends from another.
	if source == p.sessions[len(p.sessions)-1].address {
		p.silenceDeadline = time.Time{}
	}
	e.renewIntroduction(p)
	return payload
}

func (p *peer) findSession(index uint32) (found *session, isConfirmed bool) {
	for _, s := range slices.Backward(p.sessions) {
		if s.index == index {
			return s, true
		}
	}
	for _, s := range slices.Backward(p.unconfirmedSessions) {
		if s.index == index {
			return s, false
		}
	}
	return nil, false
}

// runTimers retransmits the initiations that are due, and returns the time of the next, or zero.
func (e *endpoint) runTimers() (deadline time.Time) {
	for index := len(e.waitingPeers) - 1; index >= 0; index-- {
		p := e.waitingPeers[index]
		if !e.now.Before(p.waitDeadline) {
			e.counters.drop(dropNoSession, len(e.stopWaiting(p)))
			continue
		}
		if next := e.transmitInitiation(p); deadline.IsZero() || next.Before(deadline) {
			deadline = next
		}
	}
	return deadline
}
