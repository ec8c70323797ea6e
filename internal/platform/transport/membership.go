package transport

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// setTopology admits the nodes that local adds, follows changed addresses, and lets removed nodes expire.
// A certificate binds only a name to the authority, so an added node needs no other change.
func (e *endpoint) setTopology(local *topology.Local) {
	for _, node := range e.topology.Nodes {
		if local.NodesByID[node.ID] == nil {
			if p := e.getPeer(node.ID); p != nil {
				p.expiresAt = e.now.Add(topology.RemovalGracePeriod)
			}
		}
	}
	hasNewGeneration := e.topology.GetOriginGeneration() != local.GetOriginGeneration()
	hasNewOrigin := e.topology.Origin != local.Origin
	e.topology = local
	e.updatePeer(e.self, local.Self)
	for id, p := range e.peers {
		if hasNewGeneration {
			p.initiation = nil
		}
		if hasNewOrigin {
			p.keepSessionsOf(local.Origin)
		}
		if node := local.NodesByID[id]; node != nil {
			e.updatePeer(p, node)
			if hasNewGeneration {
				p.settleClaims()
			}
			continue
		}
		if hasNewOrigin {
			// Only the node's file had admitted the peer.
			p.expiresAt = e.now
		}
		e.removeIfExpired(p)
	}
}

// updatePeer keeps the sessions of a peer whose address changes until a handshake succeeds at the new one.
func (e *endpoint) updatePeer(p *peer, node *topology.Peer) {
	hasMoved := p.PeerAddress != node.PeerAddress
	if p.Peer, p.expiresAt = node, (time.Time{}); !hasMoved {
		return
	}
	e.setAddress(p, node.PeerAddress)
	e.connectIfMoved(p)
}

// removeIfExpired forgets a removed node, and its sessions, after topology.RemovalGracePeriod. A node of a discarded
// history gets no grace period: it refuses the state that lacks it, and stops only at the notice of refuseRemovedPeer.
// A fenced one keeps it, since the controller stops that over its session.
func (e *endpoint) removeIfExpired(p *peer) (isRemoved bool) {
	if p.expiresAt.IsZero() || e.now.Before(p.expiresAt) && (p.introduction == nil || !e.hasDiscardedHistory(p.introduction) ||
		e.conflicts.ClusterState().Losses.IsFenced(p.ID)) {
		return false
	}
	e.counters.drop(dropNoSession, len(e.stopWaiting(p)))
	delete(e.peers, p.ID)
	return true
}
