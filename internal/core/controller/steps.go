package controller

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// advanceTiles takes each tile's next step. Repairs come first, so that they get the slots for copies.
func (p *plan) advanceTiles() {
	for tile := range p.visitReported() {
		if !tile.IsNew && !p.reviewTemporaryReplicas(tile) {
			p.repair(tile)
		}
	}
	for tile := range p.visitReported() {
		switch {
		case p.isEdited(tile.Tile):
		case tile.IsNew:
			p.confirmCreation(tile)
		case tile.Added != 0 && !tile.isReady(tile.Added):
			p.note(tile.Tile, kindCopy, "building replicas", 0)
		case tile.Added != 0:
			p.edit(tile.Tile).Added = 0
		case !p.retire(tile) && !p.spread(tile) && !p.replaceDrained(tile) && !p.returnToIntended(tile):
			p.approachGoal(tile)
			p.orderBackups(tile)
		}
		p.release(tile)
	}
	p.preferReportingReplicas()
	p.raiseQuorumMinEpoch()
	p.endDrainsOfRemovedMachines()
}

// endDrainsOfRemovedMachines keeps the drain of a machine whose nodes have only been replaced.
func (p *plan) endDrainsOfRemovedMachines() {
	isRemoved := func(name string) bool {
		return !slices.ContainsFunc(p.machines, func(machine *machineModel) bool { return machine.name == name })
	}
	if slices.ContainsFunc(p.state.Drained, isRemoved) {
		p.editState().Drained = slices.DeleteFunc(slices.Clone(p.state.Drained), isRemoved)
	}
}

// preferReportingReplicas lets an owner that cannot reach the controller hand its tile to a replica that can, since
// nothing is repaired without the owner's reports. It changes no set of replicas, and so needs no report itself.
func (p *plan) preferReportingReplicas() {
	if p.unreportedCount == 0 || p.isMassFailure() {
		return
	}
	for placement := range p.visitPlacements() {
		reportedAt := p.startedAt
		if placement.IsNew || placement.Tile == topology.StateTile || p.getCurrentReport(placement.Tile) != nil {
			continue
		}
		if report := p.tiles[placement.Tile]; report != nil {
			reportedAt = p.nodes[report.owner].receivedAt
		}
		preferred := p.nodes[placement.Replicas[0]]
		if p.nodesByID[placement.Replicas[0]].isEligible || p.Clock.Now-min(reportedAt, max(preferred.receivedAt, p.startedAt)) < max(p.RepairDelay, maxReportAge) {
			continue
		}
		if next := slices.IndexFunc(placement.Replicas, func(id topology.NodeID) bool { return p.nodesByID[id].isEligible }); next > 0 {
			p.prefer(placement.Tile, placement.Replicas[next])
		}
	}
}

// release commits the minimum epoch that the owner has proposed. A replica that this plan removes needs a later one.
func (p *plan) release(tile tileModel) {
	if tile.report.MinEpoch == 0 {
		return
	}
	placement := p.edit(tile.Tile)
	if placement.MinEpoch = max(placement.MinEpoch, tile.report.MinEpoch); placement.RemovalRevision == tile.RemovalRevision {
		placement.RemovalRevision = 0
	}
}

// pingNodesBelow shows the revision to some nodes that lack minimum epoch. One without tiles, which a failed node separates
// from the tree that spreads revisions, would otherwise learn it only with its next report.
func (p *plan) pingNodesBelow(minEpoch uint64) {
	count := 0
	for _, node := range p.nodeList {
		if node.isAlive && p.nodes[node.ID].StateMinEpoch < minEpoch && count < maxNotifiedOwnerCount {
			p.sendPing(node.ID)
			count++
		}
	}
}

// raiseQuorumMinEpoch records that all nodes of a quorum of the machines have stored the minimum epoch of the cluster state's log.
func (p *plan) raiseQuorumMinEpoch() {
	minEpoch := p.state.Find(topology.StateTile).MinEpoch
	if minEpoch == p.state.QuorumMinEpoch {
		return
	}
	lacksMinEpoch := map[string]bool{}
	for _, node := range p.nodeList {
		lacksMinEpoch[node.Machine] = lacksMinEpoch[node.Machine] || p.nodes[node.ID].StateMinEpoch < minEpoch
	}
	missing := clusterstate.NewMinEpochQuorums(p.local.Nodes).DescribeMissingCopies(func(machine string) bool { return !lacksMinEpoch[machine] })
	if missing == "" {
		p.editState().QuorumMinEpoch = minEpoch
		return
	}
	p.pingNodesBelow(minEpoch)
	p.noted = append(p.noted, Activity{Kind: kindWait, Detail: missing + "; start or remove the others"})
}

