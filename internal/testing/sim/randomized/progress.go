package randomized

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	// progressTimeout is what each step of the recovery may take. It covers several probe intervals.
	progressTimeout = 60 * time.Second
	pollInterval    = 50 * time.Millisecond
)

// waitUntilNone fails the run unless findWaitReason returns "" within progressTimeout.
func (r *run) waitUntilNone(expectation string, findWaitReason func() string) {
	r.waitFor(progressTimeout, expectation, findWaitReason)
}

func (r *run) waitFor(timeout time.Duration, expectation string, findWaitReason func() string) {
	var waitReason string
	if !r.cluster.PollUntil(timeout, pollInterval, func() bool {
		r.correctMistakes()
		waitReason = findWaitReason()
		return waitReason == ""
	}) {
		r.cluster.Failf("%s within %v, but %s", expectation, timeout, waitReason)
	}
}

// checkProgress ends the faults and requires a full recovery. Half of the runs then wipe one more
// machine, which tests the redundancy that the cluster has just reported.
func (r *run) checkProgress() {
	if r.isRedundant && r.hasThreeReplicas() && r.random.IntN(4) == 0 {
		r.checkLossOfMachine()
	}
	r.repairAll()
	r.endOperations()
	r.checkRecovery()
	r.checkLastSave()
	if r.random.IntN(2) == 0 && r.cluster.Err() == nil {
		if machine := r.pickMachine(); r.siteProtection == sitesProtected {
			r.replaceDisks(r.listSiteMachines(machine))
		} else {
			machine.Wipe()
		}
		r.DiskLossCount++
		r.startMembers()
		r.awaitRedundancy()
		r.checkRecovery()
	}
	r.checkClaimsAreGranted()
	r.checkPairs()
	r.checkExpiry()
	// A short delay makes the tiles ask often for a watermark that a wrong clock has put out of reach.
	if r.random.IntN(8) == 0 && (!r.hasFutureClock || r.purgeDelay > time.Second) {
		r.checkPurge()
		r.checkQuiescence()
	}
}

// checkPurge sets the clocks right, and requires that every deleted key then leaves the cluster.
func (r *run) checkPurge() {
	for _, machine := range r.cluster.Machines {
		machine.SetWallClock(0, false)
	}
	if r.hasFutureClock || r.cluster.Err() != nil {
		return
	}
	r.PurgeCheckCount++
	timeout := progressTimeout
	if r.hasColdBackups {
		// A learned purge then enters the log only when its strip is sealed.
		timeout *= 2
	}
	r.waitFor(timeout, "P11: expected every deleted key to be purged", r.checker.FindUnpurged)
	r.waitUntilNone("P2: expected convergence after the purge", r.checker.FindDivergence)
	r.checker.CheckConvergedState()
}

// checkQuiescence requires that an idle cluster sends little more than heartbeats and probes, which
// exposes an exchange that never ends although the cells are equal. A cluster in which a backup is still
// catching up is not idle. It is measured once more, after that has ended and after new writes. Nor is one
// that the controller still balances.
func (r *run) checkQuiescence() {
	const maxIdlePacketsPerSecond = 60
	r.stopOtherNodes()
	limit := uint64(maxIdlePacketsPerSecond * len(r.listMembers()))
	var count uint64
	var isCatchingUp bool
	for start := r.cluster.Now(); r.cluster.Err() == nil; r.checkPlacement() {
		state := r.cluster.State
		if count, isCatchingUp = r.measureIdleSecond(); state == r.cluster.State {
			break
		}
		if r.cluster.Now()-start > placementTimeout {
			r.cluster.Failf("cluster state: the controller still moves the tiles of an idle cluster after %v", placementTimeout)
		}
	}
	if count > limit && isCatchingUp {
		r.awaitRedundancy()
		r.checkRecovery()
		count, _ = r.measureIdleSecond()
	}
	if count > limit {
		r.cluster.Failf("P6: the idle cluster sent %d packets in a second, expected at most %d", count, limit)
	}
}

