package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A replica that leaves silenceMissCount appends unanswered for silenceTimeout is silent, even if its node
	// answers probes: its disk is stalled. The count keeps an owner that was itself paused from deciding so.
	silenceTimeout   = 850 * time.Millisecond
	silenceMissCount = 3
	// The secondary gets its records at once when maxLazyBytes have gathered. That is what a hedge must
	// send first, so it is a few datagrams.
	maxLazyBytes = 8 << 10
	// A busy log fills maxLazyBytes in a millisecond, which would keep the secondary's disk as busy as the
	// primary's. Its batches are therefore minLazyInterval apart, unless they reach maxBusyLazyBytes.
	minLazyInterval  = 8 * time.Millisecond
	maxBusyLazyBytes = 64 << 10
	// maxHedgeDelay bounds what a paused or lossy primary adds to a typical commit.
	maxHedgeDelay = 6 * time.Millisecond
	// maxAppendsInFlight and maxAppendSize bound the bytes that one loss makes the owner send again.
	maxAppendsInFlight = 2
	maxAppendSize      = 256 << 10
	// minCatchUpBytes is the lag from which a returning replica is fed within the gossip budget.
	minCatchUpBytes = 2 * maxLazyBytes
)

type followerState uint8

const (
	// followerProbing has not said which offset it needs. It gets one empty append at a time.
	followerProbing followerState = iota
	// followerCatchingUp gets the log up to catchUpEnd within the gossip budget, and cannot commit meanwhile.
	followerCatchingUp
	followerReplicating
	// followerSilent does not answer. It gets one empty append at a time, while its node answers probes.
	followerSilent
)

// follower is the owner's state of one other replica.
type follower struct {
	*contact
	owner *Owner
	// member is its entry in the present header. isPlaced reports that the topology places it.
	member   stored.Member
	isPlaced bool
	progress followerState

	// nonce, ack and canOwn are from its latest acknowledgement. ack is zero until it has answered in this epoch.
	nonce  uint64
	ack    wire.Grant
	canOwn bool
	// isInstalled reports that it durably holds the present epoch up to received; otherwise it has only staged that much.
	// hasHeader reports that it has at least staged the epoch's header. isChanging repeats wire.AppendAck.IsChanging.
	isInstalled, hasHeader, isChanging bool
	received, next                     uint64
	catchUpEnd                         uint64
	pacing                             pacing
	preload                            preloadRequest

	// isDue makes the next Flush send an append even if it is empty or the replica is the secondary.
	// isBlocked and isLazy mark its membership in the lists of its contact.
	isDue, isBlocked, isLazy bool
	// mayLeave is the value of wire.Append.MayLeave.
	mayLeave      bool
	sentCommitEnd uint64
	sentAt        time.Duration
	// inFlight holds the stamps of unanswered appends, oldest first.
	inFlight                  []uint64
	lastAckStamp, rewindStamp uint64
	transfer                  *link.Transfer
	timeoutCount              int
	unansweredSince           time.Duration
	retryTimer                timer.Timer
}

// updateFollowers gives the owner a follower for each node that the topology places or the header lists.
func (o *Owner) updateFollowers() {
	l := o.log
	contacts, previous := l.listReplicas(), o.followers
	o.followers = nil
	for _, f := range previous {
		if !slices.Contains(contacts, f.contact) {
			f.remove()
		}
	}
	for _, c := range contacts {
		index := slices.IndexFunc(previous, func(f *follower) bool { return f.contact == c })
		if index < 0 {
			index, previous = len(previous), append(previous, o.newFollower(c))
		}
		previous[index].member, previous[index].isPlaced = l.header.GetMember(c.node.ID), slices.Contains(l.route.Replicas, c.node)
		o.followers = append(o.followers, previous[index])
	}
	if !slices.Contains(o.followers, o.primary) {
		o.setPrimary(o.followers[0])
	}
}

