package randomized

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	// maxReturnTime covers the longest backoff before a tile returns to its preferred node. It counts from the latest
	// revision, and placementTimeout bounds a series of revisions.
	maxReturnTime    = 70 * time.Second
	placementTimeout = 150 * time.Second
	// The time limits of runTimedOperations. maxRepairTime counts from the end of the repair delay.
	maxCommandTime = 30 * time.Second
	maxSpreadTime  = 5 * time.Second
	maxRepairTime  = 10 * time.Second
)

// countMoves counts the moves that no command asked for.
func (r *run) countMoves(previous *clusterstate.State) {
	for placement := range r.cluster.State.Placements.Values() {
		old := previous.Find(placement.Tile)
		if old == nil || slices.ContainsFunc(r.operations, func(o *operation) bool { return o.subject == r.cluster.DescribeTile(placement.Tile) }) {
			continue
		}
		if placement.Goal != 0 && old.Goal == 0 {
			r.BalancedCount++
		}
		if slices.ContainsFunc(old.Replicas, func(id topology.NodeID) bool {
			return !slices.Contains(placement.Replicas, id) && !r.cluster.GetNodeByID(id).IsRunning()
		}) {
			r.RepairCount++
		}
	}
}

// hasThreeReplicas reports that every log has a third replica, and that no command is about to remove it.
func (r *run) hasThreeReplicas() bool {
	state := r.cluster.State
	if state == nil {
		return topology.CountMachines(r.cluster.Topology.Nodes) >= 3
	}
	remaining := slices.DeleteFunc(slices.Clone(r.cluster.Topology.Nodes), func(peer *topology.Peer) bool { return slices.Contains(state.Retiring, peer.ID) })
	return topology.CountMachines(remaining) >= 3 && !slices.ContainsFunc(r.operations, func(o *operation) bool { return o.leavesTwoMachines }) &&
		!slices.ContainsFunc(state.Placements.ToSlice(), func(placement *clusterstate.Placement) bool { return len(placement.Replicas) < 3 })
}

// findUnrepairedTile describes a log that still has a replica on lost, although a spare machine runs (P10).
func (r *run) findUnrepairedTile(lost *sim.Machine) string {
	for placement := range r.cluster.State.Placements.Values() {
		var machines []*sim.Machine
		for _, id := range placement.Replicas {
			machines = append(machines, r.cluster.GetNodeByID(id).Machine)
		}
		hasSpare := slices.ContainsFunc(r.listMembers(), func(n *sim.Node) bool {
			sharesDomain := func(other *sim.Machine) bool {
				return other == n.Machine || other != lost && r.getFailureDomain(other) == r.getFailureDomain(n.Machine)
			}
			return !slices.ContainsFunc(machines, sharesDomain) && !slices.Contains(r.cluster.State.Drained, n.Machine.Name)
		})
		if name := r.cluster.DescribeTile(placement.Tile); hasSpare && slices.Contains(machines, lost) {
			return fmt.Sprintf("%s still has a replica on %s; %s", name, lost.Name, r.describeNodes())
		}
	}
	return ""
}

// checkPlacement requires that the controller finishes its work, and that every node follows it.
func (r *run) checkPlacement() {
	state, changedAt := r.cluster.State, r.cluster.Now()
	r.waitFor(placementTimeout, "cluster state: expected a stable placement", func() string {
		if state != r.cluster.State {
			state, changedAt = r.cluster.State, r.cluster.Now()
		}
		deviation := r.findPlacementDeviation()
		if deviation != "" && r.cluster.Now()-changedAt > maxReturnTime {
			r.cluster.Failf("cluster state: no placement has changed for %v, but %s", maxReturnTime, deviation)
		}
		return deviation
	})
}

func (r *run) findPlacementDeviation() string {
	for _, n := range r.listMembers() {
		if deviation := r.findStaleNode(n); deviation != "" {
			return deviation
		}
	}
	for placement := range r.cluster.State.Placements.Values() {
		if deviation := r.findUnfinishedPlacement(placement); deviation != "" {
			return r.cluster.DescribeTile(placement.Tile) + " " + deviation
		}
	}
	return ""
}

