//go:build knownbugs

package knownbugs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func init() {
	simulationsByName["repair_without_reserve"] = withControl(simulateRepairWithoutReserve)
	simulationsByName["shedding_to_full_backups"] = withControl(simulateSheddingToFullBackups)
	simulationsByName["return_of_slow_site"] = withControl(simulateReturnOfSlowSite)
	simulationsByName["saturated_successor"] = withControl(simulateSaturatedSuccessor)
	simulationsByName["slow_owner_at_version_6"] = withControl(simulateSlowOwnerAtVersion6)
	simulationsByName["owner_with_whole_core"] = withControl(simulateOwnerWithWholeCore)
}

// simulateRepairWithoutReserve expects the repair of a log of 1 MB where every disk has 8 MiB, which lacks the reserve for two such
// logs. The trigger is that the candidates hold one already, and so would become fuller than the survivors.
func simulateRepairWithoutReserve(t *testing.T, hasTrigger bool) string {
	const diskBytes, cellCount = 8 << 20, 20
	c := startCluster(t, "abc def", "depot@a", "yard@d")
	c.writeLargeCells("depot", "depot", cellCount)
	if hasTrigger {
		c.writeLargeCells("yard", "yard", cellCount)
	}
	for _, n := range c.Nodes {
		n.Submit(func(machine *node.Node) { machine.SetDiskSpace(node.DiskSpace{DeviceID: 1, FreeBytes: diskBytes}) })
	}
	// The owners report their logs' sizes every 10 s.
	c.RunFor(12 * time.Second)
	c.crashNodes("c")
	if c.RunFor(5 * time.Minute); slices.Contains(c.ListReplicas("depot"), c.GetNode("c")) {
		status := c.Control(controller.Command{})
		c.awaitOperation(status)
		return fmt.Sprintf("the replica on c is not replaced after 5 minutes: %+v", status.Progress.Activities)
	}
	return ""
}

// simulateSheddingToFullBackups expects a backup's own tile to commit in time while node a lacks CPU time.
// The trigger is that the backups lag too once they own more than that one tile.
func simulateSheddingToFullBackups(t *testing.T, hasTrigger bool) string {
	const lag, step, maxLatency = 300 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond
	tiles := []string{"t0", "t1", "t2", "t3", "yard", "depot"}
	c := startCluster(t, "abc", "t0@a", "t1@a", "t2@a", "t3@a", "yard@b", "depot@c")
	var updateLags func()
	updateLags = func() {
		for _, n := range c.Nodes {
			ownedTiles := slices.DeleteFunc(slices.Clone(tiles), func(tile string) bool { return n.GetOwnerEpoch(tile) == 0 })
			if n.InputLag = 0; n.Name == "a" || hasTrigger && len(ownedTiles) > 1 {
				n.InputLag = lag
				n.Submit(func(machine *node.Node) { machine.ReportLag(lag) })
			}
		}
		c.Schedule(step, updateLags)
	}
	updateLags()
	var lateCount, writeCount int
	for endTime := c.Now() + 30*time.Second; c.Now() < endTime; c.RunFor(step) {
		startTime := c.Now()
		if err := c.tryWriteAt(c.GetNode("b"), textWrite{tile: "yard", strip: "yard", key: "train"}); err != nil || c.Now()-startTime > maxLatency {
			lateCount++
		}
		writeCount++
	}
	if lateCount > 0 {
		return fmt.Sprintf("%d of %d writes to the tile of b failed or took over %v", lateCount, writeCount, maxLatency)
	}
	return ""
}

// simulateSaturatedSuccessor expects node b, which lags, to hand a tile to the idle c. The trigger is that the third site is down.
func simulateSaturatedSuccessor(t *testing.T, hasTrigger bool) string {
	const lag, step, maxDuration = 300 * time.Millisecond, 20 * time.Millisecond, 20 * time.Second
	tiles := []string{"t0", "t1", "t2", "t3"}
	c := startSites(t, 1, "abc def", "t0@b", "t1@b", "t2@b", "t3@b")
	if hasTrigger {
		c.crashNodes("ad")
	}
	c.RunFor(settleTime)
	owner := c.GetNode("b")
	owner.InputLag = lag
	for endTime := c.Now() + maxDuration; c.Now() < endTime; c.RunFor(step) {
		owner.Submit(func(machine *node.Node) { machine.ReportLag(lag) })
		if slices.ContainsFunc(tiles, func(tile string) bool { return owner.GetOwnerEpoch(tile) == 0 }) {
			return ""
		}
	}
	return fmt.Sprintf("b has kept all tiles for %v with a lag of %v", maxDuration, lag)
}