func (o *Owner) newFollower(c *contact) *follower {
	f := &follower{contact: c, owner: o, unansweredSince: o.host.Clock.Now}
	f.markDue()
	f.nonce, f.pacing.flow.HandleGrant = o.log.header.GetMember(c.node.ID).Nonce, o.log.markDirty
	if c.isLost {
		f.progress = followerSilent
	}
	o.host.Clock.Init(&f.retryTimer, f.handleTimeout)
	o.host.Clock.Init(&f.pacing.timer, o.log.markDirty)
	c.followers = append(c.followers, f)
	c.armIdleTimer()
	return f
}

func (f *follower) remove() {
	f.followers = slices.DeleteFunc(f.followers, func(other *follower) bool { return other == f })
	f.retryTimer.Stop()
	f.pacing.timer.Stop()
	f.transfer.Cancel()
}

func (o *Owner) findFollower(node topology.NodeID) *follower {
	for _, f := range o.followers {
		if f.node.ID == node {
			return f
		}
	}
	return nil
}

// isVerified reports whether the replica's acknowledgements count. A roll-out that moves nodes can put two
// voters on one machine for a while.
func (f *follower) isVerified() bool {
	return f.member.IsVoter && f.member.Nonce == f.nonce && f.node.Machine != f.host.Topology.Self.Machine
}

// canCommit reports whether a new record may count on the replica.
func (f *follower) canCommit() bool {
	return f.isVerified() && f.canAcknowledge()
}

// canAcknowledge reports that the replica is neither out of reach nor catching up.
func (f *follower) canAcknowledge() bool {
	return !f.isLost && (f.progress == followerReplicating || f.progress == followerProbing)
}

// lacksCompletion reports that the replica's copy of the header does not show that the change of voters is complete.
func (f *follower) lacksCompletion() bool { return f.isChanging && !f.owner.log.header.IsChanging() }

// isResponsive reports that the replica has answered an append, and has not fallen silent since.
func (f *follower) isResponsive() bool {
	return f.lastAckStamp != 0 && f.progress != followerSilent && !f.isSilent()
}

// isCurrent reports that the replica holds the present epoch, and lacks only what is on its way.
func (f *follower) isCurrent() bool {
	return f.isInstalled && f.progress == followerReplicating && !f.isSilent()
}

func (f *follower) assumePosition(nonce, end uint64) {
	if log := &f.owner.log.log; end >= log.start && log.end-end <= maxAppendSize {
		f.progress, f.next = followerReplicating, end
		// Until it is installed, received only tells where to send from again.
		f.received = end
	}
	f.nonce = nonce
}

func (f *follower) resetForEpoch() {
	length := f.owner.log.header.BaseLength
	f.received, f.next, f.catchUpEnd = min(f.received, length), min(f.next, length), min(f.catchUpEnd, length)
	f.isInstalled, f.hasHeader, f.ack, f.inFlight = false, false, wire.Grant{}, f.inFlight[:0]
	if f.member.Nonce != 0 && f.lastAckStamp == 0 {
		f.nonce = f.member.Nonce
	}
	f.retryTimer.Stop()
	f.transfer.Cancel()
	f.markDue()
}

func (f *follower) markDue() {
	f.isDue = true
	f.owner.log.markDirty()
}

// askAgain sends an append now, because the node has returned, restarted or stopped following some tile.
func (f *follower) askAgain() {
	if f.timeoutCount > 0 && !f.transfer.IsActive() {
		f.inFlight, f.next = f.inFlight[:0], f.received
	}
	f.markDue()
	f.owner.reviewSoon()
}

// isEager reports whether the replica gets each record at once.
func (f *follower) isEager() bool {
	o := f.owner
	return f == o.primary || f == o.successor || f.host.SendToBothBackups || !f.isInstalled || !o.primary.isReliable()
}

func (f *follower) isReliable() bool {
	return f.canCommit() && f.timeoutCount == 0 && f.missCount == 0
}

