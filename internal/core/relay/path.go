package relay

import (
	"cmp"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A path's timeout is 1.5 round trips, within these limits. The lower allows for a reply that waits for an fsync.
	// The upper keeps a detection, which takes about five timeouts, within 1 s.
	minTimeout = 25 * time.Millisecond
	maxTimeout = 200 * time.Millisecond
	// suspicionSendCount sends without a datagram in return start a check. Two may be the replies to one request.
	suspicionSendCount = 3
	// Queries for an owner count once in each queryCountingInterval, so those of one failover start no check.
	queryCountingInterval = 500 * time.Millisecond
	// The timeout follows the latest direct probe for sampleLifetime beyond the pause that it causes, so that a slow node gets fewer probes.
	sampleLifetime = 2 * time.Second

	// The direct path is used again once its probes have been answered for the hold time. One lost probe in
	// minLossInterval is tolerated, since 2% loss would otherwise keep a relay for ever.
	recoveryProbeInterval = 250 * time.Millisecond
	minLossInterval       = time.Second
	// A link that flaps can pass that test by chance. Each loss between two replies therefore lengthens the hold time by lossPenalty.
	lossPenalty, maxLossPenalty = time.Second, 4 * time.Second
	// A path that fails again within maxHoldTime doubles its hold time, so a flapping link soon stays unused.
	minHoldTime = 3 * time.Second
	maxHoldTime = time.Minute
)

// path is the way to one node.
type path struct {
	router *Router
	node   topology.NodeID
	peer   *link.Peer
	// relay is 0 for the direct path. activeRelay follows it at the end of Route.
	relay, activeRelay topology.NodeID
	// roundTrip is the shortest of a direct probe, or 0. The others may have waited for a paused process.
	roundTrip time.Duration
	// latestRoundTrip is that of the direct probe which was answered last, at latestReplyAt.
	latestRoundTrip, latestReplyAt time.Duration
	// repliedAt is the time of the last reply to a probe, by any path.
	repliedAt time.Duration
	// relayRoundTrip is that of the probe which has found relay, or 0 if the other node has.
	relayRoundTrip time.Duration

	// unansweredCount counts the sends since the node's last datagram, at most one in each timeout.
	unansweredCount int
	countedAt       time.Duration
	// usedAt is the time of the last send, whether or not that expects a reply.
	usedAt time.Duration

	check          check
	lossComparison lossComparison

	// The recovery probes from answeredSince to answeredUntil have been answered, except the one before lostAt.
	answeredSince, answeredUntil, lostAt time.Duration
	holdTime, penaltyTime, recoveredAt   time.Duration
	hasRecoveryReply                     bool
	recoveryTimer                        timer.Timer
	// directOnlySince is the arrival of the node's first direct datagram since its last relayed one, or 0. Probes do not count.
	directOnlySince time.Duration
	// drainProbeCount selects the next candidate of probeUndrainedRelay.
	drainProbeCount int
}

func newPath(r *Router, node topology.NodeID) *path {
	p := &path{router: r, node: node, peer: r.Link.GetPeer(node)}
	p.check.init(p)
	p.lossComparison.init(p)
	r.Clock.Init(&p.recoveryTimer, p.probeRecovery)
	return p
}

// listNodes returns the nodes on which the path depends. Some may be 0.
func (p *path) listNodes() []topology.NodeID {
	return []topology.NodeID{p.node, p.relay, p.check.alternative, p.lossComparison.alternative}
}

func computeTimeout(roundTrip time.Duration) time.Duration {
	return min(max(roundTrip*3/2, minTimeout), maxTimeout)
}

func (p *path) getTimeout() time.Duration {
	if p.relay == 0 && p.router.Clock.Now-p.latestReplyAt < p.getOverloadDuration()+sampleLifetime {
		return computeTimeout(p.latestRoundTrip)
	}
	return computeTimeout(p.roundTrip)
}

// computeQueueDelay returns the excess of a probe's round trip over the shortest known one.
func (p *path) computeQueueDelay(roundTrip time.Duration) time.Duration {
	exchangeRoundTrip := p.peer.RoundTrip.Minimum()
	return roundTrip - min(cmp.Or(p.roundTrip, exchangeRoundTrip), cmp.Or(exchangeRoundTrip, p.roundTrip))
}