// findStaleNode requires the latest revision, and exactly the replicas that this places on n.
func (r *run) findStaleNode(n *sim.Node) string {
	if !n.IsRunning() || n.Local.Revision != r.cluster.State.Revision {
		return fmt.Sprintf("%s does not run on revision %d", n, r.cluster.State.Revision)
	}
	held := n.StateMachine().InspectReplicas()
	for _, tile := range held {
		if !n.Local.IsPlaced(tile) {
			return fmt.Sprintf("%s has not dropped its replica of %s", n, r.cluster.DescribeTile(tile))
		}
	}
	for placement := range r.cluster.State.Placements.Values() {
		if slices.Contains(placement.Replicas, n.ID) && !slices.Contains(held, placement.Tile) {
			return fmt.Sprintf("%s has no replica of %s", n, r.cluster.DescribeTile(placement.Tile))
		}
	}
	return ""
}

func (r *run) findUnfinishedPlacement(placement *clusterstate.Placement) string {
	isDrained := func(n *sim.Node) bool { return slices.Contains(r.cluster.State.Drained, n.Machine.Name) }
	owner, pinned := r.cluster.GetController(), (*sim.Node)(nil)
	if route := r.cluster.Topology.RoutesByID[placement.Tile]; placement.Tile != topology.StateTile {
		owner, pinned = r.cluster.GetOwner(route.Tile), r.cluster.GetNodeByID(route.PinnedNode)
	}
	switch preferred := r.cluster.GetNodeByID(placement.Replicas[0]); {
	case placement.Goal != 0 || placement.Added != 0 || placement.RemovalRevision != 0 || placement.IsNew:
		return "is still being created, copied or moved"
	case len(placement.Replicas) < min(r.countMachines(), topology.BackupCount+1):
		return "lacks a third replica"
	case len(placement.TemporaryReplicas) > 0:
		return "still has temporary replicas"
	case r.canReturnReplicas(placement):
		return "has not returned to the machines that it had before a repair"
	case r.hasSites() && !r.checker.AreAllLogsSpread():
		return "or another log has two replicas in one site"
	case pinned != nil && !isDrained(pinned) && !pinned.Machine.IsDisabled && owner != pinned &&
		(len(placement.Replicas) > 2 || slices.Contains(placement.Replicas, pinned.ID)):
		return fmt.Sprintf("is pinned to %s, but %s owns it", pinned, owner)
	case isDrained(owner) && r.countMachines() > 0:
		return fmt.Sprintf("is owned by %s, which is drained", owner)
	case owner != preferred && !isDrained(preferred):
		return fmt.Sprintf("prefers %s, but %s owns it", preferred, owner)
	}
	return ""
}

// runTimedOperations takes one step at a time in a healthy cluster with clients, and times it.
func (r *run) runTimedOperations() {
	r.isActive, r.largeProbability = false, 0
	r.waitUntilRedundant()
	r.takeImages()
	for step := 0; step < 6 && r.cluster.Err() == nil; step++ {
		r.runClients(sim.Latency{Max: time.Second}.Draw(r.random))
		pick(r.random, r.checkTimedApply, r.checkTimedApply, r.checkTimedDrain, r.checkTimedRepair, r.checkTimedRepair, r.checkTimedMove, r.checkTimedMove)()
		r.checkService(service{timeout: progressTimeout})
		r.waitUntilRedundant()
		r.checkPlacement()
	}
	for _, machine := range r.cluster.Machines {
		if machine.IsDisabled && r.cluster.Err() == nil {
			machine.IsDisabled = false
			r.injectFaultAt(machine.Nodes[0], pick(r.random, r.loseDisk, r.losePower))
			r.cluster.StartAll()
			r.requireRedundancy()
		}
	}
}

func (r *run) checkTimedApply() {
	if slices.ContainsFunc(r.cluster.Nodes, func(n *sim.Node) bool { return r.isMember(n) && n.Machine.IsDisabled }) {
		return
	}
	next := r.drawNextFile()
	r.cluster.AddNodes(next)
	for _, peer := range next.Nodes {
		n := r.cluster.GetNodeByID(peer.ID)
		if n.Machine.IsDisabled {
			return
		}
		if !n.IsRunning() {
			n.Machine.Topology = next
			n.Start()
		}
	}
	r.applyInTime(next)
}

// applyInTime requires that a generation reaches every node in time, and that the nodes which it removes exit.
func (r *run) applyInTime(next *topology.Topology) {
	previousMembers := r.listMembers()
	o := r.apply(next)
	r.runClients(0)
	r.awaitOperations(maxCommandTime)
	r.waitFor(maxSpreadTime, "cluster state: expected the generation everywhere", func() string {
		if o.Err == nil && r.cluster.TopologyFile != next {
			return "no node has it"
		}
		// A node that is added again may only now have learned of its removal, and have stopped.
		r.startMembers()
		for _, n := range slices.Concat(previousMembers, r.listMembers()) {
			if r.isMember(n) && !r.hasLatestGeneration(n) || !r.isMember(n) && !n.IsRemoved {
				return n.Name + " lacks it"
			}
		}
		return ""
	})
}