// measureIdleSecond counts the packets of the fourth second from now. It reports whether a backup
// acknowledged a growing log more than once in it, which a lazy backup's one batch a second does not.
func (r *run) measureIdleSecond() (packetCount uint64, isCatchingUp bool) {
	r.cluster.RunFor(3 * time.Second)
	type replicaID struct {
		holder *sim.Node
		tile   cell.TileID
	}
	type progress struct{ next, stepCount uint64 }
	before, onSend, backups := r.countPackets(), r.cluster.OnSend, map[replicaID]progress{}
	r.cluster.OnSend = func(from *sim.Node, datagram wire.Datagram) {
		onSend(from, datagram)
		for _, packet := range (&sim.Packet{Payload: datagram.Payload}).Split() {
			if ack, isAck := packet.DecodeMessage().(*wire.AppendAck); isAck {
				key := replicaID{from, ack.Tile}
				if last, exists := backups[key]; !exists {
					backups[key] = progress{next: ack.Next}
				} else if ack.Next > last.next {
					backups[key], isCatchingUp = progress{ack.Next, last.stepCount + 1}, isCatchingUp || last.stepCount > 0
				}
			}
		}
	}
	r.cluster.RunFor(time.Second)
	r.cluster.OnSend = onSend
	return r.countPackets() - before, isCatchingUp
}

func (r *run) repairAll() {
	r.repairSiteLinks()
	r.cluster.Tracef("operator", "FAULTS END")
	r.cluster.Network.Heal()
	r.cluster.Network.Conditions = r.cluster.Options.Network
	for _, machine := range r.cluster.Machines {
		machine.SetClockRate(1)
	}
	for _, n := range r.cluster.Nodes {
		n.Disk.CancelFaults()
		n.StallDisk(0)
		n.Degradation = sim.Degradation{}
		n.SetMemoryLimit(ampleMemoryBytes)
		n.Resume()
		n.AfterLeave(n.Start)
	}
	for _, watch := range r.watches {
		watch.Stop()
	}
}

func (r *run) checkRecovery() {
	r.isQuiet = true
	r.waitUntilNone("progress: expected every node to be ready", r.findUnreadyNode)
	r.waitUntilNone("progress: expected every request to end", func() string {
		if r.retryingCount > 0 {
			return fmt.Sprint(r.retryingCount, " writes are still being retried")
		}
		return strings.Join(r.checker.ListOpenCalls(), ", ")
	})
	r.waitUntilNone("P2: expected convergence", r.checker.FindDivergence)
	if r.cluster.Err() != nil {
		return
	}
	r.checker.CheckConvergedState()
	r.isQuiet = false
	r.checkService(service{timeout: progressTimeout})
	r.requireRedundancy()
	r.checkPlacement()
}

// requireRedundancy allows progressTimeout. The verdict on a recurring fault lasts as long and prevents redundancy, so its end
// gets healthReportTimeout to reach the surveys.
func (r *run) requireRedundancy() {
	const healthReportTimeout = 2 * time.Second
	isUnhealthy := func(n *sim.Node) bool { return n.IsRunning() && n.StateMachine().Health().Verdict != wire.Healthy }
	deadline := r.cluster.Now() + progressTimeout
	r.waitFor(progressTimeout+healthReportTimeout, "progress: expected redundancy", func() string {
		if r.isRedundant {
			return ""
		}
		if slices.ContainsFunc(r.listMembers(), isUnhealthy) {
			deadline = max(deadline, r.cluster.Now()+healthReportTimeout)
		}
		waitReason := fmt.Sprint(r.unconfirmed, " do not report it; ", r.describeNodes())
		if r.cluster.Now() >= deadline {
			r.cluster.Failf("progress: expected redundancy within %v, but %s", progressTimeout, waitReason)
		}
		return waitReason
	})
}

func (r *run) findUnreadyNode() string {
	for _, n := range r.listMembers() {
		if !n.IsRunning() {
			return n.Name + " is not running"
		}
		if !r.hasLatestGeneration(n) {
			return n.Name + " runs on an old generation"
		}
		if state, detail := n.StateMachine().State(); state != node.StateReady {
			return n.Name + " reports: " + detail
		}
	}
	return ""
}
