package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const (
	// fillTiles gives each tile filledKeyCount keys of filledTextBytes.
	filledKeyCount, filledTextBytes = 100, 4000
	filledTileBytes                 = filledKeyCount * filledTextBytes
	ampleBytes                      = 1 << 30
)

// fillTiles writes or overwrites the keys of every tile, and requires each acknowledgement.
func (r *ring) fillTiles() {
	r.t.Helper()
	for index := range filledKeyCount {
		for _, route := range r.Topology.Routes {
			write := &promise.Write{Key: promise.Key{Strip: route.Tile, Field: "note", Name: fmt.Sprint("filled", index)}, TextSize: filledTextBytes}
			attempt := r.checker.SubmitWrite(&promise.Request{Tile: route.Tile, Writes: []*promise.Write{write}}, nil)
			r.waitUntil("the write to end", func() bool { return attempt.Outcome != promise.OutcomePending })
			r.require(attempt.Outcome == promise.OutcomeAcknowledged, "write %d of %s to be acknowledged, but it is %v", index, route.Tile, attempt.Outcome)
		}
	}
}

// startFilledRing returns a ring without clients or balancing, whose nodes count their memory.
func startFilledRing(t *testing.T, nodeCount, siteCount int) *ring {
	file := makeRingFile(1, nodeCount, 2*nodeCount)
	if siteCount > 0 {
		addSites(file, siteCount)
	}
	r := startRingWithoutBalancing(t, file)
	r.isStopping = true
	for _, n := range r.Nodes {
		n.SetMemoryLimit(ampleBytes)
	}
	r.fillTiles()
	r.RunFor(12 * time.Second)
	return r
}

func (r *ring) setFreeMemory(freeBytes int64) {
	for _, n := range r.Nodes {
		if n.IsRunning() {
			n.SetFreeMemory(freeBytes)
		}
	}
	r.RunFor(3 * time.Second)
}

// setDiskSize gives the nodes a measurement with sizeBytes for their directories.
func (r *ring) setDiskSize(sizeBytes uint64, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Submit(func(machine *node.Node) { machine.SetDiskSpace(node.DiskSpace{DeviceID: 1, FreeBytes: sizeBytes}) })
	}
	r.RunFor(3 * time.Second)
}

func (r *ring) countTemporaryReplicas() (count int) {
	for _, route := range r.Topology.Routes {
		count += len(r.State.Find(route.ID).TemporaryReplicas)
	}
	return count
}

func TestMachineWhoseTilesFitNowhereIsRequired(t *testing.T) {
	r := startFilledRing(t, 3, 0)
	r.requireStopAdvice(true)
	r.setFreeMemory(filledTileBytes)
	r.requireStopAdvice(true, "m0", "m1", "m2")
	r.setFreeMemory(20 * filledTileBytes)
	r.requireStopAdvice(true)
}

func TestRepairLeavesTheMemoryForOverwrites(t *testing.T) {
	for name, layout := range map[string]struct{ nodeCount, siteCount, failedCount, freeTileCount int }{"machine": {4, 0, 1, 9}, "site": {6, 3, 2, 11}} {
		t.Run(name, func(t *testing.T) {
			r := startFilledRing(t, layout.nodeCount, layout.siteCount)
			r.setFreeMemory(int64(layout.freeTileCount) * filledTileBytes)
			for _, n := range r.Nodes[layout.nodeCount-layout.failedCount:] {
				n.Machine.LosePower()
			}
			r.RunFor(repairDelay + 15*time.Second)
			for range 3 {
				r.fillTiles()
				// The replaced cells leave the history.
				r.RunFor(6 * time.Second)
			}
		})
	}
}

func TestTemporaryReplicasYield(t *testing.T) {
	for name, limitCapacity := range map[string]func(*ring){
		"memory": func(r *ring) { r.setFreeMemory(filledTileBytes) },
		"disk":   func(r *ring) { r.setDiskSize(filledTileBytes, r.Nodes[:4]...) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startFilledRing(t, 6, 3)
			r.stopSite("s2")
			r.awaitVoterCount(4)
			count, countedBytes := r.countTemporaryReplicas(), r.Nodes[0].StateMachine().CountMemory()
			limitCapacity(r)
			r.RunFor(10 * time.Second)
			r.require(r.countTemporaryReplicas() < count, "fewer than %d temporary replicas", count)
			r.require(r.Nodes[0].StateMachine().CountMemory() < countedBytes-filledTileBytes, "n0 to have dropped some")
			r.fillTiles()
			r.StartAll()
			r.require(r.PollUntil(70*time.Second, time.Second, func() bool { return r.countTemporaryReplicas() == 0 }), "no temporary replicas")
			r.awaitVoterCount(3)
			r.requireConvergence()
		})
	}
}

