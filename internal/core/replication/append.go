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
	maxLazyBytes = 2 << 10
	// A busy log fills maxLazyBytes in a millisecond, which would keep the secondary's disk as busy as the
	// primary's. Its batches are therefore minLazyInterval apart, unless they reach maxBusyLazyBytes.
	minLazyInterval  = 8 * time.Millisecond
	maxBusyLazyBytes = 32 << 10
	// maxHedgeDelay bounds what a paused or lossy primary adds to a typical commit.
	maxHedgeDelay = 6 * time.Millisecond
	// minDistanceDifference is what a nearer backup must save a commit to become the primary.
	minDistanceDifference = 2 * time.Millisecond
	// maxAppendsInFlight and maxAppendSize bound the bytes that one loss makes the owner send again.
	maxAppendsInFlight = 2
	maxAppendSize      = 256 << 10
	// minCatchUpBytes is the lag from which a returning replica is fed within the gossip budget.
	minCatchUpBytes = 3 * maxLazyBytes
)

type backupState uint8

const (
	// backupProbing has not said which offset it needs. It gets one empty append at a time.
	backupProbing backupState = iota
	// backupCatchingUp gets the log up to catchUpEnd within the gossip budget, and cannot commit meanwhile.
	backupCatchingUp
	backupReplicating
	// backupSilent does not answer. It gets one empty append at a time, while its node answers probes.
	backupSilent
)

// backup is the owner's state of one other replica.
type backup struct {
	*contact
	owner *Owner
	// member is its entry in the present header. isPlaced reports that the topology places it.
	member   stored.Member
	isPlaced bool
	progress backupState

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
	lagLimit                           lagLimit
	// memory is from its latest acknowledgement. isSuspended implies backupSilent; see memory_limit.go.
	memory       wire.ReplicaMemory
	isSuspended  bool
	announcement announcement
	gain         backupGain

	// isDue makes the next Flush send an append even if it is empty or the replica is the secondary.
	// isBlocked and isLazy mark its membership in the lists of its contact.
	isDue, isBlocked, isLazy bool
	// mayLeave is the value of wire.Append.MayLeave.
	mayLeave      bool
	sentCommitEnd uint64
	sentAt        time.Duration
	// inFlight holds the request times of unanswered appends, oldest first.
	inFlight                     []uint64
	ackedRequestTime, rewindTime uint64
	transfer                     *link.Transfer
	timeoutCount                 int
	unansweredSince              time.Duration
	retryTimer                   timer.Timer
}

// updateBackups gives the owner a backup for each node that the topology places or the header lists.
func (o *Owner) updateBackups() {
	l := o.log
	contacts, previous := l.listReplicas(), o.backups
	o.backups = nil
	for _, b := range previous {
		if !slices.Contains(contacts, b.contact) {
			b.remove()
		}
	}
	for _, c := range contacts {
		index := slices.IndexFunc(previous, func(b *backup) bool { return b.contact == c })
		if index < 0 {
			index, previous = len(previous), append(previous, o.newBackup(c))
		}
		previous[index].member, previous[index].isPlaced = l.header.GetMember(c.node.ID), slices.Contains(l.route.Replicas, c.node)
		o.backups = append(o.backups, previous[index])
	}
	if !slices.Contains(o.backups, o.primary) {
		o.setPrimary(o.backups[0])
	}
}

func (o *Owner) newBackup(c *contact) *backup {
	b := &backup{contact: c, owner: o, unansweredSince: o.host.Clock.Now}
	b.markDue()
	b.nonce, b.pacing.flow.HandleGrant = o.log.header.GetMember(c.node.ID).Nonce, o.log.markDirty
	b.pacing.firstEnd, b.gain.seen = o.log.log.end, c.clockGain.total
	if c.isLost {
		b.progress = backupSilent
	}
	o.host.Clock.Init(&b.retryTimer, b.handleTimeout)
	o.host.Clock.Init(&b.pacing.timer, o.log.markDirty)
	c.backups = append(c.backups, b)
	c.armIdleTimer()
	return b
}

func (b *backup) remove() {
	b.backups = slices.DeleteFunc(b.backups, func(other *backup) bool { return other == b })
	b.retryTimer.Stop()
	b.pacing.timer.Stop()
	b.transfer.Cancel()
}

