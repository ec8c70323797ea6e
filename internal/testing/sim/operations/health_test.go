package operations

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// suspicionInterval is how long a forwarding node waits for an owner before each suspicion.
const suspicionInterval = 25 * time.Millisecond

func makeSlowDisk(minMilliseconds, maxMilliseconds int) sim.Degradation {
	return sim.Degradation{ExtraDiskLatency: sim.Latency{Min: time.Duration(minMilliseconds) * time.Millisecond, Max: time.Duration(maxMilliseconds) * time.Millisecond}}
}

// startSuspecting makes n suspect the owner of tile, as a forwarding node does, whenever isWaiting.
func (r *ring) startSuspecting(n *sim.Node, tile string, isWaiting func() bool) {
	if isWaiting() {
		n.Submit(func(machine *node.Node) { machine.SuspectOwner(n.Local.GetRouteByName(tile)) })
	}
	r.Schedule(suspicionInterval, func() { r.startSuspecting(n, tile, isWaiting) })
}

// requireNoVerdict exempts degraded, which may be nil.
func (r *ring) requireNoVerdict(degraded *sim.Node) {
	r.t.Helper()
	for _, n := range r.Nodes {
		health := n.StateMachine().Health()
		r.require(n == degraded || health.VerdictCount == 0, "%s to have stayed healthy, but it has %+v", n, health)
	}
}

func (r *ring) countOwnerChanges() (count uint64) {
	for _, n := range r.Nodes {
		summary := n.StateMachine().Summarize()
		count += summary.FailoverCount + summary.HandoverCount
	}
	return count
}

func TestUnhealthyNodeLosesItsTilesAndThenItsReplicasUntilItRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		sim.Degradation
		expected wire.Health
		timeout  time.Duration
	}{
		"fsync of 200 ms":     {makeSlowDisk(200, 200), wire.HealthSlowDisk, time.Second},
		"fsync of 800 ms":     {makeSlowDisk(800, 800), wire.HealthSlowDisk, time.Second},
		"full disk":           {sim.Degradation{}, wire.HealthFullDisk, time.Second},
		"30% loss":            {sim.Degradation{LossProbability: 0.3}, wire.HealthPacketLoss, 3 * time.Second},
		"blocked client port": {sim.Degradation{IsClientPortBlocked: true}, wire.HealthUnreachableClientPort, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 5, 10), nil)
			degraded := r.Nodes[1]
			degraded.Degradation = test.Degradation
			degraded.Disk.SetFull(test.expected == wire.HealthFullDisk)
			r.startSuspecting(r.Nodes[0], "t1", func() bool { return r.GetOwner("t1").IsClientPortBlocked })
			startedAt := r.Now()
			r.waitUntil("the tiles to have other owners", func() bool { return r.GetOwner("t1") != degraded && r.GetOwner("t6") != degraded })
			t.Logf("the tiles left after %v", r.Now()-startedAt)
			r.require(r.Now()-startedAt <= test.timeout, "the tiles to leave within %v, but they took %v", test.timeout, r.Now()-startedAt)
			r.RunFor(repairDelay / 2)
			r.require(r.countReplicas(degraded) >= 6, "the replicas to stay for the repair delay")
			clear(r.longestGap)

			r.waitUntil("the replicas to be replaced", func() bool { return r.countReplicas(degraded) == 0 })
			r.require(!r.PollUntil(30*time.Second, 50*time.Millisecond, func() bool { return r.countReplicas(degraded) > 0 }), "no replica to return")
			r.requireAvailable(test.timeout / 4)
			status := r.Control(controller.Command{})
			r.require(r.await(status) == nil && status.Progress.UnhealthyNodes[degraded.Name] == test.expected.String(), "the verdict %v, but got %+v", test.expected, status.Progress)
			r.requireNoVerdict(degraded)

			degraded.Degradation = sim.Degradation{}
			degraded.Disk.SetFull(false)
			r.waitUntil("the node to get a tile again", func() bool { return r.countOwned(degraded) > 0 })
			r.requireConvergence()
		})
	}
}

