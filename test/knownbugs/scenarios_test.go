//go:build knownbugs

package knownbugs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// withControl returns a simulation that requires simulate to pass without its trigger, and then runs it with the trigger.
func withControl(simulate func(t *testing.T, hasTrigger bool) string) func(*testing.T) string {
	return func(t *testing.T) string {
		if failure := simulate(t, false); failure != "" {
			t.Fatalf("the simulation fails without its trigger: %s", failure)
		}
		return simulate(t, true)
	}
}

// writeLargeCells commits cellCount cells of 49 kB that compress poorly.
func (c simulatedCluster) writeLargeCells(tile, strip string, cellCount int) {
	c.t.Helper()
	for index := range cellCount {
		c.commitWrite(textWrite{tile: tile, strip: strip, key: fmt.Sprint(index), text: fmt.Sprint(c.Random.Perm(10_000))})
	}
}

// simulateRemovalDuringRestart expects a name to be reusable once all replicas but f know of the removal. The trigger is a restart of e.
func simulateRemovalDuringRestart(t *testing.T, hasTrigger bool) string {
	const groups = "abc def xyz"
	c := startCluster(t, groups, "other@a", "depot@d")
	if c.crashNodes("f"); hasTrigger {
		c.restartNodes("e")
	}
	c.awaitOperation(c.beginApply(makeTopology(t, 2, groups, "other@a")))
	c.RunFor(settleTime)
	addition := c.beginApply(makeTopology(t, 3, groups, "other@a", "depot@b"))
	if !c.RunUntil(5*time.Minute, func() bool { return addition.IsDone }) || addition.Err != nil {
		return fmt.Sprintf("adding the name again returned %v, with the progress %+v", addition.Err, addition.Progress)
	}
	return ""
}

// simulateAbsentWitness expects the repair of a replica on d while all replicas of the cluster state (a, b and e) run, and e has lost its disk.
// The trigger is that the added machines first start after the power cut.
func simulateAbsentWitness(t *testing.T, hasTrigger bool) string {
	c := startCluster(t, "abcde", "depot@d")
	c.awaitOperation(c.beginApply(makeTopology(t, 2, "abcde fghi", "depot@d")))
	if !hasTrigger {
		c.restartNodes("fghi")
	}
	c.crashNodes("d")
	c.RunFor(2 * settleTime)
	c.GetNode("e").Machine.Wipe()
	c.restartNodes("abcefghi")
	if c.RunFor(5 * time.Minute); slices.Contains(c.ListReplicas("depot"), c.GetNode("d")) {
		_, detail := c.GetNode("b").StateMachine().State()
		return "the replica on d is not replaced after 5 minutes: " + detail
	}
	return ""
}

// simulateRestartsWithoutController expects agreement between two tiles whose replicas all run. The trigger is 40 restarts instead of 3.
func simulateRestartsWithoutController(t *testing.T, hasTrigger bool) string {
	c := startCluster(t, "abc def xyz", "west@a", "east@d", "west-east")
	c.crashNodes("xyz")
	for range getRestartCount(hasTrigger) {
		c.restartNodes("abc")
	}
	if result := c.readOverlap("west", "west-east"); result.Status != node.StatusAgreed {
		return "the overlap is unsettled after a read of 10 s"
	}
	return ""
}

func getRestartCount(hasTrigger bool) int {
	if hasTrigger {
		return 40
	}
	return 3
}