func (o *Owner) findBackup(node topology.NodeID) *backup {
	for _, b := range o.backups {
		if b.node.ID == node {
			return b
		}
	}
	return nil
}

// isVerified reports whether the replica's acknowledgements count.
func (b *backup) isVerified() bool {
	return b.isVerifiedVoter() && b.isPairedWithOwner()
}

// canCommit reports whether a new record may count on the replica.
func (b *backup) canCommit() bool {
	return b.isVerified() && b.canAcknowledge()
}

// canAcknowledge reports that the replica is neither out of reach nor catching up.
func (b *backup) canAcknowledge() bool {
	return !b.isLost && (b.progress == backupReplicating || b.progress == backupProbing)
}

// lacksCompletion reports that the replica's copy of the header does not show that the change of voters is complete.
func (b *backup) lacksCompletion() bool { return b.isChanging && !b.owner.log.header.IsChanging() }

// isResponsive reports that the replica has answered an append, and has not fallen silent since.
func (b *backup) isResponsive() bool {
	return b.ackedRequestTime != 0 && b.progress != backupSilent && !b.isSilent()
}

// isCurrent reports that the replica holds the present epoch, and lacks only what is on its way.
func (b *backup) isCurrent() bool {
	return b.isInstalled && b.progress == backupReplicating && !b.isSilent()
}

func (b *backup) assumePosition(nonce, end uint64) {
	if log := &b.owner.log.log; end >= log.start && log.end-end <= maxAppendSize {
		b.progress, b.next = backupReplicating, end
		// Until it is installed, received only tells where to send from again.
		b.received = end
	}
	b.nonce = nonce
}

func (b *backup) resetForEpoch() {
	length := b.owner.log.header.BaseLength
	b.received, b.next, b.catchUpEnd = min(b.received, length), min(b.next, length), min(b.catchUpEnd, length)
	b.lagLimit.budgetedEnd, b.lagLimit.unbudgetedEnd = min(b.lagLimit.budgetedEnd, length), min(b.lagLimit.unbudgetedEnd, length)
	b.isInstalled, b.hasHeader, b.ack, b.inFlight = false, false, wire.Grant{}, b.inFlight[:0]
	if b.member.Nonce != 0 && b.ackedRequestTime == 0 {
		b.nonce = b.member.Nonce
	}
	b.retryTimer.Stop()
	b.transfer.Cancel()
	b.markDue()
}

func (b *backup) markDue() {
	b.isDue = true
	b.owner.log.markDirty()
}

// askAgain sends an append now, because the node has returned, restarted or stopped following some tile.
func (b *backup) askAgain() {
	if b.timeoutCount > 0 && !b.transfer.IsActive() {
		b.inFlight, b.next = b.inFlight[:0], b.received
	}
	b.markDue()
	b.owner.reviewSoon()
}

// isEager reports whether the replica gets each record at once.
func (b *backup) isEager() bool {
	o := b.owner
	return b == o.primary || b == o.successor || b.host.SendToBothBackups || !b.isInstalled || !o.primary.isReliable()
}

func (b *backup) isReliable() bool {
	return b.canCommit() && b.timeoutCount == 0 && b.missCount == 0
}

func (o *Owner) setPrimary(b *backup) {
	if o.primary != nil {
		o.primary.primaryCount--
	}
	o.primary = b
	b.primaryCount++
}

// isBetterPrimary reports that b has overtaken the primary, or has caught up with it and is preferred.
func (b *backup) isBetterPrimary() bool {
	o := b.owner
	return b.isReliable() && (b.received > max(o.primary.received, o.commitEnd) || b.received >= o.primary.next && b.isPreferredTo(o.primary))
}

// isPreferredTo follows the order of the placement unless one is unhealthy or nearer, or b is much slower, so that the
// load of each backup stays where the balancer has put it.
func (b *backup) isPreferredTo(other *backup) bool {
	if b.isUnhealthy() != other.isUnhealthy() {
		return other.isUnhealthy()
	}
	if b.isRelayed() != other.isRelayed() {
		return other.isRelayed()
	}
	if b.isNearerThan(other) || other.isNearerThan(b) {
		return b.isNearerThan(other) && b.roundTrip.GetExpected() <= other.roundTrip.GetExpected()
	}
	replicas := b.owner.log.route.Replicas
	return b.isPlaced && slices.Index(replicas, b.node) < slices.Index(replicas, other.node) && b.roundTrip.GetExpected() <= 2*other.roundTrip.GetExpected()
}

