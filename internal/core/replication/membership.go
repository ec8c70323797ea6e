package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// exclusionTimeout is how long a voter may be silent before an epoch leaves it out. A shorter time lets the
	// other two restart sooner without it, and makes each of them indispensable sooner.
	exclusionTimeout = 2 * time.Second
	// reviewInterval is how often an owner reconsiders voters and ownership that are not as the topology prefers.
	reviewInterval = 250 * time.Millisecond
)

func (o *Owner) reviewSoon() {
	o.isReviewDue = true
	o.log.markDirty()
}

// review takes the next step that the owner's phase, its voters or its node's preference call for.
func (o *Owner) review() {
	l, now := o.log, o.host.Clock.Now
	o.isReviewDue = false
	o.reviewTimer.Stop()
	switch {
	case o.phase == ownerHandingOver:
		o.continueHandover()
		return
	case o.phase == ownerStarting && o.epoch == epochCommitted && now < l.leaseEnd:
		o.reviewTimer.Set(l.leaseEnd)
	case o.phase == ownerStarting && o.epoch == epochCommitted && !l.awaitsController():
		o.beginServing()
	}
	if o.phase == ownerServing && o.epoch == epochCommitted {
		l.noteCommitted(&l.header)
	}
	switch {
	case o.phase == ownerStopped || o.handOverIfUnhealthy():
		return
	case o.epoch == epochWriting && o.hasWorstDisk():
		// No backup can hold this epoch, so none can be named as successor.
		l.stepDown()
		return
	case o.epoch == epochWriting:
		o.reviewTimer.SetNoLaterThan(now + reviewInterval)
		return
	}
	o.updateMayLeave()
	o.refreshMemoryAnswers()
	if _, isDue := o.chooseChange(); l.election == nil && isDue {
		l.beginElection()
	} else if l.election == nil && o.beginHandoverIfDue() {
		return
	}
	if !o.isAsPreferred() {
		o.reviewTimer.SetNoLaterThan(now + reviewInterval)
	}
}

// isAsPreferred reports that the preferred node owns the tile, and that the placed nodes are its verified voters.
func (o *Owner) isAsPreferred() bool {
	return o.log.route.Node == o.host.Topology.Self && !o.host.isLeaving && !o.host.Topology.IsDrained(o.host.Topology.Self) && !o.needsReload && !o.host.Disk.IsStalled() &&
		!o.host.Health.HasFault && o.epoch == epochCommitted && !o.needsEpoch() && !o.awaitsMemory() && !o.log.header.HasGroups() &&
		!slices.ContainsFunc(o.backups, func(b *backup) bool { return !b.isPlaced || !b.isVerified() || !b.isCurrent() || b.isLeaving() })
}

// needsEpoch reports that the tile needs a new epoch even if its members stay the same: the present one is fenced, or
// is too old to be the minimum epoch that releases a removed replica. A replica that is about to answer causes an epoch anyway.
func (o *Owner) needsEpoch() bool {
	l := o.log
	return o.isOutranked || o.isFenced() || l.header.Revision < l.route.RemovalRevision && l.hasOnlyPlacedVoters() &&
		!slices.ContainsFunc(o.backups, (*backup).isUnheard)
}

// FindMemberWithoutDiskID returns a member that has missed every epoch since the log's creation, and so looks wiped, or nil.
func (o *Owner) FindMemberWithoutDiskID() *topology.Peer {
	for _, member := range o.log.header.Members {
		if member.Nonce == 0 {
			return o.host.Topology.NodesByID[member.Node]
		}
	}
	return nil
}

// isUnheard reports that the replica has neither answered this owner nor fallen silent.
func (b *backup) isUnheard() bool {
	return b.ackedRequestTime == 0 && b.progress != backupSilent && !b.isSilent()
}

// wouldDelayCommits reports that the tile commits without the replica, and would stop for its overloaded node to store a fence.
func (b *backup) wouldDelayCommits() bool {
	return b.peer.IsOverloaded() && b.owner.hasPartnerBesides(b)
}

// chooseChange returns the next change of voters, and whether the tile needs a new epoch with or without one.
func (o *Owner) chooseChange() (change quorum.VoterChange, isDue bool) {
	l := o.log
	isDue = o.needsEpoch() || l.lost != 0 && !o.canCommit()
	for _, b := range o.backups {
		isDue = isDue || b.member.Node != 0 && b.isResponsive() && b.nonce != b.member.Nonce && !b.wouldDelayCommits()
	}
	if l.header.IsChanging() {
		return change, isDue
	}
	for _, b := range o.backups {
		// Commits would wait for a failed disk in each election that adds it again.
		if b.member.IsVoter || !b.isPlaced || !b.isAvailable() || b.isDiskFailed && b.grant.HasFault || b.wouldDelayCommits() {
			continue
		}
		if groupChange := o.chooseGroupChange(b); groupChange != (quorum.VoterChange{}) {
			return groupChange, true
		}
		if l.header.HasGroups() {
			continue
		}
		// Two voters of one failure domain would be a majority, so such a node only ever replaces the other.
		colocated := l.findColocatedVoter(&l.header, b.node)
		if l.header.CountVoters() == 2 && colocated != 0 {
			continue
		}
		if l.header.CountVoters() == 2 {
			return quorum.VoterChange{Added: b.node.ID}, true
		}
		if o.sharesMachineWithLastVoter() {
			return quorum.VoterChange{Removed: l.lost, Added: b.node.ID}, true
		}
		// A voter that moves is replaced in one epoch, once its replacement has the log.
		isReplaceable := func(other *backup) bool {
			return !other.isPlaced && o.hasPartnerBesides(other) && (colocated == 0 || colocated == other.node.ID) &&
				!other.mayHoldMissingSegments()
		}
		if index := slices.IndexFunc(o.backups, isReplaceable); index >= 0 && b.isCurrent() {
			return quorum.VoterChange{Added: b.node.ID, Removed: o.backups[index].node.ID}, true
		}
	}
	// A voter that the topology no longer has gets no backup, and so is removed once the others suffice.
	for _, member := range l.header.Members {
		if l.header.CountVoters() < 3 || member.Node == o.host.self.Node || !o.shouldExclude(member.Node) {
			continue
		}
		// Every voter that stays must answer, so a failed one goes before one that has moved.
		if o.rankForStaying(member) == 0 {
			return quorum.VoterChange{Removed: member.Node}, true
		}
		change.Removed, isDue = cmp.Or(change.Removed, member.Node), true
	}
	return change, isDue
}

