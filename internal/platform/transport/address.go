package transport

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// lookupInterval is the least time between two lookups of one peer's host name.
	lookupInterval = time.Second
	// lookupTimeout lets the resolver try a second name server after the first has timed out.
	lookupTimeout = 15 * time.Second
)

// peerAddress is the address that the topology gives for a peer.
type peerAddress struct {
	// address is invalid until the first lookup of a host name succeeds.
	address      netip.AddrPort
	isHostName   bool
	isLookingUp  bool
	nextLookupAt time.Time
}

type lookupResult struct {
	peer    topology.NodeID
	address netip.AddrPort
	err     error
}

func parsePeerAddress(hostPort string) peerAddress {
	address, err := netip.ParseAddrPort(hostPort)
	return peerAddress{address: unmapAddress(address), isHostName: err != nil}
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// checkSilence runs before each send. A peer that stays silent may have moved to another host.
func (e *endpoint) checkSilence(p *peer) {
	if !p.silenceDeadline.IsZero() {
		if e.now.Before(p.silenceDeadline) {
			return
		}
		e.lookUpAddress(p)
		e.connectIfMoved(p)
	}
	p.silenceDeadline = e.now.Add(silenceTimeout)
}

// connectIfMoved starts a handshake at the peer's address if its session uses another one. The session
// stays in use until the handshake succeeds.
func (e *endpoint) connectIfMoved(p *peer) {
	if s := p.getSendingSession(); s != nil && p.address.IsValid() && s.address != p.address {
		e.connect(p)
	}
}

func (e *endpoint) lookUpAddress(p *peer) {
	if p.isHostName && !p.isLookingUp && !e.now.Before(p.nextLookupAt) {
		p.isLookingUp = true
		e.startLookup(p.Peer)
	}
}

// completeLookup keeps the previous address if the lookup failed, so that a DNS outage cuts no link.
func (e *endpoint) completeLookup(result lookupResult) {
	p := e.peers[result.peer]
	p.isLookingUp, p.nextLookupAt = false, e.now.Add(lookupInterval)
	if result.err != nil {
		e.warningLimiter.Do(func() {
			e.logger.Warn("cannot resolve a peer address", "peer", p.Name, "peer_address", p.PeerAddress, "error", result.err)
		})
		return
	}
	p.address = result.address
	e.connectIfMoved(p)
}

// resolveAddress resolves host:port. It prefers IPv4, as net.Listen does for the same name.
func resolveAddress(ctx context.Context, hostPort string) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	chosen := addresses[0]
	for _, address := range addresses {
		if address.Unmap().Is4() {
			chosen = address.Unmap()
			break
		}
	}
	return netip.AddrPortFrom(chosen, uint16(port)), nil
}
