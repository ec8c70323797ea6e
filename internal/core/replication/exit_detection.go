package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// Silence cannot tell a paused process from a dead one, so the verdict waits for the whole failure timeout. But the kernel accepts
// connections for a paused process, and refuses them once it has exited. A backup whose probes are overdue therefore dials the
// owner's client port:
//
//	B -> A   Probe, Probe      no answer, and no other datagram
//	B -> A   TCP SYN
//	A -> B   TCP RST           A is silent now
//	B -> C   Query             the election and the load overlap the rest of A's lease
//
// The successor still serves only when that lease has ended, so a wrong refusal, as from a firewall, costs a failover and no
// answer. Only the first refusal counts for each process, which bounds that cost.

const (
	// A node that is only late accepts each connection, so the dials have a budget.
	maxExitTestCount = 4
	exitTestInterval = 500 * time.Millisecond
)

type exitTest struct {
	isDialing  bool
	dialBudget timer.TokenBucket
	// refusedNonce is that of the latest process whose port has refused a connection.
	refusedNonce uint64
}

// testExit dials the node, unless a datagram shows that it has run since its probes began.
func (c *contact) testExit() {
	h, nonce, heardAt := c.host, c.peer.Nonce(), c.peer.LastHeardAt
	if h.TestRefusal == nil || c.isDialing || c.state != contactSuspected || nonce == c.refusedNonce ||
		h.Clock.Now-heardAt < leaseMissLimit*c.getProbeInterval() {
		return
	}
	if c.dialBudget.Capacity, c.dialBudget.Interval = maxExitTestCount, exitTestInterval; !c.dialBudget.TakeToken(h.Clock.Now, 0) {
		return
	}
	c.isDialing = true
	h.TestRefusal(c.node, func(isRefused bool) {
		c.isDialing = false
		if !isRefused {
			return
		}
		c.refusedNonce = nonce
		if c.state == contactSuspected && c.peer.LastHeardAt == heardAt {
			c.declareSilent()
		}
	})
}

// declareSilent skips the remaining probes.
func (c *contact) declareSilent() {
	c.missCount, c.receivedLag = silenceProbeCount, lagNotice{}
	c.handleProbeTimeout()
}