func (o *Owner) setPrimary(f *follower) {
	if o.primary != nil {
		o.primary.primaryCount--
	}
	o.primary = f
	f.primaryCount++
}

// isBetterPrimary reports that f has overtaken the primary, or has caught up with it and is preferred.
func (f *follower) isBetterPrimary() bool {
	o := f.owner
	return f.isReliable() && (f.received > max(o.primary.received, o.commitEnd) || f.received >= o.primary.next && f.isPreferredTo(o.primary))
}

// isPreferredTo follows the order of the placement unless one is unhealthy or f is much slower, so that the load
// of each backup stays where the balancer has put it.
func (f *follower) isPreferredTo(other *follower) bool {
	if f.isUnhealthy() != other.isUnhealthy() {
		return other.isUnhealthy()
	}
	replicas := f.owner.log.route.Replicas
	return f.isPlaced && slices.Index(replicas, f.node) < slices.Index(replicas, other.node) && f.roundTrip.GetExpected() <= 2*other.roundTrip.GetExpected()
}

// choosePrimary replaces a primary that is late or cannot commit.
func (o *Owner) choosePrimary() {
	for _, f := range o.followers {
		if f.isReliable() && !o.primary.isReliable() || f.canCommit() && !o.primary.canCommit() {
			o.setPrimary(f)
		}
	}
}

// getLazyBytes returns the size from which the secondary gets a batch now.
func (f *follower) getLazyBytes() uint64 {
	if f.host.Clock.Now-f.sentAt < minLazyInterval || len(f.inFlight) > 0 {
		return maxBusyLazyBytes
	}
	return maxLazyBytes
}

func (f *follower) sendRecords() {
	if f.isSilent() {
		return
	}
	log := &f.owner.log.log
	f.next = max(f.next, log.start)
	withheldBytes := f.advancePacing()
	for len(f.inFlight) < maxAppendsInFlight && !f.transfer.IsActive() {
		size := log.end - f.next - min(withheldBytes, log.end-f.next)
		isProbing := f.progress == followerProbing || f.progress == followerSilent || f.timeoutCount >= silenceMissCount
		// An empty append has a higher class than a paced one, so it could overtake that and report a gap.
		if len(f.inFlight) > 0 && (isProbing || f.pacing.isActive) {
			return
		}
		if isProbing {
			size = 0
		}
		isCatchUp := f.progress == followerCatchingUp && f.next < f.catchUpEnd && size > 0
		if !f.isDue && !f.isWorthSending(size, isCatchUp) {
			if f.progress == followerReplicating && (size > 0 || f.sentCommitEnd < f.owner.log.commitEnd) {
				f.addLazy(f)
			}
			return
		}
		if isCatchUp {
			size = min(size, uint64(f.host.Link.GetCatchUpSize()))
		} else if !f.beginBatch(f) {
			return
		}
		f.sendAppend(min(size, maxAppendSize), isCatchUp)
	}
}

func (f *follower) isWorthSending(size uint64, isCatchUp bool) bool {
	if f.pacing.isActive {
		return size >= pacedAppendBytes
	}
	return size > 0 && (isCatchUp || f.isEager() || size >= f.getLazyBytes())
}

