//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func init() {
	simulationsByName["copy_with_unsynced_epoch"] = withControl(simulateCopyWithUnsyncedEpoch)
}

// simulateCopyWithUnsyncedEpoch expects a tile of two machines to serve after a has returned on an old copy. The copy is from the
// election that follows a wipe of b. The trigger is that it precedes a power loss, which drops its last, unsynced append.
func simulateCopyWithUnsyncedEpoch(t *testing.T, hasTrigger bool) string {
	for delay := time.Duration(0); delay < 8*time.Millisecond; delay += 100 * time.Microsecond {
		file := makeFile(1, "abc", "depot@a")
		file.Nodes = file.Nodes[:2]
		file.Nodes[0].Backups, file.Nodes[1].Backups = nil, nil
		c := startClusterFrom(t, sim.NewOptions(1), file)
		c.commitWrite(textWrite{tile: "depot", strip: "depot", key: "train"})
		c.GetNode("b").Machine.Wipe()
		c.GetNode("b").Start()
		isFencing := false
		c.OnReceive = func(packet *sim.Packet) {
			for _, part := range packet.Split() {
				query, isQuery := part.DecodeMessage().(*wire.Query)
				isFencing = isFencing || isQuery && query.Tile == c.GetTileID("depot") && query.Number != 0
			}
		}
		c.waitUntil("a fence", func() bool { return isFencing })
		c.RunFor(delay)
		machine := c.GetNode("a").Machine
		if c.crashNodes("a"); !hasTrigger {
			machine.LosePower()
		}
		image := machine.TakeImage()
		machine.LosePower()
		c.restartNodes("a")
		c.waitUntil("redundancy", func() bool { return c.isRedundant("a") && c.isRedundant("b") })
		machine.RollBack(image)
		c.restartNodes("ab")
		c.RunFor(stepTimeout)
		if state, detail := c.GetNode("a").StateMachine().State(); state != node.StateReady {
			return fmt.Sprintf("with a copy from %v after the fence: %s", delay, detail)
		}
	}
	return ""
}
