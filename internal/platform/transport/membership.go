package transport

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// removalGracePeriod is how long a node that the topology no longer has is still a peer. It learns of its
// removal only from the others, in the answer to a report that it sends every 10 s.
const removalGracePeriod = time.Minute

// setTopology admits the nodes that local adds, follows changed addresses, and lets removed nodes expire.
// A certificate binds only a name to the authority, so an added node needs no other change.
func (e *endpoint) setTopology(local *topology.Local) {
	for _, node := range e.topology.Nodes {
		if local.NodesByID[node.ID] == nil {
			if p := e.getPeer(node.ID); p != nil {
				p.expiresAt = e.now.Add(removalGracePeriod)
			}
		}
	}
	hasNewVersion := e.topology.GetClusterVersion() != local.GetClusterVersion()
	hasNewOrigin := e.topology.Origin != local.Origin
	e.topology = local
	e.updatePeer(e.self, local.Self)
	for id, p := range e.peers {
		if hasNewVersion {
			p.initiation = nil
		}
		if hasNewOrigin {
			p.keepSessionsOf(local.Origin)
		}
		if node := local.NodesByID[id]; node != nil {
			e.updatePeer(p, node)
		} else {
			e.removeIfExpired(p)
		}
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

// removeIfExpired forgets a removed node, and its sessions, after removalGracePeriod.
func (e *endpoint) removeIfExpired(p *peer) (isRemoved bool) {
	if p.expiresAt.IsZero() || e.now.Before(p.expiresAt) {
		return false
	}
	e.counters.drop(dropNoSession, len(e.stopWaiting(p)))
	delete(e.peers, p.ID)
	return true
}
