package replication

import "time"

// A node that has taken a failed node's tiles carries half as many again until they return. If it is short of CPU time, nothing
// helps it as much as that return, and pacing all logs alike would postpone it by the length of the outage. It therefore catches
// the failed node up on that node's own tiles first, and on the other logs while those tiles return:
//
//	               0        D/5                                D
//	its own tiles  |--------|  handovers ...
//	the others              |----------------------------------|
//
// The node's rate and the end D are those of pacing.go. The figure has a third of the bytes in the returning tiles
// (journal/decisions/site-return.md).

// returnShareLifetime covers the first answers of all of a node's replicas.
const returnShareLifetime = time.Second

// returnShare caches the result of computeReturnShare for one node.
type returnShare struct {
	contact    *contact
	computedAt time.Duration
	value      float64
}

func (b *backup) isPreferredOwner() bool { return b.node == b.owner.log.route.Node }

// computeReturnShare returns the part of the catch-up's duration that the node's own tiles take if they get the whole rate.
func (c *contact) computeReturnShare() float64 {
	h := c.host
	if h.returnShare.contact == c && h.Clock.Now-h.returnShare.computedAt < returnShareLifetime {
		return h.returnShare.value
	}
	var ownBytes, allBytes float64
	for _, b := range c.backups {
		end := b.owner.log.log.end
		missedBytes := float64(end - min(max(b.pacing.silentEnd, b.pacing.firstEnd), end) + pacedAppendBytes)
		if allBytes += missedBytes; b.isPreferredOwner() {
			ownBytes += missedBytes
		}
	}
	// The rate is twice that of all logs' growth, of which the growth of the node's own tiles takes a part.
	h.returnShare = returnShare{c, h.Clock.Now, ownBytes / (2*allBytes - ownBytes)}
	return h.returnShare.value
}

// prioritizeReturns changes the schedule that startPacing has set, and reports whether the node's tiles wait for its end.
func (b *backup) prioritizeReturns(lag, growthBytesPerSecond float64) (delaysReturns bool) {
	now, p, share := b.host.Clock.Now, &b.pacing, b.computeReturnShare()
	duration := (p.endAt - now).Seconds()
	switch {
	case share <= 0 || share >= 1:
	case b.isPreferredOwner():
		p.endAt, p.bytesPerSecond = now+time.Duration(share*duration*float64(time.Second)), p.bytesPerSecond/share
	default:
		// The schedule begins above the lag, and meets it after the share of the duration.
		p.bytesPerSecond = (lag + growthBytesPerSecond*share*duration) / ((1 - share) * duration)
	}
	return b.isPreferredOwner()
}

// extraTileDivisor makes an eighth more tiles than a node prefers count as extra, since it prefers a third of its replicas.
const extraTileDivisor = 24

// HasExtraTiles reports that the node owns many tiles of other nodes, or loads them for a failover.
func (h *Host) HasExtraTiles() bool {
	count := 0
	for _, l := range h.logs {
		if l.route != nil && l.route.Node != h.Topology.Self && (l.owner != nil || l.preload != nil && l.preload.isUrgent || l.election != nil && l.election.phase == phaseLoad) {
			count++
		}
	}
	return count > len(h.logs)/extraTileDivisor
}
