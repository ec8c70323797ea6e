package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// A heartbeat and the wait for its answer together exceed reachTimeout if the backup is distant. The owner therefore
// keeps several probes in flight to such a node. Their answers arrive streamProbeInterval apart whatever the round
// trip, so minReachWait without one shows that the node is lost (P5).

// streamProbeInterval fits three lost probes into minReachWait.
const streamProbeInterval = minReachWait / 4

type probeStream struct {
	streamTimer timer.Timer
	// streamStartTime is the time since which the probes have left without a gap.
	streamStartTime time.Duration
	// answeredProbeTime is the request time of the latest probe that was answered.
	answeredProbeTime time.Duration
}

func (c *contact) startProbeStream() {
	if !c.streamTimer.IsArmed() {
		c.streamStartTime = c.host.Clock.Now
		c.sendStreamProbe()
	}
}

func (c *contact) continueProbeStream() {
	if c.streamTimer.Lateness() > pauseGrace {
		c.streamStartTime = c.host.Clock.Now
	}
	c.sendStreamProbe()
}

// sendStreamProbe ends the stream unless the node is a distant backup that answers.
func (c *contact) sendStreamProbe() {
	if len(c.backups) > 0 && c.getReachWait() > minReachWait && !c.isSilent() {
		c.streamTimer.SetAfter(streamProbeInterval)
		c.awaitAnswer()
		c.sendProbe()
	}
}

// getProbingStartTime returns streamStartTime, or the present time if no stream runs or a pause has interrupted it.
func (c *contact) getProbingStartTime() time.Duration {
	if c.streamTimer.IsArmed() && c.streamTimer.Lateness() <= pauseGrace {
		return c.streamStartTime
	}
	return c.host.Clock.Now
}

// precedesStream reports that a request is older than the running stream, so its round trip may include a pause of this node.
func (c *contact) precedesStream(requestTime uint64) bool {
	return c.streamTimer.IsArmed() && time.Duration(requestTime) < c.getProbingStartTime()
}

// reportLostProbe takes the request time of an answered probe, and reports a gap before it as a symptom of loss. A
// distant node causes few timeouts, because the answer to a later request arrives first.
func (c *contact) reportLostProbe(requestTime uint64) {
	previous := c.answeredProbeTime
	c.answeredProbeTime = max(previous, time.Duration(requestTime))
	if previous >= c.getProbingStartTime() && c.answeredProbeTime-previous > streamProbeInterval+pauseGrace {
		c.reportLoss()
	}
}
