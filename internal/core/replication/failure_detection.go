package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Failures are detected on demand. A late acknowledgement, or the suspicion of a neighbour or a client,
// starts a series of probes, and the node is silent if none is answered within the failure timeout. Only a
// slow heartbeat runs otherwise. Heartbeats at the pace of the timeout are the rejected alternative: they
// cost an idle city more packets than its writes do (journal/decisions/failure-detection.md).
//
// When owner A freezes, with backups B and C:
//
//	N -> B   Locate   the neighbour N has had no answer from A
//	B -> A   Probe    repeated silenceProbeCount times; from leaseMissLimit misses, B grants A no lease
//	B -> C   Locate   sent once the probes are overdue, so that C probes A too
//	B -> C   Query    A is silent, and the election begins

const (
	// silenceProbeCount is the number of probes in a failure timeout. Counting probes instead of time keeps a
	// node that was itself paused from declaring another silent.
	silenceProbeCount = 8
	// leaseMissLimit is the number of unanswered probes from which a node grants no lease.
	leaseMissLimit = 2
	// reachTimeout is the age of the last answered request at which a suspected node is lost. It keeps the
	// promise that an owner without backups refuses writes after 1 s.
	reachTimeout = 900 * time.Millisecond
	// minReachWait is the least time that a node is probed before it is lost, for an owner that was paused or new.
	minReachWait = 400 * time.Millisecond
	// silentProbeInterval is the time to notice that a silent node has returned.
	silentProbeInterval = 250 * time.Millisecond
	// overloadedProbeInterval replaces it while that node or this one is overloaded.
	overloadedProbeInterval = time.Second
	// suspicionProbeDuration is how long a node is probed for the sake of a suspicion alone.
	suspicionProbeDuration = 3 * time.Second
)

type contactState uint8

const (
	contactAlive contactState = iota
	// contactSuspected is being probed.
	contactSuspected
	// contactSilent has answered no probe for the failure timeout. Its tiles fail over.
	contactSilent
)

func (c *contact) getProbeInterval() time.Duration {
	return max(c.host.FailureTimeout/silenceProbeCount, c.roundTrip.GetExpected()/2)
}

// getReachWait returns the least time that the node is probed before it is lost. It covers the round trip of a distant node.
// An overload gets no such allowance, which needs a stream of probes.
func (c *contact) getReachWait() time.Duration {
	if c.peer.IsPathOverloaded() {
		return minReachWait
	}
	return max(minReachWait, min(c.roundTrip.PathDelay()*3/2, reachTimeout))
}

// suspect probes the node, unless it has only just answered.
func (c *contact) suspect() {
	if c.grant.RequestTime == 0 || c.host.Clock.Now-c.getAnsweredAt() > c.getProbeInterval()/2 {
		c.beginProbing()
	}
}

func (c *contact) beginProbing() {
	c.awaitAnswer()
	if c.missCount == 0 && c.lastProbeTime <= c.grant.RequestTime || c.isSilent() && c.peer.LastHeardAt > time.Duration(c.lastProbeTime) && c.mayRepeatProbe() {
		c.sendProbe()
	}
}

// mayRepeatProbe is false while the probes of a silent node would add to an overload.
func (c *contact) mayRepeatProbe() bool {
	return !c.peer.IsPathOverloaded() || c.host.Clock.Now-time.Duration(c.lastProbeTime) >= overloadedProbeInterval
}

// awaitAnswer makes the node suspected until it answers a request.
func (c *contact) awaitAnswer() {
	c.probeUntil = c.host.Clock.Now + suspicionProbeDuration
	if c.state == contactAlive {
		c.state = contactSuspected
		c.reachTimer.Set(max(c.getAnsweredAt()+reachTimeout, c.host.Clock.Now+minReachWait, c.getProbingStartTime()+c.getReachWait()))
	}
	if c.state == contactSuspected {
		c.probeTimer.SetNoLaterThan(c.host.Clock.Now + c.getMissInterval())
	}
}

func (c *contact) sendProbe() {
	c.lastProbeTime = c.sendUntrackedProbe()
	c.lastRequestTime = c.lastProbeTime
}

// sendUntrackedProbe returns the request time of a probe on whose answer the failure detection does not rely.
func (c *contact) sendUntrackedProbe() uint64 {
	h := c.host
	probe := c.makeProbe()
	h.message = probe.Append(h.message[:0])
	c.send(h.message)
	return probe.RequestTime
}

func (c *contact) makeProbe() wire.Probe {
	return wire.Probe{
		IsRepeated: c.missCount >= c.getOverdueMissCount(), IsLeaving: c.host.isLeaving, RequestTime: c.host.Clock.TakeUniqueTime(),
		RoundTrip: c.roundTrip.GetExpected(),
	}
}

func (c *contact) handleProbeTimeout() {
	now := c.host.Clock.Now
	if c.missCount++; c.missCount == 1 {
		c.reportLoss()
	}
	switch {
	case c.state == contactSuspected && (c.missCount < silenceProbeCount || c.isLagging()):
		if !c.isLagging() || c.missCount%laggingProbeDivisor == 0 {
			c.sendProbe()
		}
		c.probeTimer.SetAfter(c.getMissInterval())
		if c.missCount == c.getOverdueMissCount() && c.followedCount > 0 {
			c.shareSuspicion()
		}
		if c.followedCount > 0 && (c.missCount == c.getOverdueMissCount() || c.missCount >= silenceProbeCount) {
			c.testExit()
		}
		if c.missCount >= leaseMissLimit && now-c.peer.LastHeardAt >= c.host.FailureTimeout/2 && !c.isLagging() {
			c.preloadTiles(2 * c.getProbeInterval())
		}
		return
	case c.state == contactSuspected:
		c.preloadTiles(c.host.FailureTimeout)
		c.becomeSilent()
	case c.countSharedTiles() == 0 && now > c.probeUntil:
		c.becomeAlive()
		return
	}
	if c.endFollowing(0); c.mayRepeatProbe() {
		c.sendProbe()
	}
	c.probeTimer.SetAfter(silentProbeInterval)
}

