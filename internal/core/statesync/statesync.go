// Package statesync spreads the cluster state.
//
// Every datagram carries its sender's revision, and a node that sees a higher one asks that peer for a delta.
// Heartbeats and gossip thus reach a node that was cut off or rolled back, with no help from the controller.
// For speed, a node with a new revision also sends a datagram to its neighbours in a tree over all nodes.
//
// When A gets revision 8, and B and C still have 7:
//
//	A -> B   any datagram      its header has revision 8
//	B -> A   StateRequest(7)   repeated, at another peer with revision 8 if A is silent
//	A -> B   StateDelta        B applies it, and stores revision 8 before it uses it
//	B -> C   any datagram      B's header now has revision 8, so C asks B
package statesync

import (
	"errors"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// maxTransferCount bounds the large deltas that a node sends at once. Other peers ask again, or elsewhere.
	maxTransferCount = treeArity + 1
	// From minTaskBytes of topology, a delta is encoded outside the event loop. The 19 MB of a national network would stop that for 0.1 s.
	minTaskBytes = 512 << 10
	// attemptsPerPeer lets a large delta finish before another peer is asked for it.
	attemptsPerPeer = 5
	// unansweredTimeout is how long a source that is heard may take to begin its delta. It may not hear this node.
	unansweredTimeout = 100 * time.Millisecond
	// searchCount is the number of nodes that one call of Search pings.
	searchCount = 2
	// withheldStateLifetime exceeds the interval of an empty node's searches, whose answers show a withheld state again.
	withheldStateLifetime = 5 * time.Second
)

// Handler receives the states that peers send.
type Handler interface {
	// OfferState passes a state above the last one that was offered.
	OfferState(*clusterstate.State)
	// MayFetchFirstState reports whether the node, which has no state, may ask for one, and MayTakeFirstState whether it may use the answer.
	MayFetchFirstState() bool
	MayTakeFirstState(*clusterstate.State) bool
	// HasCurrentState reports that a controller has confirmed the node's state since the process started.
	HasCurrentState() bool
	// ConfirmState calls done once the installed state is known to include every revision committed before this call.
	ConfirmState(done func())
	// HandleConflict reports a peer of another history. isPeerConfirmed is its HasCurrentState, or false if that is unknown.
	// isDiscarded reports that only the peer's history has a restore, and that it has a controller.
	HandleConflict(peer *link.Peer, isPeerConfirmed, isDiscarded bool)
	// CompareRestores is controller.CompareRestores for the installed state and other.
	CompareRestores(other *clusterstate.State) int
	// RunTask runs task outside the event loop, and then its result inside.
	RunTask(task func() (finish func()))
}

// Syncer is one node's part.
type Syncer struct {
	link     *link.Link
	clock    *timer.Clock
	handler  Handler
	notifier notifier
	// state is the installed one, and offered the newest one known. Each may be nil.
	state, offered *clusterstate.State
	// local is the topology of state.
	local        *topology.Local
	removedPeers map[topology.NodeID]*removedPeer
	conflicts    map[topology.NodeID]*conflict
	// nextVerdictAt belongs to sendVerdict.
	nextVerdictAt map[topology.NodeID]time.Duration

	// source is the peer being asked, and alternative the latest other one that showed a higher revision.
	source, alternative *link.Peer
	attemptCount        int
	requestedAt         time.Duration
	previousRequestAt   time.Duration
	searchOffset        int
	retryTimer          timer.Timer
	transfers           []transfer
	// sourceChosenAt is when HandleRevision chose a source. hasBypassedSource limits bypassSource to one further request for each
	// offer, since a source may merely be slow to send a large delta.
	sourceChosenAt    time.Duration
	hasBypassedSource bool
	// shownRevision is the highest that a peer has shown since the last offer.
	shownRevision uint64
	// Until withheldUntil, a peer has a state that the handler refuses.
	withheldUntil time.Duration
	// round identifies the requests whose replies still count.
	round uint64
	// delta is the latest small one sent, which begins at deltaFrom.
	delta     []byte
	deltaFrom uint64
	// The deltas from all revisions below largeDeltaBound are known to need a transfer.
	largeDeltaBound uint64
}

// transfer has no Transfer while a task encodes its delta.
type transfer struct {
	peer *link.Peer
	*link.Transfer
}

