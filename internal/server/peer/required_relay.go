package peer

import "github.com/sarnhold-transit/sheafstore/internal/model/topology"

// CallRelay is a relay that carries this node's calls to a site, although the datagrams do not take it.
type CallRelay struct {
	Relay *topology.Peer
	// Target is one of the nodes behind Relay.
	Target *topology.Peer
}

// ListCallRelays returns one CallRelay for each node whose calls have a relay of their own.
func (c *Client) ListCallRelays() (relays []CallRelay) {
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
	for _, entry := range c.ListCallRelays() {
		c.beginRecoveryProbe(entry.Target, authorization)
	}
}
