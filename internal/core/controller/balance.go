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
// rules keep it from oscillating: it starts after some time above one threshold and stops at a lower one; a move must
// lower the greater utilization of its two machines; a machine that has gained or lost a tile rests until its
// reports show the effect; and a tile that has moved stays for a while (journal/controller.md).

const (
	// warmUpDuration lets a new controller collect reports whose averages have settled.
	warmUpDuration = 10 * time.Second
	// A machine sheds tiles from startRatio times the mean utilization, down to stopRatio times it.
	startRatio = 1.18
	stopRatio  = 1.05
	// A machine below fillRatio times the mean gets tiles even if no other is above startRatio.
	fillRatio = 0.85
	// A deviation from the mean of largeDeviation or more must last largeDeviationDuration, so that the average of a
	// changing load settles. A smaller one must last longer, since it may be noise.
	largeDeviation         = 0.35
	largeDeviationDuration = 6 * time.Second
	smallDeviationDuration = 20 * time.Second
	// The moves for a large deviation rest on estimates. For refinementDuration after them, deviations from
	// refinedDeviation on are corrected at once, so that no machine is left so near a threshold that noise crosses it.
	refinementDuration = 25 * time.Second
	refinedDeviation   = 0.08
	// maxBackupCost bounds balancer.backupCost, which includes the load that no tile causes.
	maxBackupCost = 0.6
	// A tile with less than minTileShare of its machine's load for each tile is not worth a move.
	minTileShare = 0.1
	// A machine sheds nothing below minDonorLoad cores, and one within minDeviation cores of the mean starts no move,
	// since no write waits for so little.
	minDonorLoad = 0.12
	minDeviation = 0.04
	// minGain is the part of the donor's load by which a move must lower the peak if it makes the target the busier one.
	minGain = 0.1
	// A machine with less than minReplicaShare of its share of the replicas gets backups.
	minReplicaShare = 0.8
	// maxMovedLogBytes costs a new owner about a quarter of a second of CPU time to load.
	maxMovedLogBytes = 16 << 20
	// machineRestDuration outlasts the smoothing of the reported loads.
	machineRestDuration = 6 * time.Second
	tileRestDuration    = time.Minute
	maxRoundDelay       = 2 * time.Second
	// maxMachineMoveCount and maxRoundMoveCount bound the moves that one plan starts.
	maxMachineMoveCount = 256
	maxRoundMoveCount   = 1024
)

type balancer struct {
	// changedAt holds when a tile last moved to or from each machine, and movedAt when each tile was last moved.
	changedAt map[string]time.Duration
	movedAt   map[cell.TileID]time.Duration
	// normalAt holds when each machine was last between the thresholds.
	normalAt map[string]time.Duration
	// moveCounts counts this plan's moves for each machine.
	moveCounts map[*machineModel]int
	moveCount  int
	// backupCost is the load of a first backup over that of its tile's owner.
	backupCost float64
	// refinesUntil ends the refinement that follows a large deviation.
	refinesUntil time.Duration
	// movable holds this plan's results of listMovable, until a move changes one.
	movable map[*machineModel][]tileModel
}

