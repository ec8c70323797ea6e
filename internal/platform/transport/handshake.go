package transport

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The handshake is Noise_IXpsk0_25519_AESGCM_SHA256. Each side's payload is an introduction.
//
//	initiation  -> psk, e, s
//	response    <- e, ee, se, s, es
//	data        -> confirms the session
//
// IX takes one round trip and needs no list of public keys, so adding a node changes no other node's
// credentials. With psk0, rejecting an outsider's initiation costs no Diffie-Hellman operation.
//
// An initiation proves nothing about its sender: it may be a replay, or another member may have
// copied the certificate. So the responder neither sends on the new session nor disturbs an existing
// one until a data packet confirms it. WireGuard rejects replayed initiations by their timestamps
// instead, which would lock out a node that restarts with its wall clock set back.
//
// A simultaneous open yields two sessions. Each side sends on the one that it adopted last and
// receives on both, so no tie-break is needed.
//
// The prologue includes the protocol version, so nodes of different versions derive no common key. A
// node of version 0 logs such an initiation as a rejected handshake, and does not answer it.

const (
	// protocolVersion covers the transport and every message above it, at version.Lowest; see getProtocol.
	protocolVersion = 4
	// versionErrorInterval is the least time between two log records about one peer's protocol version or cluster.
	versionErrorInterval = time.Minute

	// The initiation is retransmitted unchanged, after an interval that doubles between these bounds.
	// The first is a few round trips of a city network; the second bounds the delay after a heal.
	minRetransmitInterval = 10 * time.Millisecond
	maxRetransmitInterval = 250 * time.Millisecond

	// responsesPerSecond and responseBurst limit the key exchanges that replays of one peer's
	// initiations can cause. A real peer needs one for each restart.
	responsesPerSecond = 10
	responseBurst      = 10

	// reconnectInterval, for one peer, and reconnectsPerSecond, for all, limit the reactions to packets
	// of unknown sessions. A handshake takes under 0.5 ms, so forged packets cost under a tenth of a core.
	reconnectInterval   = 20 * time.Millisecond
	reconnectsPerSecond = 200
	// confirmationTimeout is how long such a packet means that the peer has missed the confirmation of
	// the newest session. It exceeds any round trip.
	confirmationTimeout = time.Second
)

var (
	cipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)

	errInvalidCertificate = errors.New("the certificate was not issued to this node by the cluster's authority")
)

// initiation is a handshake that this node has started.
type initiation struct {
	index  uint32
	state  *noise.HandshakeState
	packet []byte

	nextTransmitAt     time.Time
	retransmitInterval time.Duration
}

// newHandshakeState binds the handshake to the initiation's header and to the responder.
func (e *endpoint) newHandshakeState(request header, responder topology.NodeID, clusterKey [32]byte) *noise.HandshakeState {
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite:   cipherSuite,
		Pattern:       noise.HandshakeIX,
		Initiator:     request.sender == e.topology.Self.ID,
		Prologue:      newResponseHeader(request, responder).append(request.append([]byte("sheafstore"))),
		PresharedKey:  clusterKey[:],
		StaticKeypair: noise.DHKey{Private: e.identity.PrivateKey.Bytes(), Public: e.identity.PrivateKey.PublicKey().Bytes()},
	})
	if err != nil {
		panic(err) // only for a pre-shared key of the wrong size, which its type rules out
	}
	return state
}

func newResponseHeader(request header, responder topology.NodeID) header {
	return header{kind: kindResponse, sessionIndex: request.sessionIndex, counter: request.counter, sender: responder}
}

// connect starts a handshake unless one is running, and keeps retransmitting for queueTimeout.
func (e *endpoint) connect(p *peer) {
	if p.waitDeadline.IsZero() {
		e.waitingPeers = append(e.waitingPeers, p)
		p.waitDeadline = e.now.Add(queueTimeout)
		if p.initiation != nil && p.initiation.retransmitInterval == maxRetransmitInterval && e.admitPacket(p) {
			e.requestInitiation(p)
		}
	}
	e.transmitInitiation(p)
}

// requestInitiation sends a data packet of no session to a peer that answers no initiation. A running
// peer of any version reacts with an initiation of its own, which shows its protocol version.
func (e *endpoint) requestInitiation(p *peer) {
	packet := append(header{kind: kindData, sender: e.topology.Self.ID}.append(nil), make([]byte, tagSize)...)
	for _, address := range p.addresses {
		if address.IsValid() {
			e.outbox.pushHandshake(address, packet)
		}
	}
}

