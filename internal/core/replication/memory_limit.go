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
