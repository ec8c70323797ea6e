package statesync

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// conflictInterval is the least time between two wire.StateConflict messages that one peer's datagrams cause.
const conflictInterval = 250 * time.Millisecond

// conflict records that a peer's state, at revision, is of another history than the node's; see clusterstate.Gap.
type conflict struct {
	revision      uint64
	nextMessageAt time.Duration
}

// refuseState ends the requests for a state that must not replace the node's.
func (s *Syncer) refuseState(peer *link.Peer, state *clusterstate.State) {
	s.conflicts[peer.ID] = &conflict{revision: state.Revision}
	s.source, s.alternative = nil, nil
	s.retryTimer.Stop()
	s.handler.HandleConflict(peer, false)
	s.repeatConflict(peer)
}

// repeatConflict reports whether the peer shows a revision that was refused, and if so tells it.
func (s *Syncer) repeatConflict(peer *link.Peer) bool {
	known := s.conflicts[peer.ID]
	if known == nil || known.revision != peer.Revision {
		return false
	}
	if s.clock.Now >= known.nextMessageAt {
		known.nextMessageAt = s.clock.Now + conflictInterval
		s.sendConflict(peer, known.revision)
	}
	return true
}

func (s *Syncer) sendConflict(peer *link.Peer, peerRevision uint64) {
	s.link.Send(peer, wire.ClassCommit, (&wire.StateConflict{ReceiverRevision: peerRevision, HasCurrentState: s.handler.HasCurrentState()}).Append(nil))
}

// HandleConflict learns that a peer has refused the node's state. Only the node with the lower revision can find that out.
func (s *Syncer) HandleConflict(message link.Message) error {
	var refusal wire.StateConflict
	if err := refusal.Decode(message.Body); err != nil || refusal.ReceiverRevision != s.state.GetRevision() {
		return err
	}
	if s.handler.HandleConflict(message.Peer, refusal.HasCurrentState); s.handler.HasCurrentState() && !refusal.HasCurrentState {
		s.sendConflict(message.Peer, message.Revision)
	}
	return nil
}