// isOverloaded also holds for a node that shares no tile with this one, and so announces no lag to it.
func (p *path) isOverloaded() bool {
	return p.peer.IsPathOverloaded() || p.router.Clock.Now-p.latestReplyAt < p.getOverloadDuration()
}

// getOverloadDuration returns the pause of the checks after the latest reply to a direct probe.
func (p *path) getOverloadDuration() time.Duration {
	return link.GetOverloadDuration(p.computeQueueDelay(p.latestRoundTrip))
}

func (p *path) noteSend(payload []byte) {
	now := p.router.Clock.Now
	if p.usedAt = now; p.peer.TakeLossSuspicion() && !p.peer.IsSilent() {
		p.lossComparison.begin()
	}
	interval, isCounted := p.getCountingInterval(payload)
	if !isCounted || p.unansweredCount > 0 && now-p.countedAt < interval {
		return
	}
	p.unansweredCount++
	p.countedAt = now
	if p.unansweredCount >= suspicionSendCount {
		p.check.begin(true)
	}
}

// getCountingInterval returns the time after the previous unanswered send from which payload counts as another. A healthy
// node does not answer the news of an owner or a busy share, and answers a query only if the owner has changed.
func (p *path) getCountingInterval(payload []byte) (interval time.Duration, isCounted bool) {
	_, frames, _ := wire.DecodeHeader(payload)
	for len(frames) > 0 {
		var frame []byte
		frame, frames, _ = codec.SplitFrame(frames)
		switch {
		case len(frame) == 0 || wire.MessageType(frame[0]) == wire.TypeOwner || wire.MessageType(frame[0]) == wire.TypeBusyShare:
		case wire.MessageType(frame[0]) == wire.TypeLocate:
			isCounted = true
		default:
			return p.getTimeout(), true
		}
	}
	return queryCountingInterval, isCounted
}

func (p *path) sendProbe(relay topology.NodeID, purpose wire.ProbePurpose, isRequest bool) {
	r := p.router
	probe := wire.PathProbe{Nonce: r.Nonce, SentAt: uint64(r.Clock.Now), Purpose: purpose, IsRequest: isRequest}
	r.sendProbe(wire.TypePathProbe, probe, p.node, relay)
}

// handleRequest takes a probe that asks this node to examine its own path. The probe has come directly if relay is 0.
func (p *path) handleRequest(relay topology.NodeID, purpose wire.ProbePurpose) {
	switch {
	case purpose == wire.ProbeForAdoption:
		previous := p.relay
		p.relayRoundTrip = 0
		p.setRelay(relay, true)
		if previous != 0 && relay == 0 {
			// The other node has found the failure first, and this one's own check of the path will not end in a switch.
			p.router.suspectRelays(previous, true)
		}
	case relay != 0 || p.relay != 0:
		// Otherwise the reply tests the path that this node uses.
		p.check.begin(false)
	}
}

// handleReply takes the reply to a probe of this process, which has come directly if relay is 0.
func (p *path) handleReply(relay topology.NodeID, probe wire.PathProbe) {
	sentAt := time.Duration(probe.SentAt)
	p.repliedAt = p.router.Clock.Now
	if relay == 0 {
		sample := max(p.router.Clock.Now-sentAt, 1)
		p.roundTrip, p.latestRoundTrip, p.latestReplyAt = min(cmp.Or(p.roundTrip, sample), sample), sample, p.router.Clock.Now
	}
	switch probe.Purpose {
	case wire.ProbeForCheck:
		p.check.handleReply(relay, sentAt)
	case wire.ProbeForLoss:
		p.lossComparison.handleReply(relay, sentAt)
	case wire.ProbeForRecovery:
		if relay == 0 {
			p.recordRecoveryReply(sentAt)
		} else {
			p.leaveDrainedRelay(relay, sentAt)
		}
	case wire.ProbeForAdoption:
	}
}

