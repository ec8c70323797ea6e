package randomized

import (
	"fmt"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const (
	// progressTimeout is what each step of the recovery may take. It covers several probe intervals.
	progressTimeout = 60 * time.Second
	pollInterval    = 50 * time.Millisecond
)

// waitUntilNone fails the run unless findObstacle returns "" within progressTimeout.
func (r *run) waitUntilNone(expectation string, findObstacle func() string) {
	var obstacle string
	if !r.cluster.PollUntil(progressTimeout, pollInterval, func() bool {
		obstacle = findObstacle()
		return obstacle == ""
	}) {
		r.cluster.Failf("%s within %v after the faults ended, but %s", expectation, progressTimeout, obstacle)
	}
}

// checkProgress ends the faults and requires a full recovery. Half of the runs then wipe one more
// machine, which tests the redundancy that the cluster has just reported.
func (r *run) checkProgress() {
	r.repairAll()
	r.checkRecovery()
	if r.random.IntN(2) == 0 && r.cluster.Err() == nil {
		r.pickMachine().Wipe()
		r.DiskLossCount++
		r.cluster.StartAll()
		r.awaitRedundancy()
		r.checkRecovery()
	}
	if r.random.IntN(8) == 0 {
		r.checkQuiescence()
	}
}

// checkQuiescence requires that an idle cluster sends little more than heartbeats and probes, which
// exposes an exchange that never ends although the cells are equal. A cluster in which a backup is still
// catching up is not idle. It is measured once more, after that has ended and after new writes.
func (r *run) checkQuiescence() {
	const maxIdlePacketsPerSecond = 60
	limit := uint64(maxIdlePacketsPerSecond * len(r.cluster.Nodes))
	count, isCatchingUp := r.measureIdleSecond()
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
	type progress struct{ next, stepCount uint64 }
	before, onSend, backups := r.countPackets(), r.cluster.OnSend, map[[2]topology.NodeID]progress{}
	r.cluster.OnSend = func(from *sim.Node, datagram wire.Datagram) {
		onSend(from, datagram)
		for _, packet := range (&sim.Packet{Payload: datagram.Payload}).Split() {
			if ack, isAck := packet.DecodeMessage().(*wire.AppendAck); isAck {
				key := [2]topology.NodeID{from.Local.Self.ID, datagram.Peer}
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
	r.cluster.Tracef("operator", "FAULTS END")
	r.cluster.Network.Heal()
	r.cluster.Network.Conditions = r.cluster.Options.Network
	for _, n := range r.cluster.Nodes {
		n.Disk.CancelFaults()
		n.StallDisk(0)
		n.Resume()
		n.Start()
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
	r.checkService()
	r.waitUntilNone("progress: expected redundancy", func() string {
		if r.isRedundant && !r.isRollingOut {
			return ""
		}
		return "a node does not report it"
	})
}

func (r *run) findUnreadyNode() string {
	if r.isRestarting {
		return "the rolling restart has not ended"
	}
	for _, n := range r.cluster.Nodes {
		if !n.IsRunning() {
			return n.Name + " is not running"
		}
		if n.Local.Generation != r.layout.generation {
			return n.Name + " runs on an old generation"
		}
		if state, detail := n.StateMachine().State(); state != node.StateReady {
			return n.Name + " reports: " + detail
		}
	}
	return ""
}

// checkService requires that every tile acknowledges a write, and then agrees each of its overlaps.
func (r *run) checkService() {
	outstanding := make([]string, len(r.layout.tiles))
	for index := range r.layout.tiles {
		r.exerciseTile(&r.layout.tiles[index], &outstanding[index])
	}
	r.waitUntilNone("progress: expected writes and agreed reads", func() string { return strings.Join(outstanding, "") })
}

// exerciseTile retries each step until it succeeds, and describes the current one in outstanding.
func (r *run) exerciseTile(tile *tileLayout, outstanding *string) {
	*outstanding = tile.name + " acknowledges no write; "
	request := &promise.Request{Tile: tile.name, Writes: []*promise.Write{{Key: r.drawKey(tile)}}}
	r.checker.SubmitWrite(request, func(*promise.Attempt) {
		if request.IsAcknowledged() {
			r.agreeOverlaps(tile, tile.overlapIndexes, outstanding)
		} else {
			r.cluster.Schedule(pollInterval, func() { r.exerciseTile(tile, outstanding) })
		}
	})
}

func (r *run) agreeOverlaps(tile *tileLayout, overlapIndexes []int, outstanding *string) {
	if len(overlapIndexes) == 0 {
		*outstanding = ""
		return
	}
	query := promise.OverlapQuery{Tile: tile.name, Overlap: r.layout.overlaps[overlapIndexes[0]].name, Timeout: time.Second}
	*outstanding = query.Tile + " does not agree " + query.Overlap + "; "
	r.checker.ReadOverlap(query, func(read *promise.Read) {
		if read.Status == node.StatusAgreed {
			r.agreeOverlaps(tile, overlapIndexes[1:], outstanding)
		} else {
			r.cluster.Schedule(pollInterval, func() { r.agreeOverlaps(tile, overlapIndexes, outstanding) })
		}
	})
}
