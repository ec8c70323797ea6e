//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// simulateRevertWithMemory expects a write that only a and b hold to survive b's return to an earlier disk image while a is down.
// The trigger is that b also keeps its nonce, with no clock that shows the lost time: it restarts with its earlier seed.
func simulateRevertWithMemory(t *testing.T, hasTrigger bool) string {
	c := startCluster(t, "abc xyz", "depot@a")
	write := textWrite{tile: "depot", strip: "depot", key: "k", text: "earlier"}
	c.commitWrite(write)
	c.RunFor(settleTime)
	reverted := c.GetNode("b")
	image, seed := reverted.Machine.TakeImage(), reverted.Config.Seed

	c.Network.Isolate(c.GetNode("c"))
	write.text = "acknowledged"
	c.commitWrite(write)
	c.crashNodes("a")
	reverted.Machine.RollBack(image)
	configure := c.Options.Configure
	if hasTrigger {
		reverted.WasReverted = true
		c.Options.Configure = func(config *node.Config) {
			configure(config)
			config.Seed = seed
		}
	}
	reverted.Start()
	c.Options.Configure = configure
	c.Network.Heal()
	c.RunFor(settleTime)

	c.restartNodes("a")
	c.waitUntil("an owner of tile depot", func() bool { return c.GetOwner(write.tile) != nil })
	if text := c.readText(write); text != write.text {
		return fmt.Sprintf("key %s has the text %q, expected %q", write.key, text, write.text)
	}
	return ""
}

// readText returns the text of write's key at its tile's owner.
func (c simulatedCluster) readText(write textWrite) (text string) {
	c.t.Helper()
	owner, isDone := c.GetOwner(write.tile), false
	tile := owner.Local.TilesByName[write.tile]
	key := node.Key{Strip: tile.StripsByName[write.strip], Field: owner.Local.FieldsByName["note"], Name: write.key}
	request := &node.ReadTileRequest{Tile: tile, Keys: []node.Key{key}, Timeout: time.Second}
	request.Done = func(result node.TileResult, err error) {
		if err != nil {
			return
		}
		isDone = true
		if siblings := key.Strip.AppendSiblings(nil, key.Field, result.Cells[0].Register); len(siblings) > 0 {
			text = siblings[0].Value.Text()
		}
	}
	owner.Submit(func(stateMachine *node.Node) { stateMachine.ReadTile(request) })
	c.waitUntil("the read to succeed", func() bool { return isDone })
	return text
}