func TestRepairWaitsForDiskSpace(t *testing.T) {
	for name, layout := range map[string]struct{ nodeCount, siteCount, failedCount int }{"machine": {4, 0, 1}, "site": {6, 3, 2}} {
		t.Run(name, func(t *testing.T) {
			r := startFilledRing(t, layout.nodeCount, layout.siteCount)
			survivors, before := r.Nodes[:layout.nodeCount-layout.failedCount], r.State
			// Each has six logs, which fit twice.
			r.setDiskSize(12*filledTileBytes, r.Nodes...)
			for _, n := range r.Nodes[len(survivors):] {
				n.Machine.LosePower()
			}
			r.RunFor(repairDelay + 10*time.Second)
			isUnchanged := func() bool {
				for _, route := range r.Topology.Routes {
					if !slices.Equal(r.State.Find(route.ID).ListAllReplicas(), before.Find(route.ID).Replicas) {
						return false
					}
				}
				return true
			}
			r.require(isUnchanged(), "no new replica of a tile")
			r.setDiskSize(ampleBytes, survivors...)
			r.waitUntil("new replicas", func() bool { return !isUnchanged() })
		})
	}
}

// The survivors lack the reserve too, so a repair onto an equal, empty machine puts no tile at a further risk.
func TestRepairUsesAnEqualSpareWithoutTheReserve(t *testing.T) {
	for name, limitCapacity := range map[string]func(*ring){
		"disk": func(r *ring) { r.setDiskSize(12*filledTileBytes, r.Nodes...) },
		"memory": func(r *ring) {
			r.Nodes[0].SetFreeMemory(filledTileBytes)
			for _, n := range r.Nodes {
				n.SetMemoryLimit(r.Nodes[0].MemoryLimitBytes)
			}
			r.RunFor(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startFilledRing(t, 3, 0)
			file := makeRingFile(2, 3, 6)
			addNode(file, 3)
			r.apply(file, false)
			spare := r.Nodes[3]
			r.waitUntil("the spare to run", spare.IsRunning)
			limitCapacity(r)
			r.Nodes[2].Machine.LosePower()
			isRepaired := func() bool {
				return !slices.ContainsFunc(r.Topology.Routes, func(route topology.Route) bool {
					return !slices.Contains(r.State.Find(route.ID).Replicas, spare.ID)
				})
			}
			r.require(r.PollUntil(repairDelay+30*time.Second, time.Second, isRepaired), "a replica of every tile on the spare")
		})
	}
}

func TestBalancerSkipsASmallDisk(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 12), nil)
	r.fillTiles()
	r.isStopping = true
	file := makeRingFile(2, 3, 12)
	addNode(file, 3)
	r.apply(file, false)
	added := r.Nodes[3]
	r.waitUntil("the added node to run", added.IsRunning)
	r.setDiskSize(filledTileBytes, added)
	r.require(!r.PollUntil(90*time.Second, 100*time.Millisecond, func() bool { return r.countReplicas(added) > 0 }), "no replica on the small disk")
	r.setDiskSize(ampleBytes, added)
	r.require(r.PollUntil(90*time.Second, 100*time.Millisecond, func() bool { return r.countOwned(added) > 0 }), "a tile on the enlarged disk")
}

func (r *ring) countStoredBytes(n *sim.Node) (byteCount int) {
	r.t.Helper()
	names, err := n.Disk.List()
	r.require(err == nil, "the files of %s, but got %v", n, err)
	for _, name := range names {
		data, err := n.Disk.ReadFile(name)
		r.require(err == nil, "the file %s, but got %v", name, err)
		byteCount += len(data)
	}
	return byteCount
}

// The next ordinary checkpoint is due only after twice the last one has been written, which these disks do not hold.
func TestYieldedReplicasLeaveALowDisk(t *testing.T) {
	r := startFilledRing(t, 6, 3)
	r.stopSite("s2")
	r.awaitVoterCount(4)
	n := r.Nodes[0]
	n.Submit((*node.Node).RequestCheckpoint)
	r.RunFor(5 * time.Second)
	storedBytes := r.countStoredBytes(n)
	r.setDiskSize(12*filledTileBytes, r.Nodes[:4]...)
	r.RunFor(15 * time.Second)
	actual := r.countStoredBytes(n)
	r.require(actual < storedBytes-4*filledTileBytes, "n0 to free its six temporary replicas, but it went from %d to %d bytes", storedBytes, actual)
}

func TestMoveWaitsForDiskSpace(t *testing.T) {
	r := startFilledRing(t, 4, 0)
	target := r.Nodes[slices.IndexFunc(r.Nodes, func(n *sim.Node) bool { return !slices.Contains(r.ListReplicas("t0"), n) })]
	r.setDiskSize(filledTileBytes, target)
	move := r.Control(controller.Command{MoveTile: r.GetTileID("t0"), ToNode: target.ID})
	r.RunFor(5 * time.Second)
	r.require(!move.IsDone && strings.Contains(move.Progress.Detail, "disk"), "the move to wait for disk space, but its progress is %+v", move.Progress)
	r.setDiskSize(ampleBytes, target)
	r.require(r.await(move) == nil, "the move to complete")
}
