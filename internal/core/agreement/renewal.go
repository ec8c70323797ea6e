package agreement

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A round on an unchanged overlap could only report its last version again. One renewal therefore replaces the rounds of
// all such overlaps between two nodes, or within one. For the overlaps x, y and z that node A watches:
//
//	A -> B   Renewal(x at version 8, y at 4)     A -> C   Renewal(z at 6)
//	B -> A   RenewalReply(x)                     y has changed at B, and takes a round
//	C -> A   RenewalReply(z)                     the heartbeats of x and z leave together
//
// Like a round, a renewal begins after the watch's previous event and needs both leases. If its reply is late, a round
// for each overlap would only lengthen the queue, so it is repeated instead (journal/decisions/watch-cost.md).

// renewalTimeout is how long a renewal may take. A watch with a shorter timeout uses rounds, as does one whose
// timeout and round trip are both longer.
const renewalTimeout = minRoundTimeout

// renewalBatch holds the renewals that began at one instant. It collects their results, so that the heartbeats share
// one response to each client.
type renewalBatch struct {
	engine  *Engine
	beganAt time.Duration
	// unsent holds the renewals until Flush, and finished those whose heartbeats wait.
	unsent, finished []*renewal
	pendingCount     int
	// reportTimer is armed while finished renewals wait for the others.
	reportTimer timer.Timer
}

// renewal is one wire.Renewal. endpoints is parallel to its entries.
type renewal struct {
	wire.Renewal
	batch     *renewalBatch
	peer      *link.Peer
	endpoints []*Endpoint
	// buffer holds the entries and endpoints until they have been reported.
	buffer *renewalBuffer
	// unchangedMask is from the reply. The renewal also waits for the leases of this node's tiles.
	unchangedMask                   uint64
	hasReply, hasLeases, isFinished bool
	sendCount                       int
	deadline                        timer.Timer
}

// Renew is Check, but uses a renewal if nothing has changed. The outcome waits at most maxDelay for those of other nodes.
func (s *Subscription) Renew(isReportDue bool, maxDelay time.Duration) {
	e, g := s.endpoint, s.endpoint.engine
	needsRound := s.timeout < renewalTimeout || s.timeout > renewalTimeout && e.getRoundTrip() > renewalTimeout
	if s.isReportDue = s.isReportDue || isReportDue; !s.isAtLatestVersion() || needsRound || e.contact == contactMismatched || !e.isReachable() {
		s.Check(false)
		return
	}
	if s.state = subscriptionAwaitsRenewal; e.isRenewing {
		return
	}
	if g.renewalBatch == nil {
		g.renewalBatch = &renewalBatch{engine: g, beganAt: g.Clock.Now}
		g.Clock.Init(&g.renewalBatch.reportTimer, g.renewalBatch.report)
	}
	b := g.renewalBatch
	b.reportTimer.SetNoLaterThan(b.beganAt + maxDelay)
	r := b.getRenewal(e.neighbour.peer)
	e.isRenewing, e.renewalBeganAt, r.endpoints = true, b.beganAt, append(r.endpoints, e)
	r.Entries = append(r.Entries, wire.RenewalEntry{Envelope: e.getEnvelope(), Version: s.lastVersion})
}

// isAtLatestVersion reports that the subscription waits for no round, and has reported the cells of the endpoint's last version.
func (s *Subscription) isAtLatestVersion() bool {
	latest := &s.endpoint.versions.latest
	hasCells := latest.digest == s.last.Digest
	if s.selection != nil {
		hasCells = latest.version == s.lastVersion
	}
	return s.state != subscriptionAwaitsRound && s.hasReported && latest.version != 0 && hasCells
}

// getRenewal returns a renewal for peer that can take another entry.
func (b *renewalBatch) getRenewal(peer *link.Peer) *renewal {
	for _, r := range slices.Backward(b.unsent) {
		if r.peer == peer && len(r.endpoints) < wire.MaxRenewalEntries {
			return r
		}
	}
	b.engine.lastRenewalID++
	r := &renewal{Renewal: wire.Renewal{SenderTime: b.beganAt, ID: b.engine.lastRenewalID}, batch: b, peer: peer}
	r.buffer = b.engine.renewalBuffers.acquire()
	r.Entries, r.endpoints = r.buffer.entries[:0], r.buffer.endpoints[:0]
	b.engine.Clock.Init(&r.deadline, r.handleTimeout)
	b.unsent = append(b.unsent, r)
	b.pendingCount++
	return r
}

func (g *Engine) sendRenewals() {
	b := g.renewalBatch
	if b == nil {
		return
	}
	g.renewalBatch = nil
	for _, r := range b.unsent {
		if !g.canSendRenewal(r.peer) {
			r.finish()
			continue
		}
		g.renewals[r.ID] = r
		r.send()
		g.renewLeases(r.endpoints, func() {
			r.hasLeases = true
			r.finishIfComplete()
		})
	}
}

func (r *renewal) send() {
	g := r.batch.engine
	// The reply may wait for a confirmation, so even the first timeout is doubled.
	r.sendCount++
	r.deadline.Set(min(g.Clock.Now+r.peer.RoundTrip.GetTimeout(r.sendCount), r.batch.beganAt+renewalTimeout))
	if !r.hasReply && g.canSendRenewal(r.peer) {
		g.message = r.Append(g.message[:0])
		g.Sender.Send(r.peer, wire.ClassAgreement, g.message)
	}
}