func TestClientPortThatFailsJustAfterACheckIsFoundInTime(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 5, 10), nil)
	degraded := r.Nodes[1]
	// These suspicions cause a check, which finds the port reachable.
	r.startSuspecting(r.Nodes[0], "t1", func() bool { return r.GetOwner("t1") == degraded })
	r.RunFor(300 * time.Millisecond)
	r.requireNoVerdict(nil)
	degraded.IsClientPortBlocked = true
	startedAt := r.Now()
	r.waitUntil("the tile to have another owner", func() bool { return r.GetOwner("t1") != degraded })
	r.require(r.Now()-startedAt <= time.Second, "the tile to leave within 1s, but it took %v", r.Now()-startedAt)
}

func TestBlockedClientPortIsFoundInTimeAfterAnotherFault(t *testing.T) {
	for name, injectFault := range map[string]func(r *ring){
		"a disk stall causes a long check": func(r *ring) {
			r.Nodes[1].StallDisk(300 * time.Millisecond)
			r.RunFor(350 * time.Millisecond)
		},
		"the third machine is down": func(r *ring) {
			r.Nodes[2].Crash()
			r.RunFor(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 3, 6), nil)
			degraded := r.Nodes[1]
			injectFault(r)
			r.require(r.GetOwner("t1") == degraded && degraded.StateMachine().Health().VerdictCount == 0, "%s to be the healthy owner", degraded)
			degraded.IsClientPortBlocked = true
			r.startSuspecting(r.Nodes[0], "t1", func() bool { return r.GetOwner("t1") == degraded })
			startedAt := r.Now()
			r.waitUntil("the tile to have another owner", func() bool { return r.GetOwner("t1") != degraded })
			r.require(r.Now()-startedAt <= time.Second, "the tile to leave within 1s, but it took %v", r.Now()-startedAt)
		})
	}
}

func TestHandoverFromALossyOwnerStopsNoTileForASecond(t *testing.T) {
	for _, offset := range []uint64{2, 7, 20} {
		t.Run(strconv.FormatUint(offset, 10), func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 4, 60), func(options *sim.Options) {
				options.Seed, options.Network.Latency = options.Seed+offset, sim.Latency{Min: 2 * time.Millisecond, Max: 8 * time.Millisecond}
			})
			r.Nodes[1].LossProbability = 0.3
			r.RunFor(3 * time.Second)
			r.require(r.countOwned(r.Nodes[1]) == 0, "the tiles to have left")
			r.requireAvailable(time.Second)
		})
	}
}

// The fault begins at each of several offsets from the start of a change of voters.
func TestChangeOfVotersDoesNotDelayTheHandoverOfAnUnhealthyOwner(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		sim.Degradation
		timeout time.Duration
	}{
		"slow disk": {makeSlowDisk(200, 800), time.Second},
		"loss":      {sim.Degradation{LossProbability: 0.3}, 3 * time.Second},
	} {
		for cause, scheduleEpoch := range map[string]func(r *ring, backup *sim.Node) (delay time.Duration){
			"repair": func(r *ring, backup *sim.Node) time.Duration {
				backup.Disk.SetFull(true)
				r.waitUntil("a verdict", func() bool { return backup.StateMachine().Health().VerdictCount > 0 })
				// The backup works again, and only holds its verdict.
				r.Schedule(repairDelay-900*ms, func() { backup.Disk.SetFull(false) })
				return repairDelay + 200*ms
			},
			"move": func(r *ring, _ *sim.Node) time.Duration {
				index := slices.IndexFunc(r.Nodes, func(n *sim.Node) bool { return !slices.Contains(r.ListReplicas("t1"), n) })
				r.Schedule(time.Second, func() { r.Control(controller.Command{MoveTile: r.GetTileID("t1"), ToNode: r.Nodes[index].ID}) })
				return time.Second
			},
		} {
			for offset := -400 * ms; offset <= 200*ms; offset += 50 * ms {
				t.Run(fmt.Sprint(name, "/", cause, "/", offset), func(t *testing.T) {
					t.Parallel()
					r := startRing(t, makeRingFile(1, 5, 5), func(options *sim.Options) { options.Network.Latency = sim.Latency{Min: 2 * ms, Max: 8 * ms} })
					owner := r.GetOwner("t1")
					r.RunFor(scheduleEpoch(r, r.ListReplicas("t1")[1]) + offset)
					owner.Degradation = test.Degradation
					startedAt := r.Now()
					r.waitUntil("another owner", func() bool { return r.GetOwner("t1") != owner })
					r.require(r.Now()-startedAt <= test.timeout, "the tile to leave within %v, but it took %v", test.timeout, r.Now()-startedAt)
				})
			}
		}
	}
}