// isNearerThan reports that other is remote, and that its distance exceeds that of b by an eighth and by more than a disk's jitter.
func (b *backup) isNearerThan(other *backup) bool {
	distance, otherDistance := b.roundTrip.Minimum(), other.roundTrip.Minimum()
	return other.isRemote() && distance > 0 && otherDistance-distance >= max(distance/8, minDistanceDifference)
}

// choosePrimary replaces a primary that is late or cannot commit.
func (o *Owner) choosePrimary() {
	for _, b := range o.backups {
		if b.isReliable() && !o.primary.isReliable() || b.canCommit() && !o.primary.canCommit() {
			o.setPrimary(b)
		}
	}
}

// getLazyBytes returns the size from which the secondary gets a batch now.
func (b *backup) getLazyBytes() uint64 {
	if b.host.Clock.Now-b.sentAt < minLazyInterval || len(b.inFlight) > 0 {
		return maxBusyLazyBytes
	}
	return b.getMaxLazyBytes()
}

func (b *backup) sendRecords() {
	if b.isSilent() {
		return
	}
	log := &b.owner.log.log
	b.next = max(b.next, log.start)
	if b.memory.LacksLogMemory && !b.isSuspended {
		b.updateSuspension(b.next)
	}
	withheldBytes := b.advancePacing()
	for len(b.inFlight) < b.getAppendWindow() && !b.transfer.IsActive() {
		size := log.end - b.next - min(withheldBytes, log.end-b.next)
		isUnbudgeted := b.hasUnbudgetedBytes()
		if isUnbudgeted {
			size = b.getUnbudgetedAppendSize()
		}
		isProbing := b.progress == backupProbing || b.progress == backupSilent || b.timeoutCount >= silenceMissCount
		// An empty append has a higher class than a paced one, so it could overtake that and report a gap.
		isWholeExcess := isUnbudgeted && b.lagLimit.unbudgetedAppendBytes > maxAppendSize
		if len(b.inFlight) > 0 && (isProbing || b.pacing.isActive && !isWholeExcess) {
			return
		}
		if isProbing {
			size = 0
		}
		isCatchUp := b.progress == backupCatchingUp && b.next < b.catchUpEnd && size > 0 && !isUnbudgeted
		if !b.isDue && !b.isWorthSending(size, isCatchUp) {
			if b.progress == backupReplicating && (size > 0 || b.sentCommitEnd < b.owner.log.commitEnd) {
				b.addLazy(b)
			}
			return
		}
		if isCatchUp {
			size = min(size, uint64(b.host.Link.GetCatchUpSize()))
		} else if !b.beginBatch(b) {
			return
		}
		if isUnbudgeted && size > 0 {
			b.lagLimit.unbudgetedSentAt = b.host.Clock.Now
			b.host.Link.Window.RecordBypass()
		}
		b.sendAppend(min(size, maxAppendSize), isCatchUp)
	}
}

func (b *backup) isWorthSending(size uint64, isCatchUp bool) bool {
	if b.hasUnbudgetedBytes() {
		return size > 0
	}
	if b.pacing.isActive {
		return size >= pacedAppendBytes
	}
	return size > 0 && (isCatchUp || b.isEager() || size >= b.getLazyBytes())
}

