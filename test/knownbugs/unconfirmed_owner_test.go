//go:build knownbugs

package knownbugs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// simulateRefillByDiscardedOwner expects a restored tile to keep an acknowledged write after its replica b is wiped.
// The trigger is that c, the owner in the discarded history, has not restarted since the restore.
func simulateRefillByDiscardedOwner(t *testing.T, hasTrigger bool) string {
	c := startCluster(t, "abc xyz", "depot@c")
	discardedOwner := c.GetNode("c")
	c.crashNodes("c")
	c.RunFor(2 * settleTime)
	images := map[string]sim.DiskImage{}
	for name := range strings.SplitSeq("abxyz", "") {
		images[name] = c.GetNode(name).Machine.TakeImage()
	}
	c.crashNodes("xyz")
	for range getRestartCount(true) {
		c.restartNodes("abc")
	}
	c.waitUntil("c to own the tile", func() bool { return discardedOwner.GetOwnerEpoch("depot") != 0 })
	c.crashNodes("a")
	c.RunFor(2 * settleTime)
	c.commitWrite(textWrite{tile: "depot", strip: "depot", key: "discarded"})
	c.RunFor(settleTime)

	c.Network.Isolate(discardedOwner)
	for name := range strings.SplitSeq("abxyz", "") {
		c.GetNode(name).Machine.RollBack(images[name])
	}
	c.restartNodes("ab")
	restoredOwner := c.GetNode("a")
	if restoredOwner.GetOwnerEpoch("depot") == 0 {
		restoredOwner = c.GetNode("b")
	}
	if err := c.tryWriteAt(restoredOwner, textWrite{tile: "depot", strip: "depot", key: "kept"}); err != nil {
		t.Fatal(err)
	}
	c.RunFor(settleTime)
	if !hasTrigger {
		c.restartNodes("c")
	}
	c.Network.Heal()
	c.RunFor(settleTime)
	c.GetNode("b").Machine.Wipe()
	c.restartNodes("b")
	c.RunFor(3 * settleTime)

	discardedOwner.Machine.Wipe()
	c.restartNodes("cxyz")
	c.RunFor(3 * settleTime)
	owner := c.GetOwner("depot")
	if owner.GetOwnerEpoch("depot") == 0 {
		return "the tile has no owner"
	}
	key := node.Key{Strip: owner.Local.TilesByName["depot"].StripsByName["depot"], Field: owner.Local.FieldsByName["note"], Name: "kept"}
	if register := owner.StateMachine().InspectTiles().InspectCell(key); register.Summarize().LiveCount == 0 {
		return fmt.Sprintf("the owner %s lacks the write that the restored tile acknowledged", owner.Name)
	}
	return ""
}

// simulateReturnToUnconfirmedOwner expects the owner a to report c as reachable once c runs again, while the voter b is down.
// The trigger is that c has missed more than 32 restarts.
func simulateReturnToUnconfirmedOwner(t *testing.T, hasTrigger bool) string {
	c := startCluster(t, "abc", "depot@a")
	c.restartNodes("abc")
	c.crashNodes("c")
	c.RunFor(2 * settleTime)
	for range getRestartCount(hasTrigger) {
		c.restartNodes("ab")
	}
	owner := c.GetNode("a")
	c.waitUntil("a to own the tile", func() bool { return owner.GetOwnerEpoch("depot") != 0 })
	c.crashNodes("b")
	c.RunFor(settleTime)
	c.restartNodes("c")
	c.RunFor(3 * settleTime)

	var tiles []node.TileState
	request := &node.SurveyRequest{Timeout: time.Second, Done: func(survey node.Survey) { tiles = survey.Tiles }}
	owner.Submit(func(stateMachine *node.Node) { stateMachine.Survey(request) })
	c.waitUntil("a survey with the tile", func() bool { return len(tiles) > 0 })
	for _, replica := range tiles[0].Replicas {
		if replica.Node.Name == "c" && replica.IsReachable {
			return ""
		}
	}
	return "a does not report the running replica c as reachable"
}
