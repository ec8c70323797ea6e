package controller

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The balancer moves tiles from the machines with the highest CPU utilization to those with the lowest. Four
// rules keep it from oscillating: it starts above one threshold and stops at a lower one; a move must lower the
// greater utilization of its two machines; both then rest until their reports show the effect; and a tile that
// has moved stays for a while (journal/controller.md).

const (
	// warmUpDuration lets a new controller collect reports whose averages have settled.
	warmUpDuration = 10 * time.Second
	// A machine sheds tiles from startRatio times the mean utilization, down to stopRatio times it.
	startRatio = 1.18
	stopRatio  = 1.05
	// A machine sheds nothing below minDonorLoad cores or minExcessLoad cores above the mean, since no write waits there.
	minDonorLoad  = 0.12
	minExcessLoad = 0.04
	// minGain is the part of the donor's load by which a move must lower the peak if it makes the target the busier one.
	minGain = 0.1
	// machineRestDuration outlasts the smoothing of the reported loads.
	machineRestDuration = 6 * time.Second
	tileRestDuration    = time.Minute
	// maxMachineMoveCount and maxRoundMoveCount bound the moves that one plan starts.
	maxMachineMoveCount = 64
	maxRoundMoveCount   = 256
)

type balancer struct {
	// changedAt holds when a tile last moved to or from each machine, and movedAt when each tile was last moved.
	changedAt map[string]time.Duration
	movedAt   map[cell.TileID]time.Duration
	// moveCounts counts this plan's moves for each machine.
	moveCounts map[*machineModel]int
	moveCount  int
}

func (b *balancer) balance(p *plan) {
	now := p.Clock.Now
	maps.DeleteFunc(b.movedAt, func(_ cell.TileID, movedAt time.Duration) bool { return now-movedAt > tileRestDuration })
	var usable, rested []*machineModel
	for _, machine := range p.machines {
		if machine.isChanging || machine.isSilent {
			b.changedAt[machine.name] = now
		}
		if !slices.ContainsFunc(machine.nodes, func(node *nodeModel) bool { return node.isEligible }) {
			continue
		}
		if usable = append(usable, machine); now-b.changedAt[machine.name] >= machineRestDuration {
			rested = append(rested, machine)
		}
	}
	if now-p.startedAt < warmUpDuration || p.isMassFailure() || len(rested) < 2 {
		return
	}
	b.moveCounts, b.moveCount = map[*machineModel]int{}, 0
	var work, capacity float64
	ownedCount := 0
	for _, machine := range usable {
		work, capacity, ownedCount = work+machine.load*machine.speed, capacity+machine.coreCount*machine.speed, ownedCount+machine.ownedCount
	}
	mean := work / capacity
	slices.SortStableFunc(rested, func(a, b *machineModel) int { return cmp.Compare(b.getUtilization(), a.getUtilization()) })
	isLoaded := rested[0].load >= minDonorLoad
	for _, donor := range rested {
		if donor.getUtilization() > startRatio*mean && donor.load >= max(minDonorLoad, mean*donor.coreCount+minExcessLoad) && b.moveCounts[donor] == 0 {
			b.shedLoad(p, donor, rested, mean)
		}
	}
	if !isLoaded {
		b.evenCounts(p, rested, ownedCount/len(usable))
	}
}

// listMovable returns the tiles of machine that may move, the busiest first.
func (b *balancer) listMovable(p *plan, machine *machineModel) (tiles []tileModel) {
	for _, node := range machine.nodes {
		for _, tile := range node.owned {
			_, hasMoved := b.movedAt[tile.Tile]
			if !hasMoved && tile.Goal == 0 && tile.isSettled() && !p.isEdited(tile.Tile) && p.local.RoutesByID[tile.Tile].PinnedNode == 0 {
				tiles = append(tiles, tile)
			}
		}
	}
	slices.SortStableFunc(tiles, func(a, b tileModel) int { return cmp.Compare(b.report.Load, a.report.Load) })
	return tiles
}

func (b *balancer) canMove(machine *machineModel) bool {
	return b.moveCounts[machine] < maxMachineMoveCount && b.moveCount < maxRoundMoveCount
}

func (b *balancer) shedLoad(p *plan, donor *machineModel, targets []*machineModel, mean float64) {
	for _, tile := range b.listMovable(p, donor) {
		load := float64(tile.report.Load) / 1e6
		if donor.getUtilization() <= stopRatio*mean || !b.canMove(donor) || load < donor.load/(10*maxMachineMoveCount) {
			return
		}
		predict := func(target *machineModel) float64 {
			return (target.load + load*donor.speed/target.speed) / target.coreCount
		}
		var best *machineModel
		var bestCost float64
		for _, target := range targets {
			// A machine that has a replica needs no copy, and is near the tile's neighbours.
			cost := predict(target)
			if cost <= mean && slices.ContainsFunc(tile.Replicas, func(id topology.NodeID) bool { return p.nodesByID[id].machine == target }) {
				cost -= mean / 4
			}
			if target != donor && b.canMove(target) && (best == nil || cost < bestCost) {
				best, bestCost = target, cost
			}
		}
		if best == nil {
			return
		}
		before, after := donor.getUtilization(), (donor.load-load)/donor.coreCount
		if predict(best) <= after || predict(best) <= (1-minGain)*before {
			b.move(p, tile, donor, best)
		}
	}
}

// evenCounts gives machines with less than half of the mean number of tiles their share, while load says nothing.
func (b *balancer) evenCounts(p *plan, machines []*machineModel, meanCount int) {
	for _, target := range machines {
		if 2*target.ownedCount >= meanCount {
			continue
		}
		for target.ownedCount < meanCount && b.canMove(target) {
			donor := slices.MaxFunc(machines, func(a, b *machineModel) int { return a.ownedCount - b.ownedCount })
			tiles := b.listMovable(p, donor)
			if donor.ownedCount <= target.ownedCount+1 || len(tiles) == 0 {
				break
			}
			b.move(p, tiles[len(tiles)-1], donor, target)
		}
	}
}

// move gives the tile a goal on target: its replica there, or else the node with the least load and replicas.
func (b *balancer) move(p *plan, tile tileModel, donor, target *machineModel) {
	var goal *nodeModel
	for _, node := range target.nodes {
		if node.isEligible && slices.Contains(tile.Replicas, node.ID) {
			goal = node
			break
		}
		if node.isEligible && (goal == nil || cmp.Or(cmp.Compare(math.Round(100*node.load), math.Round(100*goal.load)), node.replicaCount-goal.replicaCount) < 0) {
			goal = node
		}
	}
	load := float64(tile.report.Load) / 1e6
	addedLoad := load * donor.speed / target.speed
	donor.load, donor.ownedCount = donor.load-load, donor.ownedCount-1
	target.load, target.ownedCount, goal.load, goal.replicaCount = target.load+addedLoad, target.ownedCount+1, goal.load+addedLoad, goal.replicaCount+1
	p.edit(tile.Tile).Goal = goal.ID
	p.moveCount++
	b.moveCount++
	b.moveCounts[donor]++
	b.moveCounts[target]++
	b.movedAt[tile.Tile], b.changedAt[donor.name], b.changedAt[target.name] = p.Clock.Now, p.Clock.Now, p.Clock.Now
	p.Logger.Info("moving a tile to balance the load", "tile", p.local.RoutesByID[tile.Tile].Tile, "from", donor.name, "to", goal.Name, "load_cores", load)
}