func (b *balancer) balance(p *plan) {
	now := p.Clock.Now
	maps.DeleteFunc(b.movedAt, func(_ cell.TileID, movedAt time.Duration) bool { return now-movedAt > tileRestDuration })
	var usable []*machineModel
	for _, machine := range p.machines {
		if machine.isChanging || machine.isSilent {
			b.changedAt[machine.name] = now
		}
		for _, node := range machine.nodes {
			b.changedAt[machine.name] = max(b.changedAt[machine.name], p.nodes[node.ID].changedAt)
		}
		if slices.ContainsFunc(machine.nodes, func(node *nodeModel) bool { return node.isEligible }) {
			usable = append(usable, machine)
		}
	}
	var work, ownedWork, capacity float64
	ownedCount, isLoaded := 0, false
	for _, machine := range usable {
		work, capacity, ownedCount = work+machine.load*machine.speed, capacity+machine.coreCount*machine.speed, ownedCount+machine.ownedCount
		ownedWork, isLoaded = ownedWork+machine.sumOwnedLoad()*machine.speed, isLoaded || machine.load >= minDonorLoad
	}
	mean, lowRatio, highRatio := work/capacity, fillRatio, startRatio
	if b.backupCost = min((work-ownedWork)/max(ownedWork, 1e-6), maxBackupCost); now < b.refinesUntil {
		lowRatio, highRatio = 1-refinedDeviation, 1+refinedDeviation
	}
	for _, machine := range usable {
		if share := mean * machine.coreCount; min(lowRatio*share, share-minDeviation) <= machine.load && machine.load <= max(highRatio*share, share+minDeviation) {
			b.normalAt[machine.name] = now
		}
	}
	if now-p.startedAt < warmUpDuration || p.isMassFailure() {
		return
	}
	b.moveCounts, b.moveCount, b.movable = map[*machineModel]int{}, 0, map[*machineModel][]tileModel{}
	b.evenReplicas(p, usable, mean)
	rested := slices.DeleteFunc(slices.Clone(usable), func(m *machineModel) bool { return now-b.changedAt[m.name] < machineRestDuration })
	// A round waits for the busiest machine if its rest is about to end, since the round would make its targets rest.
	isEnding := func(m *machineModel) bool {
		remaining := b.changedAt[m.name] + machineRestDuration - now
		return 0 < remaining && remaining <= maxRoundDelay
	}
	if len(rested) < 2 || isEnding(slices.MaxFunc(usable, compareUtilization)) {
		return
	}
	slices.SortStableFunc(rested, func(a, b *machineModel) int { return compareUtilization(b, a) })
	// Tiles are the largest loads, so their machines choose targets before backups have filled those.
	byOwnedLoad := slices.Clone(rested)
	slices.SortStableFunc(byOwnedLoad, func(a, b *machineModel) int {
		return cmp.Compare(b.sumOwnedLoad()/b.coreCount, a.sumOwnedLoad()/a.coreCount)
	})
	for _, machine := range byOwnedLoad {
		minDuration, isLarge, moveCount := smallDeviationDuration, math.Abs(machine.getUtilization()-mean) >= largeDeviation*mean, b.moveCount
		if isLarge || now < b.refinesUntil {
			minDuration = largeDeviationDuration
		}
		switch {
		case now-b.normalAt[machine.name] < minDuration || b.moveCounts[machine] > 0:
		case machine.getUtilization() < mean:
			b.fillLoad(p, machine, rested, mean)
		case machine.load >= minDonorLoad:
			// A former owner stays a backup, so moving tiles does little for a machine whose backups
			// are a larger part of its load than elsewhere.
			if machine.sumOwnedLoad()/machine.load < ownedWork/work {
				b.shedBackups(p, machine, rested, mean)
			}
			b.shedLoad(p, machine, rested, mean)
			b.shedBackups(p, machine, rested, mean)
		}
		if isLarge && b.moveCount > moveCount {
			b.refinesUntil = now + refinementDuration
		}
	}
	if !isLoaded {
		b.evenCounts(p, rested, ownedCount/len(usable))
	}
}

func compareUtilization(a, b *machineModel) int {
	return cmp.Compare(a.getUtilization(), b.getUtilization())
}

func (b *balancer) isMovable(p *plan, tile tileModel) bool {
	return tile.Goal == 0 && tile.Added == 0 && tile.isSettled() && !p.isEdited(tile.Tile) && p.local.RoutesByID[tile.Tile].PinnedNode == 0
}

// listMovable returns the tiles of machine that may move, the busiest first.
func (b *balancer) listMovable(p *plan, machine *machineModel) []tileModel {
	tiles, isListed := b.movable[machine]
	if isListed {
		return tiles
	}
	for _, node := range machine.nodes {
		for _, tile := range node.owned {
			if _, hasMoved := b.movedAt[tile.Tile]; !hasMoved && tile.report.LogBytes <= maxMovedLogBytes && b.isMovable(p, tile) {
				tiles = append(tiles, tile)
			}
		}
	}
	slices.SortStableFunc(tiles, func(a, b tileModel) int { return cmp.Compare(b.report.Load, a.report.Load) })
	b.movable[machine] = tiles
	return tiles
}

func (b *balancer) canMove(machine *machineModel) bool {
	return b.moveCounts[machine] < maxMachineMoveCount && b.moveCount < maxRoundMoveCount
}

func (b *balancer) shedLoad(p *plan, donor *machineModel, targets []*machineModel, mean float64) {
	// If the tiles cause more of the load than their reports say, shedding by those would overshoot. So the donor
	// gives up at most the share of its tiles' load that its excess is of its whole load.
	allowance := donor.sumOwnedLoad() * (1 - mean/donor.getUtilization())
	minLoad := donor.getMinTileLoad()
	for _, tile := range b.listMovable(p, donor) {
		load := float64(tile.report.Load) / 1e6
		if donor.getUtilization() <= stopRatio*mean || allowance <= 0 || !b.canMove(donor) || load < minLoad {
			return
		}
		best := b.chooseTarget(p, tile, load, donor, targets, mean)
		if best == nil {
			return
		}
		if movedLoad := b.getMovedLoad(p, tile, best); lowersPeak(movedLoad, donor, best) {
			b.move(p, tile, donor, best)
			allowance -= movedLoad
		}
	}
}

