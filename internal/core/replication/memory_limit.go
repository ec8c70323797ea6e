package replication

import "github.com/sarnhold-transit/sheafstore/internal/model/topology"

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
	return b.grant.IsOwnerMemoryExhausted && route.ID != topology.StateTile && (!route.SkipsReturnDelay || b.node != route.Node)
}
