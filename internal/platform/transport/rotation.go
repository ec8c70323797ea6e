package transport

// A change of the node's credentials never interrupts a link of a rotation in progress. A session stays in use for as long as the
// node accepts the cluster key and the authority with which it was made. A node whose own key or certificate has changed
// makes new sessions, so that none is left to end when the old secrets are dropped, except those of a node that never got the new ones.

import (
	"bytes"
	"crypto/ecdsa"
	"maps"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

// sessionTrust holds the secrets on which a session relies.
type sessionTrust struct {
	clusterKey [32]byte
	// issuer has signed the peer's certificate, and ownCertificate is the one that the peer has seen.
	issuer         *ecdsa.PublicKey
	ownCertificate []byte
}

// SetIdentity replaces the node's credentials, and returns the peers to pass to RenewSessions.
func (t *Transport) SetIdentity(now time.Time, identity *credentials.PeerIdentity) []topology.NodeID {
	t.endpoint.now = now
	return t.endpoint.setIdentity(identity)
}

// RenewSessions starts a handshake with each of peers whose session is still from earlier credentials. The next Send transmits it.
func (t *Transport) RenewSessions(now time.Time, peers []topology.NodeID) {
	t.endpoint.now = now
	t.endpoint.renewSessions(peers)
}

func (e *endpoint) setIdentity(identity *credentials.PeerIdentity) []topology.NodeID {
	e.identity = identity
	clusterKeys := identity.ListClusterKeys()
	isUntrusted := func(s *session) bool {
		return !slices.Contains(clusterKeys, s.trust.clusterKey) || !identity.Trusts(s.trust.issuer)
	}
	for _, p := range e.peers {
		p.sessions, p.unconfirmedSessions = slices.DeleteFunc(p.sessions, isUntrusted), slices.DeleteFunc(p.unconfirmedSessions, isUntrusted)
		p.initiation = nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.peers)), func(id topology.NodeID) bool { return !e.needsRenewal(e.peers[id]) })
}

func (e *endpoint) needsRenewal(p *peer) bool {
	if p == nil || p.getSendingSession() == nil {
		return false
	}
	trust := &p.getSendingSession().trust
	return trust.clusterKey != e.identity.ClusterKey || !bytes.Equal(trust.ownCertificate, e.identity.Certificate)
}

func (e *endpoint) renewSessions(peers []topology.NodeID) {
	for _, id := range peers {
		if p := e.peers[id]; e.needsRenewal(p) {
			e.connect(p)
		}
	}
}

// readInitiation tries each accepted cluster key. After an error, state is that of the last.
func (e *endpoint) readInitiation(h header, packet []byte) (state *noise.HandshakeState, clusterKey [32]byte, payload []byte, err error) {
	for _, clusterKey = range e.identity.ListClusterKeys() {
		state = e.newHandshakeState(h, e.topology.Self.ID, clusterKey)
		payload, _, _, err = state.ReadMessage(nil, packet[headerSize:])
		if err == nil {
			break
		}
	}
	return state, clusterKey, payload, err
}