func (b *backup) sendAppend(size uint64, isCatchUp bool) {
	o, l, h := b.owner, b.owner.log, b.host
	isPaged := size >= minPagedAppendBytes && !isCatchUp && h.compressesPages()
	if h.data = h.data[:0]; !isPaged {
		h.data = l.log.read(h.data, b.next, b.next+size)
	}
	request := wire.Append{
		Tile: l.tile, HasHeader: !b.hasHeader || b.lacksCompletion(), Header: l.header, IsCommitted: o.epoch == epochCommitted && o.phase != ownerStarting, MayLeave: b.mayLeave,
		Preloads: h.Clock.Now < b.preload.expiresAt, RequestTime: h.Clock.TakeUniqueTime(), Retention: l.getRetention(), CommitEnd: l.commitEnd, Offset: b.next, Data: h.data,
	}
	request.RetainsTrimmed = l.retainsTrimmed
	if request.MinRevision = l.getMinRevision(); request.HasHeader {
		request.MinRevision = max(request.MinRevision, l.header.Revision)
		if request.IsUnconfirmed = b.needsConfirmedOwner(); request.IsUnconfirmed {
			b.askAgainAfterConfirmation()
		}
	}
	if h.message = request.Append(h.message[:0]); isPaged {
		h.message = h.compressAppend(h.message, &l.log, b.next, b.next+size)
	}
	if isCatchUp {
		b.transfer = h.Link.SendCatchUp(b.peer, h.message, b.pacing.isActive)
		b.lagLimit.recordBudgetedAppend(b.next, b.next+size, l.log.end)
	} else {
		b.transfer, b.lastRequestTime = b.send(h.message), request.RequestTime
	}
	b.next, b.isDue, b.sentCommitEnd, b.sentAt = b.next+size, false, l.commitEnd, h.Clock.Now
	if b.inFlight = append(b.inFlight, request.RequestTime); len(b.inFlight) == 1 {
		if b.timeoutCount == 0 && b.progress != backupSilent {
			b.unansweredSince = h.Clock.Now
		}
		b.setRetryTimer()
	}
}

func (b *backup) setRetryTimer() {
	now, timeout := b.host.Clock.Now, b.roundTrip.GetTimeout(b.timeoutCount)
	if b.pacing.isActive {
		timeout = max(timeout, minPacedTimeout)
	}
	deadline := now + timeout
	if silentAt := b.unansweredSince + silenceTimeout; silentAt > now {
		deadline = min(deadline, silentAt)
	}
	b.retryTimer.Set(deadline)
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
	for _, b := range o.backups {
		if b != o.primary && b.next < o.log.log.end && b.progress == backupReplicating {
			b.markDue()
		}
	}
}

func (b *backup) handleTimeout() {
	o, now := b.owner, b.host.Clock.Now
	if b.transfer.IsActive() && b.progress == backupCatchingUp && !b.isSilent() {
		// The message still waits for the gossip budget. Its transfer ends by itself if the node is gone.
		b.unansweredSince = now
		b.retryTimer.SetAfter(b.roundTrip.GetTimeout(1))
		return
	}
	// Without another ready backup no hedge can commit, and a paced catch-up ends only with the verdict on this one.
	if b.timeoutCount++; b.timeoutCount > 1 || !o.hasPartnerBesides(b) {
		b.suspect()
	}
	b.reportTimeout()
	if b.timeoutCount >= silenceMissCount && now-b.unansweredSince >= silenceTimeout {
		b.becomeSilent()
		b.isDiskFailed = b.isDiskFailed || b.hasStalledDisk()
	}
	for _, other := range o.backups {
		if other == b || b == o.primary && len(other.inFlight) == 0 && o.pending.Len() > 0 {
			other.markDue()
		}
	}
	if b.transfer.IsActive() {
		b.retryTimer.SetAfter(b.roundTrip.GetTimeout(min(b.timeoutCount, silenceMissCount)))
		return
	}
	// The next append repeats the bytes. If it is empty, it reveals a gap instead.
	if b.timeoutCount < silenceMissCount {
		b.next = b.received
	}
	b.inFlight, b.rewindTime = b.inFlight[:0], b.host.Clock.LastUniqueTime
}

// becomeSilent aborts at once if no voter that may commit is in reach, so that no write waits in front of the refusals.
func (b *backup) becomeSilent() {
	o := b.owner
	if b.progress == backupSilent {
		return
	}
	b.progress, b.pacing.silentEnd, b.lagLimit = backupSilent, b.received, lagLimit{}
	if len(b.inFlight) == 0 && b.timeoutCount == 0 {
		b.unansweredSince = b.getAnsweredAt()
	}
	o.choosePrimary()
	o.reviewSoon()
	if o.pending.Len() > 0 && !slices.ContainsFunc(o.backups, (*backup).mayCommit) {
		o.abort()
	}
}

// mayCommit is false for a replica that still copies the log, and for the other voter of the owner's site.
func (b *backup) mayCommit() bool {
	return !b.isGroupedWithOwner() && b.member.IsVoter && b.progress != backupSilent
}