func (r *renewal) handleTimeout() {
	b := r.batch
	if r.peer.LastHeardAt < b.beganAt {
		// One exchange times the link, and finds out whether the node is silent.
		r.endpoints[0].probe()
	}
	if b.engine.Clock.Now-b.beganAt >= renewalTimeout || r.peer.IsSilent() {
		r.finish()
	} else {
		r.send()
	}
}

func (g *Engine) canSendRenewal(peer *link.Peer) bool {
	return peer.IsSelf() || g.Link.Budgets[wire.ClassAgreement].IsAvailable()
}

func (e *Endpoint) isLeasedAt(moment time.Duration) bool {
	return !e.tile.isRemoved && e.tile.owner.IsLeasedAt(moment)
}

// HandleRenewal tells the sender which of its overlaps are unchanged.
func (g *Engine) HandleRenewal(received link.Message) error {
	request := &g.receivedRenewal
	if err := request.Decode(received.Body); err != nil {
		return err
	}
	g.observeSenderTime(received, request.SenderTime)
	id, peer, receivedAt, buffer := request.ID, received.Peer, g.Clock.Now, g.renewalBuffers.acquire()
	unchanged := buffer.endpoints[:len(request.Entries)]
	for index, entry := range request.Entries {
		unchanged[index] = g.bySide[entry.Receiver]
	}
	loadEndpoints(unchanged)
	for index, entry := range request.Entries {
		e := unchanged[index]
		isPaired := e != nil && e.pairing == pairingComplete && e.neighbour.nonce == received.Nonce && entry.Reverse() == e.getEnvelope()
		// A pending write counts as a change. Its push would follow the heartbeat too closely to serve the watch.
		isChanging := isPaired && !peer.IsSelf() && e.tile.owner.HasPendingWrites(e.Overlap)
		if !isPaired || isChanging || !e.retainVersion(entry.Version) {
			unchanged[index] = nil
		}
	}
	g.renewLeases(unchanged, func() {
		reply := wire.RenewalReply{ID: id, IsDelayed: g.Clock.Now > receivedAt}
		for index, e := range unchanged {
			if e != nil && e.isLeasedAt(receivedAt) {
				reply.UnchangedMask |= 1 << index
			}
		}
		g.renewalBuffers.release(buffer)
		if g.canSendRenewal(peer) {
			g.message = reply.Append(g.message[:0])
			g.Sender.Send(peer, wire.ClassAgreement, g.message)
		}
	})
	return nil
}

// retainVersion reports whether version is the endpoint's latest and the tile's current state. If so, it stays readable as
// if it were agreed now.
func (e *Endpoint) retainVersion(version uint64) bool {
	view := e.TakeView()
	if version != e.versions.latest.version || view.Digest != e.versions.latest.digest || e.hasGap() {
		return false
	}
	e.receivedAt = e.engine.Clock.Now
	e.history.record(version, view, e.receivedAt)
	return true
}

// HandleRenewalReply completes a renewal, unless that has timed out.
func (g *Engine) HandleRenewalReply(received link.Message) error {
	var reply wire.RenewalReply
	if err := reply.Decode(received.Body); err != nil {
		return err
	}
	if r := g.renewals[reply.ID]; r != nil && r.peer == received.Peer && !r.hasReply {
		if !reply.IsDelayed && r.sendCount == 1 && !r.peer.IsSelf() {
			r.peer.RecordReply(r.batch.beganAt)
		}
		r.hasReply, r.unchangedMask = true, reply.UnchangedMask
		r.finishIfComplete()
	}
	return nil
}

func (r *renewal) finishIfComplete() {
	if r.hasReply && r.hasLeases && !r.isFinished {
		r.finish()
	}
}

func (r *renewal) finish() {
	b := r.batch
	r.isFinished = true
	r.deadline.Stop()
	delete(b.engine.renewals, r.ID)
	b.finished = append(b.finished, r)
	if b.pendingCount--; b.pendingCount == 0 || !b.reportTimer.IsArmed() {
		// The timer keeps the events out of the callbacks of an owner that is stopping.
		b.reportTimer.SetAfter(0)
	}
}

func (b *renewalBatch) report() {
	for _, r := range b.finished {
		loadEndpoints(r.endpoints)
		for index, e := range r.endpoints {
			e.reportRenewal(r.Entries[index].Version, b.beganAt, r.hasReply, r.unchangedMask&(1<<index) != 0)
		}
		b.engine.renewalBuffers.release(r.buffer)
		r.buffer, r.Entries, r.endpoints = nil, nil, nil
	}
	b.finished = nil
}

// reportRenewal serves the subscriptions that wait for a renewal of version, or starts a round for them.
func (e *Endpoint) reportRenewal(version uint64, beganAt time.Duration, hasReply, isUnchanged bool) {
	if e.isRenewing = false; len(e.subscriptions) == 0 {
		return
	}
	isAgreed := isUnchanged && e.isLeasedAt(beganAt) && e.retainVersion(version)
	if isAgreed {
		e.contact = contactAnswering
	}
	outcome, age := &e.engine.renewedOutcome, e.engine.Clock.Now-beganAt
	*outcome = Outcome{Version: version, View: e.TakeView(), BeganAt: beganAt, Estimate: Estimate{IsKnown: true}}
	for _, s := range e.subscriptions {
		switch {
		case s.state != subscriptionAwaitsRenewal:
		case isAgreed && s.isAtLatestVersion() && beganAt > s.reportedAt && age < s.timeout:
			s.report(outcome)
		case !hasReply && age >= s.timeout:
			s.report(e.describeUnsettled(beganAt))
		default:
			s.Check(false)
		}
		s.stopRenewing()
	}
	*outcome = Outcome{}
}