// repair replaces a replica that has been silent or unhealthy for too long, or adds the third that a new machine permits.
func (p *plan) repair(tile tileModel) {
	failed, since, condition := p.findFailedReplica(tile)
	if failed == nil {
		if len(tile.Replicas) <= topology.BackupCount && len(p.machines) > len(tile.Replicas) && p.hasCopySlot(tile) {
			if target := p.chooseReplicaOrDrained(tile.requestRepair(0)); target != nil {
				p.replace(tile, 0, target)
			} else if !p.placeInSilentSite(tile) && (len(p.state.Drained) > 0 || p.isCapacityLacking) {
				p.note(tile.Tile, kindBlocked, p.describeShortage("a third replica", "a third replica needs another running, healthy machine"), 0)
			}
		}
		return
	}
	p.countVisits(degradedVisitCount)
	delay := p.RepairDelay
	if failed.ID == tile.Added || failed.isRetiring {
		delay = min(delay, newReplicaTimeout)
	}
	if remaining := max(since, p.getSiteReturnTime(failed)) + delay - p.Clock.Now; remaining > 0 {
		p.noteRepairDelay(tile, failed, condition, remaining)
		return
	}
	if p.hasCopySlot(tile) && !p.revertMoveWithinDomain(tile, failed.ID) {
		chooseTarget := p.chooseReplica
		if !tile.isReady(failed.ID) {
			chooseTarget = p.chooseReplicaOrDrained
		}
		request := tile.requestRepair(failed.ID)
		request.limitsPartners = true
		switch target := cmp.Or(p.findOutgoingVoter(tile, failed.ID), chooseTarget(request)); {
		case target == nil && failed.isRetiring:
			return
		case target == nil && failed.Site != "":
			detail := fmt.Sprintf("replicas in site %q have failed, and no running machine there or in a spare site can take them%s", failed.Site, p.formatUndrainAdvice())
			p.note(tile.Tile, kindBlocked, p.describeShortage("the failed replicas", detail), 0)
			p.addTemporaryReplicas(tile, failed)
			return
		case target == nil:
			detail := fmt.Sprintf("machine %q is %s, and no other machine is free to take its replicas; add one%s", failed.Machine, condition, p.formatUndrainAdvice())
			p.note(tile.Tile, kindBlocked, p.describeShortage("the failed replicas", detail), 0)
			return
		case p.replaceFailed(tile, failed, target):
			p.addPresentPartners(tile, target)
			p.Logger.Info("replacing a failed replica", "tile", p.local.GetRoute(tile.Tile).Tile, "node", failed.Name, "condition", condition, "replacement", target.Name)
		}
	}
	p.note(tile.Tile, kindRepair, fmt.Sprintf("replacing the replicas of machine %q", failed.Machine), 0)
}

// revertMoveWithinDomain places an outgoing voter again instead of its replacement on the same machine or site, and reports
// whether it has. The replacement becomes a voter only beside two ready ones, so failed must be repaired first.
func (p *plan) revertMoveWithinDomain(tile tileModel, failed topology.NodeID) bool {
	if tile.isReady(failed) {
		return false
	}
	for _, voter := range tile.report.Voters {
		if outgoing := p.nodesByID[voter.Node]; voter.IsReady && outgoing != nil && !slices.Contains(tile.TemporaryReplicas, voter.Node) {
			if target := p.findColocatedReplica(tile, outgoing.machine); target != 0 && target != failed && !tile.isReady(target) {
				return p.replace(tile, target, outgoing)
			}
		}
	}
	return false
}

