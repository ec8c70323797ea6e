package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// An owner tells each backup its tile's footprint when that has changed notably, so that no append carries it:
//
//	A -> B  Probe(Footprints)   at a count of A's memory; repeated at later counts until B has answered
//	B -> A  ProbeReply

const (
	// footprintChangeDivisor gives the relative change of a size that is announced.
	footprintChangeDivisor = 16
	// maxProbeFootprintCount keeps a probe within one datagram.
	maxProbeFootprintCount = 40
)

// announcement is the latest footprint that an owner has sent to a backup.
type announcement struct {
	wire.Footprint
	// nonce is that of the backup's process. requestTime is that of the probe, or 0 once it is answered.
	nonce, requestTime uint64
}

func differsNotably(previous, current, granularity uint64) bool {
	return max(previous, current)-min(previous, current) > max(previous/footprintChangeDivisor, granularity)
}

// lacksFootprint reports that the backup may not know the tile's size well enough.
func (b *backup) lacksFootprint(granularity uint64) bool {
	known, current := b.announcement.Footprint, &b.owner.log.memory.footprint
	if b.announcement.requestTime != 0 {
		return true
	}
	if b.announcement.nonce != b.nonce {
		known = wire.Footprint{}
	}
	return differsNotably(known.ContentBytes, current.ContentBytes, granularity) ||
		differsNotably(known.RewriteBytes, current.RewriteBytes, granularity) ||
		known.RewriteStart != current.RewriteStart && current.RewriteBytes > granularity
}

func (c *contact) announceFootprints() {
	if c.isSilent() || c.isLost {
		return
	}
	granularity := c.host.Memory.GetGranularity()
	var uninformed []*backup
	for _, b := range c.backups {
		if b.lacksFootprint(granularity) {
			uninformed = append(uninformed, b)
		}
	}
	for batch := range slices.Chunk(uninformed, maxProbeFootprintCount) {
		probe := c.makeProbe()
		for _, b := range batch {
			footprint := b.owner.log.memory.footprint
			footprint.Tile = b.owner.log.tile
			b.announcement = announcement{footprint, b.nonce, probe.RequestTime}
			probe.Footprints = append(probe.Footprints, footprint)
		}
		c.send(probe.Append(nil))
		c.hasUnansweredAnnouncement = true
	}
}

// completeAnnouncements handles the answer to the probe with requestTime.
func (c *contact) completeAnnouncements(requestTime uint64) {
	if !c.hasUnansweredAnnouncement {
		return
	}
	c.hasUnansweredAnnouncement = false
	for _, b := range c.backups {
		if b.announcement.requestTime == requestTime {
			b.announcement.requestTime = 0
		}
		c.hasUnansweredAnnouncement = c.hasUnansweredAnnouncement || b.announcement.requestTime != 0
	}
}

// storeFootprints takes those of a probe. A late one can only make the node misjudge a size until its next change.
func (h *Host) storeFootprints(footprints []wire.Footprint) {
	for _, footprint := range footprints {
		if l := h.logsByTile[footprint.Tile]; l != nil && l.owner == nil {
			l.memory.footprint = footprint
		}
	}
}