// simulateSlowOwnerAtVersion6 has the trigger that the cluster is at version 6.
func simulateSlowOwnerAtVersion6(t *testing.T, hasTrigger bool) string {
	return runOwnerWithDelayedRequests(t, makeVersionOptions(hasTrigger), 40)
}

// simulateOwnerWithWholeCore has the trigger that the owner is saturated with a whole core, instead of with 0.4.
func simulateOwnerWithWholeCore(t *testing.T, hasTrigger bool) string {
	if !hasTrigger {
		return runOwnerWithDelayedRequests(t, sim.NewOptions(1), 40)
	}
	return runOwnerWithDelayedRequests(t, sim.NewOptions(1), 100)
}

// runOwnerWithDelayedRequests expects an owner whose requests wait, and which uses cpuPercent of a core, to hand a tile to its idle backups.
func runOwnerWithDelayedRequests(t *testing.T, options sim.Options, cpuPercent time.Duration) string {
	const requestDelay, step, maxDuration, idlePercent = 500 * time.Millisecond, 50 * time.Millisecond, 10 * time.Second, 5
	tiles := []string{"t0", "t1", "t2", "t3"}
	c := startClusterWith(t, options, "abc", "t0@a", "t1@a", "t2@a", "t3@a")
	owner := c.GetNode("a")
	for elapsed := step; elapsed <= maxDuration; elapsed += step {
		if elapsed%time.Second == 0 {
			for index, percent := range []time.Duration{cpuPercent, idlePercent, idlePercent} {
				usage := controller.Usage{CoreCount: 1, CPUTime: elapsed * percent / 100}
				c.Nodes[index].Submit(func(machine *node.Node) { machine.SetUsage(usage) })
			}
		}
		owner.Submit(func(machine *node.Node) { machine.ReportRequestDelay(requestDelay) })
		c.RunFor(step)
		if slices.ContainsFunc(tiles, func(tile string) bool { return owner.GetOwnerEpoch(tile) == 0 }) {
			return ""
		}
	}
	return fmt.Sprintf("the owner has kept all tiles for %v, while its requests have waited %v each", maxDuration, requestDelay)
}

// simulateReturnOfSlowSite has the trigger that each node has the CPU time for only 100 datagrams a second, which
// suffices while all sites run.
func simulateReturnOfSlowSite(t *testing.T, hasTrigger bool) string {
	if !hasTrigger {
		return runReturnOfSite(t, 0)
	}
	return runReturnOfSite(t, 10*time.Millisecond)
}

// K460. Each node has the CPU time for 125 datagrams a second, which the failover exceeds for a while.
func TestOverloadByAFailoverEnds(t *testing.T) {
	t.Parallel()
	if failure := runReturnOfSite(t, 8*time.Millisecond); failure != "" {
		t.Error(failure)
	}
}

// runReturnOfSite expects redundancy within a minute of the return of a site with empty disks. packetCost must suffice while all sites run.
func runReturnOfSite(t *testing.T, packetCost time.Duration) string {
	const tileCount, maxDuration = 600, time.Minute
	var entries []string
	for index := range tileCount {
		entries = append(entries, fmt.Sprintf("t%d@%c", index, 'a'+index%6))
	}
	c := startSites(t, 1, "abc def", entries...)
	for index := range tileCount {
		tile := fmt.Sprint("t", index)
		c.commitWrite(textWrite{tile: tile, strip: tile, key: "train"})
	}
	c.RunFor(settleTime)
	for _, n := range c.Nodes {
		n.PacketCost = packetCost
	}
	c.RunFor(20 * time.Second)
	if !c.isRedundant("a") {
		t.Fatalf("with a PacketCost of %v the cluster is not redundant before the outage", packetCost)
	}
	c.commitWrite(textWrite{tile: "t0", strip: "t0", key: "train"})

	c.crashNodes("cf")
	c.RunFor(5 * time.Second)
	for _, n := range c.listNodes("cf") {
		n.Machine.Wipe()
		n.Start()
	}
	for endTime := c.Now() + maxDuration; c.Now() < endTime; c.RunFor(time.Second) {
		if c.isRedundant("a") && c.isRedundant("d") {
			return ""
		}
	}
	return fmt.Sprintf("redundancy is not restored %v after the return of the site", maxDuration)
}