// sharesMachineWithLastVoter reports that a voter is declared lost, and that the remaining two are on one machine and
// cannot commit together. Only a header that an earlier release has written can have such voters.
func (o *Owner) sharesMachineWithLastVoter() bool {
	return o.log.header.GetMember(o.log.lost).IsVoter && slices.ContainsFunc(o.backups, func(b *backup) bool {
		return b.member.IsVoter && b.node.Machine == o.host.Topology.Self.Machine
	})
}

// listPartners returns the placed nodes that have no colocated voter in header.
func (l *Log) listPartners(header *stored.Header) []topology.NodeID {
	return slices.DeleteFunc(l.listPlacement(), func(placed topology.NodeID) bool {
		return l.findColocatedVoter(header, l.host.Topology.NodesByID[placed]) != 0
	})
}

// findColocatedVoter returns a voter of header beside which the placed node may not become one, or 0.
func (l *Log) findColocatedVoter(header *stored.Header, placed *topology.Peer) (colocated topology.NodeID) {
	isSiteShared := !l.route.IsTemporary(placed.ID) && slices.ContainsFunc(l.route.ListPermanentReplicas(), func(other *topology.Peer) bool {
		return other.ID != placed.ID && other.Domain().FailsWith(placed.Domain())
	})
	for _, member := range header.Members {
		voter := l.host.Topology.NodesByID[member.Node]
		if member.IsVoter && voter != nil && !quorum.CanVoteTogether(placed, voter, isSiteShared) {
			if voter.Machine == placed.Machine {
				return voter.ID
			}
			colocated = cmp.Or(colocated, voter.ID)
		}
	}
	return colocated
}

// hasPartnerBesides reports that the owner can commit once b is no voter.
func (o *Owner) hasPartnerBesides(b *backup) bool {
	return slices.ContainsFunc(o.backups, func(other *backup) bool {
		return other != b && other.isReadyVoter() && !other.isGroupedWithOwner()
	})
}

// hasStalledDisk reports that the replica acknowledges nothing in time, and that its node, which answers probes, blames
// its disk. The owner's own disk must be better.
func (b *backup) hasStalledDisk() bool {
	return b.progress == backupSilent && !b.isSilent() && !b.isLost && b.grant.IsDiskSuspected && !b.host.Health.HasSlowDisk()
}

func (o *Owner) shouldExclude(node topology.NodeID) bool {
	b := o.findBackup(node)
	switch {
	case !o.hasPartnerBesides(b) || o.host.isLeaving:
		return false
	case b == nil || b.isLeaving() || b.isSilent() && o.host.Clock.Now-b.changedAt >= exclusionTimeout:
		return true
	case b.isOnlyPartnerOfFour() && (b.isSilent() || b.progress == backupSilent):
		return true
	case b.hasStalledDisk() && o.host.Clock.Now-max(b.unansweredSince, o.host.Health.SlowDiskEndedAt) >= exclusionTimeout:
		return true
	case !b.isPlaced && slices.ContainsFunc(o.log.route.Replicas, func(placed *topology.Peer) bool {
		return placed.Machine == b.node.Machine && o.log.header.GetMember(placed.ID).IsVoter
	}):
		// An earlier release has added its replacement to two voters. Their machine must not hold two of the three.
		return true
	}
	if !b.isPlaced && (o.blocksPlacedReplica(b) || o.blocksTemporaryReplicas(b)) || o.isInPermanentGroup(b) {
		return true
	}
	// A healthy voter leaves without a replacement only if the placement has none.
	return !b.isPlaced && !slices.ContainsFunc(o.backups, func(other *backup) bool { return other.isPlaced && (!other.member.IsVoter || !other.isCurrent()) })
}

// addHolder notes that b has stored the epoch of a change. Commits need not wait until this proof is durable: it is a
// fact about the holders' disks, from which a candidate that needs both quorums gets the whole log.
func (o *Owner) addHolder(b *backup) {
	l, header := o.log, o.log.header
	header.AddHolder(b.node.ID)
	o.queueTail()
	l.replaceHeader(header)
	o.unsyncedHolderCount++
	o.host.Disk.AfterDurable(func() { o.unsyncedHolderCount-- })
	if !header.IsChanging() {
		o.host.Logger.Info("changed the voters of a tile", "tile", l.getName(), "epoch", header.Epoch.Number, "voter_count", header.CountVoters())
	}
	o.updateBackups()
}

// handleQuery reacts to a replica that looks for the owner: it may have restarted.
func (o *Owner) handleQuery(from sender) {
	if b := o.findBackup(from.node.ID); b != nil {
		b.beginProbing()
		b.askAgain()
	}
}