// confirmSilence follows another backup's verdict. This one began to probe later, so it need not count all of its own
// probes if it has heard nothing for the failure timeout either.
func (c *contact) confirmSilence() {
	if c.state != contactSuspected || c.missCount < leaseMissLimit || c.host.Clock.Now-c.peer.LastHeardAt < c.host.FailureTimeout || c.isLagging() {
		c.suspect()
		c.testExit()
		return
	}
	c.declareSilent()
}

// getOverdueMissCount returns the number of unanswered probes that a long round trip does not explain.
func (c *contact) getOverdueMissCount() int {
	return min(max(leaseMissLimit, int(c.roundTrip.GetTimeout(0)/c.getProbeInterval())+1), silenceProbeCount-2)
}

// shareSuspicion makes the other backups of the node's tiles probe it now, and not only once this node campaigns.
func (c *contact) shareSuspicion() {
	isTold := map[*topology.Peer]bool{c.node: true, c.host.Topology.Self: true}
	for _, l := range c.host.logs {
		if l.leader.contact != c || l.route == nil {
			continue
		}
		// A suspicion reaches only the placed replicas, and a quorum may need the voter that is being replaced.
		for _, other := range l.listReplicas() {
			if other != c && !slices.Contains(l.route.Replicas, other.node) {
				other.send((&wire.Query{Tile: l.tile, Round: leaderCheckRound}).Append(nil))
			}
		}
		if slices.ContainsFunc(l.route.Replicas, func(node *topology.Peer) bool { return !isTold[node] }) {
			c.host.Application.ReportSuspicion(l.tile)
			for _, node := range l.route.Replicas {
				isTold[node] = true
			}
		}
	}
}

func (c *contact) handleReachTimeout() {
	if c.reachTimer.Lateness() > pauseGrace {
		c.reachTimer.SetAfter(c.getReachWait())
		return
	}
	c.isLost = true
	for _, b := range slices.Clone(c.backups) {
		b.becomeSilent()
	}
}

func (c *contact) becomeAlive() {
	c.state, c.missCount, c.isLost = contactAlive, 0, false
	c.probeTimer.Stop()
	c.reachTimer.Stop()
}

func (c *contact) becomeSilent() {
	h := c.host
	if c.countSharedTiles() > 0 {
		h.Logger.Warn("node is silent", "peer", c.node.Name, "machine", c.node.Machine, "failure_timeout", h.FailureTimeout)
	}
	if c.returnBackoff = min(c.returnBackoff+1, maxReturnBackoff); h.Clock.Now-c.changedAt > stableDurationFactor*c.getReturnDelay() {
		c.returnBackoff = 0
	}
	c.state, c.changedAt = contactSilent, h.Clock.Now
	for _, l := range h.logs {
		if e := l.election; e != nil && slices.Contains(e.targets, c) && e.dependsOn(c) {
			e.beginRound()
		}
	}
	for _, b := range c.backups {
		b.owner.reviewSoon()
	}
}

// endFollowing makes the replicas campaign that follow another process of the node than the one with nonce.
func (c *contact) endFollowing(nonce uint64) {
	if c.followsOtherProcess = false; c.followedCount == 0 {
		return
	}
	cause := FailoverRestarted
	if nonce == 0 {
		cause = FailoverSilent
	}
	for _, l := range c.host.logs {
		if l.leader.contact == c && l.leader.nonce != nonce {
			l.failoverCause = cause
			l.loseLeader()
		}
	}
}

// checkLeader runs when a replica begins to follow s. The message may have been delayed beyond the verdict
// on its node, or beyond a restart, so the next probe must confirm the process.
func (s sender) checkLeader() {
	s.followsOtherProcess = s.followsOtherProcess || s.nonce != s.grantNonce
	if s.isSilent() {
		s.beginProbing()
		s.probeTimer.SetNoLaterThan(s.host.Clock.Now + silenceProbeCount*s.getProbeInterval())
	}
}

func (c *contact) armIdleTimer() {
	if !c.idleTimer.IsArmed() {
		c.idleTimer.SetAfter(c.host.HeartbeatInterval)
	}
}

// checkIdle sends an owner's heartbeat, and lets a backup suspect an owner whose heartbeat is overdue.
func (c *contact) checkIdle() {
	now, interval := c.host.Clock.Now, c.host.HeartbeatInterval
	var dueAt time.Duration
	switch {
	case len(c.backups) > 0:
		dueAt = c.getAnsweredAt() + interval
		c.startProbeStream()
	case c.followedCount > 0:
		dueAt = c.peer.LastHeardAt + interval + interval/2
	default:
		return
	}
	// The margin lets the heartbeats to several nodes share a wake-up.
	if dueAt <= now+interval/8 {
		isHeartbeat := c.state == contactAlive && len(c.backups) > 0
		if isHeartbeat && c.replaceHeartbeat() {
			c.awaitAnswer()
		} else {
			c.beginProbing()
		}
		if isHeartbeat {
			// Nothing waits for the reply, so a round trip above the probe interval costs no second probe.
			c.probeTimer.SetAfter(max(c.getProbeInterval(), 2*c.roundTrip.GetTimeout(0)))
		}
		dueAt = now + interval
	}
	c.idleTimer.Set(dueAt)
}
