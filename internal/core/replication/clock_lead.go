package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// clockProbeInterval limits the probes that only measure a lead or a clockGain. It is maxClockLeadAge/2 on an overloaded path.
	clockProbeInterval = time.Second
	// maxClockLeadAge bounds the time for which a lead outlasts the correction of a clock.
	maxClockLeadAge = time.Minute
	// A lag from minLagExcess to maxLagExcess microseconds above a lead confirms it.
	minLagExcess, maxLagExcess = -100_000, 400_000
)

// clockLead is a lower bound of how far this node's wall clock is ahead of another's.
type clockLead struct {
	microseconds int64
	// measuredAt is the request time of the answered probe, or 0. confirmedAt is no earlier.
	measuredAt, confirmedAt time.Duration
	// probeTime is that of the last probe that was sent only for this measurement.
	probeTime uint64
}

// MeasureClockLead returns the microseconds by which this node's wall clock was at least ahead of that of node, and the node time at
// which that measurement began, or zeros. It begins another measurement if one is due. lag is the apparent age of a value of node at
// its arrival, in microseconds. While the lags fit the lead, it stays valid without an answer of node.
func (h *Host) MeasureClockLead(node topology.NodeID, lag int64) (lead int64, measuredAt time.Duration) {
	c, now := h.getContact(node), h.Clock.Now
	if c == nil {
		return 0, now
	}
	c.probeClockIfDue()
	if c.clockLead.measuredAt == 0 || now-c.clockLead.confirmedAt > maxClockLeadAge {
		return 0, 0
	}
	if excess := lag - c.clockLead.microseconds; minLagExcess <= excess && excess <= maxLagExcess {
		c.clockLead.confirmedAt = now
	}
	return c.clockLead.microseconds, c.clockLead.measuredAt
}

func (c *contact) probeClockIfDue() {
	interval := clockProbeInterval
	if c.peer.IsPathOverloaded() {
		interval = maxClockLeadAge / 2
	}
	if c.clockLead.probeTime == 0 || c.host.Clock.Now-time.Duration(c.clockLead.probeTime) >= interval {
		c.clockLead.probeTime = c.sendUntrackedProbe()
	}
}

// recordClockLead assumes that the node read its clock when the probe left.
func (c *contact) recordClockLead(reply *wire.ProbeReply) {
	clock, requestTime := c.host.Clock, time.Duration(reply.RequestTime)
	if requestTime > c.clockLead.measuredAt {
		peerWall := reply.WallClock + uint64(max(clock.Now-requestTime, 0).Microseconds())
		c.clockLead.microseconds = int64(clock.Wall - peerWall)
		c.clockLead.measuredAt, c.clockLead.confirmedAt = requestTime, requestTime
	}
}