// findOutgoingVoter returns a ready voter that an incomplete move has taken from the placement, and that can stand
// in for failed, or nil. After a second failure no other node can, because the placement must keep two ready voters.
func (p *plan) findOutgoingVoter(tile tileModel, failed topology.NodeID) *nodeModel {
	others := tile.listOthers(failed)
	if !slices.ContainsFunc(others, func(id topology.NodeID) bool { return !tile.isReady(id) }) {
		return nil
	}
	for _, voter := range tile.report.Voters {
		node := p.nodesByID[voter.Node]
		if voter.IsReady && voter.Node != failed && node != nil && node.isEligible && p.canPlace(node, others) {
			return node
		}
	}
	return nil
}

// findFailedReplica returns a silent replica, or else an unhealthy one that has given the tile up, or nil.
func (p *plan) findFailedReplica(tile tileModel) (failed *nodeModel, since time.Duration, condition string) {
	if slices.Contains(tile.Replicas, tile.report.Silent) {
		failed, since, condition = p.nodesByID[tile.report.Silent], tile.report.silentSince, "silent"
		if tile.report.Memory.IsSilentSuspended {
			condition = "out of memory"
		}
	}
	for _, id := range tile.Replicas {
		// An unhealthy replica that is silent now and then must not restart its delay.
		if record := p.nodes[id]; record.Health != wire.Healthy && id != tile.report.owner && (failed == nil || failed.ID == id && record.unhealthySince < since) {
			return p.nodesByID[id], record.unhealthySince, fmt.Sprintf("unhealthy (%v)", record.Health)
		}
	}
	return failed, since, condition
}

// retire moves one replica off a node that the next topology removes, and reports whether the tile has one.
func (p *plan) retire(tile tileModel) bool {
	if len(p.state.Retiring) == 0 {
		return false
	}
	retiring := slices.DeleteFunc(slices.Clone(tile.Replicas), func(node topology.NodeID) bool { return !p.nodesByID[node].isRetiring })
	if len(retiring) == 0 {
		return false
	}
	// A silent replica goes first and the owner's last. Only the last may go without a replacement, since a tile
	// with two replicas can replace neither.
	slices.SortStableFunc(retiring, func(a, b topology.NodeID) int { return tile.rankForRemoval(a) - tile.rankForRemoval(b) })
	for _, id := range retiring {
		if p.defersMoveOf(tile, id) {
			// A replica that has failed comes first, and its own shortage is the one to report.
			if id != retiring[0] {
				break
			}
			p.noteDeferredRemoval(tile, p.nodesByID[id])
			return true
		}
		others := tile.listOthers(id)
		// A site may have no other machine. A drained one may stop at any time, which a tile survives for one replica.
		isDrained := func(node *nodeModel) bool { return !node.isRetiring && p.local.IsDrained(node.Peer) }
		chooseTarget := p.chooseReplica
		if p.nodesByID[id].Site != "" && !slices.ContainsFunc(p.listNodes(others), isDrained) {
			chooseTarget = p.chooseReplicaOrDrained
		}
		target := chooseTarget(replicaRequest{kept: others, near: tile.report.owner, size: tile.getReplicaSize()})
		if goal := p.nodesByID[tile.Goal]; goal != nil && goal.Site != "" && tile.fitsOn(goal) && p.canPlace(goal, others) {
			target = goal
		}
		if target != nil || len(retiring) == 1 && len(others) >= p.countRemainingMachines() {
			if id == tile.report.owner && p.addSuccessor(tile) {
				return true
			}
			if id == tile.report.owner {
				if p.preferAnother(tile); !tile.SkipsReturnDelay {
					p.edit(tile.Tile).SkipsReturnDelay = true
				}
				// The handover takes the tile to another site, from which it returns to the replacement.
				if target != nil && target.Site != "" && target.Site == p.nodesByID[id].Site && id == tile.Replicas[0] && tile.Goal == 0 {
					p.edit(tile.Tile).Goal = target.ID
				}
			} else {
				p.replace(tile, id, target)
			}
			p.note(tile.Tile, kindRetire, fmt.Sprintf("moving the replicas of node %q, which is being removed", p.nodesByID[id].Name), 0)
			return true
		}
	}
	name := p.nodesByID[retiring[0]].Name
	detail := fmt.Sprintf("node %q is being removed, but no running node on another machine can take its replicas%s", name, p.formatUndrainAdvice())
	p.note(tile.Tile, kindBlocked, p.describeShortage(fmt.Sprintf("the replicas of node %q, which is being removed,", name), detail), 0)
	return true
}

