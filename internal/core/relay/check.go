package relay

import (
	"cmp"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A check doubles its interval after each fastRoundCount rounds, up to maxRoundInterval, so a dead site costs little.
	fastRoundCount   = 4
	maxRoundInterval = 500 * time.Millisecond
	// checkTimeout ends a check that has had no reply and no further suspicion.
	checkTimeout = 3 * time.Second
	// An overloaded node must leave queuedProbeCount probes unanswered, in queuedRoundTripCount of its round trips.
	queuedProbeCount, queuedRoundTripCount = 12, 4
)

// check is the search for a path that works. A reply by the present path ends it. Another path is taken only if the
// present one stays silent after that other has replied, since the node may only have been paused or down until then.
type check struct {
	path  *path
	timer timer.Timer
	// endedAt belongs to the previous check, or is 0.
	endedAt time.Duration

	isRunning bool
	// isOwn is false while only the node's probes have asked for the check. Two checks would otherwise restart each other.
	isOwn                bool
	beganAt, suspectedAt time.Duration
	round                int

	// alternative is the first other path that has replied, if hasAlternative. It is taken at switchAt. Until then the present path
	// gets a probe in each probeInterval.
	alternative                    topology.NodeID
	hasAlternative                 bool
	alternativeRoundTrip, switchAt time.Duration
	probeInterval                  time.Duration
}

func (c *check) init(p *path) {
	c.path = p
	p.router.Clock.Init(&c.timer, c.handleTimer)
}

func (c *check) isOverdue() bool { return c.isRunning && c.round > fastRoundCount }

// begin also prolongs a check that is running. Without a budget it does nothing, and the next unanswered send repeats it.
func (c *check) begin(isOwn bool) {
	now := c.path.router.Clock.Now
	c.suspectedAt = now
	if c.isRunning {
		c.isOwn = c.isOwn || isOwn
		return
	}
	if c.path.acquireCheckRound(0) {
		c.isRunning, c.isOwn, c.beganAt, c.round = true, isOwn, now, 0
		c.runRound()
	}
}

func (c *check) end() {
	c.isRunning, c.hasAlternative, c.alternative = false, false, 0
	c.endedAt, c.path.unansweredCount = c.path.router.Clock.Now, 0
	c.timer.Stop()
}

func (c *check) handleTimer() {
	p, now := c.path, c.path.router.Clock.Now
	switch {
	case c.hasAlternative && now >= c.switchAt:
		p.switchTo(c.alternative, c.alternativeRoundTrip)
	case c.hasAlternative:
		c.probePresentPath()
	case p.relay != 0 && c.round >= 2*fastRoundCount:
		// The node may be back with an empty disk, and then takes only direct datagrams.
		p.setRelay(0, true)
	case now-c.suspectedAt >= checkTimeout:
		c.end()
	case p.acquireCheckRound(reservedRoundCount):
		c.runRound()
	default:
		c.scheduleRound()
	}
}

// runRound probes the direct path and one relay. The first round tries the relay that is in use.
func (c *check) runRound() {
	p := c.path
	p.sendProbe(0, wire.ProbeForCheck, c.isOwn)
	relay := p.relay
	if c.round > 0 || relay == 0 {
		relay = p.chooseCandidate(c.round)
	}
	if relay != 0 {
		p.sendProbe(relay, wire.ProbeForCheck, c.isOwn)
	}
	c.scheduleRound()
}

func (c *check) scheduleRound() {
	c.timer.SetAfter(min(c.path.getTimeout()<<min(c.round/fastRoundCount, 8), maxRoundInterval))
	c.round++
}

func (c *check) probePresentPath() {
	p := c.path
	p.sendProbe(p.relay, wire.ProbeForCheck, c.isOwn)
	c.timer.Set(min(p.router.Clock.Now+c.probeInterval, c.switchAt))
}

func (c *check) handleReply(relay topology.NodeID, sentAt time.Duration) {
	p, now := c.path, c.path.router.Clock.Now
	switch {
	case !c.isRunning || sentAt < c.beganAt:
	case relay == p.relay:
		p.relayRoundTrip = cmp.Or(p.relayRoundTrip, now-sentAt)
		isRepeated := c.isOwn && c.endedAt != 0 && c.beganAt-c.endedAt < repeatedCheckInterval
		c.end()
		if isRepeated {
			p.lossComparison.begin()
		}
	case !c.hasAlternative:
		c.hasAlternative, c.alternative, c.alternativeRoundTrip = true, relay, now-sentAt
		c.switchAt, c.probeInterval = now+min(max(p.getTimeout(), now-sentAt), maxTimeout), p.getTimeout()/2
		if p.relay == 0 && p.computeQueueDelay(now-sentAt) >= link.MinOverloadDelay {
			// The direct probes wait in the same queue, which drops some when it is full.
			c.switchAt = now + min(queuedRoundTripCount*(now-sentAt), checkTimeout)
			c.probeInterval = (c.switchAt - now) / queuedProbeCount
		}
		if p.relay != 0 {
			// The relay's site may have failed, and the node must hear from this one within its failure timeout.
			c.switchAt = max(now, sentAt+computeTimeout(cmp.Or(p.relayRoundTrip, 2*(now-sentAt))))
		}
		c.probePresentPath()
	}
}