// transmitInitiation sends the initiation if it is due, and returns when to call it again.
func (e *endpoint) transmitInitiation(p *peer) time.Time {
	if e.alternateAddress(p); p.addresses.isEmpty() {
		e.lookUpAddress(p)
		return e.now.Add(maxRetransmitInterval)
	}
	if p.initiation == nil {
		p.initiation = e.newInitiation(p)
	}
	i := p.initiation
	if !e.now.Before(i.nextTransmitAt) {
		e.probeOwnAddress()
		// IPv4 is preferred, as net.Listen prefers it for the same name. A retransmission also tries IPv6,
		// because either host may lack IPv4. The family of the first response selects the address.
		preferred := p.addresses.selectAddress(familyIPv4)
		switch {
		case !e.admitPacket(p):
		case !e.mayInitiate(p):
			e.requestInitiation(p)
		default:
			e.outbox.pushHandshake(preferred, i.packet)
			if other := p.addresses.selectAddress(familyIPv6); other != preferred && i.retransmitInterval > minRetransmitInterval {
				e.outbox.pushHandshake(other, i.packet)
			}
		}
		i.nextTransmitAt = e.now.Add(i.retransmitInterval)
		i.retransmitInterval = min(2*i.retransmitInterval, maxRetransmitInterval)
	}
	return i.nextTransmitAt
}

func (e *endpoint) newInitiation(p *peer) *initiation {
	request := header{kind: kindInitiation, sessionIndex: rand.Uint32() & sessionIndexMask, counter: e.getInitiationProtocol(), sender: e.topology.Self.ID}
	state := e.newHandshakeState(request, p.ID, e.identity.ClusterKey)
	packet, _, _, err := state.WriteMessage(request.append(nil), e.introduceSelf())
	if err != nil {
		panic(err) // the first message depends on no input from the peer
	}
	return &initiation{index: request.sessionIndex, state: state, packet: packet, retransmitInterval: minRetransmitInterval}
}

// replaceInitiation keeps the backoff, so that a peer that always fails does not cause a loop of handshakes.
func (e *endpoint) replaceInitiation(p *peer) {
	previous := p.initiation
	p.initiation = e.newInitiation(p)
	p.initiation.nextTransmitAt, p.initiation.retransmitInterval = previous.nextTransmitAt, previous.retransmitInterval
}

// reconnect reacts to a data packet that no session decrypts, usually because this node has restarted.
// The packet is unauthenticated, so it ends no session, and its source address is not used.
func (e *endpoint) reconnect(p *peer) {
	if e.now.Before(p.nextReconnectAt) || !e.reconnectLimiter.AllowN(e.now, 1) {
		return
	}
	p.nextReconnectAt = e.now.Add(reconnectInterval)
	if s := p.getSendingSession(); s != nil && !s.hasReceived && e.now.Sub(s.createdAt) < confirmationTimeout {
		e.pushData(s, wire.ClassCommit, nil)
		return
	}
	if p.initiation != nil {
		p.initiation.nextTransmitAt = e.now // the peer is reachable, so skip the rest of the backoff
	}
	e.connect(p)
}