func TestSuccessorWhoseDiskBecomesSlowWithdraws(t *testing.T) {
	for offset := time.Duration(0); offset <= 15*time.Millisecond; offset += time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 5, 5), nil)
			successor := r.ListReplicas("t1")[1]
			r.Control(controller.Command{MoveTile: r.GetTileID("t1"), ToNode: successor.ID})
			r.require(r.RunUntil(stepTimeout, func() bool { return r.countOwned(r.Nodes[1]) == 0 }), "the owner to resign")
			r.RunFor(offset)
			successor.Degradation = makeSlowDisk(200, 800)
			r.RunFor(time.Second)
			r.require(r.GetOwner("t1") != successor && r.Now()-r.lastAckAt["t1"] <= handoverGap, "another node to serve the tile after 1 s")
		})
	}
}

func TestLossIsFoundInAClusterThatIsSlowEverywhere(t *testing.T) {
	const ms = time.Millisecond
	for name, slowDown := range map[string]func(r *ring){
		"slow disks": func(r *ring) {
			for _, n := range r.Nodes {
				n.Degradation = makeSlowDisk(100, 400)
			}
		},
		"erratic disks": func(r *ring) {
			for _, n := range r.Nodes {
				n.Degradation = makeSlowDisk(0, 160)
			}
		},
		"slow network": func(r *ring) {
			for latency := 10 * ms; latency <= 150*ms; latency += 10 * ms {
				r.Network.Latency = sim.Latency{Min: latency, Max: latency + 5*ms}
				r.RunFor(time.Second)
			}
		},
	} {
		for offset := range uint64(32) {
			t.Run(fmt.Sprint(name, "/", offset), func(t *testing.T) {
				t.Parallel()
				r := startRing(t, makeRingFile(1, 4, 5), func(options *sim.Options) { options.Seed += offset })
				slowDown(r)
				r.RunFor(5 * time.Second)
				lossy, startedAt := r.Nodes[0], r.Now()
				lossy.LossProbability = 0.3
				r.waitUntil("a verdict", func() bool { return lossy.StateMachine().Health().Verdict == wire.HealthPacketLoss })
				r.require(r.Now()-startedAt <= 5*time.Second, "a verdict within 5 s, but it took %v", r.Now()-startedAt)
			})
		}
	}
}

func TestRepairAvoidsAFullDisk(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 5, 10), nil)
	full, dead := r.Nodes[1], r.Nodes[2]
	full.Disk.SetFull(true)
	r.waitUntil("the replicas on the full disk to be replaced", func() bool { return r.countReplicas(full) == 0 })
	r.RunFor(2 * time.Second)
	dead.Crash()
	r.waitUntil("the replicas of the dead machine to be replaced", func() bool {
		r.require(r.countReplicas(full) == 0, "no replica on the full disk")
		return r.countReplicas(dead) == 0
	})
}

func TestBackupWithASlowDiskIsReplaced(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 5, 3), nil)
	backup := r.Nodes[3]
	r.require(r.countOwned(backup) == 0 && r.countReplicas(backup) > 0, "%s to hold only backups", backup)
	backup.Degradation = makeSlowDisk(200, 400)
	r.waitUntil("the replicas to be replaced", func() bool { return r.countReplicas(backup) == 0 })
	r.RunFor(2 * time.Second)
	r.requireAvailable(handoverGap)
}

func TestDiskThatStallsRepeatedlyCostsUnderThreeSecondsInAll(t *testing.T) {
	const ms = time.Millisecond
	for period, stall := range map[time.Duration]time.Duration{5 * time.Second: 1500 * ms, 15 * time.Second: 1500 * ms, 500 * ms: 300 * ms, 2 * time.Second: 400 * ms} {
		t.Run(period.String(), func(t *testing.T) {
			t.Parallel()
			// Three machines leave the controller no way to replace the disk.
			r := startRing(t, makeRingFile(1, 3, 3), nil)
			var outage time.Duration
			for range 150 * time.Second / period {
				r.Nodes[1].StallDisk(stall)
				if r.RunFor(period); r.longestGap["t1"] > handoverGap {
					outage += r.longestGap["t1"]
				}
				clear(r.longestGap)
			}
			t.Logf("%v of outage and %d changes of owner", outage, r.countOwnerChanges())
			r.require(outage < 3*time.Second, "an outage under 3 s, but it was %v", outage)
		})
	}
}

