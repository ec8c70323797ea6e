package replication

// A node that gets a tenth of its core still works, but a probe waits in its socket for longer than the failure timeout. A
// failover then adds the load of its tiles to other nodes, which in a general overload are as late. The node can tell that it
// lags long before it reaches the probe, and says so:
//
//	B -> A   Probe, Probe, ...   they wait behind other datagrams
//	A -> B   LagNotice           repeated while A lags; B goes on probing, and postpones its verdict
//	A -> B   ProbeReply          A is alive
//
// A notice only postpones a verdict, so leases, votes and commits do not depend on it. A node that has stopped sends none, and one
// that receives nothing does not lag, so both fail over as soon as before (journal/decisions/needless-failovers.md).

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// A node announces a lag from 1/lagNoticeDivisor of the failure timeout, and repeats that at the same interval.
	lagNoticeDivisor = 3
	// A notice lasts for minLagTimeouts failure timeouts, because the node cannot send one in the middle of a long step. Such
	// steps grow with the overload, so one that renews another lasts for one timeout more.
	minLagTimeouts = 2
	// maxLagTimeouts bounds that, and the whole postponement. By default it is reachTimeout: a later answer commits nothing in time.
	maxLagTimeouts = 6
)

// ReportLag takes the time for which datagrams may have waited unread, and reports whether it has queued notices.
func (h *Host) ReportLag(lag time.Duration) (isAnnounced bool) {
	interval := h.FailureTimeout / lagNoticeDivisor
	if lag < interval || h.Clock.Now < h.nextLagNoticeAt || !h.Topology.ClusterVersion.Supports(version.LagNotices) {
		return false
	}
	h.nextLagNoticeAt = h.Clock.Now + interval
	for _, c := range h.contacts {
		if len(c.backups)+c.followedCount > 0 {
			c.send([]byte{byte(wire.TypeLagNotice)})
		}
	}
	return true
}

func (c *contact) handleLagNotice() {
	h := c.host
	if h.Clock.Now >= c.laggingUntil {
		c.lagTimeouts = 0
	}
	c.lagTimeouts = min(max(c.lagTimeouts+1, minLagTimeouts), maxLagTimeouts)
	c.laggingUntil = h.Clock.Now + time.Duration(c.lagTimeouts)*h.FailureTimeout
}

// isLagging reports that the verdict on the node is postponed.
func (c *contact) isLagging() bool {
	return c.host.Clock.Now < c.laggingUntil && c.missCount < maxLagTimeouts*silenceProbeCount
}