// receiveInitiation takes a nil p for a sender that the topology lacks.
func (e *endpoint) receiveInitiation(p *peer, h header, packet []byte, source netip.AddrPort) {
	state, clusterKey, payload, err := e.readInitiation(h, packet)
	sender := decodeIntroduction(payload)
	if err != nil || e.topology.IsForeign(sender.Origin) {
		e.answerWithNotice(packet, source)
	}
	if p != nil && err == nil && !p.expiresAt.IsZero() && e.hasDiscardedHistory(&sender) && e.refuseRemovedPeer(h, state, &sender, source) {
		// Such a node has no grace period, and would need seconds to notice that its new session is dropped.
		return
	}
	if p == nil && err == nil && !e.refuseRemovedPeer(h, state, &sender, source) {
		p = e.addLaterPeer(h.sender, &sender, state.PeerStatic())
	}
	if p == nil {
		e.counters.drop(dropUnauthenticated, 1)
		return
	}
	if err != nil {
		e.rejectHandshake(p, source, err)
		return
	}
	if !e.supportsProtocol(h.counter) {
		e.rejectVersion(p, h.counter, source)
		return
	}
	if e.topology.IsForeign(sender.Origin) {
		e.rejectForeignPeer(p, sender.Origin, source)
		e.sendRefusal(p, h, state, &sender, source)
		return
	}
	if e.refuseOutdatedPeer(p, &sender, source) || e.refuseOtherHistory(p, &sender) {
		return
	}
	if e.isBarredFromFileAddress(p, &sender) {
		// The dials return to the address of the cluster state, and get a fresh introduction at the file's.
		e.reportUnlistedSender(p, source)
		e.connect(p)
		return
	}
	if !e.mayJoinThrough(p, &sender, source) {
		// The listed peer may send from another address than the one at which it listens.
		if e.counters.drop(dropOtherCluster, 1); p.hostPort != "" {
			e.connect(p)
		}
		return
	}
	if e.isolation == WithoutSessions {
		e.counters.drop(dropOtherCluster, 1)
		return
	}
	initiatorKey := string(state.PeerEphemeral())
	for _, s := range slices.Concat(p.sessions, p.unconfirmedSessions) {
		if s.initiatorKey == initiatorKey {
			if s.response != nil {
				e.sendResponse(p, s, source)
			}
			return
		}
	}
	if !p.responseLimiter.AllowN(e.now, 1) {
		e.counters.drop(dropRateLimited, 1)
		return
	}
	issuer := e.identity.FindIssuer(p.Name, state.PeerStatic(), sender.certificate)
	if issuer == nil {
		e.rejectHandshake(p, source, errInvalidCertificate)
		return
	}
	response := newResponseHeader(h, e.topology.Self.ID).append(nil)
	response, fromInitiator, toInitiator, err := state.WriteMessage(response, e.introduceSelf())
	if err != nil {
		e.rejectHandshake(p, source, err)
		return
	}
	s := newSession(h.sessionIndex, &sender, toInitiator, fromInitiator, e.now)
	s.initiatorKey, s.response = initiatorKey, response
	s.trust = sessionTrust{clusterKey, issuer, e.identity.Certificate}
	p.unconfirmedSessions = appendSession(p.unconfirmedSessions, s)
	e.sendResponse(p, s, source)
}

func (e *endpoint) receiveResponse(p *peer, h header, packet []byte, source netip.AddrPort) {
	i := p.initiation
	if i == nil || i.index != h.sessionIndex {
		e.counters.drop(dropReplayed, 1)
		return
	}
	if e.isolation == WithoutSessions {
		e.counters.drop(dropOtherCluster, 1)
		return
	}
	// The responder has compared the origins, and setTopology has discarded an initiation with an earlier one.
	payload, toResponder, fromResponder, err := i.state.ReadMessage(nil, packet[headerSize:])
	sender := decodeIntroduction(payload)
	issuer := e.identity.FindIssuer(p.Name, i.state.PeerStatic(), sender.certificate)
	if err == nil && issuer == nil {
		err = errInvalidCertificate
	}
	if err != nil {
		// ReadMessage does not restore its state after every kind of failure.
		e.replaceInitiation(p)
		e.rejectHandshake(p, source, err)
		return
	}
	if e.refuseOutdatedPeer(p, &sender, source) || e.refuseOtherHistory(p, &sender) || e.isBarredFromFileAddress(p, &sender) {
		e.replaceInitiation(p)
		return
	}
	s := newSession(i.index, &sender, toResponder, fromResponder, e.now)
	s.trust = sessionTrust{e.identity.ClusterKey, issuer, e.identity.Certificate}
	// source itself may be another interface of the peer, which no route need reach.
	e.adoptSession(p, s, p.addresses.selectAddress(getFamily(source)))
	if s.sentCount == 0 {
		e.pushData(s, wire.ClassCommit, nil)
	}
}

func (e *endpoint) rejectHandshake(p *peer, source netip.AddrPort, err error) {
	e.counters.drop(dropUnauthenticated, 1)
	e.warningLimiter.Do(func() {
		e.logger.Warn("rejected a peer handshake; check that both nodes use the same credentials and peer addresses",
			"claimed_peer", p.Name, "source", source, "error", err)
	})
}

// rejectVersion reports an initiation that the cluster key has authenticated, so an outsider cannot cause the log record.
func (e *endpoint) rejectVersion(p *peer, peerVersion uint32, source netip.AddrPort) {
	e.counters.drop(dropProtocolVersion, 1)
	if e.now.Before(p.nextVersionErrorAt) {
		return
	}
	p.nextVersionErrorAt = e.now.Add(versionErrorInterval)
	e.logger.Error("refused a peer that runs a release with another peer protocol; this upgrade needs a stop of the whole cluster: "+
		"stop every node, then start them all with the newer release",
		"peer", p.Name, "source", source, "peer_protocol_version", peerVersion, "protocol_version", e.protocolVersion)
}