func (p *path) recordRecoveryReply(sentAt time.Duration) {
	lostCount := (sentAt - p.answeredUntil - recoveryProbeInterval/2) / recoveryProbeInterval
	if lostCount > 1 || lostCount == 1 && sentAt-p.lostAt <= minLossInterval {
		p.answeredSince = sentAt - 1
	}
	if lostCount > 0 {
		p.lostAt = sentAt
	}
	if lostCount > 0 && p.hasRecoveryReply {
		p.penaltyTime = min(p.penaltyTime+lossPenalty, maxLossPenalty)
	}
	p.answeredUntil, p.hasRecoveryReply = max(p.answeredUntil, sentAt), true
	if p.relay != 0 && p.answeredUntil-p.answeredSince >= p.getRequiredHoldTime() {
		p.router.Logger.Info("the direct path to a node works again", "peer", p.router.local.NodesByID[p.node].Name)
		p.setRelay(0, false)
	}
}

// getRequiredHoldTime lets the path follow a node that has left its relay. Nothing arrives through the relay then, so every few
// sends would start a check. A direct copy precedes its relayed datagram by less than maxTimeout.
func (p *path) getRequiredHoldTime() time.Duration {
	if p.directOnlySince != 0 && p.router.Clock.Now-p.directOnlySince >= maxTimeout {
		return minHoldTime
	}
	return min(p.holdTime+p.penaltyTime, maxHoldTime)
}

// noteReceive takes a datagram of the link, which has come directly if relay is 0.
func (p *path) noteReceive(relay topology.NodeID) {
	// While a relay is in use, a direct datagram may be the copy of one that the relay has lost.
	if p.relay == 0 || relay != 0 {
		p.unansweredCount, p.directOnlySince = 0, 0
	} else if p.directOnlySince == 0 {
		p.directOnlySince = p.router.Clock.Now
	}
}

// isRecovering reports that the latest recovery probes have been answered.
func (p *path) isRecovering() bool {
	return p.answeredUntil > p.answeredSince && p.router.Clock.Now-p.answeredUntil <= 2*recoveryProbeInterval+p.roundTrip
}

func (p *path) probeRecovery() {
	p.sendProbe(0, wire.ProbeForRecovery, false)
	p.probeUndrainedRelay()
	p.recoveryTimer.SetAfter(recoveryProbeInterval)
}

// switchTo takes a path that this node has tested. If only one direction has failed, the other node may not have noticed.
func (p *path) switchTo(relay topology.NodeID, roundTrip time.Duration) {
	previous := p.relay
	p.relayRoundTrip = roundTrip
	p.peer.RoundTrip.RaiseTo(roundTrip)
	p.setRelay(relay, true)
	p.sendProbe(relay, wire.ProbeForAdoption, true)
	if previous != 0 {
		p.router.suspectRelays(previous, relay == 0)
	}
}

// setRelay ends the search for a path.
func (p *path) setRelay(relay topology.NodeID, hasPreviousFailed bool) {
	r, previous := p.router, p.relay
	if relay == previous {
		return
	}
	p.check.end()
	p.lossComparison.end()
	p.relay = relay
	r.changes = append(r.changes, Change{Node: p.node, Relay: relay, HasPreviousFailed: hasPreviousFailed})
	if hasPreviousFailed {
		// The link's own pings to a silent peer are up to 500 ms apart.
		r.message = append(r.message[:0], byte(wire.TypePing))
		r.sendMessage(p.node, relay)
	}
	if relay == 0 {
		p.recoveredAt = r.Clock.Now
		p.recoveryTimer.Stop()
		return
	}
	if previous == 0 {
		p.beginHoldTime()
		p.getBudget().recordSwitch()
		r.suspectSite(r.local.NodesByID[p.node].Site)
	}
	node := r.local.NodesByID[p.node]
	r.Logger.Warn("reaching a node only through a third site", "peer", node.Name, "site", node.Site, "relay", r.local.NodesByID[relay].Name)
}

func (p *path) beginHoldTime() {
	now := p.router.Clock.Now
	if p.holdTime != 0 && now-p.recoveredAt < maxHoldTime {
		p.holdTime = min(2*p.holdTime, maxHoldTime)
	} else {
		p.holdTime = minHoldTime
	}
	p.answeredSince, p.answeredUntil, p.penaltyTime, p.hasRecoveryReply = now, now, 0, false
	p.recoveryTimer.SetAfter(recoveryProbeInterval)
}

func (p *path) close() {
	p.setRelay(0, false)
	p.check.end()
	p.lossComparison.end()
}