func (f *follower) sendAppend(size uint64, isCatchUp bool) {
	o, l, h := f.owner, f.owner.log, f.host
	h.data = l.log.read(h.data[:0], f.next, f.next+size)
	request := wire.Append{
		Tile: l.tile, HasHeader: !f.hasHeader || f.lacksCompletion(), Header: l.header, IsCommitted: o.epoch == epochCommitted && o.phase != ownerStarting, MayLeave: f.mayLeave,
		Preloads: h.Clock.Now < f.preload.expiresAt, Stamp: h.Clock.TakeStamp(), Retention: l.getRetention(), CommitEnd: l.commitEnd, Offset: f.next, Data: h.data,
	}
	if request.MinRevision = l.getMinRevision(); request.HasHeader {
		request.MinRevision = max(request.MinRevision, l.header.Revision)
	}
	h.message = request.Append(h.message[:0])
	if isCatchUp {
		f.transfer = h.Link.SendCatchUp(f.peer, h.message, f.pacing.isActive)
	} else {
		f.transfer, f.requestStamp = f.send(h.message), request.Stamp
	}
	f.next, f.isDue, f.sentCommitEnd, f.sentAt = f.next+size, false, l.commitEnd, h.Clock.Now
	if f.inFlight = append(f.inFlight, request.Stamp); len(f.inFlight) == 1 {
		if f.timeoutCount == 0 && f.progress != followerSilent {
			f.unansweredSince = h.Clock.Now
		}
		f.setRetryTimer()
	}
}

func (f *follower) setRetryTimer() {
	now, timeout := f.host.Clock.Now, f.roundTrip.GetTimeout(f.timeoutCount)
	if f.pacing.isActive {
		timeout = max(timeout, minPacedTimeout)
	}
	deadline := now + timeout
	if silentAt := f.unansweredSince + silenceTimeout; silentAt > now {
		deadline = min(deadline, silentAt)
	}
	f.retryTimer.Set(deadline)
}

func (o *Owner) getHedgeDelay() time.Duration {
	roundTrip := &o.primary.roundTrip
	return min(roundTrip.GetTimeout(0), roundTrip.GetExpected()+maxHedgeDelay)
}

// hedge gives the uncommitted records to the secondary, unless the primary's node is making progress.
func (o *Owner) hedge() {
	if dueAt := o.primary.lastAckAt + o.getHedgeDelay(); dueAt > o.host.Clock.Now {
		o.hedgeTimer.Set(dueAt)
		return
	}
	for _, f := range o.followers {
		if f != o.primary && f.next < o.log.log.end && f.progress == followerReplicating {
			f.markDue()
		}
	}
}

func (f *follower) handleTimeout() {
	o, now := f.owner, f.host.Clock.Now
	if f.transfer.IsActive() && f.progress == followerCatchingUp && !f.isSilent() {
		// The message still waits for the gossip budget. Its transfer ends by itself if the node is gone.
		f.unansweredSince = now
		f.retryTimer.SetAfter(f.roundTrip.GetTimeout(1))
		return
	}
	if f.timeoutCount++; f.timeoutCount > 1 {
		f.suspect()
	} else {
		f.host.Health.NoteTimeout()
	}
	if f.timeoutCount >= silenceMissCount && now-f.unansweredSince >= silenceTimeout {
		f.becomeSilent()
	}
	for _, other := range o.followers {
		if other == f || f == o.primary && len(other.inFlight) == 0 && len(o.pending) > 0 {
			other.markDue()
		}
	}
	if f.transfer.IsActive() {
		f.retryTimer.SetAfter(f.roundTrip.GetTimeout(min(f.timeoutCount, silenceMissCount)))
		return
	}
	// The next append repeats the bytes. If it is empty, it reveals a gap instead.
	if f.timeoutCount < silenceMissCount {
		f.next = f.received
	}
	f.inFlight, f.rewindStamp = f.inFlight[:0], f.host.Clock.LastStamp
}

// becomeSilent aborts at once if no other replica is in reach, so that no write waits in front of the refusals.
func (f *follower) becomeSilent() {
	o := f.owner
	if f.progress == followerSilent {
		return
	}
	f.progress, f.pacing.silentEnd = followerSilent, f.received
	if len(f.inFlight) == 0 && f.timeoutCount == 0 {
		f.unansweredSince = f.getAnsweredAt()
	}
	o.choosePrimary()
	o.reviewSoon()
	if len(o.pending) > 0 && !slices.ContainsFunc(o.followers, func(other *follower) bool { return other.progress != followerSilent }) {
		o.abort()
	}
}
