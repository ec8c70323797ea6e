//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// simulateBlockedPortWithNodeDown expects a tile to leave a node whose client port is blocked. The trigger is an earlier crash of the third node.
func simulateBlockedPortWithNodeDown(t *testing.T, hasTrigger bool) string {
	const suspicionInterval = 25 * time.Millisecond
	c := startCluster(t, "abc", "depot@a")
	owner, forwarder := c.GetNode("a"), c.GetNode("b")
	if hasTrigger {
		c.crashNodes("c")
	}
	c.RunFor(settleTime)
	c.commitWrite(textWrite{tile: "depot", strip: "depot", key: "k"})
	if c.GetOwner("depot") != owner {
		t.Fatalf("expected %s to be the owner before the fault", owner)
	}
	owner.IsClientPortBlocked = true
	for deadline := c.Now() + stepTimeout; c.GetOwner("depot") == owner; c.RunFor(suspicionInterval) {
		if c.Now() >= deadline {
			return fmt.Sprintf("the tile is still behind the blocked port after %v and %d verdicts", stepTimeout, owner.StateMachine().Health().VerdictCount)
		}
		forwarder.Submit(func(stateMachine *node.Node) { stateMachine.SuspectOwner(forwarder.Local.GetRouteByName("depot")) })
	}
	return ""
}
