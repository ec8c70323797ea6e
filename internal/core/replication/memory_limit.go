package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Each acknowledgement says what the backup's memory permits for that tile, and the owner acts on it:
//
//	The backup lacks memory     The other backup         The owner
//	for the content             has it                   hands over to the other, and so does an election
//	for the content             lacks it too             makes no planned handover, except at a shutdown or a fault
//	for the log                 can commit, with memory  suspends the backup, which then counts as silent, and is repaired
//	for the log                 cannot, or lacks it too  still sends it every record, and accepts only deletes
//
// Only the owner suspends, and never the last backup that can commit, so replicas that fill up together keep the tile's reads and
// the deletes that free them. A suspended backup gets only empty appends. It resumes once it has reserved what it lacks, or once
// the tile needs it, unless that copy would exceed its whole limit and so end its other replicas too.

// definitionTimeout is how long an owner that must evacuate its tile waits for a backup to compile the new definition.
const definitionTimeout = 5 * time.Second

// FollowMemory reacts to a new count.
func (h *Host) FollowMemory() {
	if h.Memory.IsExhausted() {
		h.dropPreloads()
	}
	h.dropStandbysWithoutMemory()
	for _, c := range h.contacts {
		c.announceFootprints()
	}
	for index := 0; h.Memory.ShouldShed() && index < len(h.logs); index++ {
		if o := h.logs[index].owner; o != nil {
			o.reviewTimer.SetNoLaterThan(h.Clock.Now + reviewInterval)
		}
	}
}

// recordMemory takes the description of an acknowledgement. The previous release describes only its whole node, in the grant.
func (b *backup) recordMemory(ack *wire.AppendAck) {
	b.memory = ack.Memory
	if b.owner.log.tile != topology.StateTile {
		b.memory.LacksLogMemory = b.memory.LacksLogMemory || ack.IsOutOfMemory
	}
}

// lacksMemoryToOwn reports that the tile would soon refuse writes at the backup.
func (b *backup) lacksMemoryToOwn() bool {
	return b.memory.LacksContentMemory || b.grant.IsOwnerMemoryExhausted && b.owner.log.tile != topology.StateTile
}

// isMemoryAnswerStale reports that only a new acknowledgement can show that the backup has memory again.
func (b *backup) isMemoryAnswerStale() bool {
	return b.memory != wire.ReplicaMemory{} && !b.isSilent() && len(b.inFlight) == 0 && b.host.Clock.Now-b.sentAt >= reviewInterval
}

// refreshMemoryAnswers asks the backups again whose lack of memory holds something up.
func (o *Owner) refreshMemoryAnswers() {
	isLeaving := o.log.route.Node != o.host.Topology.Self || o.host.Topology.IsDrained(o.host.Topology.Self) || o.shouldEvacuate()
	for _, b := range o.backups {
		if b.isMemoryAnswerStale() && (b.memory.LacksLogMemory || b.memory.LacksRetainedLog || b.memory.LacksContentMemory && isLeaving) {
			b.markDue()
		}
	}
}

func (o *Owner) awaitsMemory() bool {
	return o.shouldEvacuate() || slices.ContainsFunc(o.backups, func(b *backup) bool { return b.memory.LacksLogMemory })
}

// shouldSuspend reports that the backup, which holds the log up to end, must get no further record.
func (b *backup) shouldSuspend(end uint64) bool {
	o := b.owner
	if !b.memory.LacksLogMemory || end >= o.log.log.end {
		return false
	}
	if b.memory.CannotHoldLog {
		return true
	}
	canHoldWithoutBackup := func(member stored.Member) bool { return member.Node != b.node.ID && o.canHold(member) }
	if header := &o.log.header; header.IsChanging() && !header.IsCompletedBy(canHoldWithoutBackup) {
		return false
	}
	// If the other has no memory either, suspending one that keeps up would cost a copy and permit no write.
	isLagging := b.isSuspended || b.progress != backupReplicating && o.log.log.end-end > minCatchUpBytes
	return slices.ContainsFunc(o.backups, func(other *backup) bool {
		isPartner := other != b && other.isVerified() && other.progress != backupSilent && !other.isLost && !other.isSilent() && !other.isLeaving()
		return isPartner && (isLagging || other.canCommit() && !other.memory.LacksLogMemory)
	})
}

// updateSuspension reports whether the backup, which holds the log up to end, is suspended.
func (b *backup) updateSuspension(end uint64) bool {
	wasSuspended := b.isSuspended
	b.isSuspended = b.shouldSuspend(end)
	if b.isSuspended && !wasSuspended {
		b.host.Logger.Warn("a backup gets no further records, because it lacks memory", "tile", b.owner.log.getName(), "peer", b.node.Name)
		b.unansweredSince = b.host.Clock.Now
	}
	if b.isSuspended {
		b.becomeSilent()
	}
	return b.isSuspended
}

