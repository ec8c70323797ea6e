package transport

import (
	"net/netip"
	"slices"

	"github.com/flynn/noise"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// ConflictHandler decides between two nodes of different clusters that list each other's addresses. node.Node implements it.
type ConflictHandler interface {
	HasCurrentState() bool
	HandleForeignPeer(name string, isPeerConfirmed bool)
}

// sendRefusal answers the initiation of another cluster's node, if that is at its address in this node's topology. The
// packet is a handshake response, so it cannot be forged or replayed. Its payload is:
//
//	| HasCurrentState: 1 | introduction |
func (e *endpoint) sendRefusal(p *peer, request header, state *noise.HandshakeState, sender *introduction, source netip.AddrPort) {
	if e.conflicts == nil || !slices.Contains(p.addresses[:], source) || !p.responseLimiter.AllowN(e.now, 1) ||
		!e.identity.VerifyCertificate(p.Name, state.PeerStatic(), sender.certificate) {
		return
	}
	h := newResponseHeader(request, e.topology.Self.ID)
	h.kind = kindRefusal
	payload := append(codec.AppendFlags(nil, e.conflicts.HasCurrentState()), e.introduceSelf()...)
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
	var isPeerConfirmed bool
	d := codec.Decoder{Input: payload}
	d.ReadFlags(&isPeerConfirmed)
	sender := decodeIntroduction(d.ReadRest())
	if err != nil || !e.topology.IsForeign(sender.Origin) || !e.identity.VerifyCertificate(p.Name, i.state.PeerStatic(), sender.certificate) {
		e.counters.drop(dropUnauthenticated, 1)
		return
	}
	if e.counters.drop(dropOtherCluster, 1); e.conflicts != nil {
		e.conflicts.HandleForeignPeer(p.Name, isPeerConfirmed)
	}
}
