//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// simulateFreezeAfterLag expects a frozen owner to lose its tile within two failure timeouts. The trigger is a lag just before.
func simulateFreezeAfterLag(t *testing.T, hasTrigger bool) string {
	const step, backupLag, maxDuration = 10 * time.Millisecond, 60 * time.Millisecond, 300 * time.Millisecond
	c := startCluster(t, "abc", "depot@a")
	owner := c.GetNode("a")
	runStep := func() {
		c.GetNode("b").Submit(func(machine *node.Node) { machine.SuspectOwner(machine.Topology().GetRouteByName("depot")) })
		// A backup without room keeps the owner from handing the tile over before the freeze.
		c.GetNode("c").Submit(func(machine *node.Node) { machine.ReportLag(backupLag) })
		c.RunFor(step)
	}
	if hasTrigger {
		owner.InputLag = 300 * time.Millisecond
	}
	for range 50 {
		runStep()
	}
	owner.Pause()
	for duration := time.Duration(0); duration < maxDuration; duration += step {
		if runStep(); c.GetNode("b").GetOwnerEpoch("depot")+c.GetNode("c").GetOwnerEpoch("depot") > 0 {
			return ""
		}
	}
	return fmt.Sprintf("the tile has no new owner %v after the freeze", maxDuration)
}