// formatUndrainAdvice ends the description of a replica that has no target.
func (p *plan) formatUndrainAdvice() string {
	if len(p.state.Drained) == 0 {
		return ""
	}
	return "; a drained machine may need 'sheaf cluster undrain'"
}

func (t tileModel) rankForRemoval(node topology.NodeID) int {
	switch {
	case node == t.report.owner:
		return 2
	case t.isReady(node):
		return 1
	}
	return 0
}

func (p *plan) countRemainingMachines() (count int) {
	for _, machine := range p.machines {
		if slices.ContainsFunc(machine.nodes, func(node *nodeModel) bool { return !node.isRetiring }) {
			count++
		}
	}
	return count
}

// replaceDrained moves a replica if several are on drained machines, which could otherwise not all stop. It
// reports whether it has.
func (p *plan) replaceDrained(tile tileModel) bool {
	if len(p.state.Drained) < 2 {
		return false
	}
	if len(tile.TemporaryReplicas) > 0 {
		p.noteDeferredDrain(tile)
	}
	drained := slices.DeleteFunc(slices.Clone(tile.Replicas), func(node topology.NodeID) bool { return !p.local.IsDrained(p.nodesByID[node].Peer) })
	if len(drained) < 2 {
		return false
	}
	slices.SortStableFunc(drained, func(a, b topology.NodeID) int { return tile.rankForRemoval(a) - tile.rankForRemoval(b) })
	// A replica in a site that is wholly drained has no target.
	for _, removed := range drained {
		if p.defersMoveOf(tile, removed) {
			continue
		}
		if target := p.chooseReplica(tile.requestInsteadOf(removed)); target != nil {
			return p.replace(tile, removed, target)
		}
	}
	return false
}

// preferAnother makes the owner hand the tile over, so that its replica can be replaced.
func (p *plan) preferAnother(tile tileModel) {
	isSuitable := func(id topology.NodeID) bool {
		return id != tile.report.owner && p.nodesByID[id].isEligible && tile.isReady(id)
	}
	canSucceed := func(id topology.NodeID) bool { return isSuitable(id) && p.canSucceed(tile, id) }
	// The choice must not change while the handover waits for its turn.
	index := slices.IndexFunc(tile.Replicas, func(id topology.NodeID) bool {
		return canSucceed(id) && (id == tile.Replicas[0] || !p.nodesByID[id].machine.isOverloaded())
	})
	if index < 0 {
		index = slices.IndexFunc(tile.Replicas, canSucceed)
	}
	if index < 0 {
		index = slices.IndexFunc(tile.Replicas, isSuitable)
	}
	if index > 0 {
		p.prefer(tile.Tile, tile.Replicas[index])
	}
}

// approachGoal moves a tile towards the node that it is pinned to, or that an operator or the balancer chose.
func (p *plan) approachGoal(tile tileModel) {
	goal, owner := p.nodesByID[cmp.Or(p.local.GetRoute(tile.Tile).PinnedNode, tile.Goal)], p.nodesByID[tile.report.owner]
	if owner == nil || goal != nil && p.isExpected(goal) {
		return
	}
	if goal == nil || !goal.isEligible || !goal.acceptsTiles() && !tile.SkipsReturnDelay {
		p.endMove(tile)
		return
	}
	if goal == owner && tile.Replicas[0] == goal.ID {
		p.shareBackups(tile, owner)
		p.endMove(tile)
		return
	}
	if !p.canEverMove(tile.Placement, goal) {
		p.note(tile.Tile, kindBlocked, fmt.Sprintf("moving tiles to node %q: %s", goal.Name, clusterstate.ThirdMachineAdvice), 0)
		p.endMove(tile)
		return
	}
	if !slices.Contains(tile.Replicas, goal.ID) && p.defersMoveOf(tile, p.chooseReplaced(tile, goal)) {
		p.note(tile.Tile, kindBlocked, fmt.Sprintf("moving tiles to node %q: %s", goal.Name, deferredMoveReason), 0)
		return
	}
	if p.lacksCapacityForMove(tile, goal) {
		if !tile.SkipsReturnDelay {
			p.endMove(tile)
		}
		return
	}
	goal.machine.isChanging, owner.machine.isChanging = true, true
	p.note(tile.Tile, kindMove, "moving tiles to other nodes", 0)
	if slices.Contains(tile.Replicas, goal.ID) {
		if tile.Replicas[0] != goal.ID {
			p.prefer(tile.Tile, goal.ID)
		}
		return
	}
	switch removed := p.chooseReplaced(tile, goal); {
	case removed == owner.ID:
		p.preferAnother(tile)
	case p.replace(tile, removed, goal):
		p.prefer(tile.Tile, goal.ID)
	}
}