// checkTimedDrain requires that a drained machine can stop with no failover.
func (r *run) checkTimedDrain() {
	machine := pick(r.random, r.listMembers()...).Machine
	if r.countMachines() < 3 {
		return
	}
	r.drain(machine.Name)
	r.runClients(0)
	r.awaitOperations(maxCommandTime)
	machine.LosePower()
	r.checkService(service{timeout: maxHandoverOutage + slackRoundTripCount*r.getRoundTrip(), failed: machine})
	r.undrain(machine.Name)
	r.awaitOperations(maxCommandTime)
}

// checkTimedRepair stops a machine until the end of the run, and may remove it from the topology (P10).
func (r *run) checkTimedRepair() {
	lost := pick(r.random, r.listMembers()...).Machine
	if r.countMachines() < 4 {
		return
	}
	lost.IsDisabled = true
	lost.LosePower()
	r.runClients(r.repairDelay)
	r.awaitRedundancy()
	// Redundancy needs the minimum epoch of the cluster state on a quorum of the machines, so the operator must keep one.
	next, mustRemove := r.layout.cloneAsNext(), !r.hasMachineQuorum(func(n *sim.Node) bool { return n.Machine.IsDisabled })
	deadline := r.cluster.Now() + maxRepairTime
	r.waitFor(maxRepairTime, "P10: expected full redundancy", func() string {
		if waitReason := r.findUnrepairedTile(lost); waitReason != "" || r.isRedundant || mustRemove {
			return waitReason
		}
		return fmt.Sprint(r.unconfirmed, " do not report it")
	})
	if mustRemove {
		r.checkRedundancyWithoutMachineQuorum(deadline - r.cluster.Now())
	}
	if next.removeNodesOf(lost.Name); (r.random.IntN(2) == 0 || mustRemove) && r.cluster.Err() == nil {
		compiled := next.compile()
		r.addFile(next, compiled)
		r.applyInTime(compiled)
		r.requireRedundancy()
	}
}

// checkRedundancyWithoutMachineQuorum requires that every tile regains its redundancy with no operator, although
// the cluster's own report waits for the removal of the dead machines.
func (r *run) checkRedundancyWithoutMachineQuorum(timeout time.Duration) {
	pending, isSurveying := r.listMembers(), map[*sim.Node]bool{}
	r.waitFor(timeout, "P10: expected every tile to be redundant", func() string {
		for _, n := range slices.Clone(pending) {
			if isSurveying[n] {
				continue
			}
			isSurveying[n] = true
			request := &node.SurveyRequest{Timeout: 500 * time.Millisecond, Done: func(survey node.Survey) {
				if isSurveying[n] = false; !slices.ContainsFunc(survey.Tiles, func(tile node.TileState) bool { return !tile.IsRedundant }) {
					pending = slices.DeleteFunc(pending, func(other *sim.Node) bool { return other == n })
				}
			}}
			n.Submit(func(stateMachine *node.Node) { stateMachine.Survey(request) })
		}
		if len(pending) == 0 {
			return ""
		}
		return fmt.Sprint(pending, " have one that is not")
	})
}

// hasMachineQuorum reports that a quorum of the latest generation's machines has no node for which isAbsent holds.
func (r *run) hasMachineQuorum(isAbsent func(*sim.Node) bool) bool {
	machines, absent := map[*sim.Machine]bool{}, map[*sim.Machine]bool{}
	for _, peer := range r.cluster.Topology.Nodes {
		n := r.cluster.GetNodeByID(peer.ID)
		if machines[n.Machine] = true; isAbsent(n) {
			absent[n.Machine] = true
		}
	}
	writeCount, _ := clusterstate.CountMinEpochQuorums(len(machines))
	return len(machines)-len(absent) >= writeCount
}

// canReturnReplicas reports that a repair has changed placement, and that all of its earlier nodes could hold it again.
func (r *run) canReturnReplicas(placement *clusterstate.Placement) bool {
	domains := map[string]bool{}
	for _, n := range r.listMembers() {
		if slices.Contains(placement.IntendedReplicas, n.ID) && !slices.Contains(r.cluster.State.Drained, n.Machine.Name) {
			domains[r.getFailureDomain(n.Machine)] = true
		}
	}
	return len(domains) > topology.BackupCount
}
