package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A handover is a planned failover. The owner stops admitting records, waits until all have committed and
// its successor has them, and resigns. Its queries then name the successor and give up its lease, so the
// election needs neither a failure timeout nor a wait.
//
// From A to B, with the third replica C:
//
//	A -> B      Append(Preloads)     B loads the log while A still serves
//	A -> B      Append               A admits nothing more, and sends its last records
//	B -> A      AppendAck            B has the whole log, so A resigns
//	A -> B, C   Query(Resignation)   B and C stop following A
//	B -> A, C   Query                the election goes on as the package comment shows

const (
	// returnDelay is how long the preferred node must answer before it gets its tiles back. Each failure soon
	// after the previous one doubles it, at most maxReturnBackoff times.
	returnDelay      = 2 * time.Second
	maxReturnBackoff = 5
	// stableDurationFactor is the time without a failure, in return delays, that resets the backoff.
	stableDurationFactor = 4
	// handoverTimeout bounds the wait for the successor, during which the tile admits nothing.
	handoverTimeout = 100 * time.Millisecond
)

func (c *contact) getReturnDelay() time.Duration { return returnDelay << c.returnBackoff }

func (b *backup) canSucceed() bool {
	return b.isVerifiedVoter() && (b.isCurrent() || b.canReplaceUnhealthyOwner()) && b.canOwn && b.isPlaced && !b.isLeaving() && !b.host.Topology.IsDrained(b.node) &&
		b.hasPathForSuccession()
}

// chooseSuccessor prefers a healthy node with free memory, then one without a fault, then the preferred one, and otherwise
// spreads the node's tiles over its backups.
func (o *Owner) chooseSuccessor() (successor *backup) {
	getScore := func(b *backup) uint64 {
		return o.log.scoreCandidate(b.node.ID, b.node == o.log.route.Node, !b.isUnhealthy() && !b.lacksMemoryToOwn(), !b.grant.HasFault)
	}
	for _, b := range o.backups {
		if b.canSucceed() && (successor == nil || getScore(b) > getScore(successor)) {
			successor = b
		}
	}
	return successor
}

func (o *Owner) beginHandoverIfDue() bool {
	h, now, successor := o.host, o.host.Clock.Now, o.chooseSuccessor()
	if o.phase == ownerServing && o.needsReload {
		o.log.handoverBeganAt = now
		o.beginHandover(nil)
		return true
	}
	o.refreshCandidates()
	if o.phase != ownerServing || successor == nil || successor.lacksMemoryToOwn() && !h.isLeaving {
		return false
	}
	permanent := o.findPermanentSuccessor()
	if permanent != nil && successor.node != o.log.route.Node {
		successor = permanent
	}
	isReturn := successor.node == o.log.route.Node && !successor.isUnhealthy() && now >= o.getReturnTime(successor)
	if isReturn && now-successor.peer.LastHeardAt > successor.getProbeInterval() {
		// A return is optional, so the tile does not stop for a node that may have just failed.
		isReturn = false
		successor.beginProbing()
		o.reviewTimer.SetNoLaterThan(now + successor.getProbeInterval()/2)
	}
	isReturn = isReturn && successor.isReliable() || successor == permanent
	isEvacuation := o.shouldEvacuate() && successor.isReliable() && !successor.isUnhealthy()
	if !isReturn && !isEvacuation && !h.isLeaving && !h.Topology.IsDrained(h.Topology.Self) || o.epoch != epochCommitted {
		return false
	}
	if !o.requestReturn(successor) || !o.prepareSuccessor(successor) || !h.acquireHandoverSlot(successor) {
		return false
	}
	successor.markDue()
	o.beginHandover(successor)
	h.updateNextReturn()
	return true
}

// getReturnTime returns when the preferred node may get the tile. A node that the controller has chosen since the
// owner epoch began has not just lost the tile, so it waits only if it has failed. One in a remote site first catches up on
// all logs, unless this node is busy. The traffic of the handovers would otherwise add to that, and neighbours would be apart until the longest log is current.
func (o *Owner) getReturnTime(b *backup) time.Duration {
	switch {
	case o.log.route.SkipsReturnDelay:
	case b.node.ID == o.firstPreferred:
		return max(max(b.changedAt, o.servingSince)+b.getReturnDelay(), b.pacedUntil, o.getShedReturnTime(b))
	case b.hasFailed:
		return b.changedAt + b.getReturnDelay()
	}
	return 0
}

// refreshCandidates asks the backups again that were still waiting for the tile's definition.
func (o *Owner) refreshCandidates() {
	for _, b := range o.backups {
		if !b.canOwn && b.isCurrent() && !b.isLeaving() && o.host.Clock.Now-b.sentAt >= reviewInterval {
			b.markDue()
		}
	}
}

// beginHandover hands the tile to this node again if successor is nil.
func (o *Owner) beginHandover(successor *backup) {
	o.machine.PrepareHandover()
	o.phase, o.successor = ownerHandingOver, successor
	o.continueHandover()
}

// Reload gives the tile a new owner epoch at this node, because its definition has changed.
func (o *Owner) Reload() {
	o.needsReload = true
	o.reviewSoon()
}

