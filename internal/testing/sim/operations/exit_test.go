package operations

import (
	"testing"
	"time"
)

// A firewall may refuse the connections to a node that runs. Its short pauses then look like exits.
func TestRefusingPortOfARunningNodeCausesAtMostOneFailover(t *testing.T) {
	for name, refuses := range map[string]bool{"refusing": true, "accepting": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 3, 3), nil)
			paused := r.Nodes[1]
			paused.RefusesConnections = refuses
			r.startSuspecting(r.Nodes[0], "t1", paused.IsPaused)
			failoverCount := 0
			for range 4 {
				r.waitUntil("the tile to be on its preferred node", func() bool { return r.GetOwner("t1") == paused })
				r.RunFor(time.Second)
				previousCount := r.countOwnerChanges()
				paused.Pause()
				r.RunFor(130 * time.Millisecond)
				paused.Resume()
				if r.RunFor(time.Second); r.countOwnerChanges() > previousCount {
					failoverCount++
				}
			}
			r.require(refuses && failoverCount == 1 || !refuses && failoverCount == 0, "one failover only with refusals, but got %d", failoverCount)
			r.requireConvergence()
		})
	}
}
