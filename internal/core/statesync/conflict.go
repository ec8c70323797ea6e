package statesync

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// conflictInterval is the least time between two wire.StateConflict messages that one peer's datagrams cause.
const conflictInterval = 250 * time.Millisecond

// verdictInterval is the least time between two reports to the controller that one discarded peer causes.
const verdictInterval = time.Second

// conflict records that a peer's state, at revision, is of another history than the node's; see clusterstate.Gap.
type conflict struct {
	revision uint64
	// order is the result of Handler.CompareRestores.
	order         int
	nextMessageAt time.Duration
}

// refuseState ends the requests for a state that must not replace the node's.
func (s *Syncer) refuseState(peer *link.Peer, state *clusterstate.State) {
	s.conflicts[peer.ID] = &conflict{revision: state.Revision, order: s.handler.CompareRestores(state)}
	s.source, s.alternative = nil, nil
	s.retryTimer.Stop()
	s.handler.HandleConflict(peer, false, false)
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
		s.sendConflict(peer, wire.StateConflict{ReceiverRevision: known.revision, IsSenderDiscarded: known.order < 0, IsReceiverDiscarded: known.order > 0})
	}
	return true
}

func (s *Syncer) sendConflict(peer *link.Peer, refusal wire.StateConflict) {
	if refusal.HasCurrentState = s.handler.HasCurrentState(); !s.state.ClusterVersion.Supports(version.RestoreOrder) {
		refusal.IsSenderDiscarded, refusal.IsReceiverDiscarded = false, false
	}
	if refusal.IsReceiverDiscarded {
		s.sendVerdict(peer, refusal.ReceiverRevision)
		refusal.IsReceiverDiscarded = false
	}
	s.link.Send(peer, wire.ClassCommit, refusal.Append(nil))
}

// sendVerdict tells peer that it is discarded, once a controller has answered this node again. A node that has run on from an earlier
// restore, through one that nothing has recorded, thus stops no other.
func (s *Syncer) sendVerdict(peer *link.Peer, peerRevision uint64) {
	if s.clock.Now < s.nextVerdictAt[peer.ID] {
		return
	}
	s.nextVerdictAt[peer.ID] = math.MaxInt64
	s.handler.ConfirmState(func() {
		s.nextVerdictAt[peer.ID] = s.clock.Now + verdictInterval
		verdict := wire.StateConflict{ReceiverRevision: peerRevision, HasCurrentState: true, IsReceiverDiscarded: true}
		s.link.Send(peer, wire.ClassCommit, verdict.Append(nil))
	})
}

// HandleConflict learns that a peer has refused the node's state. Only the node with the lower revision can find that out.
func (s *Syncer) HandleConflict(message link.Message) error {
	var refusal wire.StateConflict
	if err := refusal.Decode(message.Body); err != nil || refusal.ReceiverRevision != s.state.GetRevision() {
		return err
	}
	s.handler.HandleConflict(message.Peer, refusal.HasCurrentState, refusal.IsReceiverDiscarded)
	// The sender gives way only to a node that it knows to be confirmed.
	if s.handler.HasCurrentState() && (!refusal.HasCurrentState || refusal.IsSenderDiscarded) {
		s.sendConflict(message.Peer, wire.StateConflict{ReceiverRevision: message.Revision, IsReceiverDiscarded: refusal.IsSenderDiscarded})
	}
	return nil
}
