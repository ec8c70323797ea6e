//go:build knownbugs

package knownbugs

// The trigger of each simulation in this file is that the cluster has not been finalized beyond version 6.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const claimField = "holder"

func makeVersionOptions(isVersion6 bool) sim.Options {
	options := sim.NewOptions(1)
	if isVersion6 {
		options.ClusterVersion = 6
	}
	return options
}

func addClaimField(file *topology.File, isExclusive bool) *topology.File {
	file.Fields = append(file.Fields, topology.FieldSpec{Name: claimField, Type: "text", Exclusive: &isExclusive})
	return file
}

// tryClaim writes the name of producer at tile, with sequence 1 unless that is empty, and forwards it to the deciding tile as the API server does.
func (c simulatedCluster) tryClaim(tile, producer string) error {
	c.t.Helper()
	for source := ""; ; {
		owner := c.GetOwner(tile)
		key := node.Key{Strip: owner.Local.TilesByName[tile].StripsByName[sharedStrip], Field: owner.Local.FieldsByName[claimField], Name: "block"}
		request := &node.WriteRequest{Tile: key.Strip.Tile, Source: source, Producer: producer, Writes: []node.Write{{Key: key, Value: cell.NewText(producer)}}}
		if producer != "" {
			request.Sequence = 1
		}
		err := c.submitWrite(owner, request)
		refusal, _ := errors.AsType[*node.Error](err)
		if refusal == nil || refusal.Decider == 0 {
			return err
		}
		tile, source = owner.Local.GetRoute(refusal.Decider).Tile, tile
	}
}

// describeRetry overwrites the key, and expects the retry of the producer "first" at tile to leave the new value.
func (c simulatedCluster) describeRetry(tile string) string {
	c.t.Helper()
	c.RunFor(settleTime)
	c.requireNoError(c.tryClaim(tile, ""))
	c.RunFor(settleTime)
	err := c.tryClaim(tile, "first")
	c.RunFor(settleTime)
	for entry := range c.readOverlap("t3", "t2-t3").Cells[0].Register.Entries() {
		if entry.Value == cell.NewText("first") {
			return fmt.Sprintf("the retry returned %v, and has replaced a later claim", err)
		}
	}
	return ""
}

// simulateRetryAfterFieldChange removes an exclusive field, and adds it again as an ordinary one.
func simulateRetryAfterFieldChange(t *testing.T, hasTrigger bool) string {
	makeGeneration := func(generation uint64) *topology.File {
		return makeFile(generation, junctionGroups, junctionEntries...)
	}
	c := startClusterFrom(t, makeVersionOptions(hasTrigger), addClaimField(makeGeneration(1), true))
	c.requireNoError(c.tryClaim("t3", "first"))
	c.applyFile(makeGeneration(2))
	c.applyFile(addClaimField(makeGeneration(3), false))
	return c.describeRetry("t3")
}

// simulateRetryAfterClockStep takes the deciding tile off the strip, and steps every wall clock by an hour.
func simulateRetryAfterClockStep(t *testing.T, hasTrigger bool) string {
	c := startClusterFrom(t, makeVersionOptions(hasTrigger), addClaimField(makeFile(1, junctionGroups, junctionEntries...), true))
	c.requireNoError(c.tryClaim("t3", "first"))
	c.applyFile(addClaimField(makeFile(2, junctionGroups, "t1@a", "t2@d", "t3@g", "t2-t3"), true))
	for _, machine := range c.Machines {
		machine.SetWallClock(time.Hour, false)
	}
	return c.describeRetry("t3")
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
