package peer

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// CallRelay is a relay that carries this node's calls to a site, although the datagrams do not take it.
type CallRelay struct {
	Relay *topology.Peer
	// Target is one of the nodes behind Relay.
	Target *topology.Peer
	// Standby, unless nil, is on another machine than Relay, and has just carried a probe to Target.
	Standby *topology.Peer
}

// listCallRelays returns one CallRelay, without Standby, for each node whose calls have a relay of their own.
func (c *Client) listCallRelays() (relays []CallRelay) {
	local := c.getTopology()
	c.Paths.mutex.Lock()
	defer c.Paths.mutex.Unlock()
	for _, target := range local.Nodes {
		if state := c.Paths.byNode[target.ID]; state != nil && state.relay != state.datagramRelay && local.NodesByID[state.relay] != nil {
			relays = append(relays, CallRelay{Relay: local.NodesByID[state.relay], Target: target})
		}
	}
	return relays
}

// BeginRecoveryProbes lets the paths that carry no call leave their relays too. It does not block.
func (c *Client) BeginRecoveryProbes(authorization string) {
	for _, entry := range c.listCallRelays() {
		c.beginRecoveryProbe(entry.Target, authorization)
	}
}

// SurveyCallRelays returns one CallRelay for each relay and site behind it. It waits for their probes until ctx ends.
func (c *Client) SurveyCallRelays(ctx context.Context, authorization string) (relays []CallRelay) {
	for _, entry := range c.listCallRelays() {
		if !slices.ContainsFunc(relays, func(other CallRelay) bool {
			return other.Relay == entry.Relay && other.Target.Site == entry.Target.Site
		}) {
			relays = append(relays, entry)
		}
	}
	var probes sync.WaitGroup
	for index, entry := range relays {
		probes.Go(func() { relays[index].Standby = c.findStandbyRelay(ctx, entry, authorization) })
	}
	probes.Wait()
	return relays
}

// findStandbyRelay probes one candidate, and another in the next call if that one has not answered. It returns nil without a response.
func (c *Client) findStandbyRelay(ctx context.Context, entry CallRelay, authorization string) *topology.Peer {
	local := c.getTopology()
	candidates := slices.DeleteFunc(listThirdSiteNodes(local, entry.Target), func(node *topology.Peer) bool { return node.Machine == entry.Relay.Machine })
	if len(candidates) == 0 {
		return nil
	}
	c.Paths.mutex.Lock()
	state := c.Paths.getLocked(entry.Target.ID)
	attemptCount := state.standbyAttemptCount
	c.Paths.mutex.Unlock()
	// A standby in a fourth site lets the relay's whole site stop.
	isInRelaySite := func(node *topology.Peer) bool { return node.Site == entry.Relay.Site }
	if elsewhere := slices.DeleteFunc(slices.Clone(candidates), isInRelaySite); len(elsewhere) > 0 && attemptCount%2 == 0 {
		candidates = elsewhere
	}
	standby := candidates[(uint64(local.Self.ID)>>1+uint64(attemptCount/2))%uint64(len(candidates))]
	if c.probePath(ctx, entry.Target, authorization, path{relay: standby.ID}) == http.StatusOK {
		return standby
	}
	c.Paths.mutex.Lock()
	defer c.Paths.mutex.Unlock()
	state.standbyAttemptCount++
	return nil
}
