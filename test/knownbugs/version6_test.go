//go:build knownbugs

package knownbugs

// The trigger of each simulation in this file is that the cluster begins at version 6. Like the controller of 0971154d, the simulator
// applies a generation without topology.ListVersionRefusals.

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func makeVersionOptions(isVersion6 bool) sim.Options {
	options := sim.NewOptions(1)
	if isVersion6 {
		options.ClusterVersion = 6
	}
	return options
}

// simulateRetryAfterFieldChange removes the field of a claim, and adds it again as an ordinary one.
func simulateRetryAfterFieldChange(t *testing.T, hasTrigger bool) string {
	makeGeneration := func(generation uint64) *topology.File {
		return makeFile(generation, junctionGroups, junctionEntries...)
	}
	c := startClusterFrom(t, makeVersionOptions(hasTrigger), addClaimField(makeGeneration(1), true))
	c.requireNoError(c.tryClaim("t3", "first"))
	c.applyFile(makeGeneration(2))
	c.applyFile(addClaimField(makeGeneration(3), false))
	return c.describeRetry("first")
}

// simulateRetryAfterClockStep takes the deciding tile of a claim off the strip, and steps every wall clock by an hour.
func simulateRetryAfterClockStep(t *testing.T, hasTrigger bool) string {
	c := startClusterFrom(t, makeVersionOptions(hasTrigger), addClaimField(makeFile(1, junctionGroups, junctionEntries...), true))
	c.requireNoError(c.tryClaim("t3", "first"))
	c.applyFile(addClaimField(makeFile(2, junctionGroups, "t1@a", "t2@d", "t3@g", "t2-t3"), true))
	for _, machine := range c.Machines {
		machine.SetWallClock(time.Hour, false)
	}
	return c.describeRetry("first")
}

// simulateRestartAfterMixedRestore restores the machines of t1 from before a write that t2 holds, cuts the two tiles off
// from each other, and restarts t1. It expects t1 to wait instead of serving its earlier state.
func simulateRestartAfterMixedRestore(t *testing.T, hasTrigger bool) string {
	c := startClusterFrom(t, makeVersionOptions(hasTrigger), makeFile(1, junctionGroups, junctionEntries...))
	images := map[*sim.Machine]sim.DiskImage{}
	takeImages := func(letters string) {
		c.RunFor(settleTime)
		for _, n := range c.listNodes(letters) {
			images[n.Machine] = n.Machine.TakeImage()
		}
	}
	takeImages("abc")
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block", text: "occupied"})
	takeImages("defghixyz")
	for _, machine := range c.Machines {
		machine.RestoreCopy(images[machine])
	}
	c.cutOffFirstTile()
	c.StartAll()
	c.RunFor(2 * settleTime)
	isServed := func() bool { return c.tryWrite(textWrite{tile: "t1", strip: "t1", key: "probe"}) == nil }
	if isServed() {
		t.Fatal("expected t1 to wait in its first process")
	}
	c.restartNodes("abc")
	if c.RunFor(settleTime); isServed() {
		return fmt.Sprintf("t1 is served with %d cells of its acknowledged write, which t2 holds", c.countSharedCells("t1"))
	}
	return ""
}

// isAgreedOnFreshValue reads t2-t3 at t3, which must have one cell.
func (c simulatedCluster) isAgreedOnFreshValue() bool {
	c.t.Helper()
	result := c.readOverlap("t3", "t2-t3")
	if len(result.Cells) != 1 {
		c.t.Fatalf("t3 has %d cells, expected 1", len(result.Cells))
	}
	for entry := range result.Cells[0].Register.Entries() {
		if result.Status == node.StatusAgreed && !entry.IsExpired {
			return true
		}
	}
	return false
}

// simulateAddedTTL gives a TTL to a field with an older value. It expects the overlap to be agreed within that TTL.
func simulateAddedTTL(t *testing.T, hasTrigger bool) string {
	const ttl = time.Minute
	c := startClusterFrom(t, makeVersionOptions(hasTrigger), makeFile(1, junctionGroups, junctionEntries...))
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block", text: "free"})
	c.RunFor(ttl + settleTime)
	next := makeFile(2, junctionGroups, junctionEntries...)
	next.Fields[0].TTLMs = new(ttl.Milliseconds())
	c.applyFile(next)
	c.RunFor(settleTime)
	if !c.isAgreedOnFreshValue() {
		return fmt.Sprintf("t2-t3 is not agreed on a fresh value within the added TTL of %v", ttl)
	}
	return ""
}

func init() { simulationsByName["wide_strip_at_version_5"] = withControl(simulateWideStripAtVersion5) }

// simulateWideStripAtVersion5 expects a healthy overlap to be agreed. Unlike the others, it has the trigger that the cluster is at version 5.
func simulateWideStripAtVersion5(t *testing.T, hasTrigger bool) string {
	options := makeVersionOptions(true)
	if hasTrigger {
		options.ClusterVersion = 5
	}
	c := startClusterFrom(t, options, makeFile(1, junctionGroups, junctionEntries...))
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block", text: "free"})
	if c.RunFor(settleTime); !c.isAgreedOnFreshValue() {
		return fmt.Sprintf("t2-t3 is not agreed %v after the last write", settleTime)
	}
	return ""
}