func (p *plan) endMove(tile tileModel) {
	if tile.Goal != 0 || tile.SkipsReturnDelay {
		placement := p.edit(tile.Tile)
		placement.Goal, placement.SkipsReturnDelay = 0, false
	}
}

// canEverMove counts a machine that is being removed only while the tile has a replica on a retiring node, since it
// gets no new one.
func (p *plan) canEverMove(placement *clusterstate.Placement, goal *nodeModel) bool {
	machineCount := len(p.machines)
	if !slices.ContainsFunc(placement.Replicas, func(id topology.NodeID) bool { return p.nodesByID[id].isRetiring }) {
		machineCount = p.countRemainingMachines()
	}
	return machineCount > topology.BackupCount || slices.Contains(placement.Replicas, goal.ID)
}

// chooseReplaced returns the replica that makes way for goal: one on its machine or in its site, one that is not ready, or the
// backup with the most replicas. The balancer counts on the first backup to stay. It returns 0
// if the tile has room for another.
func (p *plan) chooseReplaced(tile tileModel, goal *nodeModel) topology.NodeID {
	if replica := p.findColocatedReplica(tile, goal.machine); replica != 0 {
		return replica
	}
	if len(tile.Replicas) <= topology.BackupCount {
		return 0
	}
	isBalancing := tile.Goal == goal.ID && !tile.SkipsReturnDelay
	return slices.MaxFunc(tile.Replicas, func(a, b topology.NodeID) int {
		getCost := func(id topology.NodeID) int {
			switch {
			case id == tile.report.owner:
				return -1
			case !tile.isReady(id):
				return math.MaxInt
			case isBalancing && id == tile.Replicas[1]:
				return 0
			}
			return p.nodesByID[id].machine.replicaCount
		}
		return cmp.Compare(getCost(a), getCost(b))
	})
}

// The kinds of Activity.
const (
	kindRepair  = "repair"
	kindCopy    = "copy"
	kindMove    = "move"
	kindRetire  = "remove"
	kindWait    = "wait"
	kindBlocked = "blocked"
	kindMemory  = "memory"
)

// Activity is something that the controller does or waits for.
type Activity struct {
	Kind, Detail string
	TileCount    int
}

// activityLog counts the tiles of each activity of a plan.
type activityLog struct {
	noted []Activity
	// remaining is parallel to noted, and holds the shortest time that each still waits.
	remaining       []time.Duration
	unreportedCount int
}

// maxActivityCount bounds the list when many machines are silent.
const maxActivityCount = 20

// note records an activity of a log. That of the cluster state counts as no tile.
func (l *activityLog) note(tile cell.TileID, kind, detail string, remaining time.Duration) {
	index := slices.IndexFunc(l.noted, func(a Activity) bool { return a.Detail == detail })
	if index < 0 {
		if index = len(l.noted); index >= maxActivityCount {
			return
		}
		l.noted, l.remaining = append(l.noted, Activity{Kind: kind, Detail: detail}), append(l.remaining, remaining)
	}
	if l.remaining[index] = min(l.remaining[index], remaining); tile != topology.StateTile {
		l.noted[index].TileCount++
	}
}

func (p *plan) listActivities() []Activity {
	for index, remaining := range p.remaining {
		if remaining > 0 {
			p.noted[index].Detail += fmt.Sprintf(", in %v", (remaining + time.Second).Truncate(time.Second))
		}
	}
	if p.unreportedCount > 0 {
		p.noted = append(p.noted, Activity{kindWait, "no owner has reported these tiles", p.unreportedCount})
	}
	p.noteShortfalls()
	if p.isMassFailure() {
		p.noted = append(p.noted, Activity{Kind: kindWait, Detail: p.describeMassFailure()})
	}
	return p.noted
}