// chooseTarget returns the machine that would be the least busy with a load of donor, or nil.
func (b *balancer) chooseTarget(p *plan, tile tileModel, load float64, donor *machineModel, targets []*machineModel, mean float64) (best *machineModel) {
	var bestCost float64
	for _, target := range targets {
		// A machine that has the second backup needs no copy, and is near the tile's neighbours.
		cost := target.predictUtilization(load, donor)
		if replica := p.findReplica(tile, target); cost <= mean && replica != 0 && replica != tile.Replicas[1] {
			cost -= mean / 4
		}
		if target != donor && b.canMove(target) && (best == nil || cost < bestCost) {
			best, bestCost = target, cost
		}
	}
	return best
}

// lowersPeak reports that moving load is worth while.
func lowersPeak(load float64, donor, target *machineModel) bool {
	return target.predictUtilization(load, donor) <= max((donor.load-load)/donor.coreCount, (1-minGain)*donor.getUtilization())
}

// getMovedLoad returns what the owner's machine loses with tile. If its first backup takes it, the two exchange their roles.
func (b *balancer) getMovedLoad(p *plan, tile tileModel, target *machineModel) float64 {
	load := float64(tile.report.Load) / 1e6
	if p.findReplica(tile, target) == tile.Replicas[1] {
		return load * (1 - b.backupCost)
	}
	return load
}

// shedBackups gives tiles whose first backup is on donor another, which needs no handover. The second backup gets its
// records in rare batches, and costs little. The first is assumed to cost in proportion to its tile.
func (b *balancer) shedBackups(p *plan, donor *machineModel, targets []*machineModel, mean float64) {
	var tiles []tileModel
	for _, node := range donor.nodes {
		for _, placement := range node.placements {
			if report := p.getCurrentReport(placement.Tile); report != nil && report.Revision == placement.Revision && report.owner == placement.Replicas[0] && placement.Replicas[1] == node.ID {
				tiles = append(tiles, tileModel{placement, report})
			}
		}
	}
	slices.SortStableFunc(tiles, func(a, b tileModel) int { return cmp.Compare(b.report.Load, a.report.Load) })
	for _, tile := range tiles {
		load := b.backupCost * float64(tile.report.Load) / 1e6
		if donor.getUtilization() <= stopRatio*mean || !b.canMove(donor) || load < minTileShare*donor.load/float64(donor.replicaCount) {
			return
		}
		best := b.chooseTarget(p, tile, load, donor, slices.DeleteFunc(slices.Clone(targets), func(m *machineModel) bool { return m == p.nodesByID[tile.Replicas[0]].machine }), mean)
		if best == nil || tile.report.LogBytes > maxMovedLogBytes || !b.isMovable(p, tile) || !lowersPeak(load, donor, best) {
			continue
		}
		first := chooseNode(best, tile.Replicas)
		if !slices.Contains(tile.Replicas, first.ID) && (p.findReplica(tile, best) != 0 || !p.replace(tile, tile.Replicas[1], first)) {
			continue
		}
		slices.Reverse(p.edit(tile.Tile).Replicas[1:])
		donor.load, best.load = donor.load-load, best.predictUtilization(load, donor)*best.coreCount
		b.countMove(p, donor, best)
		p.Logger.Info("moving a backup to balance the load", "tile", p.local.RoutesByID[tile.Tile].Tile, "from", donor.name, "to", first.Name, "load_cores", load)
	}
}

// findReplica returns the tile's replica on machine, or 0.
func (p *plan) findReplica(tile tileModel, machine *machineModel) topology.NodeID {
	for _, id := range tile.Replicas {
		if p.nodesByID[id].machine == machine {
			return id
		}
	}
	return 0
}

