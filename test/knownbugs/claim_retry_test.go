//go:build knownbugs

package knownbugs

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const claimField = "holder"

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

// describeRetry overwrites the key, and expects the retry of producer at t3 to leave the new value.
func (c simulatedCluster) describeRetry(producer string) string {
	c.t.Helper()
	c.RunFor(settleTime)
	c.requireNoError(c.tryClaim("t2", ""))
	c.RunFor(settleTime)
	err := c.tryClaim("t3", producer)
	c.RunFor(settleTime)
	for entry := range c.readOverlap("t3", "t2-t3").Cells[0].Register.Entries() {
		if entry.Value == cell.NewText(producer) {
			return fmt.Sprintf("the retry returned %v, and has replaced a later claim", err)
		}
	}
	return ""
}

// simulateRetryAtAddedTile removes t3 and the strip, and adds both again with another deciding tile.
// The trigger is that the timestamp of the producer's ID is 15 minutes ahead.
func simulateRetryAtAddedTile(t *testing.T, hasTrigger bool) string {
	makeGeneration := func(generation uint64, entries ...string) *topology.File {
		return addClaimField(makeFile(generation, junctionGroups, entries...), true)
	}
	c := startClusterFrom(t, sim.NewOptions(1), makeGeneration(1, junctionEntries...))
	issueTime := c.Now() - sim.ConvertTimestamp(0)
	if hasTrigger {
		issueTime += 15 * time.Minute
	}
	producer := fmt.Sprintf("@%d:gateway", issueTime.Milliseconds())
	c.requireNoError(c.tryClaim("t3", producer))
	c.applyFile(makeGeneration(2, "t1@a", "t2@d"))
	c.applyFile(makeGeneration(3, "t1@a", "t2@d", "t3@g", "t2-t3"))
	return c.describeRetry(producer)
}

// simulateFullRefusalList expects the added tile t3 to expire a new client's ID with an age that permits a new ID.
// The trigger is that other new clients have filled its list of logged refusals.
func simulateFullRefusalList(t *testing.T, hasTrigger bool) string {
	const maxProducerCount, maxRefusalCount = 4, 16
	options, entries := sim.NewOptions(1), []string{"t1@a", "t2@d", "t3@g", "t2-t3"}
	options.Configure = func(config *node.Config) { config.MaxProducerCount = maxProducerCount }
	c := startClusterFrom(t, options, makeFile(1, junctionGroups, entries...))
	c.applyFile(makeFile(2, junctionGroups, "t1@a", "t2@d"))
	c.applyFile(addClaimField(makeFile(3, junctionGroups, entries...), false))
	c.RunFor(settleTime)
	clientCount := 1
	if hasTrigger {
		clientCount += maxRefusalCount
	}
	for index := range clientCount {
		producer := fmt.Sprintf("@%d:gateway-%d", (c.Now() - sim.ConvertTimestamp(0)).Milliseconds(), index)
		refusal, _ := errors.AsType[*node.Error](c.tryClaim("t3", producer))
		if refusal != nil && refusal.Expiry.MinIssueTime != 0 && refusal.Expiry.AgeMs == 0 {
			return fmt.Sprintf("after %d other clients, the expiry of a new client's ID has the age 0", index)
		}
	}
	return ""
}

// simulateRetryAtRecreatedTile forwards a claim of t3 to t1, whose name is reused, and recreates the log of t3. The field then becomes
// an ordinary one. The trigger is the recreation, which gives t3 the range of issue times that t1 has.
func simulateRetryAtRecreatedTile(t *testing.T, hasTrigger bool) string {
	c := startClusterFrom(t, sim.NewOptions(1), makeFile(1, junctionGroups, "t1@a", "t2@d", "t3@g"))
	c.applyFile(makeFile(2, junctionGroups, "t2@d", "t3@g"))
	c.applyFile(addClaimField(makeFile(3, junctionGroups, junctionEntries...), true))
	producer := fmt.Sprintf("@%d:gateway", topology.ComputeIssueTimeLimit(0)+uint64((c.Now()-sim.ConvertTimestamp(0)).Milliseconds()))
	c.requireNoError(c.tryClaim("t3", producer))
	if hasTrigger {
		for _, n := range c.listNodes("ghi") {
			n.Machine.Wipe()
		}
		c.Options.Configure = func(config *node.Config) { config.RecreateLostLogs = true }
		c.StartAll()
		c.RunFor(5 * settleTime)
	}
	c.applyFile(makeFile(4, junctionGroups, junctionEntries...))
	c.applyFile(addClaimField(makeFile(5, junctionGroups, junctionEntries...), false))
	return c.describeRetry(producer)
}

// simulateClaimAfterLossWindow loses a claim of t1 that t2 holds, and keeps them apart until t1 has granted the key again after its loss window.
// The trigger is that the timestamp of the producers' IDs is 15 minutes ahead, not 5.
func simulateClaimAfterLossWindow(t *testing.T, hasTrigger bool) string {
	c := startClusterFrom(t, sim.NewOptions(1), addClaimField(makeFile(1, "xyz abc def ghi", junctionEntries...), true))
	issueTime := c.Now() - sim.ConvertTimestamp(0) + 5*time.Minute
	if hasTrigger {
		issueTime += 10 * time.Minute
	}
	c.crashNodes("c")
	c.RunFor(settleTime)
	c.requireNoError(c.tryClaim("t1", fmt.Sprintf("@%d:old", issueTime.Milliseconds())))
	c.RunFor(settleTime)
	c.crashNodes("ab")
	for _, n := range c.listNodes("ab") {
		n.Machine.Wipe()
	}
	c.cutOffFirstTile()
	c.restartNodes("abc")
	c.awaitOperation(c.Control(controller.Command{RecordsLoss: true, Record: &controller.AuditRecord{AfterRevision: c.State.Revision}}))
	c.RunFor(2 * settleTime)
	for _, n := range c.listNodes("abc") {
		n.Submit(func(machine *node.Node) { machine.AcceptDataLoss(nil) })
	}
	c.RunFor(10*time.Minute + 3*settleTime)
	producer := fmt.Sprintf("@%d:new", issueTime.Milliseconds())
	c.requireNoError(c.tryClaim("t1", producer))
	c.Network.Heal()
	c.RunFor(time.Minute)
	for entry := range c.readOverlap("t2", "t1-t2").Cells[0].Register.Entries() {
		if entry.Value == cell.NewText(producer) {
			return ""
		}
	}
	return "the lost claim has replaced the acknowledged one"
}
