//go:build knownbugs

package knownbugs

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func init() { simulationsByName["discarded_abort"] = withControl(simulateDiscardedAbort) }

// simulateDiscardedAbort lets a write that the backups have stored fail by commit timeout, and lets only its owner win an election.
// The trigger is that the owner's clock stands still for 10 s, so that it restarts as if reverted, and discards its abort.
func simulateDiscardedAbort(t *testing.T, hasTrigger bool) string {
	c := startCluster(t, "abc xyz", "depot@a")
	write, owner := textWrite{tile: "depot", strip: "depot", key: "k", text: "earlier"}, c.GetNode("a")
	c.commitWrite(write)
	c.RunFor(30 * time.Second)
	isAppendCut := false
	c.Network.Intercept = func(packet *sim.Packet) bool {
		parts := packet.Split()
		otherParts := slices.DeleteFunc(slices.Clone(parts), func(part *sim.Packet) bool {
			query, isQuery := part.DecodeMessage().(*wire.Query)
			return isAppendCut && part.MessageType() == wire.TypeAppend && packet.From == owner || isQuery && query.Tile == c.GetTileID(write.tile) && packet.From != owner
		})
		if len(otherParts) == len(parts) {
			return false
		}
		for _, part := range otherParts {
			c.Network.Deliver(part)
		}
		return true
	}
	c.Network.Block(c.listNodes("bcxyz"), c.listNodes("a"))
	tile := owner.Local.TilesByName[write.tile]
	key := node.Key{Strip: tile.StripsByName[write.strip], Field: owner.Local.FieldsByName["note"], Name: write.key}
	var writeErr error
	request := &node.WriteRequest{Tile: tile, Writes: []node.Write{{Key: key, Value: cell.NewText("aborted")}}}
	request.Done = func(_ node.WriteResults, err error) { writeErr = err }
	owner.Submit(func(stateMachine *node.Node) { stateMachine.Write(request) })
	c.RunFor(200 * time.Millisecond)
	c.Network.Isolate(owner)
	if hasTrigger {
		owner.Machine.SetClockRate(0)
	}
	owner.Pause()
	c.RunFor(10 * time.Second)
	owner.Machine.SetClockRate(1)
	owner.Resume()
	c.waitUntil("the write to fail", func() bool { return writeErr != nil })
	// The abort reaches no backup before the owner has compared its clock.
	c.Network.Heal()
	isAppendCut = true
	c.RunUntil(5*time.Second, func() bool { return owner.StartCount > 1 })
	isAppendCut = false
	c.RunFor(stepTimeout)
	if c.GetOwner(write.tile) != owner {
		t.Fatalf("the owner is %v, expected a", c.GetOwner(write.tile))
	}
	if c.readText(write) != write.text {
		return "a write took effect at the same owner after the error: " + writeErr.Error()
	}
	return ""
}
