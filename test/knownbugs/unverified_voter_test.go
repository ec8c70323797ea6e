//go:build knownbugs

package knownbugs

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func init() { simulationsByName["unverified_state_voter"] = withControl(simulateUnverifiedStateVoter) }

// simulateUnverifiedStateVoter expects an owner after a power cut in a new cluster, which has just got the machine e. All machines return, c
// without its disk. The cluster state's replicas are d, a and b. The trigger is that b is down from the creation until the power cut.
func simulateUnverifiedStateVoter(t *testing.T, hasTrigger bool) string {
	c := simulatedCluster{sim.NewCluster(makeTopology(t, 1, "abcd", "depot@d"), sim.NewOptions(1)), t}
	c.StartAll()
	c.waitUntil("the creation of the cluster", func() bool { return c.GetNode("d").StateMachine().ClusterState() != nil })
	if hasTrigger {
		c.crashNodes("b")
	}
	c.awaitOperation(c.beginApply(makeTopology(t, 2, "abcde", "depot@d")))
	c.waitUntil("generation 2", func() bool { return c.GetNode("d").Local.Generation == 2 })
	c.RunFor(100 * time.Millisecond)
	c.crashNodes("abd")
	c.GetNode("c").Machine.Wipe()
	c.restartNodes("abcde")
	c.RunFor(5 * time.Minute)
	c.requireNoError(c.Err())
	state, detail := c.GetNode("d").StateMachine().State()
	if state == node.StateReady {
		return ""
	}
	c.Options.Configure = func(config *node.Config) { config.TrustLocalDisk = true }
	c.restartNodes("d")
	c.commitWrite(textWrite{tile: "depot", strip: "depot", key: "k", text: "after --trust-local-disk"})
	return "all machines have run for 5 minutes: " + detail
}
