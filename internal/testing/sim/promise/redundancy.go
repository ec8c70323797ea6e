package promise

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// These checks show a missing copy at once. Otherwise it would take the loss of exactly the other
// copies, before any repair, to break a promise.

// CheckRedundancy surveys a node, and passes done its verdict, or false if the process ends first.
func (c *Checker) CheckRedundancy(n *sim.Node, timeout time.Duration, done func(isRedundant bool)) {
	abandon := func() { done(false) }
	if !n.IsRunning() {
		c.cluster.Schedule(0, abandon)
		return
	}
	complete, start := c.openCall(n, "a survey", abandon), c.cluster.Now()
	startCount := n.StartCount
	request := &node.SurveyRequest{Timeout: timeout, ReadsOverlaps: true}
	request.Done = func(survey node.Survey) {
		complete(func() {
			c.cluster.Tracef("client", "survey of %s: redundant %t", n, survey.IsRedundant)
			if survey.IsRedundant && n.IsRunning() && n.StartCount == startCount {
				c.checkReplicasHoldWrites(n, &survey, start)
				c.checkRedundantTilesAreSpread(n, &survey)
			}
			done(survey.IsRedundant)
		})
	}
	n.Submit(func(machine *node.Node) { machine.Survey(request) })
}

// wipe is the latest time at which a node got an empty disk, and its sim.Node.DiskLossCount then.
type wipe struct {
	time      time.Duration
	lossCount int
}

// mayHold allows for a disk image from before the last wipe.
func (c *Checker) mayHold(n *sim.Node, write *Write) bool {
	return slices.Contains(write.keptOn, n) || n.DiskLossCount > c.wipes[n].lossCount && slices.Contains(write.syncedOn, n)
}

func (c *Checker) forgetDisk(n *sim.Node) {
	c.wipes[n] = wipe{c.cluster.Now(), n.DiskLossCount}
	clear(c.getRecord(n).replayedHeaders)
	for _, write := range c.writes {
		write.keptOn = slices.DeleteFunc(write.keptOn, func(holder *sim.Node) bool { return holder == n })
	}
}

// checkReplicasHoldWrites requires that every replica of a tile that n owns has synced, since its last
// wipe, each live write that the tile acknowledged before the survey began.
func (c *Checker) checkReplicasHoldWrites(n *sim.Node, survey *node.Survey, start time.Duration) {
	for _, state := range survey.Tiles {
		tile := n.Local.TilesByID[state.Route.ID]
		if tile == nil || !state.IsOwned || state.Owner.Epoch < c.GetLatestOwnerEpoch(state.Route.Tile) {
			continue
		}
		cells, _ := c.inspectAt(n, tile.Name, listStripNames(tile.Strips)...)
		for _, history := range c.listKeys(tile.Strips) {
			write := history.findLastAcknowledged(history.getOrigin(tile, tile.ID), start)
			if write == nil || write.IsDelete || findEntry(cells[history.Key], write.origin).Value != write.value {
				continue
			}
			for _, peer := range state.Route.Replicas {
				if replica := c.cluster.GetNodeByID(peer.ID); c.wipes[replica].time < start && !c.mayHold(replica, write) {
					c.cluster.Failf("P1: %s reports redundancy, but the replica on %s lacks %v", n, replica, write)
				}
			}
		}
	}
}