// Both backups still hold a verdict when the owner's disk becomes slow.
func TestTilesLeaveForANodeThatHasRecovered(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	for range 12 {
		owner := r.GetOwner("t1")
		owner.Degradation = makeSlowDisk(200, 800)
		r.RunFor(time.Second)
		r.require(r.GetOwner("t1") != owner, "the tile to have left %s within 1 s", owner)
		r.RunFor(time.Second)
		owner.Degradation = sim.Degradation{}
		r.RunFor(3 * time.Second)
	}
}

func TestIntermittentSlownessOfAllDisksMovesNothing(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 5, 10), nil)
	revision, changeCount := r.State.Revision, r.countOwnerChanges()
	for index := range 40 {
		for _, n := range r.Nodes {
			n.Degradation = makeSlowDisk(200*(1-index%2), 800*(1-index%2))
		}
		r.RunFor(repairDelay + 2*time.Second)
	}
	for index := range 100 {
		r.Nodes[index%len(r.Nodes)].StallDisk(300 * time.Millisecond)
		r.RunFor(400 * time.Millisecond)
	}
	r.require(r.State.Revision == revision && r.countOwnerChanges() == changeCount,
		"nothing to move, but there were %d revisions and %d changes of owner", r.State.Revision-revision, r.countOwnerChanges()-changeCount)
}

func TestEquallyDegradedMachinesKeepTheirTiles(t *testing.T) {
	for name, degradation := range map[string]sim.Degradation{
		"fsync of 20 to 120 ms": makeSlowDisk(20, 120), "fsync of 200 to 400 ms": makeSlowDisk(200, 400), "fsync of 200 to 800 ms": makeSlowDisk(200, 800),
		"fsync of 200 to 1200 ms": makeSlowDisk(200, 1200),
		"2% loss":                 {LossProbability: 0.01}, "10% loss": {LossProbability: 0.05}, "blocked client ports": {IsClientPortBlocked: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 5, 10), nil)
			revision, changeCount := r.State.Revision, r.countOwnerChanges()
			for _, n := range r.Nodes {
				n.Degradation = degradation
			}
			r.startSuspecting(r.Nodes[0], "t1", func() bool { return true })
			r.RunFor(time.Minute)
			r.requireNoVerdict(nil)
			r.require(r.State.Revision == revision && r.countOwnerChanges() == changeCount,
				"nothing to move, but there were %d revisions and %d changes of owner", r.State.Revision-revision, r.countOwnerChanges()-changeCount)
		})
	}
}

func TestNoiseInEqualLossCausesNoVerdict(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 5, 10), func(options *sim.Options) { options.Seed += 63 })
	for _, n := range r.Nodes {
		n.LossProbability = 0.05
	}
	r.RunFor(time.Minute)
	r.requireNoVerdict(nil)
}

func TestMildLossOfOneMachineIsFound(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 5, 10), nil)
	r.Nodes[1].LossProbability = 0.12
	r.waitUntil("the tiles to leave", func() bool { return r.countOwned(r.Nodes[1]) == 0 })
	r.requireNoVerdict(r.Nodes[1])
}

func TestTileLeavesAHungDiskAlthoughAllDisksAreSlow(t *testing.T) {
	for offset := range uint64(12) {
		t.Run(strconv.FormatUint(offset, 10), func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 5, 5), func(options *sim.Options) { options.Seed += offset })
			for _, n := range r.Nodes {
				n.Degradation = makeSlowDisk(200, 200)
			}
			r.RunFor(2 * time.Second)
			r.Nodes[1].StallDisk(time.Minute)
			r.RunFor(7 * time.Second)
			r.require(r.GetOwner("t1") != r.Nodes[1], "the tile to have left")
		})
	}
}

func TestPausesAndSlightLossCauseNoVerdict(t *testing.T) {
	t.Parallel()
	r := startRing(t, makeRingFile(1, 5, 10), nil)
	r.Network.LossProbability = 0.02
	for range 100 {
		n := r.Nodes[r.Random.IntN(2)]
		n.Pause()
		r.RunFor(sim.Latency{Min: 50 * time.Millisecond, Max: 700 * time.Millisecond}.Draw(r.Random))
		n.Resume()
		r.RunFor(sim.Latency{Min: 5 * time.Millisecond, Max: 500 * time.Millisecond}.Draw(r.Random))
	}
	r.requireNoVerdict(nil)
}
