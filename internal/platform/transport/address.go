package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// lookupInterval is the least time between two lookups of one peer's host name.
	lookupInterval = time.Second
	// addressTimeout exceeds any round trip, and leaves the second address half of the queueTimeout.
	addressTimeout = 500 * time.Millisecond
	// lookupTimeout lets the resolver try a second name server after the first has timed out.
	lookupTimeout = 15 * time.Second
)

// The indexes of an addressPair.
const (
	familyIPv4 = iota
	familyIPv6
)

// addressPair holds at most one address of each family. A zone is always a decimal interface index.
type addressPair [2]netip.AddrPort

func getFamily(address netip.AddrPort) int {
	if address.Addr().Is4() {
		return familyIPv4
	}
	return familyIPv6
}

// add keeps the first address of each family.
func (a *addressPair) add(address netip.AddrPort) {
	address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
	if entry := &a[getFamily(address)]; !entry.IsValid() {
		*entry = address
	}
}

func (a *addressPair) isEmpty() bool { return *a == addressPair{} }

// selectAddress returns the address of the preferred family, or else the other one.
func (a *addressPair) selectAddress(preferredFamily int) netip.AddrPort {
	return cmp.Or(a[preferredFamily], a[1-preferredFamily])
}

// peerAddress is the resolved form of a node's peer_address.
type peerAddress struct {
	// hostPort is that of the cluster state or of the file. It is empty for a node that must not be dialed.
	hostPort string
	// addresses is empty until the first lookup succeeds, if needsLookup is set.
	addresses addressPair
	// needsLookup is set for a host name, and for an IPv6 zone, whose interface index can change.
	needsLookup bool
	isLookingUp bool
	// isLookupObsolete is set if the lookup in progress is for an earlier peer_address.
	isLookupObsolete bool
	hasLookupFailed  bool
	nextLookupAt     time.Time
	// unansweredSince is zero unless a handshake waits for this address.
	unansweredSince time.Time
	// positionAtSilence is where the peer's packets stood at the last silenceDeadline.
	positionAtSilence receivePosition
}

// receivePosition changes with each packet that arrives in order on the sending session.
type receivePosition struct {
	session *session
	counter uint32
}

// recordSilence reports whether nothing has arrived from the peer since the previous call. One silence says little,
// because the last packet of an exchange is never answered.
func (p *peer) recordSilence() (isRepeated bool) {
	s := p.getSendingSession()
	if s == nil {
		return false
	}
	previous := p.positionAtSilence
	p.positionAtSilence = receivePosition{s, s.window.highest}
	return previous == p.positionAtSilence
}

type lookupResult struct {
	peer      topology.NodeID
	addresses addressPair
	err       error
}

func parsePeerAddress(hostPort string) (parsed peerAddress) {
	parsed.hostPort = hostPort
	if hostPort == "" {
		return parsed
	}
	address, err := netip.ParseAddrPort(hostPort)
	if parsed.needsLookup = err != nil || address.Addr().Zone() != ""; !parsed.needsLookup {
		parsed.addresses.add(address)
	}
	return parsed
}

// setAddress directs the next handshake to hostPort.
func (e *endpoint) setAddress(p *peer, hostPort string) {
	isLookingUp := p.isLookingUp
	p.peerAddress, p.initiation = parsePeerAddress(hostPort), nil
	p.isLookingUp, p.isLookupObsolete = isLookingUp, isLookingUp
	e.lookUpAddress(p)
}

// findOtherAddress returns "" unless the cluster state and the file disagree on the peer's address.
func (e *endpoint) findOtherAddress(p *peer) string {
	if p.hostPort != p.PeerAddress {
		return p.PeerAddress
	}
	if listed := e.fileNodes.Select(e.topology)[p.ID]; listed != nil && listed.PeerAddress != p.hostPort {
		return listed.PeerAddress
	}
	return ""
}

