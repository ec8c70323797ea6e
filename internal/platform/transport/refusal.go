package transport

import (
	"net/netip"
	"slices"

	"github.com/flynn/noise"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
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
}

// sendRefusal answers the initiation of another cluster's node, if that is at its address in this node's topology. The
// packet is a handshake response, so it cannot be forged or replayed. Its payload is:
//
//	| HasCurrentState, has history, HasController: 1 | Revision: v and clusterstate.AppendGaps, if flagged | introduction |
func (e *endpoint) sendRefusal(p *peer, request header, state *noise.HandshakeState, sender *introduction, source netip.AddrPort) {
	if e.conflicts == nil || !slices.Contains(p.addresses[:], source) || !p.responseLimiter.AllowN(e.now, 1) ||
		!e.identity.VerifyCertificate(p.Name, state.PeerStatic(), sender.certificate) {
		return
	}
	e.writeRefusal(request, state, source, nil)
}

// refuseRemovedPeer answers the initiation of a node that the topology lacks and that has no later generation. It may
// still serve a removed tile, and gets no session.
func (e *endpoint) refuseRemovedPeer(request header, state *noise.HandshakeState, sender *introduction, source netip.AddrPort) {
	isRemoved := sender.Origin != 0 && sender.Origin == e.topology.Origin && sender.Generation <= e.topology.Generation
	if e.conflicts != nil && isRemoved && topology.NewNodeID(sender.name) == request.sender && e.refusalLimiter.AllowN(e.now, 1) &&
		e.identity.VerifyCertificate(sender.name, state.PeerStatic(), sender.certificate) {
		e.writeRefusal(request, state, source, e.conflicts.ClusterState())
	}
}

// writeRefusal includes the revision and the gaps of history, unless that is nil.
func (e *endpoint) writeRefusal(request header, state *noise.HandshakeState, source netip.AddrPort, history *clusterstate.State) {
	h := newResponseHeader(request, e.topology.Self.ID)
	h.kind = kindRefusal
	payload := codec.AppendFlags(nil, e.conflicts.HasCurrentState(), history != nil, e.conflicts.HasController())
	if history != nil {
		payload = clusterstate.AppendGaps(codec.AppendVarints(payload, history.Revision), history.Gaps)
	}
	payload = append(payload, e.introduceSelf()...)
	if packet, _, _, err := state.WriteMessage(h.append(nil), payload); err == nil {
		e.outbox.pushHandshake(source, packet)
	}
}

func (e *endpoint) receiveRefusal(p *peer, h header, packet []byte) {
	i := p.initiation
	if i == nil || i.index != h.sessionIndex {
		e.counters.drop(dropReplayed, 1)
		return
	}
	payload, _, _, err := i.state.ReadMessage(nil, packet[headerSize:])
	e.replaceInitiation(p)
	var isPeerConfirmed, hasHistory, peerHasController bool
	var history clusterstate.State
	d := codec.Decoder{Input: payload}
	if d.ReadFlags(&isPeerConfirmed, &hasHistory, &peerHasController); hasHistory {
		history.Revision, history.Gaps = d.ReadVarint(), clusterstate.ReadGaps(&d)
	}
	sender := decodeIntroduction(d.ReadRest())
	if err != nil || !e.identity.VerifyCertificate(p.Name, i.state.PeerStatic(), sender.certificate) {
		e.counters.drop(dropUnauthenticated, 1)
		return
	}
	if !e.topology.IsForeign(sender.Origin) {
		// The generation of an unconfirmed peer may be that of a discarded history.
		if e.counters.drop(dropNoSession, 1); e.conflicts != nil && isPeerConfirmed && e.mustObeyNotice(sender.Generation, &history, peerHasController) {
			e.conflicts.HandleRemovalNotice(sender.Generation, &history)
		}
		return
	}
	if e.counters.drop(dropOtherCluster, 1); e.conflicts != nil {
		e.conflicts.HandleForeignPeer(p.Name, isPeerConfirmed)
	}
}

// mustObeyNotice judges the removal notice of a confirmed peer. If a restore separates the two nodes, this one yields
// while it is unconfirmed, as in any conflict of histories, or while only the peer has a controller.
func (e *endpoint) mustObeyNotice(generation uint64, history *clusterstate.State, peerHasController bool) bool {
	isLater := generation > e.topology.Generation
	if !e.conflicts.ClusterState().HasOtherHistoryThan(history) {
		return isLater
	}
	return isLater && !e.conflicts.HasCurrentState() || peerHasController && !e.conflicts.HasController()
}
