package replication

import (
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Failures are detected on demand. A late acknowledgement, or the complaint of a neighbour or a client,
// starts a series of probes, and the node is silent if none is answered within the failure timeout. Only a
// slow heartbeat runs otherwise. Heartbeats at the pace of the timeout are the rejected alternative: they
// cost an idle city more packets than its writes do (journal/failure-detection.md).

const (
	// silenceProbeCount is the number of probes in a failure timeout. Counting probes instead of time keeps a
	// node that was itself paused from declaring another silent.
	silenceProbeCount = 8
	// doubtProbeCount is the number of unanswered probes from which a node grants no lease and tells the other.
	doubtProbeCount = 2
	// reachTimeout is the age of the last answered request at which a suspected node is lost. It keeps the
	// promise that an owner without backups refuses writes after 1 s.
	reachTimeout = 900 * time.Millisecond
	// minReachWait is the least time that a node is probed before it is lost, for an owner that was paused or new.
	minReachWait = 400 * time.Millisecond
	// silentProbeInterval is the time to notice that a silent node has returned.
	silentProbeInterval = 250 * time.Millisecond
	// interestDuration is how long a node is probed for the sake of a suspicion alone.
	interestDuration = 3 * time.Second
	// maxBatchesInFlight lets one batch of appends travel while the replica syncs another. Records that arrive
	// beyond that share a datagram, whatever their tiles, so packets and fsyncs per write fall as the load rises.
	maxBatchesInFlight = 2
	// minProbeInterval lets the confirmations of a busy node share probes, and ride on its appends.
	minProbeInterval = time.Millisecond
	// A replica that no commit waits for gets its records after lazyDelay, or after busyLazyDelay once
	// busyLazyCount tiles have some.
	lazyDelay     = 800 * time.Millisecond
	busyLazyDelay = 40 * time.Millisecond
	busyLazyCount = 8
)

type contactState uint8

const (
	contactAlive contactState = iota
	// contactSuspected is being probed.
	contactSuspected
	// contactSilent has answered no probe for the failure timeout. Its tiles fail over.
	contactSilent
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
	// promptedAt and nextPromptAt limit the queries that its own queries cause.
	promptedAt, nextPromptAt time.Duration
	probeTimer, idleTimer    timer.Timer
	// returnBackoff counts its recent failures, each of which doubles the wait before it gets its tiles back.
	returnBackoff int
	// hasFailed reports that it has been silent or has restarted since its first answer.
	hasFailed bool

	// grant is from its answer to the latest request, which the process with grantNonce sent.
	grant      wire.Grant
	grantNonce uint64
	// wallClock is its own, from the answer to a probe that arrived at wallClockAt.
	wallClock   uint64
	wallClockAt time.Duration
	// leavingNonce is that of its process which is shutting down, or 0.
	leavingNonce uint64
	// requestStamp is that of the latest probe or append, and probeStamp that of the latest probe.
	requestStamp, probeStamp uint64
	// neededStamp asks for a request above it. confirming lists the owners that wait for the answer.
	neededStamp uint64
	confirming  []*Owner
	// confirmingStamp is that of the grant which they have last seen.
	confirmingStamp uint64
	isDirty         bool
	flushTimer      timer.Timer

	// followers lists its replicas of the tiles that this node owns.
	// It is the primary of primaryCount of them.
	followers    []*follower
	primaryCount int
	// batches holds the first stamp of each Flush whose appends are unanswered. blocked waits for room there.
	batches         []uint64
	batchFlushCount uint64
	blocked, lazy   []*follower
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
	h.Clock.Init(&c.idleTimer, c.checkIdle)
	h.Clock.Init(&c.batchTimer, func() { c.endBatches(math.MaxUint64) })
	h.Clock.Init(&c.flushTimer, c.markDirty)
	h.Clock.Init(&c.lazyTimer, c.sendLazyRecords)
	// An earlier process of this node may have granted a lease until just before this one started.
	c.grantedAt = h.startedAt + h.getMaxLeaseExtension()
	h.contacts, h.contactsByNode[id] = append(h.contacts, c), c
	return c
}

func (c *contact) send(message []byte) *link.Transfer {
	return c.host.Link.Send(c.peer, wire.ClassCommit, message)
}

func (c *contact) isSilent() bool { return c.state == contactSilent }

func (c *contact) isLeaving() bool { return c.leavingNonce != 0 && c.leavingNonce == c.grantNonce }

func (c *contact) isUnhealthy() bool { return c.grant.IsUnhealthy }

func (c *contact) getAnsweredAt() time.Duration { return time.Duration(c.grant.Stamp) }

func (c *contact) getProbeInterval() time.Duration {
	return max(c.host.FailureTimeout/silenceProbeCount, c.roundTrip.GetExpected()/2)
}

// suspect probes the node, unless it has only just answered.
func (c *contact) suspect() {
	if c.grant.Stamp == 0 || c.host.Clock.Now-c.getAnsweredAt() > c.getProbeInterval()/2 {
		c.beginProbing()
	}
}

func (c *contact) beginProbing() {
	c.probeUntil = c.host.Clock.Now + interestDuration
	if c.state == contactAlive {
		c.state = contactSuspected
		c.reachTimer.Set(max(c.getAnsweredAt()+reachTimeout, c.host.Clock.Now+minReachWait))
	}
	if c.state == contactSuspected {
		c.probeTimer.SetNoLaterThan(c.host.Clock.Now + c.getProbeInterval())
	}
	if c.missCount == 0 && c.probeStamp <= c.grant.Stamp || c.isSilent() && c.peer.LastHeardAt > time.Duration(c.probeStamp) {
		c.sendProbe()
	}
}

func (c *contact) sendProbe() {
	h := c.host
	probe := wire.Probe{IsRepeated: c.missCount >= doubtProbeCount, IsLeaving: h.isLeaving, Stamp: h.Clock.TakeStamp(), RoundTrip: c.roundTrip.GetExpected()}
	h.message = probe.Append(h.message[:0])
	c.send(h.message)
	c.requestStamp, c.probeStamp = probe.Stamp, probe.Stamp
}

func (c *contact) handleProbeTimeout() {
	now := c.host.Clock.Now
	if c.missCount++; c.missCount == 1 {
		c.host.Health.NoteTimeout()
	}
	switch {
	case c.state == contactSuspected && c.missCount < silenceProbeCount:
		c.sendProbe()
		c.probeTimer.SetAfter(c.getProbeInterval())
		if c.missCount == doubtProbeCount && c.followedCount > 0 {
			c.shareSuspicion()
		}
		return
	case c.state == contactSuspected:
		c.becomeSilent()
	case len(c.followers)+c.followedCount == 0 && now > c.probeUntil:
		c.becomeAlive()
		return
	}
	c.endFollowing(0)
	c.sendProbe()
	c.probeTimer.SetAfter(silentProbeInterval)
}

// shareSuspicion makes the other backups of the node's tiles probe it now, and not only once this node campaigns.
func (c *contact) shareSuspicion() {
	isTold := map[*topology.Peer]bool{c.node: true, c.host.Topology.Self: true}
	for _, l := range c.host.logs {
		if l.leader.contact != c || l.route == nil {
			continue
		}
		// A complaint reaches only the placed replicas, and a quorum may need the voter that is being replaced.
		for _, other := range l.listReplicas() {
			if other != c && !slices.Contains(l.route.Replicas, other.node) {
				other.send((&wire.Query{Tile: l.tile, Round: leaderCheckRound}).Append(nil))
			}
		}
		if slices.ContainsFunc(l.route.Replicas, func(node *topology.Peer) bool { return !isTold[node] }) {
			c.host.Application.Complain(l.tile)
			for _, node := range l.route.Replicas {
				isTold[node] = true
			}
		}
	}
}

func (c *contact) handleReachTimeout() {
	if c.reachTimer.Lateness() > pauseGrace {
		c.reachTimer.SetAfter(minReachWait)
		return
	}
	c.isLost = true
	for _, f := range slices.Clone(c.followers) {
		f.becomeSilent()
	}
}

func (c *contact) becomeAlive() {
	c.state, c.missCount, c.isLost = contactAlive, 0, false
	c.probeTimer.Stop()
	c.reachTimer.Stop()
}

func (c *contact) becomeSilent() {
	h := c.host
	if len(c.followers)+c.followedCount > 0 {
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
	for _, f := range c.followers {
		f.owner.reviewSoon()
	}
}

// endFollowing makes the replicas campaign that follow another process of the node than the one with nonce.
func (c *contact) endFollowing(nonce uint64) {
	if c.followsOtherProcess = false; c.followedCount == 0 {
		return
	}
	for _, l := range c.host.logs {
		if l.leader.contact == c && l.leader.nonce != nonce {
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
	case len(c.followers) > 0:
		dueAt = c.getAnsweredAt() + interval
	case c.followedCount > 0:
		dueAt = c.peer.LastHeardAt + interval + interval/2
	default:
		return
	}
	// The margin lets the heartbeats to several nodes share a wake-up.
	if dueAt <= now+interval/8 {
		isHeartbeat := c.state == contactAlive && len(c.followers) > 0
		if c.beginProbing(); isHeartbeat {
			// Nothing waits for the reply, so a round trip above the probe interval costs no second probe.
			c.probeTimer.SetAfter(max(c.getProbeInterval(), 2*c.roundTrip.GetTimeout(0)))
		}
		dueAt = now + interval
	}
	c.idleTimer.Set(dueAt)
}

func (h *Host) getMaxLeaseExtension() time.Duration { return h.FailureTimeout / 3 }

// makeGrant answers the request with stamp.
func (c *contact) makeGrant(stamp uint64) wire.Grant {
	h := c.host
	grant := wire.Grant{IsLeaving: h.isLeaving, IsUnhealthy: h.Health.IsUnhealthy(), Stamp: stamp, ChangeCount: c.ownChangeCount}
	if c.missCount < doubtProbeCount {
		// A successor waits for the whole failure timeout, which leaves slack for a slew of 10% on each clock.
		c.grantedAt = max(c.grantedAt, h.Clock.Now+c.leaseExtension)
		grant.Lease = (c.grantedAt + h.FailureTimeout - h.Clock.Now) * 4 / 5
	}
	return grant
}

func (s sender) handleProbe(body []byte) error {
	var probe wire.Probe
	if err := probe.Decode(body); err != nil {
		return err
	}
	// The node cannot hear this one, or it is back after a silence.
	if probe.IsRepeated && s.followedCount > 0 || s.isSilent() && s.host.Clock.Now-time.Duration(s.probeStamp) > s.getProbeInterval() {
		s.suspect()
	}
	s.noteLeaving(probe.IsLeaving)
	s.leaseExtension = min(probe.RoundTrip, s.host.getMaxLeaseExtension())
	s.host.message = (&wire.ProbeReply{Nonce: s.nonce, Grant: s.makeGrant(probe.Stamp), WallClock: s.host.Clock.Wall}).Append(s.host.message[:0])
	s.send(s.host.message)
	return nil
}

func (s sender) handleProbeReply(body []byte) error {
	var reply wire.ProbeReply
	if err := reply.Decode(body); err != nil || reply.Nonce != s.host.self.Nonce {
		return err
	}
	if reply.Stamp > s.host.Clock.LastStamp {
		return codec.ErrMalformed
	}
	s.wallClock, s.wallClockAt = reply.WallClock, s.host.Clock.Now
	s.observeGrant(reply.Grant)
	s.updateConfirmations()
	return nil
}

func (s sender) noteLeaving(isLeaving bool) {
	if isLeaving && s.leavingNonce != s.nonce {
		s.leavingNonce = s.nonce
		for _, f := range s.followers {
			f.owner.reviewSoon()
		}
	}
}

// observeGrant records that the node has answered a request.
func (s sender) observeGrant(grant wire.Grant) {
	c, now := s.contact, s.host.Clock.Now
	if s.noteLeaving(grant.IsLeaving); grant.Stamp <= c.grant.Stamp {
		return
	}
	wasSilent, hasRestarted := c.isSilent(), s.nonce != c.grantNonce
	mustAskAgain := wasSilent || c.isLost || hasRestarted || grant.ChangeCount > c.grant.ChangeCount
	c.hasFailed = c.hasFailed || wasSilent || hasRestarted && c.grantNonce != 0
	c.grant, c.grantNonce = grant, s.nonce
	c.host.Health.NoteAnswer()
	if wasSilent && now-c.getAnsweredAt() >= reachTimeout {
		return
	}
	c.becomeAlive()
	if wasSilent {
		c.host.Logger.Info("node answers again", "peer", c.node.Name)
	}
	if wasSilent || hasRestarted {
		c.changedAt = now
	}
	if wasSilent || hasRestarted || c.followsOtherProcess {
		c.endFollowing(s.nonce)
	}
	for index := 0; mustAskAgain && index < len(c.followers); index++ {
		c.followers[index].askAgain()
	}
	if c.neededStamp >= c.requestStamp {
		c.markDirty()
	}
}

func (c *contact) markDirty() {
	if !c.isDirty {
		c.isDirty, c.host.dirtyContacts = true, append(c.host.dirtyContacts, c)
	}
}

// flush sends a probe for the confirmations that no append has served. One probe is in flight at a time.
func (c *contact) flush() {
	c.isDirty = false
	switch readyAt := time.Duration(c.probeStamp) + minProbeInterval; {
	case c.neededStamp < c.requestStamp || c.neededStamp == 0 || c.probeStamp > c.grant.Stamp:
		c.flushTimer.Stop()
	case c.host.Clock.Now < readyAt && c.primaryCount > 1:
		c.flushTimer.Set(readyAt)
	default:
		c.sendProbe()
	}
}

// beginBatch reports whether f may send appends in this Flush. If not, it is marked once it may.
func (c *contact) beginBatch(f *follower) bool {
	h := c.host
	switch {
	case c.batchFlushCount == h.flushCount:
	case len(c.batches) < maxBatchesInFlight:
		c.batches, c.batchFlushCount = append(c.batches, h.Clock.TakeStamp()), h.flushCount
	default:
		if !f.isBlocked {
			f.isBlocked, c.blocked = true, append(c.blocked, f)
		}
		c.batchTimer.SetNoLaterThan(time.Duration(c.batches[0]) + c.roundTrip.GetTimeout(0))
		return false
	}
	return true
}

// endBatches records that the appends up to stamp are answered or overdue.
func (c *contact) endBatches(stamp uint64) {
	if c.batches = slices.DeleteFunc(c.batches, func(first uint64) bool { return first <= stamp }); len(c.batches) == maxBatchesInFlight {
		return
	}
	for _, f := range c.blocked {
		f.isBlocked = false
		f.owner.log.markDirty()
	}
	clear(c.blocked)
	c.blocked = c.blocked[:0]
	c.batchTimer.Stop()
}

// addLazy makes f send within lazyDelay. All tiles do so together, and share datagrams and an fsync.
func (c *contact) addLazy(f *follower) {
	if f.isLazy {
		return
	}
	f.isLazy, c.lazy = true, append(c.lazy, f)
	switch len(c.lazy) {
	case 1:
		c.lazyTimer.SetAfter(lazyDelay)
	case busyLazyCount:
		c.lazyTimer.SetNoLaterThan(c.host.Clock.Now + busyLazyDelay)
	}
}

func (c *contact) sendLazyRecords() {
	for _, f := range c.lazy {
		if f.isLazy = false; f.next < f.owner.log.log.end || f.sentCommitEnd < f.owner.log.commitEnd && c.host.Clock.Now-f.sentAt >= lazyDelay/2 {
			f.markDue()
		} else if f.sentCommitEnd < f.owner.log.commitEnd {
			f.owner.log.markDirty()
		}
	}
	clear(c.lazy)
	c.lazy = c.lazy[:0]
}
