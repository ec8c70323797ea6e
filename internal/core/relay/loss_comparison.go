package relay

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// Two checks within repeatedCheckInterval that the present path has passed start a comparison. So do timeouts.
	repeatedCheckInterval      = time.Second
	repeatedComparisonInterval = 3 * time.Second
	// A comparison has up to maxSeriesCount series of seriesRoundCount rounds. The alternative is taken once it has lost at most
	// one round trip of each series, and the present path minExcessLossCount more in all. Even loss on every hop rarely gives that.
	seriesRoundCount   = 12
	maxSeriesCount     = 4
	minExcessLossCount = 4
	// Each comparison that keeps the path doubles the pause before the next, so a node that is slow, or a network that loses
	// packets everywhere, causes few. The pause starts again after twice maxComparisonPause without one.
	minComparisonPause = 100 * time.Millisecond
	maxComparisonPause = 10 * time.Second
)

// lossComparison compares the loss of the present path with that of an alternative: a relay for the direct path, and the direct
// path for a relay. A link that flaps faster than a check lasts, or loses much, passes most checks. An overloaded node fails both
// paths alike, and so keeps its path.
type lossComparison struct {
	path      *path
	timer     timer.Timer
	isRunning bool
	// alternative is 0 for the direct path.
	alternative      topology.NodeID
	beganAt, endedAt time.Duration
	pause            time.Duration
	attempt, round   int
	// isSiteSuspected reports that another path to the node's site has failed. All series are then needed to clear this one.
	isSiteSuspected bool
	// isRepeated reports that a comparison or the use of a relay has ended within repeatedComparisonInterval. All series are then needed
	// too, since one can fall between two failures of a link that flaps. Each takes the budget of a comparison.
	isRepeated bool

	presentCount, alternativeCount int
	// relayRoundTrip is that of the latest reply through a relay.
	relayRoundTrip time.Duration
}

func (c *lossComparison) init(p *path) {
	c.path = p
	p.router.Clock.Init(&c.timer, c.handleTimer)
}

// beginForSite disregards the pause. It reports false if no comparison runs, or if the site had already caused it.
func (c *lossComparison) beginForSite() bool {
	wasSiteSuspected := c.isSiteSuspected
	c.pause = 0
	c.begin()
	c.isSiteSuspected = c.isRunning
	return c.isSiteSuspected && !wasSiteSuspected
}

func (c *lossComparison) begin() {
	p, now := c.path, c.path.router.Clock.Now
	// A direct path that does not answer its recovery probes is no alternative.
	if c.isRunning || now < c.endedAt+c.pause || p.isOverloaded() || p.relay != 0 && !p.isRecovering() {
		return
	}
	if p.relay == 0 {
		c.alternative = p.chooseCandidate(c.attempt)
		c.attempt++
	}
	c.isRunning, c.beganAt = c.alternative != p.relay && (p.relay != 0 || p.acquireComparison()), now
	c.round, c.presentCount, c.alternativeCount, c.relayRoundTrip = 0, 0, 0, 0
	c.isRepeated = c.endedAt != 0 && now-c.endedAt < repeatedComparisonInterval || p.recoveredAt != 0 && now-p.recoveredAt < repeatedComparisonInterval
	if c.isRunning {
		c.runRound()
	}
}

func (c *lossComparison) end() {
	c.isRunning, c.alternative, c.isSiteSuspected = false, 0, false
	c.timer.Stop()
}

func (c *lossComparison) runRound() {
	p := c.path
	p.sendProbe(p.relay, wire.ProbeForLoss, false)
	p.sendProbe(c.alternative, wire.ProbeForLoss, false)
	c.round++
	if c.round%seriesRoundCount != 0 {
		c.timer.SetAfter(p.getTimeout() / 2)
	} else {
		c.timer.SetAfter(max(p.getTimeout(), computeTimeout(c.relayRoundTrip)))
	}
}

func (c *lossComparison) handleReply(relay topology.NodeID, sentAt time.Duration) {
	if !c.isRunning || sentAt < c.beganAt {
		return
	}
	if relay == c.path.relay {
		c.presentCount++
	} else {
		c.alternativeCount++
	}
	if relay != 0 {
		c.relayRoundTrip = c.path.router.Clock.Now - sentAt
	}
}

func (c *lossComparison) handleTimer() {
	seriesCount, excessLossCount := c.round/seriesRoundCount, c.alternativeCount-c.presentCount
	switch {
	case c.path.isOverloaded():
		// A full queue in front of both paths drops probes at random, which would favour either by chance.
		c.giveUp()
	case c.round%seriesRoundCount != 0:
		c.runRound()
	case c.round-c.alternativeCount > seriesCount:
		c.giveUp()
	case excessLossCount >= minExcessLossCount:
		c.path.switchTo(c.alternative, c.relayRoundTrip)
	case seriesCount < maxSeriesCount && (excessLossCount > 0 || c.isSiteSuspected || c.isRepeated && c.path.acquireComparison()):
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