// alternateAddress runs while a handshake is unanswered, and gives each address addressTimeout in turn.
func (e *endpoint) alternateAddress(p *peer) {
	if other := e.findOtherAddress(p); other != "" && !p.unansweredSince.IsZero() && e.now.Sub(p.unansweredSince) >= addressTimeout && !p.isLookingUp {
		e.setAddress(p, other)
	}
	if p.unansweredSince.IsZero() || p.isLookingUp && p.nextLookupAt.IsZero() {
		p.unansweredSince = e.now
	}
}

// checkSilence runs before each send. If the session's address stays silent, the peer's address may
// have changed, or a firewall may reject this node's source address because its own has. A peer that has restarted may also
// lack this node's present address, and so cannot start the handshake itself.
func (e *endpoint) checkSilence(p *peer) {
	if !p.silenceDeadline.IsZero() {
		if e.now.Before(p.silenceDeadline) {
			return
		}
		e.lookUpAddress(p)
		e.lookUpAddress(e.self)
		if e.connectIfMoved(p); p.recordSilence() || e.findOtherAddress(p) != "" {
			e.connect(p)
		}
	}
	p.silenceDeadline = e.now.Add(silenceTimeout)
}

// connectIfMoved starts a handshake at the peer's addresses if its session uses another one. The session
// stays in use until the handshake succeeds.
func (e *endpoint) connectIfMoved(p *peer) {
	if s := p.getSendingSession(); s != nil && !p.addresses.isEmpty() && s.address != p.addresses[getFamily(s.address)] {
		e.connect(p)
	}
}

func (e *endpoint) lookUpAddress(p *peer) {
	if p.needsLookup && !p.isLookingUp && !e.now.Before(p.nextLookupAt) {
		p.isLookingUp = true
		e.startLookup(p.ID, p.hostPort)
	}
}

// completeLookup keeps the previous addresses if the lookup failed, so that a DNS outage cuts no link.
func (e *endpoint) completeLookup(result lookupResult) {
	p := e.peers[result.peer]
	if result.peer == e.self.ID {
		p = e.self
	}
	if p == nil {
		return
	}
	if p.isLookupObsolete {
		p.isLookingUp, p.isLookupObsolete = false, false
		e.lookUpAddress(p)
		return
	}
	p.isLookingUp, p.hasLookupFailed, p.nextLookupAt = false, result.err != nil, e.now.Add(lookupInterval)
	if result.err != nil {
		if p != e.self { // behind address translation, a node need not resolve its own name
			e.warningLimiter.Do(func() {
				e.logger.Warn("cannot resolve a peer address", "peer", p.Name, "peer_address", p.hostPort, "error", result.err)
			})
		}
		return
	}
	if p.addresses != result.addresses {
		p.addresses = result.addresses
		if p.initiation != nil {
			p.initiation.nextTransmitAt = e.now // The backoff was that of the former addresses.
		}
		e.sendHeldResponses(p)
	}
	if p == e.self {
		e.checkOwnAddress()
	}
	e.connectIfMoved(p)
}

// resolveAddress resolves host:port.
func resolveAddress(ctx context.Context, hostPort string) (addresses addressPair, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return addresses, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return addresses, err
	}
	records, err := net.DefaultResolver.LookupIPAddr(ctx, host) // LookupNetIP drops the zone
	for _, record := range records {
		ip, _ := netip.AddrFromSlice(record.IP)
		// The kernel ignores the zone of any other address, and reports none for its packets.
		if record.Zone != "" && ip.IsLinkLocalUnicast() {
			var zone string
			if zone, err = resolveZone(record.Zone); err != nil {
				continue
			}
			ip = ip.WithZone(zone)
		}
		addresses.add(netip.AddrPortFrom(ip, uint16(port)))
	}
	if addresses.isEmpty() {
		return addresses, err
	}
	return addresses, nil
}

// resolveZone returns the decimal index of the interface that zone names.
func resolveZone(zone string) (string, error) {
	if index, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return strconv.FormatUint(index, 10), nil
	}
	link, err := net.InterfaceByName(zone)
	if err != nil {
		return "", fmt.Errorf("zone %q: %w", zone, err)
	}
	return strconv.Itoa(link.Index), nil
}
