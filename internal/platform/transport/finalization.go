package transport

import (
	"net/netip"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The transport carries version.Latch from node to node, and keeps the releases that lack its version away from a latched node.
//
//	latch          5            6                   7
//	initiation     protocol 4   protocol 5          protocol 6         an earlier release refuses and logs it
//	data packet    kindData     kindFinalizedData   kindVersion7Data   an earlier release ignores it
//
// A peer is outdated if the maxClusterVersion of its introduction is below the latch. It loses its sessions, and completes no handshake.
// This release answers initiations of each protocol, and its sessions outlast a finalization, which therefore delays no datagram.

// dataKinds is indexed by the version of the sender's latch.
var dataKinds = [version.Highest + 1]packetKind{5: kindData, 6: kindFinalizedData, 7: kindVersion7Data}

// getLatchVersion returns the version with which a packet of kind k is marked, or 0 if it is no data packet.
func (k packetKind) getLatchVersion() version.Cluster {
	return version.Cluster(max(slices.Index(dataKinds[:], k), 0))
}

func (k packetKind) isData() bool { return k.getLatchVersion() >= version.Lowest }

// getProtocol returns the protocol of the initiations of a node whose latch has latchVersion.
func (e *endpoint) getProtocol(latchVersion version.Cluster) uint32 {
	if latchVersion == version.Lowest {
		return e.protocolVersion
	}
	return protocolVersion + uint32(latchVersion-version.Lowest)
}

func (e *endpoint) getInitiationProtocol() uint32 { return e.getProtocol(e.finalization.GetVersion()) }

func (e *endpoint) supportsProtocol(protocol uint32) bool {
	return protocol == e.protocolVersion || protocolVersion < protocol && protocol <= e.getProtocol(e.maxClusterVersion)
}

// getDataKind marks no packet of a node without a cluster state, whose peers may be of any cluster.
func (e *endpoint) getDataKind() packetKind {
	if e.topology.Origin != 0 {
		return dataKinds[e.finalization.GetVersion()]
	}
	return kindData
}

// observeDataKind takes the kind of an authenticated packet. A node without a cluster state handles no log, and
// may yet join another cluster than the sender's.
func (e *endpoint) observeDataKind(kind packetKind) {
	if e.topology.Origin != 0 {
		e.finalization.Raise(kind.getLatchVersion())
	}
}

// endOutdatedSessions must precede every use of the sessions of p.
func (e *endpoint) endOutdatedSessions(p *peer) {
	latchVersion := e.finalization.GetVersion()
	isOutdated := func(s *session) bool { return s.introduction.maxClusterVersion < latchVersion }
	p.sessions = slices.DeleteFunc(p.sessions, isOutdated)
	p.unconfirmedSessions = slices.DeleteFunc(p.unconfirmedSessions, isOutdated)
}

// refuseOutdatedPeer reports whether the handshake with sender must fail.
func (e *endpoint) refuseOutdatedPeer(p *peer, sender *introduction, source netip.AddrPort) (isRefused bool) {
	if sender.maxClusterVersion >= e.finalization.GetVersion() {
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

// IsPeerOutdated reports that the latest handshake of a peer has shown a release that supports only version.Lowest.
func (t *Transport) IsPeerOutdated(id topology.NodeID) bool {
	p := t.endpoint.getPeer(id)
	return p != nil && p.introduction != nil && p.introduction.maxClusterVersion == version.Lowest
}
