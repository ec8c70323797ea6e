package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// SetOutOfMemory sets wire.Grant.IsOutOfMemory in this node's answers. The node still takes every append, because
// deletes and log rewrites are what frees its memory.
func (h *Host) SetOutOfMemory(isOutOfMemory bool) {
	if isOutOfMemory && !h.isOutOfMemory {
		h.Logger.Warn("the tiles of this node's replicas refuse writes other than deletes, because its memory has reached its limit")
	}
	h.isOutOfMemory = isOutOfMemory
}

// FindVoterOutOfMemory returns the node of a voter that gets the tile's records and has no memory for them, or nil.
func (o *Owner) FindVoterOutOfMemory() *topology.Peer {
	for _, b := range o.backups {
		if b.grant.IsOutOfMemory && b.member.IsVoter && b.isResponsive() {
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
