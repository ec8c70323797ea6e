package relay

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// Two checks within repeatedCheckInterval that the direct path has passed start a comparison. So do timeouts.
	repeatedCheckInterval = time.Second
	// A comparison has up to maxSeriesCount series of seriesRoundCount rounds. The relay is taken once it has lost at most
	// one round trip of each series, and the direct path minExcessLossCount more in all. Even loss on every hop rarely gives that.
	seriesRoundCount   = 12
	maxSeriesCount     = 4
	minExcessLossCount = 4
	// Each comparison that takes no relay doubles the pause before the next, so a node that is slow, or a network that loses
	// packets everywhere, causes few. The pause starts again after twice maxComparisonPause without one.
	minComparisonPause = 100 * time.Millisecond
	maxComparisonPause = 10 * time.Second
)

// lossComparison compares the loss of the direct path with that of a relay. A link that flaps faster than a check lasts, or loses
// much, passes most checks. An overloaded node fails both paths alike, and so gets no relay.
type lossComparison struct {
	path  *path
	timer timer.Timer
	// relay is 0 unless a comparison is running.
	relay            topology.NodeID
	beganAt, endedAt time.Duration
	pause            time.Duration
	attempt, round   int
	// isSiteSuspected reports that another path to the node's site has failed. All series are then needed to clear this one.
	isSiteSuspected bool

	directCount, relayedCount int
	relayRoundTrip            time.Duration
}

func (c *lossComparison) init(p *path) {
	c.path = p
	p.router.Clock.Init(&c.timer, c.handleTimer)
}

// beginForSite disregards the pause.
func (c *lossComparison) beginForSite() {
	c.pause = 0
	c.begin()
	c.isSiteSuspected = c.relay != 0
}

func (c *lossComparison) begin() {
	p, now := c.path, c.path.router.Clock.Now
	if p.relay != 0 || c.relay != 0 || now < c.endedAt+c.pause {
		return
	}
	c.relay, c.beganAt = p.chooseCandidate(c.attempt), now
	c.round, c.directCount, c.relayedCount, c.relayRoundTrip = 0, 0, 0, 0
	c.attempt++
	if c.relay != 0 {
		c.runRound()
	}
}

func (c *lossComparison) end() {
	c.relay, c.isSiteSuspected = 0, false
	c.timer.Stop()
}

func (c *lossComparison) runRound() {
	p := c.path
	p.sendProbe(0, wire.ProbeForLoss, false)
	p.sendProbe(c.relay, wire.ProbeForLoss, false)
	c.round++
	if c.round%seriesRoundCount != 0 {
		c.timer.SetAfter(p.getTimeout() / 2)
	} else {
		c.timer.SetAfter(max(p.getTimeout(), computeTimeout(c.relayRoundTrip)))
	}
}

func (c *lossComparison) handleReply(relay topology.NodeID, sentAt time.Duration) {
	switch {
	case c.relay == 0 || sentAt < c.beganAt:
	case relay == 0:
		c.directCount++
	default:
		c.relayedCount++
		c.relayRoundTrip = c.path.router.Clock.Now - sentAt
	}
}

func (c *lossComparison) handleTimer() {
	seriesCount, excessLossCount := c.round/seriesRoundCount, c.relayedCount-c.directCount
	switch {
	case c.round%seriesRoundCount != 0:
		c.runRound()
	case c.round-c.relayedCount > seriesCount:
		c.giveUp()
	case excessLossCount >= minExcessLossCount:
		c.path.switchTo(c.relay, c.relayRoundTrip)
	case seriesCount < maxSeriesCount && (excessLossCount > 0 || c.isSiteSuspected):
		c.runRound()
	default:
		c.giveUp()
	}
}

func (c *lossComparison) giveUp() {
	now := c.path.router.Clock.Now
	if now-c.endedAt > 2*maxComparisonPause {
		c.pause = 0
	}
	c.pause, c.endedAt = min(max(2*c.pause, minComparisonPause), maxComparisonPause), now
	c.end()
}