// fillLoad takes tiles from the machines above the mean, in turn. It makes up half of a large deficit, in
// case the tiles cause more load than their reports say.
func (b *balancer) fillLoad(p *plan, target *machineModel, donors []*machineModel, mean float64) {
	goal := (target.getUtilization() + mean) / 2
	if target.getUtilization() > (1-largeDeviation)*mean {
		goal = mean / stopRatio
	}
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, donor := range donors {
			if target.getUtilization() >= goal || !b.canMove(target) {
				return
			}
			if donor.getUtilization() <= mean || donor.load < minDonorLoad || !b.canMove(donor) {
				continue
			}
			tiles := b.listMovable(p, donor)
			index := slices.IndexFunc(tiles, func(tile tileModel) bool {
				load := float64(tile.report.Load) / 1e6
				return load >= donor.getMinTileLoad() && target.predictUtilization(load, donor) <= min(mean, (donor.load-load)/donor.coreCount)
			})
			if index >= 0 {
				b.move(p, tiles[index], donor, target)
				hasMoved = true
			}
		}
	}
}

func (m *machineModel) sumOwnedLoad() (load float64) {
	for _, node := range m.nodes {
		for _, tile := range node.owned {
			load += float64(tile.report.Load) / 1e6
		}
	}
	return load
}

func (m *machineModel) getMinTileLoad() float64 { return minTileShare * m.load / float64(m.ownedCount) }

// predictUtilization adds a load that was measured on donor.
func (m *machineModel) predictUtilization(load float64, donor *machineModel) float64 {
	return (m.load + load*donor.speed/m.speed) / m.coreCount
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

// evenReplicas gives a machine with far less than its share of the replicas and of the load some backups of those
// with more than theirs.
func (b *balancer) evenReplicas(p *plan, usable []*machineModel, mean float64) {
	var replicaCount, coreCount float64
	for _, machine := range usable {
		replicaCount, coreCount = replicaCount+float64(machine.replicaCount), coreCount+machine.coreCount
	}
	getShare := func(m *machineModel) float64 { return replicaCount * m.coreCount / coreCount }
	for _, target := range usable {
		if float64(target.replicaCount+1) > minReplicaShare*getShare(target) || target.isSilent || target.load >= minDonorLoad && target.getUtilization() > fillRatio*mean {
			continue
		}
		for _, tile := range p.reported {
			if float64(target.replicaCount+1) > getShare(target) || !b.canMove(target) {
				break
			}
			if !b.isMovable(p, tile) || p.findReplica(tile, target) != 0 {
				continue
			}
			getExcess := func(id topology.NodeID) float64 {
				return float64(p.nodesByID[id].machine.replicaCount) - getShare(p.nodesByID[id].machine)
			}
			removed := slices.MaxFunc(tile.Replicas[1:], func(a, b topology.NodeID) int { return cmp.Compare(getExcess(a), getExcess(b)) })
			if getExcess(removed) >= 1 && !p.nodesByID[removed].machine.isSilent && tile.report.owner == tile.Replicas[0] && p.replace(tile, removed, chooseNode(target, nil)) {
				b.countMove(p, p.nodesByID[removed].machine, target)
			}
		}
	}
}

// chooseNode returns the eligible node of machine that is among replicas, or else has the least load and replicas.
func chooseNode(machine *machineModel, replicas []topology.NodeID) (best *nodeModel) {
	for _, node := range machine.nodes {
		if node.isEligible && slices.Contains(replicas, node.ID) {
			return node
		}
		if node.isEligible && (best == nil || cmp.Or(cmp.Compare(math.Round(100*node.load), math.Round(100*best.load)), node.replicaCount-best.replicaCount) < 0) {
			best = node
		}
	}
	return best
}

func (b *balancer) countMove(p *plan, donor, target *machineModel) {
	b.moveCount++
	b.moveCounts[donor]++
	b.moveCounts[target]++
	b.changedAt[donor.name], b.changedAt[target.name] = p.Clock.Now, p.Clock.Now
}

// move gives the tile a goal on target.
func (b *balancer) move(p *plan, tile tileModel, donor, target *machineModel) {
	goal, load := chooseNode(target, tile.Replicas), b.getMovedLoad(p, tile, target)
	addedLoad := load * donor.speed / target.speed
	donor.load, donor.ownedCount = donor.load-load, donor.ownedCount-1
	target.load, target.ownedCount, goal.load, goal.replicaCount = target.load+addedLoad, target.ownedCount+1, goal.load+addedLoad, goal.replicaCount+1
	p.edit(tile.Tile).Goal = goal.ID
	p.moveCount++
	b.movedAt[tile.Tile] = p.Clock.Now
	delete(b.movable, donor)
	b.countMove(p, donor, target)
	p.Logger.Info("moving a tile to balance the load", "tile", p.local.RoutesByID[tile.Tile].Tile, "from", donor.name, "to", goal.Name, "load_cores", load)
}
