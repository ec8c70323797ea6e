package transport

import (
	"net/netip"
	"slices"
)

// The transport carries version.Latch from node to node, and keeps the previous release away from a latched node.
//
//	                  not latched        latched
//	initiation        protocol 4         protocol 5, which the previous release refuses and logs
//	data packet       kindData           kindFinalizedData, which the previous release ignores
//	outdated peer     has sessions       loses its sessions, and completes no handshake
//
// A peer is outdated if its introduction lacks supportsFinalization. This release answers initiations of both protocols,
// and its sessions outlast the finalization, which therefore delays no datagram.

// finalizedProtocolVersion replaces protocolVersion at the finalization.
const finalizedProtocolVersion = 5

func (e *endpoint) getInitiationProtocol() uint32 {
	if e.finalization.IsSet() {
		return finalizedProtocolVersion
	}
	return e.protocolVersion
}

// getDataKind marks no packet of a node without a cluster state, whose peers may be of any cluster.
func (e *endpoint) getDataKind() packetKind {
	if e.finalization.IsSet() && e.topology.Origin != 0 {
		return kindFinalizedData
	}
	return kindData
}

// observeDataKind takes the kind of an authenticated packet. A node without a cluster state handles no log, and
// may yet join another cluster than the sender's.
func (e *endpoint) observeDataKind(kind packetKind) {
	if kind == kindFinalizedData && e.topology.Origin != 0 {
		e.finalization.Set()
	}
}

// endOutdatedSessions must precede every use of the sessions of p.
func (e *endpoint) endOutdatedSessions(p *peer) {
	if !e.finalization.IsSet() {
		return
	}
	isOutdated := func(s *session) bool { return !s.introduction.supportsFinalization }
	p.sessions = slices.DeleteFunc(p.sessions, isOutdated)
	p.unconfirmedSessions = slices.DeleteFunc(p.unconfirmedSessions, isOutdated)
}

// refuseOutdatedPeer reports whether the handshake with sender must fail.
func (e *endpoint) refuseOutdatedPeer(p *peer, sender *introduction, source netip.AddrPort) (isRefused bool) {
	if sender.supportsFinalization || !e.finalization.IsSet() {
		return false
	}
	e.counters.drop(dropProtocolVersion, 1)
	if !e.now.Before(p.nextVersionErrorAt) {
		p.nextVersionErrorAt = e.now.Add(versionErrorInterval)
		e.logger.Error("refused a peer that runs the previous release, because the upgrade is finalized; upgrade and restart that node",
			"peer", p.Name, "source", source)
	}
	return true
}
