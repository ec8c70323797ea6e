package statesync

import (
	"maps"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/identity"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// removedPeer is a node that the topology has lost within topology.RemovalGracePeriod.
type removedPeer struct {
	expiresAt time.Duration
	// isConfirming is set while a request of the node waits for the controller.
	isConfirming bool
}

// recordRemovals notes the nodes of previous that local lacks. A node that is still catching up cannot tell
// how long ago they were removed, and leaves them to the others.
func (s *Syncer) recordRemovals(local, previous *topology.Local) {
	if local.Generation == previous.Generation {
		return
	}
	maps.DeleteFunc(s.removedPeers, func(id topology.NodeID, removed *removedPeer) bool {
		return local.NodesByID[id] != nil || s.clock.Now >= removed.expiresAt
	})
	for _, node := range previous.Nodes {
		if local.NodesByID[node.ID] == nil && s.handler.HasCurrentState() {
			s.removedPeers[node.ID] = &removedPeer{expiresAt: s.clock.Now + topology.RemovalGracePeriod}
		}
	}
}

func (s *Syncer) isMember(peer *link.Peer) bool {
	return s.state == nil || s.local.NodesByID[peer.ID] != nil
}

// AdmitsMessage reports whether the node may act on message. A peer outside the topology, or whose history may
// differ, can only exchange cluster states.
func (s *Syncer) AdmitsMessage(message link.Message) bool {
	return message.Type == wire.TypeStateRequest || message.Type == wire.TypeStateDelta ||
		s.isMember(message.Peer) && (message.Type == wire.TypeStateConflict || identity.MayShareHistory(s.state, message.Revision))
}

// NotifyRemovedPeer shows the revision to a peer whose message was not admitted, which then asks for the state and exits.
func (s *Syncer) NotifyRemovedPeer(peer *link.Peer) {
	if removed := s.removedPeers[peer.ID]; removed != nil && s.clock.Now < removed.expiresAt {
		s.link.SendPong(peer)
	}
}

// answerRemovedPeer sends the state only once the controller has confirmed it, because the peer then exits, and a
// later generation may have added it again.
func (s *Syncer) answerRemovedPeer(peer *link.Peer, request wire.StateRequest) {
	removed := s.removedPeers[peer.ID]
	if removed == nil || removed.isConfirming || s.clock.Now >= removed.expiresAt {
		return
	}
	removed.isConfirming = true
	s.handler.ConfirmState(func() {
		if removed.isConfirming = false; s.removedPeers[peer.ID] == removed && s.clock.Now < removed.expiresAt {
			s.sendDelta(peer, request)
		}
	})
}
