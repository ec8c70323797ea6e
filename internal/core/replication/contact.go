package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// contact is what all tiles of this node know about one other node.
type contact struct {
	host      *Host
	node      *topology.Peer
	peer      *link.Peer
	roundTrip link.RoundTrip

	state     contactState
	missCount int
	// isLost is set by reachTimer, whatever the failure timeout and the round trip. No write is then accepted
	// on the strength of the node.
	isLost     bool
	reachTimer timer.Timer
	// changedAt is when the node last became silent or answered again.
	changedAt, probeUntil time.Duration
	probeTimer, idleTimer timer.Timer
	sentLag, receivedLag  lagNotice
	linkTest
	probeStream
	exitTest
	room
	// returnBackoff counts its recent failures, each of which doubles the wait before it gets its tiles back.
	returnBackoff int
	// pacedUntil is the latest end of a schedule for its catch-ups, if it is in a remote site.
	pacedUntil   time.Duration
	copySchedule copySchedule
	// hasFailed reports that it has been silent or has restarted since its first answer.
	hasFailed bool
	// isDiskFailed lasts from an append that timed out on its disk until it no longer suspects that disk.
	isDiskFailed bool

	// grant is from its answer to the latest request, which the process with grantNonce sent.
	grant      wire.Grant
	grantNonce uint64
	// wallClock is its own, from the answer to a probe that arrived at wallClockAt.
	wallClock   uint64
	wallClockAt time.Duration
	clockLead   clockLead
	clockGain   clockGain
	// baselineProbeTime is that of the last probe that was sent only to renew baseline.
	baseline          baseline
	baselineProbeTime uint64
	// hasUnansweredAnnouncement reports that some backup's announcement has a requestTime.
	hasUnansweredAnnouncement bool
	// leavingNonce is that of its process which is shutting down, or 0.
	leavingNonce uint64
	// lastRequestTime is that of the latest probe or append, and lastProbeTime that of the latest probe.
	lastRequestTime, lastProbeTime uint64
	// minRequestTime asks for a request above it. confirming lists the owners that wait for the answer.
	minRequestTime uint64
	confirming     ownerSet
	// confirmingTime is that of the grant which they have last seen.
	confirmingTime uint64
	isDirty        bool
	flushTimer     timer.Timer

	// backups lists its replicas of the tiles that this node owns.
	// It is the primary of primaryCount of them.
	backups      []*backup
	primaryCount int
	// batches holds the first request time of each Flush whose appends are unanswered. blocked waits for room there.
	batches         []uint64
	batchFlushCount uint64
	blocked, lazy   []*backup
	lastAckAt       time.Duration
	batchTimer      timer.Timer
	lazyTimer       timer.Timer

	// followedCount is the number of this node's replicas that follow it. ownChangeCount and grantedAt
	// describe the grants that it has been given.
	followedCount int
	// followsOtherProcess reports that one of them may follow another process than the one with grantNonce.
	followsOtherProcess bool
	ownChangeCount      uint64
	// grantedAt includes leaseExtension, which allows for the part of a lease that has elapsed when it arrives.
	grantedAt, leaseExtension time.Duration
}

// sender is the process from which a message came.
type sender struct {
	*contact
	nonce uint64
}

func (s sender) getProcess() stored.Process { return stored.Process{Node: s.node.ID, Nonce: s.nonce} }

// getContact returns nil for this node, and for one that the topology lacks.
func (h *Host) getContact(id topology.NodeID) *contact {
	c := h.contactsByNode[id]
	if c != nil || id == h.self.Node || h.Topology.NodesByID[id] == nil {
		return c
	}
	c = &contact{host: h, node: h.Topology.NodesByID[id], peer: h.Link.GetPeer(id), roundTrip: h.Link.NewRoundTrip()}
	h.Clock.Init(&c.probeTimer, c.handleProbeTimeout)
	h.Clock.Init(&c.reachTimer, c.handleReachTimeout)
	h.Clock.Init(&c.linkTestTimer, c.continueLinkTest)
	h.Clock.Init(&c.streamTimer, c.continueProbeStream)
	h.Clock.Init(&c.idleTimer, c.checkIdle)
	h.Clock.Init(&c.batchTimer, c.handleBatchTimeout)
	h.Clock.Init(&c.flushTimer, c.markDirty)
	h.Clock.Init(&c.lazyTimer, c.sendLazyRecords)
	// An earlier process of this node may have granted a lease until just before this one started.
	c.grantedAt = h.startedAt + h.getMaxLeaseExtension()
	c.ownChangeCount = h.firstChangeCount
	h.contacts, h.contactsByNode[id] = append(h.contacts, c), c
	return c
}

func (c *contact) send(message []byte) *link.Transfer {
	return c.host.Link.Send(c.peer, wire.ClassCommit, message)
}

func (c *contact) isSilent() bool { return c.state == contactSilent }

func (c *contact) isLeaving() bool { return c.leavingNonce != 0 && c.leavingNonce == c.grantNonce }

func (c *contact) isUnhealthy() bool { return c.grant.IsUnhealthy }

func (c *contact) getAnsweredAt() time.Duration { return time.Duration(c.grant.RequestTime) }
