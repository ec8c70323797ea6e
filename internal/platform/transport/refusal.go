package transport

import (
	"net/netip"
	"slices"

	"github.com/flynn/noise"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ConflictHandler decides between two nodes of different clusters that list each other's addresses, and
// learns that its node has been removed. node.Node implements it.
type ConflictHandler interface {
	// ClusterState returns nil until the node has one.
	ClusterState() *clusterstate.State
	HasCurrentState() bool
	HasController() bool
	HandleForeignPeer(name string, isPeerConfirmed bool)
	HandleRemovalNotice(generation uint64, history *clusterstate.State)
	NoteRemovedPeer(peer topology.NodeID) (isFenced bool)
	HandleFence(revision uint64)
	HandleRolledBackPeers()
}

// sendRefusal answers the initiation of another cluster's node, if that is at its address in this node's topology. The
// packet is a handshake response, so it cannot be forged or replayed.
func (e *endpoint) sendRefusal(p *peer, request header, state *noise.HandshakeState, sender *introduction, source netip.AddrPort) {
	if e.conflicts == nil || !slices.Contains(p.addresses[:], source) || !p.responseLimiter.AllowN(e.now, 1) ||
		!e.identity.VerifyCertificate(p.Name, state.PeerStatic(), sender.certificate) {
		return
	}
	e.writeRefusal(request, state, source, false)
}

// refuseRemovedPeer answers the initiation of a node that the topology lacks, unless a later generation may have added it.
// It reports whether the node counts as removed. Such a node may still serve a removed tile, and gets no session.
func (e *endpoint) refuseRemovedPeer(request header, state *noise.HandshakeState, sender *introduction, source netip.AddrPort) bool {
	if e.conflicts == nil || sender.Origin == 0 || sender.Origin != e.topology.Origin || sender.Generation > e.topology.Generation && !e.hasDiscardedHistory(sender) {
		return false
	}
	if topology.NewNodeID(sender.name) == request.sender && e.refusalLimiter.AllowN(e.now, 1) && e.identity.VerifyCertificate(sender.name, state.PeerStatic(), sender.certificate) {
		e.writeRefusal(request, state, source, e.conflicts.NoteRemovedPeer(request.sender))
	}
	return true
}

// hasDiscardedHistory reports that sender has run on in another history than this node's controller. An unconfirmed
// sender gets a session instead, over which it learns that its directory is refused.
func (e *endpoint) hasDiscardedHistory(sender *introduction) bool {
	return e.conflicts != nil && sender.isConfirmed && e.conflicts.HasController() && e.conflicts.ClusterState().HasOtherHistoryThan(&sender.history)
}

func (e *endpoint) writeRefusal(request header, state *noise.HandshakeState, source netip.AddrPort, isReceiverFenced bool) {
	h := newResponseHeader(request, e.topology.Self.ID)
	h.kind = kindRefusal
	if packet, _, _, err := state.WriteMessage(h.append(nil), e.introduceSelfTo(isReceiverFenced)); err == nil {
		e.outbox.pushHandshake(source, packet)
	}
}

func (e *endpoint) receiveRefusal(p *peer, h header, packet []byte, source netip.AddrPort) {
	i := p.initiation
	if i == nil || i.index != h.sessionIndex {
		e.counters.drop(dropReplayed, 1)
		return
	}
	payload, _, _, err := i.state.ReadMessage(nil, packet[headerSize:])
	e.replaceInitiation(p)
	sender := decodeIntroduction(payload)
	if err != nil || !e.identity.VerifyCertificate(p.Name, i.state.PeerStatic(), sender.certificate) {
		e.counters.drop(dropUnauthenticated, 1)
		return
	}
	if !e.topology.IsForeign(sender.Origin) {
		// The generation of an unconfirmed peer may be that of a discarded history.
		if e.counters.drop(dropNoSession, 1); e.conflicts != nil && sender.isConfirmed && e.mustObeyNotice(&sender) {
			e.conflicts.HandleRemovalNotice(sender.Generation, &sender.history)
		}
		if e.conflicts != nil && e.mustObeyFence(&sender) {
			e.conflicts.HandleFence(sender.history.Revision)
		}
		return
	}
	e.counters.drop(dropOtherCluster, 1)
	if sender.Origin == e.getReplacedOrigin() {
		e.sendNotice(source)
		return
	}
	if e.conflicts != nil {
		e.conflicts.HandleForeignPeer(p.Name, sender.isConfirmed)
	}
}

// mustObeyNotice judges the removal notice of a confirmed peer. If a restore separates the two nodes, this one yields
// while it is unconfirmed, as in any conflict of histories, or while only the peer has a controller.
func (e *endpoint) mustObeyNotice(sender *introduction) bool {
	isLater := sender.Generation > e.topology.Generation
	if !e.conflicts.ClusterState().HasOtherHistoryThan(&sender.history) {
		return isLater
	}
	return isLater && !e.conflicts.HasCurrentState() || sender.hasController && !e.conflicts.HasController()
}

// mustObeyFence reports that the operator has declared this node lost and abandoned its writes. That decides between two histories,
// also if this node still has a controller.
func (e *endpoint) mustObeyFence(sender *introduction) bool {
	return sender.isReceiverFenced && sender.isConfirmed && (sender.hasController || !e.conflicts.ClusterState().HasOtherHistoryThan(&sender.history))
}
