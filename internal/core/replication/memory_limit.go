package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// SetOutOfMemory sets wire.Grant.IsOutOfMemory in this node's answers. The node still takes every append, because
// only the owner knows whether the tile can continue without it; see lacksMemoryForLog.
func (h *Host) SetOutOfMemory(isOutOfMemory bool) {
	if isOutOfMemory && !h.isOutOfMemory {
		h.Logger.Warn("the tiles of this node's replicas continue without it or accept only deletes, because its memory has reached its limit")
	}
	h.isOutOfMemory = isOutOfMemory
}

// countRetainedBytes returns wire.AppendAck.RetainedBytes.
func (l *Log) countRetainedBytes() uint64 {
	if l.staged == nil {
		return l.log.getLength()
	}
	return l.log.getLength() + l.staged.getEnd() - l.staged.offset
}

func (b *backup) isOutOfMemory() bool {
	return b.grant.IsOutOfMemory && !b.isSilent() && b.owner.log.tile != topology.StateTile
}

func (b *backup) isVoterOutOfMemory() bool { return b.member.IsVoter && b.isOutOfMemory() }

// HasVoterOutOfMemory reports that a reachable voter has reached its memory limit.
func (o *Owner) HasVoterOutOfMemory() bool {
	return slices.ContainsFunc(o.backups, (*backup).isVoterOutOfMemory)
}

// canGrowWithout reports that the owner and a ready voter other than b both have memory for new records.
func (o *Owner) canGrowWithout(b *backup) bool {
	return !o.host.isOwnerMemoryExhausted && slices.ContainsFunc(o.backups, func(other *backup) bool {
		return other != b && other.isReady() && !other.grant.IsOutOfMemory
	})
}

// lacksMemoryForLog reports that the backup counts as failed and gets no records, because it is out of memory and the
// owner's log is longer than what it retains. If the tile cannot grow without it, it still gets deletes and log
// rewrites, unless it must first catch up by more than one append.
func (b *backup) lacksMemoryForLog() bool {
	if !b.isOutOfMemory() {
		return false
	}
	o, log := b.owner, &b.owner.log.log
	maxEnd := max(b.received, log.start+b.retainedBytes)
	if o.canGrowWithout(b) {
		return log.end > maxEnd
	}
	return b.progress != backupReplicating && o.commitEnd > maxEnd+maxAppendSize
}

// suspendBackupsOutOfMemory applies lacksMemoryForLog. It can abort, and so begin an epoch that must not be sent yet.
func (o *Owner) suspendBackupsOutOfMemory() {
	for _, b := range o.backups {
		if b.progress != backupSilent && b.lacksMemoryForLog() {
			b.markDue()
			b.becomeSilent()
		}
	}
}

// pollSuspendedBackups sends an empty append to each. The answer resumes its catch-up if it has memory again, or if
// the log has become short enough.
func (o *Owner) pollSuspendedBackups() {
	for _, b := range o.backups {
		if b.isSuspended && o.host.Clock.Now-b.sentAt >= reviewInterval {
			b.markDue()
		}
	}
}

// FindVoterOutOfMemory returns the node of a voter that would get a new record and has no memory for it, or nil.
func (o *Owner) FindVoterOutOfMemory() *topology.Peer {
	for _, b := range o.backups {
		if b.isVoterOutOfMemory() && b.isResponsive() && (b.progress == backupCatchingUp || !o.canGrowWithout(b)) {
			return b.node
		}
	}
	return nil
}

// SetOwnerMemoryExhausted sets wire.Grant.IsOwnerMemoryExhausted in this node's answers.
func (h *Host) SetOwnerMemoryExhausted(isExhausted bool) { h.isOwnerMemoryExhausted = isExhausted }

// lacksMemoryToOwn reports that the tile would refuse writes at the backup. A move that an operator has begun goes on
// regardless, since loading the tile may be what has filled the memory.
func (b *backup) lacksMemoryToOwn() bool {
	route := b.owner.log.route
	lacksMemory := b.grant.IsOwnerMemoryExhausted || b.preloadBackoff.nonce == b.nonce && b.host.Clock.Now < b.preloadBackoff.retryAt
	return lacksMemory && route.ID != topology.StateTile && (!route.SkipsReturnDelay || b.node != route.Node)
}

// The delay after a preload that has exhausted its node's memory doubles between these bounds.
const (
	minPreloadRetryDelay = time.Minute
	maxPreloadRetryDelay = 24 * time.Hour
)

// preloadBackoff delays the next handover to the process with nonce. Each attempt makes its own tiles refuse writes.
type preloadBackoff struct {
	nonce          uint64
	delay, retryAt time.Duration
}

// abandonPreloadsWithoutMemory ends each preload during which its node has reached its memory limit.
func (o *Owner) abandonPreloadsWithoutMemory() {
	now := o.host.Clock.Now
	for _, b := range o.backups {
		if now >= b.preload.expiresAt || o.host.isLeaving || !b.lacksMemoryToOwn() {
			continue
		}
		delay := minPreloadRetryDelay
		if b.preloadBackoff.nonce == b.nonce {
			delay = min(2*b.preloadBackoff.delay, maxPreloadRetryDelay)
		}
		b.preload, b.preloadBackoff = preloadRequest{}, preloadBackoff{b.nonce, delay, now + delay}
		o.host.Logger.Warn("postponing a handover, because the successor reached its memory limit while loading the tile; raise its GOMEMLIMIT or run move-tile",
			"tile", o.log.getName(), "peer", b.node.Name, "delay", delay)
	}
}