func (o *Owner) continueHandover() {
	deadline := o.log.handoverBeganAt + handoverTimeout
	switch {
	case o.pending.Len() == 0 && o.successor == nil:
		o.resign(o.host.Topology.Self)
	case o.pending.Len() == 0 && o.successor.received == o.log.log.end:
		o.resign(o.successor.node)
	case o.host.Clock.Now < deadline:
		o.reviewTimer.Set(deadline)
	case o.mayAwaitCommits():
		o.reviewTimer.SetAfter(handoverTimeout)
	case o.successor != nil && (o.successor.isReliable() || (o.hasFault() || o.isShedding) && o.successor.canSucceed()):
		// An unhealthy owner's timeouts say nothing about its successor.
		o.resign(o.successor.node)
	default:
		// The others would wait one failure timeout for a successor that has failed. They pass over a leaving node.
		o.resign(o.host.Topology.Self)
	}
}

// mayAwaitCommits reports that a handover may outlast handoverTimeout, because resigning would leave the pending records with
// an unknown outcome. A node that is stopping, unhealthy or overloaded must not wait (journal/decisions/slow-handover.md).
func (o *Owner) mayAwaitCommits() bool {
	h := o.host
	// Only an exclusion lets the tile commit then, and none begins during a handover.
	if slices.ContainsFunc(o.backups, func(b *backup) bool { return b.isOnlyPartnerOfFour() && b.isSilent() }) {
		return false
	}
	return o.pending.Len() > 0 && o.canCommit() && !h.isLeaving && !o.hasFault() && !o.hasWorstDisk() &&
		(!o.isShedding || h.Link.GetLag() == 0) && h.Clock.Now < o.log.handoverBeganAt+commitTimeout
}

func (o *Owner) resign(successor *topology.Peer) {
	if o.log.tile != topology.StateTile {
		o.host.ChangeCounts[o.classifyHandover()]++
	}
	if o.isPathHandoverDue() {
		o.log.pathHandoversExpireAt = max(o.log.pathHandoversExpireAt, o.host.Clock.Now) + pathHandoverInterval
	}
	if h := o.host.Health; (h.HasFault && h.Verdict == wire.HealthPacketLoss || o.reachesNoBackupWithLargeDatagrams()) && o.pending.Len() > 0 {
		// The successor would have to fetch the uncommitted records over the links that have failed to carry them.
		o.abort()
	}
	o.log.resignation = wire.Resignation{Number: o.log.header.Epoch.Number, Successor: successor.ID}
	o.log.stepDown()
}

// BeginLeave hands the node's tiles over, and asks the owners of its other replicas to exclude it.
func (h *Host) BeginLeave() {
	h.isLeaving, h.leaveBeganAt = true, h.Clock.Now
	for _, c := range h.contacts {
		c.sendProbe()
		c.beginProbing()
	}
	for _, l := range h.logs {
		if l.mayLeave = false; l.owner != nil {
			l.owner.reviewSoon()
		} else if l.election != nil && l.hasHadOwner {
			// The others may be waiting for this candidate. It withdraws, and stays as a voter of their election.
			l.handoverBeganAt = h.Clock.Now
			l.election.beginRound()
		}
	}
}

// HasLeft reports that waiting longer would not help any tile.
func (h *Host) HasLeft() bool {
	return h.isLeaving && !slices.ContainsFunc(h.logs, func(l *Log) bool {
		switch {
		case l.owner != nil && l.owner.phase == ownerStarting:
			return l.owner.canCommit()
		case l.owner != nil:
			return l.owner.hasAlternative(nil) && slices.ContainsFunc(l.owner.backups, func(b *backup) bool { return b.canOwn && b.isAvailable() })
		case l.leader.contact == nil:
			return h.Clock.Now-l.handoverBeganAt < handoverSlotDuration && l.handoverBeganAt != 0
		}
		return !l.mayLeave && l.isPlaced && l.leader.leavingNonce != l.leader.nonce
	})
}

func (b *backup) isAvailable() bool { return b.isResponsive() && !b.isLeaving() }

// hasAlternative reports that a backup other than leaving could still take over its part.
func (o *Owner) hasAlternative(leaving *backup) bool {
	return slices.ContainsFunc(o.backups, func(b *backup) bool { return b != leaving && b.isAvailable() })
}

// updateMayLeave tells a backup that is shutting down when it has been excluded, or cannot be.
func (o *Owner) updateMayLeave() {
	for _, b := range o.backups {
		isExcluded := b.member.Node == 0 && o.epoch == epochCommitted
		isUnknown := slices.ContainsFunc(o.backups, (*backup).isUnheard)
		if mayLeave := b.isLeaving() && (isExcluded || !isUnknown && !o.hasAlternative(b)); mayLeave != b.mayLeave {
			b.mayLeave = mayLeave
			b.markDue()
		}
	}
}

// chooseLeavingVoter lets a successor's first epoch exclude a predecessor that is shutting down. A second epoch for
// that would stop the commits again just as the tile's clients and neighbours arrive.
func (e *election) chooseLeavingVoter(header *stored.Header, greatest *quorum.Vote) (change quorum.VoterChange) {
	partnerCount := 0
	for _, v := range e.Votes[1:] {
		switch c, member := e.log.host.getContact(v.Node), header.GetMember(v.Node); {
		case c == nil || !member.IsVoter || member.Process != v.Process:
		case c.leavingNonce == v.Nonce:
			change.Removed = v.Node
		case v.CanOwn && v.Log.Header.Epoch == header.Epoch && v.Log.End+minCatchUpBytes >= greatest.Log.End &&
			c.node.Machine != e.log.host.Topology.Self.Machine:
			partnerCount++
		}
	}
	if partnerCount == 0 {
		return quorum.VoterChange{}
	}
	return change
}