// describeSuspension completes the description of an owner that cannot commit.
func (o *Owner) describeSuspension() string {
	for _, b := range o.backups {
		if b.isSuspended && !b.isSilent() {
			return fmt.Sprintf("; node %q lacks the memory for the log, so raise its limit", b.node.Name)
		}
	}
	return ""
}

// FindVoterOutOfMemory returns the node of a voter that lacks memory for further records and would have to take them, or nil.
func (o *Owner) FindVoterOutOfMemory() (node *topology.Peer) {
	for _, b := range o.backups {
		switch {
		case !b.memory.LacksLogMemory && b.canCommit():
			return nil
		case b.memory.LacksLogMemory && b.member.IsVoter && b.isResponsive():
			node = b.node
		}
	}
	return node
}

// AwaitsVoterWithMemory reports that FindVoterOutOfMemory names a node only until another voter has caught up.
func (o *Owner) AwaitsVoterWithMemory() bool {
	return o.FindVoterOutOfMemory() != nil && slices.ContainsFunc(o.backups, func(b *backup) bool {
		return !b.memory.LacksLogMemory && b.progress == backupCatchingUp && b.isVerified() && b.isResponsive()
	})
}

// IsMemoryLow reports that a replica needs the memory that a log rewrite would free.
func (o *Owner) IsMemoryLow() bool {
	return o.host.Memory.IsLow() || slices.ContainsFunc(o.backups, func(b *backup) bool {
		return (b.memory.IsLow || b.memory.LacksLogMemory) && !b.isSilent()
	})
}

// shouldEvacuate reports that the tile should go to a backup with spare memory.
func (o *Owner) shouldEvacuate() bool {
	return o.log.tile != topology.StateTile && (o.host.Memory.ShouldShed() || o.host.Clock.Now < o.evacuation.expiresAt)
}

// evacuation is a handover for a reload that the owner's node has no memory for.
type evacuation struct{ beganAt, expiresAt time.Duration }

// PrepareReload reports whether the node, which owns the tile, may switch to definition. If not, it must be called again after
// PreloadPollInterval. It uses the first of these ways that the memory permits:
//
//  1. The node preloads a second copy, if need be after its other loads.
//  2. A backup preloads the tile and takes it over, until the usual return.
//  3. The tile pauses while its only copy is loaded again.
func (l *Log) PrepareReload(definition *topology.LocalTile, newMachine func() StateMachine) bool {
	h := l.host
	switch {
	case !l.needsPreload() || l.hasMemoryToLoad():
		return l.Preload(definition, newMachine)
	case l.GetContentBytes() < h.Memory.GetFreeBytes()+h.loadingBytes:
		return false
	}
	return l.owner == nil || !l.owner.evacuate()
}

// evacuate asks for a handover, and reports whether one is still expected.
func (o *Owner) evacuate() bool {
	now := o.host.Clock.Now
	if now >= o.evacuation.expiresAt {
		o.evacuation.beganAt = now
	}
	o.evacuation.expiresAt = now + reviewInterval
	o.reviewSoon()
	elapsed := now - o.evacuation.beganAt
	return o.phase == ownerHandingOver || elapsed < preloadTimeout && slices.ContainsFunc(o.backups, func(b *backup) bool {
		mayBecomeSuccessor := b.isReady() && b.isPlaced && !b.canOwn && elapsed < definitionTimeout
		return !b.lacksMemoryToOwn() && !b.isUnhealthy() && (b.canSucceed() || mayBecomeSuccessor)
	})
}

// passOverVotersWithoutMemory lets a voter own the tile despite its memory only if no other can. It adds no wait to the election.
func passOverVotersWithoutMemory(ballot *quorum.Ballot) {
	greatest, header := ballot.FindGreatest()
	hasAlternative := slices.ContainsFunc(ballot.Votes, func(v quorum.Vote) bool {
		return v.CanOwn && !v.Memory.LacksContentMemory && header.GetMember(v.Node).IsVoter && v.Log.End+maxCandidateLag >= greatest.Log.End
	})
	for _, v := range ballot.Votes {
		v.CanOwn = v.CanOwn && (!hasAlternative || !v.Memory.LacksContentMemory)
	}
}

// describeMemory returns the tile's part of the report to the controller.
func (o *Owner) describeMemory(silent topology.NodeID) wire.TileMemory {
	l := o.log
	length := l.log.getLength()
	description := wire.TileMemory{ContentBytes: l.memory.footprint.ContentBytes, ReplicaBytes: length + l.estimateRewriteBytes(length)}
	for _, b := range o.backups {
		if b.node.ID == silent {
			description.IsSilentSuspended = b.isSuspended && !b.isSilent()
		}
		if b.lacksMemoryToOwn() {
			description.Lacking = append(description.Lacking, b.node.ID)
		}
	}
	return description
}
