package promise

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
			if survey.IsRedundant && n.IsServing() && n.StartCount == startCount {
				c.checkBackupsHoldWrites(n, start)
				c.checkHoldsAgreedVersions(n)
			}
			done(survey.IsRedundant)
		})
	}
	n.Submit(func(machine *node.Node) { machine.Survey(request) })
}

func (c *Checker) forgetDisk(n *sim.Node) {
	c.wipeTimes[n] = c.cluster.Now()
	for _, write := range c.writes {
		write.keptOn = slices.DeleteFunc(write.keptOn, func(holder *sim.Node) bool { return holder == n })
	}
}

// checkBackupsHoldWrites requires that every backup has synced, since its last wipe, each live write
// that the owner acknowledged before the survey began.
func (c *Checker) checkBackupsHoldWrites(owner *sim.Node, start time.Duration) {
	for _, tile := range owner.Local.Tiles {
		cells, _ := c.Inspect(tile.Name, listStripNames(tile.Strips)...)
		for _, history := range c.listKeys(tile.Strips) {
			write := history.findLastAcknowledged(tile.ID, start)
			if write == nil || write.IsDelete || findEntry(cells[history.Key], tile.ID).Value != write.value {
				continue
			}
			for _, peer := range owner.Local.Self.Backups {
				if backup := c.cluster.GetNodeByID(peer.ID); c.wipeTimes[backup] < start && !slices.Contains(write.keptOn, backup) {
					c.cluster.Failf("P1: %s reports redundancy, but its backup %s lacks %v", owner, backup, write)
				}
			}
		}
	}
}

// checkHoldsAgreedVersions requires that a node holds what was agreed before it recovered, since the
// neighbour may lose its disk next.
func (c *Checker) checkHoldsAgreedVersions(n *sim.Node) {
	for _, tile := range n.Local.Tiles {
		cells, _ := c.Inspect(tile.Name, listStripNames(tile.Strips)...)
		for _, overlap := range tile.Overlaps {
			for _, history := range c.listKeys(overlap.Strips) {
				for _, agreed := range c.getChain(overlap.Name).spans[history] {
					if agreed.first <= c.getRecord(n).agreedBefore[overlap.Name] && !includes(cells[history.Key], agreed.register) {
						c.cluster.Failf("P3(c): %s reports redundancy, but %s has %s = %s, and version %d of %s has %s", n, tile.Name,
							history.Key, c.formatRegister(cells[history.Key]), agreed.first, overlap.Name, c.formatRegister(agreed.register))
					}
				}
			}
		}
	}
}

type lastState struct {
	diskLossCount int
	cellsByTile   map[string]Cells
}

func (c *Checker) recordLastState(n *sim.Node) {
	if c.getRecord(n).agreedBefore == nil {
		return
	}
	state := lastState{n.DiskLossCount, map[string]Cells{}}
	for _, tile := range n.Local.Tiles {
		state.cellsByTile[tile.Name] = Cells{}
		for _, strip := range tile.Strips {
			state.cellsByTile[tile.Name].add(n.StateMachine().InspectStrip(strip))
		}
	}
	c.lastStates[n] = state
}

// checkRestart requires that a node which kept its disk still holds every cell that it could show.
func (c *Checker) checkRestart(n *sim.Node) {
	record, before := c.getRecord(n), c.lastStates[n]
	record.agreedBefore = map[string]uint64{}
	c.hasTrustedDisk[n] = c.hasTrustedDisk[n] || n.Config.TrustLocalDisk
	for _, tile := range n.Local.Tiles {
		for _, overlap := range tile.Overlaps {
			if reports := c.getChain(overlap.Name).reports; len(reports) > 0 {
				record.agreedBefore[overlap.Name] = reports[len(reports)-1].version
			}
		}
		c.checkRecoveredTile(n, tile)
		if before.diskLossCount != n.DiskLossCount || len(before.cellsByTile[tile.Name]) == 0 {
			continue
		}
		cells, _ := c.Inspect(tile.Name, listStripNames(tile.Strips)...)
		for _, history := range c.listKeys(tile.Strips) {
			if held := before.cellsByTile[tile.Name][history.Key]; !includes(cells[history.Key], held) {
				c.cluster.Failf("P3(a): %s held %s = %s, but has %s after a restart on the same disk",
					tile.Name, history.Key, c.formatRegister(held), c.formatRegister(cells[history.Key]))
			}
		}
	}
}

// checkRecoveredTile requires what the log alone must restore, before gossip can hide its absence: the
// tile's own writes, and the agreed cells of third tiles on an overlap that it coordinates within one
// machine. The latter is skipped after a topology change, which may have created that overlap's duty.
func (c *Checker) checkRecoveredTile(n *sim.Node, tile *topology.LocalTile) {
	cells, _ := c.Inspect(tile.Name, listStripNames(tile.Strips)...)
	for _, history := range c.listKeys(tile.Strips) {
		if write := history.findLastAcknowledged(tile.ID, c.cluster.Now()); write != nil && !write.isIncludedIn(cells[history.Key]) {
			c.cluster.Failf("P1: %s recovers %s = %s, which lacks its acknowledged %v", tile.Name, history.Key, c.formatRegister(cells[history.Key]), write)
		}
	}
	for _, overlap := range tile.Overlaps {
		if !overlap.IsCoordinator || overlap.NeighbourNode.Machine != n.Local.Self.Machine || c.cluster.Topology.File.Generation > 1 {
			continue
		}
		for _, history := range c.listKeys(overlap.Strips) {
			spans := c.getChain(overlap.Name).spans[history]
			if len(spans) == 0 || len(tile.StripsByName[history.Strip].Members) < 3 {
				continue
			}
			if agreed := spans[len(spans)-1]; !includes(cells[history.Key], agreed.register) {
				c.cluster.Failf("P3(c): %s recovers %s = %s, but version %d of %s, whose tiles share a machine, has %s",
					tile.Name, history.Key, c.formatRegister(cells[history.Key]), agreed.first, overlap.Name, c.formatRegister(agreed.register))
			}
		}
	}
}