// New returns a syncer without a state. round must be random.
func New(l *link.Link, clock *timer.Clock, handler Handler, round uint64) *Syncer {
	s := &Syncer{link: l, clock: clock, handler: handler, round: round, notifier: notifier{link: l, clock: clock}}
	s.removedPeers, s.conflicts = map[topology.NodeID]*removedPeer{}, map[topology.NodeID]*conflict{}
	s.nextVerdictAt = map[topology.NodeID]time.Duration{}
	clock.Init(&s.retryTimer, s.request)
	clock.Init(&s.notifier.timer, s.notifier.repeat)
	return s
}

// SetState makes the node show and serve the state that it has installed as local, in place of previous.
func (s *Syncer) SetState(state *clusterstate.State, local, previous *topology.Local) {
	s.state, s.local, s.delta, s.link.Revision = state, local, nil, state.Revision
	s.largeDeltaBound = 0
	s.recordRemovals(local, previous)
	if state.Revision >= s.offered.GetRevision() {
		s.offered = state
	}
	s.notifier.begin(local, previous)
}

// Search pings the next few nodes. A node without tiles, whose file or state names only former replicas of the
// cluster state, has no other traffic that would show it a later revision.
func (s *Syncer) Search(local *topology.Local) {
	self := slices.Index(local.Nodes, local.Self)
	for range min(searchCount, len(local.Nodes)) {
		if s.searchOffset++; s.searchOffset%len(local.Nodes) != 0 {
			s.link.Send(s.link.GetPeer(local.Nodes[(self+s.searchOffset)%len(local.Nodes)].ID), wire.ClassCommit, []byte{byte(wire.TypePing)})
		}
	}
}

// ConfirmEmpty reports whether the node has no state and knows of none. If so, the deltas in flight no longer count.
func (s *Syncer) ConfirmEmpty() bool {
	if s.offered != nil || s.retryTimer.IsArmed() || s.clock.Now < s.withheldUntil {
		return false
	}
	s.round++
	return true
}

// RefetchState discards the offered state and the deltas in flight, so that the next offer from a peer answers a later request.
func (s *Syncer) RefetchState() {
	s.offered, s.round, s.withheldUntil = s.state, s.round+1, s.clock.Now+withheldStateLifetime
	if s.retryTimer.Stop(); s.source != nil {
		s.HandleRevision(s.source)
	}
}

// HandleRevision reacts to a datagram of a peer whose revision is above the installed one.
func (s *Syncer) HandleRevision(peer *link.Peer) {
	if s.repeatConflict(peer) {
		return
	}
	if s.offered == nil && !s.handler.MayFetchFirstState() {
		s.withheldUntil = s.clock.Now + withheldStateLifetime
		return
	}
	if s.shownRevision = max(s.shownRevision, peer.Revision); peer != s.source {
		s.alternative = peer
	}
	// The backoff for a source that has failed must not delay the request to a peer that runs.
	replacesSource := s.retryTimer.IsArmed() && s.attemptCount > 1 && s.source.LastHeardAt <= s.previousRequestAt
	if peer.Revision <= s.offered.GetRevision() {
		return
	}
	if !s.retryTimer.IsArmed() || replacesSource || s.bypassSource(peer) {
		s.source, s.attemptCount, s.sourceChosenAt = peer, 0, s.clock.Now
		s.request()
	}
}

// bypassSource reports whether to ask peer, which may be nil, because a repeated request has not even begun a delta. A node without a state delays no tile.
func (s *Syncer) bypassSource(peer *link.Peer) bool {
	if s.state == nil || s.hasBypassedSource || peer == nil || peer == s.source || peer.Revision <= s.offered.GetRevision() {
		return false
	}
	s.hasBypassedSource = s.attemptCount > 1 && s.clock.Now-s.sourceChosenAt >= unansweredTimeout && !s.source.IsSending(wire.TypeStateDelta)
	return s.hasBypassedSource
}

// request ends after a few attempts without an alternative. The next datagram with a higher revision starts again.
func (s *Syncer) request() {
	isSilent := s.alternative != nil && s.source.LastHeardAt <= s.requestedAt
	if s.attemptCount > 0 && (isSilent || s.attemptCount%attemptsPerPeer == 0 || s.bypassSource(s.alternative)) ||
		s.source.Revision <= s.offered.GetRevision() {
		s.source, s.alternative = s.alternative, nil
	}
	if s.source == nil || s.source.Revision <= s.offered.GetRevision() {
		return
	}
	request := wire.StateRequest{Revision: s.offered.GetRevision(), Round: s.round}
	s.link.Send(s.source, wire.ClassCommit, request.Append(nil))
	s.attemptCount, s.previousRequestAt, s.requestedAt = s.attemptCount+1, s.requestedAt, s.clock.Now
	s.retryTimer.SetAfter(s.source.RoundTrip.GetTimeout(s.attemptCount))
}

