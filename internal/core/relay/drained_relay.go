package relay

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A drain waits while its machine is a relay. A path therefore leaves a drained relay as soon as a probe has shown another.

func (r *Router) isDrained(id topology.NodeID) bool {
	node := r.findNode(id)
	return node != nil && r.local.IsDrained(node)
}

// probeUndrainedRelay tests the next candidate if the present relay is drained.
func (p *path) probeUndrainedRelay() {
	if !p.router.isDrained(p.relay) {
		return
	}
	p.drainProbeCount++
	if candidate := p.chooseCandidate(p.drainProbeCount); candidate != 0 && !p.router.isDrained(candidate) {
		p.sendProbe(candidate, wire.ProbeForRecovery, false)
	}
}

// leaveDrainedRelay takes the reply to a probe of probeUndrainedRelay, which has come through relay.
func (p *path) leaveDrainedRelay(relay topology.NodeID, sentAt time.Duration) {
	if r := p.router; r.isDrained(p.relay) && !r.isDrained(relay) {
		p.relayRoundTrip = r.Clock.Now - sentAt
		p.setRelay(relay, false)
		p.sendProbe(relay, wire.ProbeForAdoption, true)
	}
}
