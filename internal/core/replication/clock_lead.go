package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// clockProbeInterval limits the probes that only measure a lead. It is maxClockLeadAge/2 on an overloaded path.
	clockProbeInterval = time.Second
	// maxClockLeadAge bounds the time for which a lead outlasts the correction of a clock.
	maxClockLeadAge = time.Minute
)

// clockLead is a lower bound of how far this node's wall clock is ahead of another's.
type clockLead struct {
	microseconds uint64
	// measuredAt is the request time of the answered probe, or 0.
	measuredAt time.Duration
	// probeTime is that of the last probe that was sent only for this measurement.
	probeTime uint64
}

// MeasureClockLead returns the microseconds by which this node's wall clock was at least ahead of that of node, and the node time at
// which that measurement began, or zeros. It begins another measurement if one is due.
func (h *Host) MeasureClockLead(node topology.NodeID) (lead uint64, measuredAt time.Duration) {
	c, now := h.getContact(node), h.Clock.Now
	if c == nil {
		return 0, now
	}
	interval := clockProbeInterval
	if c.peer.IsPathOverloaded() {
		interval = maxClockLeadAge / 2
	}
	if c.clockLead.probeTime == 0 || now-time.Duration(c.clockLead.probeTime) >= interval {
		c.clockLead.probeTime = c.sendUntrackedProbe()
	}
	if now-c.clockLead.measuredAt > maxClockLeadAge {
		return 0, 0
	}
	return c.clockLead.microseconds, c.clockLead.measuredAt
}

// recordClockLead assumes that the node read its clock when the probe left.
func (c *contact) recordClockLead(reply *wire.ProbeReply) {
	clock, requestTime := c.host.Clock, time.Duration(reply.RequestTime)
	if requestTime > c.clockLead.measuredAt {
		peerWall := reply.WallClock + uint64(max(clock.Now-requestTime, 0).Microseconds())
		c.clockLead.microseconds, c.clockLead.measuredAt = clock.Wall-min(peerWall, clock.Wall), requestTime
	}
}
