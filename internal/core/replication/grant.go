package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Every answer to a probe or an append carries a grant, which shows that its node runs, and renews the lease of the requester.

func (h *Host) getMaxLeaseExtension() time.Duration { return h.FailureTimeout / 3 }

// makeGrant answers the request with requestTime.
func (c *contact) makeGrant(requestTime uint64) wire.Grant {
	h := c.host
	grant := wire.Grant{IsLeaving: h.isLeaving, IsUnhealthy: h.Health.IsUnhealthy(), HasFault: h.Health.HasFault, RequestTime: requestTime, ChangeCount: c.ownChangeCount}
	grant.IsOutOfMemory, grant.IsOwnerMemoryExhausted = h.Memory.IsOutOfMemory(), h.Memory.IsExhausted()
	// An owner behind such a path can neither count on this node nor return a tile to it.
	grant.IsUnhealthy = grant.IsUnhealthy || c.dropsLargeDatagrams()
	if grant.IsDiskSuspected = h.Health.IsDiskSuspected(); c.missCount < leaseMissLimit {
		c.grantedAt = max(c.grantedAt, h.Clock.Now+c.leaseExtension)
		grant.Lease = quorum.ComputeLease(c.grantedAt, h.Clock.Now, h.FailureTimeout)
	}
	return grant
}

func (s sender) handleProbe(body []byte) error {
	var probe wire.Probe
	if err := probe.Decode(body); err != nil {
		return err
	}
	// The node cannot hear this one, or it is back after a silence.
	if probe.IsRepeated && s.followedCount > 0 || s.isSilent() && s.host.Clock.Now-time.Duration(s.lastProbeTime) > s.getProbeInterval() {
		s.suspect()
	}
	s.noteLeaving(probe.IsLeaving)
	s.host.storeFootprints(probe.Footprints)
	s.leaseExtension = min(probe.RoundTrip, s.host.getMaxLeaseExtension())
	reply := wire.ProbeReply{Nonce: s.nonce, Grant: s.makeGrant(probe.RequestTime), WallClock: s.host.Clock.Wall}
	s.addTimes(&reply)
	s.attachLagNotice()
	s.host.message = reply.Append(s.host.message[:0])
	s.send(s.host.message)
	return nil
}

func (s sender) handleProbeReply(body []byte) error {
	var reply wire.ProbeReply
	if err := reply.Decode(body); err != nil || reply.Nonce != s.host.self.Nonce {
		return err
	}
	if reply.RequestTime > s.host.Clock.LastUniqueTime {
		return codec.ErrMalformed
	}
	s.observeClock(&reply)
	s.recordClockLead(&reply)
	s.recordClockGain(&reply)
	if reply.RequestTime == s.baselineProbeTime || reply.RequestTime == s.clockLead.probeTime {
		// Its grant would shift the heartbeat of this node away from those of the others.
		return nil
	}
	s.wallClock, s.wallClockAt = reply.WallClock, s.host.Clock.Now
	if reply.RequestTime > s.grant.RequestTime && !s.precedesStream(reply.RequestTime) {
		s.roundTrip.SetPathDelay(s.host.Clock.Now - time.Duration(reply.RequestTime))
	}
	s.reportLostProbe(reply.RequestTime)
	s.completeAnnouncements(reply.RequestTime)
	s.observeGrant(reply.Grant)
	// Only an append shows whether the disk still stores anything, and an idle log sends none.
	for index := 0; reply.HasFault && reply.IsDiskSuspected && index < len(s.backups); index++ {
		if b := s.backups[index]; len(b.inFlight) == 0 && s.host.Clock.Now-b.sentAt >= s.host.HeartbeatInterval {
			b.markDue()
		}
	}
	s.updateConfirmations()
	return nil
}

func (s sender) noteLeaving(isLeaving bool) {
	if isLeaving && s.leavingNonce != s.nonce {
		s.leavingNonce = s.nonce
		for _, b := range s.backups {
			b.owner.reviewSoon()
		}
	}
}

// observeGrant records that the node has answered a request.
func (s sender) observeGrant(grant wire.Grant) {
	c, now := s.contact, s.host.Clock.Now
	if s.noteLeaving(grant.IsLeaving); grant.RequestTime <= c.grant.RequestTime {
		return
	}
	wasSilent, hasRestarted := c.isSilent(), s.nonce != c.grantNonce
	mustAskAgain := wasSilent || c.isLost || hasRestarted || grant.ChangeCount > c.grant.ChangeCount
	c.hasFailed = c.hasFailed || wasSilent || hasRestarted && c.grantNonce != 0
	c.grant, c.grantNonce, c.isDiskFailed = grant, s.nonce, c.isDiskFailed && grant.IsDiskSuspected
	c.recordQueueDelay(time.Duration(grant.RequestTime))
	c.host.Health.NoteAnswer()
	c.host.Link.RecordRoundTrip(time.Duration(grant.RequestTime))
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
	for index := 0; mustAskAgain && index < len(c.backups); index++ {
		c.backups[index].askAgain()
	}
	if c.minRequestTime >= c.lastRequestTime {
		c.markDirty()
	}
	// Only a probe tells the node the round trip, and a link that carries appends sends none until a lease has lapsed.
	if 0 < grant.Lease && grant.Lease < min(c.host.FailureTimeout, 3*c.roundTrip.GetExpected()) && c.lastProbeTime < grant.RequestTime {
		c.sendProbe()
	}
}