// HandleRequest answers a peer with an earlier revision.
func (s *Syncer) HandleRequest(message link.Message) error {
	var request wire.StateRequest
	if err := request.Decode(message.Body); err != nil || request.Revision >= s.state.GetRevision() {
		return err
	}
	if s.isMember(message.Peer) {
		s.sendDelta(message.Peer, request)
	} else {
		s.answerRemovedPeer(message.Peer, request)
	}
	return nil
}

// sendDelta waits for the gossip budget if the delta needs several datagrams.
func (s *Syncer) sendDelta(peer *link.Peer, request wire.StateRequest) {
	s.transfers = slices.DeleteFunc(s.transfers, func(t transfer) bool { return t.Transfer != nil && !t.IsActive() })
	if slices.ContainsFunc(s.transfers, func(t transfer) bool { return t.peer == peer }) {
		return
	}
	// At a creation, hundreds of nodes repeat their requests for a state of many megabytes. Encoding it for each refusal
	// would leave no time for the transfers.
	if len(s.transfers) >= maxTransferCount && request.Revision < s.largeDeltaBound {
		return
	}
	if s.state.CountDocumentBytes(request.Revision) >= minTaskBytes {
		s.sendLargeDelta(peer, request)
		return
	}
	if s.delta == nil || s.deltaFrom != request.Revision {
		s.delta, s.deltaFrom = s.state.AppendDelta(nil, request.Revision), request.Revision
	}
	reply := append(beginReply(request), s.delta...)
	if len(reply) <= wire.MaxMessageSize {
		s.link.Send(peer, wire.ClassCommit, reply)
		return
	}
	if len(s.transfers) < maxTransferCount {
		s.transfers = append(s.transfers, transfer{peer, s.link.SendCatchUp(peer, reply, false)})
	}
	s.delta, s.largeDeltaBound = nil, max(s.largeDeltaBound, request.Revision+1)
}

func beginReply(request wire.StateRequest) []byte {
	return codec.AppendVarints([]byte{byte(wire.TypeStateDelta)}, request.Round)
}

// sendLargeDelta does not compress the delta, most of which is compressed already.
func (s *Syncer) sendLargeDelta(peer *link.Peer, request wire.StateRequest) {
	if len(s.transfers) >= maxTransferCount {
		return
	}
	s.transfers = append(s.transfers, transfer{peer: peer})
	state := s.state
	s.handler.RunTask(func() func() {
		reply := state.AppendDelta(beginReply(request), request.Revision)
		return func() {
			index := slices.IndexFunc(s.transfers, func(t transfer) bool { return t.peer == peer })
			if s.isMember(peer) {
				s.transfers[index].Transfer = s.link.SendOwnedCatchUp(peer, reply, false)
			} else {
				s.transfers = slices.Delete(s.transfers, index, index+1)
			}
		}
	})
}

// HandleDelta offers the state that a delta leads to.
func (s *Syncer) HandleDelta(message link.Message) error {
	d := codec.Decoder{Input: message.Body}
	if round := d.ReadVarint(); d.Err != nil || round != s.round {
		return d.Err
	}
	next, err := s.offered.ApplyDelta(d.Input)
	if errors.Is(err, clusterstate.ErrGap) {
		return nil
	}
	if s.state != nil && !next.MayReplace(s.offered, s.local.Self.ID) {
		s.refuseState(message.Peer, next)
		return err
	}
	if s.offered == nil && next != nil && !s.handler.MayTakeFirstState(next) {
		s.withheldUntil = s.clock.Now + withheldStateLifetime
		s.retryTimer.Stop()
		return err
	}
	s.Offer(next)
	return err
}

// Offer passes on a committed state, unless one as new has been offered.
func (s *Syncer) Offer(state *clusterstate.State) {
	if state.GetRevision() > s.offered.GetRevision() {
		s.offered, s.hasBypassedSource = state, false
		s.retryTimer.Stop()
		s.handler.OfferState(state)
		// A peer may have shown a later revision since it was asked.
		for _, peer := range []*link.Peer{s.source, s.alternative} {
			if peer != nil && peer.Revision > state.Revision {
				s.HandleRevision(peer)
			} else if peer != nil && s.shownRevision > state.Revision {
				// That datagram has overtaken the delta, whose header has lowered peer.Revision again.
				s.link.Send(peer, wire.ClassCommit, []byte{byte(wire.TypePing)})
			}
		}
		s.shownRevision = 0
	}
}
