package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A copy that runs on another host with the original's file lists the original cluster's addresses. It gets no session
// there, but its client port could pass calls and clients on to those addresses. A node therefore collects evidence that
// it is the process which its peer_address leads to: it listens there, a packet to that address has come back to it, or a
// peer has given it a session.

// introductionLifetime is the least time between two sessions that renewIntroduction starts with one peer.
const introductionLifetime = 500 * time.Millisecond

// ownAddress holds that evidence.
type ownAddress struct {
	hasStartedEmpty bool
	// isRelocated and unmovedPeers are those of Config.
	isRelocated  bool
	unmovedPeers map[topology.NodeID]bool
	// isAtOwnAddress reports that the node's peer_address leads to it.
	isAtOwnAddress bool
	isAccepted     atomic.Bool
}

// IsAccepted reports that the node is known to be the holder of its name. Once true, it stays true. Any goroutine may call it.
func (t *Transport) IsAccepted() bool { return t.endpoint.isAccepted.Load() }

// checkOwnAddress runs whenever the node's own addresses may have been resolved.
func (e *endpoint) checkOwnAddress() {
	if len(e.topology.Nodes) == 1 {
		e.recordOwnAddress() // There is no peer to ask, and none to disturb.
	}
	for _, address := range e.self.addresses {
		if isTrustedAddress(e.self.hostPort, address) && e.isListeningAt(address) {
			e.recordOwnAddress()
		}
	}
}

// recordOwnAddress notes that the node's peer_address leads to it. After a move, that does not show that its peers agree.
func (e *endpoint) recordOwnAddress() {
	if e.hasStartedEmpty && !e.isAtOwnAddress {
		for _, p := range e.peers {
			p.initiation = nil // Its introduction lacks isReplacement.
		}
	}
	e.isAtOwnAddress = true
	if !e.isRelocated || len(e.topology.Nodes) == 1 {
		e.isAccepted.Store(true)
	}
}

// recordAcceptance notes a session with p. If only some nodes have moved, those could be a copy of part of a running
// cluster, so only one of the others counts, and only in the same history.
func (e *endpoint) recordAcceptance(p *peer) {
	e.isAtOwnAddress = true
	if len(e.unmovedPeers) == 0 || e.unmovedPeers[p.ID] && !e.hasOtherHistoryThan(p.introduction) {
		e.isAccepted.Store(true)
	}
}

// renewIntroduction runs for each datagram of p. A peer whose session has not counted may since have taken this node's history.
func (e *endpoint) renewIntroduction(p *peer) {
	if e.isRelocated && !e.isAccepted.Load() && e.unmovedPeers[p.ID] && e.now.Sub(p.sessions[len(p.sessions)-1].createdAt) >= introductionLifetime {
		e.connect(p)
	}
}

// mayInitiate is false while the node may be a copy at another address, and its peers may run the previous release. Those would
// give it the holder's name for one handshake, so it only asks them to dial its peer_address. If the node's file moves both it and p,
// it may dial the new address of p, as a relocated node does: only a process with that file listens there.
func (e *endpoint) mayInitiate(p *peer) bool {
	haveBothMoved := p.hostPort != p.PeerAddress && e.findOtherAddress(e.self) != ""
	return e.isAtOwnAddress || e.finalization.IsSet() || e.isolation == WithoutSessions || haveBothMoved
}

// probeOwnAddress sends a packet that reaches the node itself if address translation leads its peer_address back to it.
func (e *endpoint) probeOwnAddress() {
	if !e.isAtOwnAddress && !e.now.Before(e.self.nextReconnectAt) {
		e.self.nextReconnectAt = e.now.Add(maxRetransmitInterval)
		e.requestInitiation(e.self)
	}
}

// isListeningAt reports that a socket of t receives what this host sends to address.
func (t *Transport) isListeningAt(address netip.AddrPort, hasPortMapping bool) bool {
	return isLocalAddress(address.Addr()) && (hasPortMapping || slices.ContainsFunc(t.sockets, func(s *socket) bool {
		bound, err := netip.ParseAddrPort(s.address)
		return err == nil && bound.Port() == address.Port() && (s.isWildcard || bound.Addr() == address.Addr())
	}))
}

// IsLocalHost reports that the host of hostPort is this one. A failed lookup gives false.
func IsLocalHost(ctx context.Context, hostPort string) bool {
	addresses, _ := resolveAddress(ctx, hostPort)
	return slices.ContainsFunc(addresses[:], func(address netip.AddrPort) bool {
		return isTrustedAddress(hostPort, address) && isLocalAddress(address.Addr())
	})
}

// isTrustedAddress is false if a host name has resolved to loopback. /etc/hosts often does that with the machine's own name,
// and so does its copy on a cloned machine.
func isTrustedAddress(hostPort string, address netip.AddrPort) bool {
	return address.IsValid() && (!address.Addr().IsLoopback() || topology.IsLoopbackAddress(hostPort))
}

func isLocalAddress(address netip.Addr) bool {
	if address.IsLoopback() {
		return true
	}
	interfaceAddresses, _ := net.InterfaceAddrs() // After an error, only peers can show the address.
	return slices.ContainsFunc(interfaceAddresses, func(interfaceAddress net.Addr) bool {
		prefix, err := netip.ParsePrefix(interfaceAddress.String())
		return err == nil && prefix.Addr() == address.WithZone("")
	})
}
