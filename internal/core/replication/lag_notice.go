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
	"slices"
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
	// Notices add to the load that causes them. One that lasts for maxLagTimeouts is repeated only after lagBackoffFactor
	// intervals, and an interval has at most maxLagNoticeCount, for the nodes that share most tiles.
	lagBackoffFactor, maxLagNoticeCount = 4, 8
	// A node that lags gets one in laggingProbeDivisor probes, since the earlier ones still wait in its socket.
	laggingProbeDivisor = 4
)

// lagNotice is the latest of a series in one direction. It lasts for timeoutCount failure timeouts from noticedAt.
type lagNotice struct {
	noticedAt    time.Duration
	timeoutCount int
}

func (n lagNotice) isInEffect(h *Host) bool {
	return h.Clock.Now < n.noticedAt+time.Duration(n.timeoutCount)*h.FailureTimeout
}

func (n *lagNotice) renew(h *Host) {
	if !n.isInEffect(h) {
		n.timeoutCount = 0
	}
	*n = lagNotice{h.Clock.Now, min(max(n.timeoutCount+1, minLagTimeouts), maxLagTimeouts)}
}

// ReportLag takes the time for which datagrams may have waited unread, and reports whether it has queued notices.
func (h *Host) ReportLag(lag time.Duration) (isAnnounced bool) {
	interval := h.FailureTimeout / lagNoticeDivisor
	if lag < interval || !h.Topology.ClusterVersion.Supports(version.LagNotices) {
		return false
	}
	if h.recordLag(lag); h.Clock.Now < h.nextLagNoticeAt {
		return false
	}
	h.nextLagNoticeAt = h.Clock.Now + interval
	receivers := slices.DeleteFunc(slices.Clone(h.contacts), func(c *contact) bool {
		// The verdict of an owner causes no failover, so it is not worth a datagram of an overloaded node.
		isConcerned := len(c.backups) > 0 || c.followedCount > 0 && h.Link.GetLag() == 0
		return !isConcerned || c.sentLag.timeoutCount == maxLagTimeouts && h.Clock.Now-c.sentLag.noticedAt < lagBackoffFactor*interval
	})
	for _, c := range selectNoticeReceivers(receivers) {
		c.sendLagNotice()
	}
	return len(receivers) > 0
}

// selectNoticeReceivers reorders contacts, and returns those that share most tiles.
func selectNoticeReceivers(contacts []*contact) []*contact {
	slices.SortStableFunc(contacts, func(a, b *contact) int { return b.countSharedTiles() - a.countSharedTiles() })
	return contacts[:min(len(contacts), maxLagNoticeCount)]
}

func (c *contact) sendLagNotice() {
	c.sentLag.renew(c.host)
	c.send([]byte{byte(wire.TypeLagNotice)})
}

// attachLagNotice precedes an answer with a grant, whose datagram it shares. It tells the node that a queue has delayed the answer.
func (c *contact) attachLagNotice() {
	if h := c.host; h.Link.GetLag() > 0 && c.sentLag.noticedAt != h.Clock.Now && h.Topology.ClusterVersion.Supports(version.LagNotices) {
		c.sendLagNotice()
	}
}

// recordQueueDelay takes the answer to the request of requestTime. Without a notice, its round trip is taken for distance.
func (c *contact) recordQueueDelay(requestTime time.Duration) {
	var queueDelay time.Duration
	if c.receivedLag.isInEffect(c.host) {
		queueDelay = c.host.Clock.Now - requestTime
	}
	c.peer.RecordQueueDelay(queueDelay)
}

// countSharedTiles returns the number of tiles of which one of the two nodes is the owner and the other a backup.
func (c *contact) countSharedTiles() int { return len(c.backups) + c.followedCount }

// isLagging reports that the verdict on the node is postponed. While this node is overloaded, the answers wait or get lost in its own
// socket. Any datagram then shows that the other runs, unless its port has refused a connection.
func (c *contact) isLagging() bool {
	h := c.host
	isHeardLate := h.Link.GetLag() > 0 && h.Clock.Now-c.peer.LastHeardAt < h.FailureTimeout+h.Link.GetLag() && c.refusedNonce != c.peer.Nonce()
	return (isHeardLate || c.receivedLag.isInEffect(h)) && c.missCount < maxLagTimeouts*silenceProbeCount
}

// getMissInterval returns the time after which the next probe counts as missed. The round trip to a node that lags is mostly its
// queue, which explains a late answer but not a silence. If it stops meanwhile, the verdict comes after maxLagTimeouts all the same.
func (c *contact) getMissInterval() time.Duration {
	h, interval := c.host, c.getProbeInterval()
	maxSilence := maxLagTimeouts * h.FailureTimeout
	if c.receivedLag.timeoutCount == 0 || c.peer.LastHeardAt-c.receivedLag.noticedAt > maxSilence {
		return interval
	}
	untilLastTimeout := c.peer.LastHeardAt + maxSilence - h.FailureTimeout - h.Clock.Now
	return min(interval, max(untilLastTimeout, h.FailureTimeout/silenceProbeCount, c.roundTrip.Minimum()/2))
}
