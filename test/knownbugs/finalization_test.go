//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// simulateLossDuringUpgrade expects the finalization to complete once all machines of a tile are declared lost.
// The trigger is that they last ran the previous release.
func simulateLossDuringUpgrade(t *testing.T, hasTrigger bool) string {
	options := sim.NewOptions(1)
	options.ClusterVersion = version.Lowest
	c := startClusterWith(t, options, "abc def xyz", "other@a", "depot@d")
	for _, name := range []string{"d", "e", "f"} {
		c.GetNode(name).HasPreviousRelease = hasTrigger
		c.restartNodes(name)
	}
	c.crashNodes("def")
	c.RunFor(settleTime)
	declaration := c.DeclareLost("d", "e", "f")
	c.waitUntil("the declaration to end", func() bool { return declaration.IsDone })
	finalization := c.FinalizeUpgrade()
	if !c.RunUntil(stepTimeout, func() bool { return finalization.IsDone }) || finalization.Err != nil {
		return fmt.Sprintf("the finalization returned %v, with the progress %q", finalization.Err, finalization.Progress.Detail)
	}
	return ""
}
