package controller

import (
	"cmp"
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Two nodes exchange about one datagram for each batch, however many tiles share it. A move that gives an owner a new
// first backup therefore costs more than the tile's reported load, so the moves are few, large, and prefer the pairs
// of machines that replicate to each other already.

const (
	// A tile with less than minTileShare of its machine's load for each tile is not worth a move.
	minTileShare = 0.1
	// minGain is the part of the donor's load by which a move must lower the peak if it makes the target the busier one.
	minGain = 0.1
	// maxMovedLogBytes costs a new owner about a quarter of a second of CPU time to load.
	maxMovedLogBytes = 16 << 20
	// A backup with less than minBackupShare of its machine's load moves only to a first backup of the same owner.
	minBackupShare = 0.03
	// With sites all tiles of a node share two backups. One that leaves adds a pair of partners and ends none, so it needs minSiteBackupShare.
	minSiteBackupShare = 0.15
)

func (b *balancer) isMovable(p *plan, tile tileModel) bool {
	return tile.Goal == 0 && tile.Added == 0 && tile.isSettled() && !p.isEdited(tile.Tile) && p.local.GetRoute(tile.Tile).PinnedNode == 0
}

// listMovable returns the tiles of machine that may move, the busiest first.
func (b *balancer) listMovable(p *plan, machine *machineModel) []tileModel {
	tiles, isListed := b.movable[machine]
	if isListed {
		return tiles
	}
	for _, node := range machine.nodes {
		p.countVisits(len(node.owned))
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

func (b *balancer) hasLeft(tile tileModel, machine *machineModel) bool {
	_, hasLeft := b.leftAt[residence{tile.Tile, machine.name}]
	return hasLeft
}

func (b *balancer) canMove(machine *machineModel) bool {
	isRoundFull := machine.hasMeasuredCapacity() && b.moveCounts[machine] >= b.pacedRoundSize
	return !isRoundFull && b.moveCounts[machine] < maxMachineMoveCount && b.moveCount < maxRoundMoveCount
}

func (b *balancer) shedLoad(p *plan, donor *machineModel, targets []*machineModel) {
	// If the tiles cause more of the load than their reports say, shedding by those would overshoot. So the donor
	// gives up at most the share of its tiles' load that its excess is of its whole load.
	ownedLoad := donor.sumOwnedLoad()
	allowance := ownedLoad * (1 - b.mean/donor.getUtilization())
	minLoad := max(donor.getMinTileLoad(), donor.getMinSingleShare()*ownedLoad)
	for _, tile := range b.listMovable(p, donor) {
		load := tile.getLoad()
		if !b.isAboveGoal(donor) || allowance <= 0 || !b.canMove(donor) || load < minLoad {
			break
		}
		if b.isInBusyPair(p, tile, ownedLoad) {
			continue
		}
		// The first backup stays, or exchanges its role with the owner.
		first := p.nodesByID[tile.Replicas[1]].machine
		candidates := slices.DeleteFunc(slices.Clone(targets), func(m *machineModel) bool {
			return !b.mayShedTo(donor, m) || b.hasLeft(tile, m) || !b.mayOwn(p, tile, m) || !b.hasPassage(p, tile, m)
		})
		best := b.chooseTarget(p, tile, load, donor, candidates, func(target *machineModel) bool {
			return b.hasLink(p, target, first) || target == first && b.hasLink(p, target, donor)
		})
		if best == nil {
			break
		}
		// A tile that is more than the share of its target would only make that the busiest machine, unless it is faster.
		if load*donor.speed > b.mean*best.getStrength() && load > donor.load/2 && best.getStrength() < startRatio*donor.getStrength() {
			continue
		}
		movedLoad := b.getMovedLoad(p, tile, best)
		exchanged, exchangedLoad := b.chooseExchanged(p, movedLoad, donor, best)
		if !lowersPeak(movedLoad-exchangedLoad, donor, best) {
			continue
		}
		if b.shedTile(p, tile, donor, best); exchangedLoad > 0 {
			b.move(p, exchanged, best, donor)
		}
		allowance -= movedLoad - exchangedLoad
	}
	b.shedRegions(p, donor, targets, ownedLoad, allowance)
}

// chooseExchanged returns a tile of target that donor takes in exchange for a load which would raise target
// well above the mean, and that tile's load on donor, or 0.
func (b *balancer) chooseExchanged(p *plan, load float64, donor, target *machineModel) (_ tileModel, exchangedLoad float64) {
	predicted := target.predictUtilization(load, donor)
	if predicted <= (1+refinedDeviation)*b.mean || donor.getSite() != target.getSite() {
		return tileModel{}, 0
	}
	for _, tile := range b.listMovable(p, target) {
		movedLoad := b.getMovedLoad(p, tile, donor)
		exchangedLoad = movedLoad * target.speed / donor.speed
		if b.hasLeft(tile, donor) || !b.mayOwn(p, tile, donor) || exchangedLoad > load/2 || movedLoad < refinedDeviation*target.load/2 {
			continue
		}
		if predicted-movedLoad/target.capacity >= b.mean/stopRatio {
			return tile, exchangedLoad
		}
	}
	return tileModel{}, 0
}

// hasLink reports that backup has the first backup of some tile of owner.
func (b *balancer) hasLink(p *plan, owner, backup *machineModel) bool {
	if b.links == nil {
		b.links = map[[2]*machineModel]bool{}
		for placement := range p.visitPlacements() {
			b.links[[2]*machineModel{p.nodesByID[placement.Replicas[0]].machine, p.nodesByID[placement.Replicas[1]].machine}] = true
		}
	}
	return b.links[[2]*machineModel{owner, backup}]
}

func (b *balancer) addLink(p *plan, owner, backup *machineModel) {
	if !b.hasLink(p, owner, backup) {
		b.links[[2]*machineModel{owner, backup}] = true
	}
}

// chooseTarget returns the machine that would be the least busy with a load of donor, or nil. Among those that would
// stay below the mean, it prefers one that needs no new link, and then one that needs no copy.
func (b *balancer) chooseTarget(p *plan, tile tileModel, load float64, donor *machineModel, targets []*machineModel, isLinked func(*machineModel) bool) (best *machineModel) {
	p.countVisits(len(targets))
	var bestCost float64
	for _, target := range targets {
		cost := target.predictUtilization(load, donor)
		if replica := p.findReplica(tile, target); cost <= b.mean {
			if replica != 0 && replica != tile.Replicas[1] {
				cost -= b.mean / 4
			}
			if isLinked(target) {
				cost -= b.mean / 2
			}
		}
		if target != donor && b.canMove(target) && tile.fitsOnMachine(target) && (best == nil || cost < bestCost) {
			best, bestCost = target, cost
		}
	}
	return best
}

// lowersPeak reports that moving load is worth while.
func lowersPeak(load float64, donor, target *machineModel) bool {
	return target.predictUtilization(load, donor) <= max((donor.load-load)/donor.capacity, (1-minGain)*donor.getUtilization())
}

// getMovedLoad returns what the owner's machine loses with tile. If its first backup takes it, the two exchange their roles.
func (b *balancer) getMovedLoad(p *plan, tile tileModel, target *machineModel) float64 {
	load := tile.getLoad()
	if p.findReplica(tile, target) == tile.Replicas[1] {
		return load * (1 - b.backupCost)
	}
	return load
}

// shedBackups gives tiles whose first backup is on donor another, which needs no handover. The second backup gets its
// records in rare batches, and costs little. The first is assumed to cost in proportion to its tile.
func (b *balancer) shedBackups(p *plan, donor *machineModel, targets []*machineModel) {
	var tiles []tileModel
	totalLoad, minLoad := 0.0, minTileShare*donor.load/float64(donor.replicaCount)
	if donor.getSite() != "" {
		minLoad = minSiteBackupShare * donor.load
	}
	for _, node := range donor.nodes {
		for _, placement := range node.placements {
			if report := p.getCurrentReport(placement.Tile); report != nil && report.Revision == placement.Revision && report.owner == placement.Replicas[0] && placement.Replicas[1] == node.ID {
				tiles = append(tiles, tileModel{placement, report})
				totalLoad += b.backupCost * tiles[len(tiles)-1].getLoad()
			}
		}
	}
	slices.SortStableFunc(tiles, func(a, b tileModel) int { return cmp.Compare(b.report.Load, a.report.Load) })
	for _, tile := range tiles {
		load := b.backupCost * tile.getLoad()
		if !b.isAboveGoal(donor) || !b.canMove(donor) || load < minLoad || totalLoad < minShedLoad {
			return
		}
		owner := p.nodesByID[tile.Replicas[0]].machine
		isLinked := func(target *machineModel) bool { return b.hasLink(p, owner, target) }
		candidates := slices.DeleteFunc(slices.Clone(targets), func(m *machineModel) bool {
			isPermitted := p.findReplica(tile, m) != 0 || p.canPlace(m.nodes[0], tile.listOthers(tile.Replicas[1]))
			return m == owner || m.getSite() != donor.getSite() || !isPermitted || load < minBackupShare*donor.load && !isLinked(m) ||
				!b.mayPair(p, chooseNode(m, tile.Replicas), p.nodesByID[tile.Replicas[0]])
		})
		best := b.chooseTarget(p, tile, load, donor, candidates, isLinked)
		if best == nil || tile.report.LogBytes > maxMovedLogBytes || !b.isMovable(p, tile) || !lowersPeak(load, donor, best) {
			continue
		}
		first := chooseNode(best, tile.Replicas)
		if !slices.Contains(tile.Replicas, first.ID) && (p.findReplica(tile, best) != 0 || !p.replace(tile, tile.Replicas[1], first)) {
			continue
		}
		if replicas := p.edit(tile.Tile).Replicas; replicas[1] != first.ID {
			slices.Reverse(replicas[1:])
		}
		donor.load, best.load = donor.load-load, best.predictUtilization(load, donor)*best.capacity
		b.countMove(p, donor, best)
		b.addLink(p, owner, best)
		b.addPartners(p, first, p.nodesByID[tile.Replicas[0]])
		p.Logger.Info("moving a backup to balance the load", "tile", p.local.GetRoute(tile.Tile).Tile, "from", donor.name, "to", first.Name, "load_cores", load)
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

// fillLoad takes tiles from the machines above the mean, in turn. It first makes up half of a large deficit, in
// case the tiles cause more load than their reports say. Once it may get no further partner, its donors go below the mean.
func (b *balancer) fillLoad(p *plan, target *machineModel, donors []*machineModel) {
	goal := (target.getUtilization() + b.mean) / 2
	if target.getUtilization() > (1-largeDeviation)*b.mean || p.Clock.Now < b.getHistory(target).refinesUntil {
		goal = b.mean / stopRatio
	}
	lacksTiles := b.lacksTiles(p, target)
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, donor := range donors {
			if target.getUtilization() >= goal || !b.canMove(target) {
				return
			}
			minUtilization := b.mean
			if b.lacksPartnerSlots(p, target) {
				minUtilization *= refinedFillRatio
			}
			if donor == target || donor.getUtilization() <= minUtilization || donor.load < minDonorLoad || donor.hasMeasuredCapacity() && !lacksTiles || !b.canMove(donor) {
				continue
			}
			tiles := b.listMovable(p, donor)
			if !b.mayShedTo(donor, target) || !slices.ContainsFunc(tiles, func(tile tileModel) bool { return b.mayOwn(p, tile, target) }) || !b.adjacency.load(p, donor) {
				continue
			}
			if tile, isFound := b.chooseFillingTile(p, donor, target); isFound {
				b.move(p, tile, donor, target)
				hasMoved = true
			}
		}
	}
}

// chooseFillingTile returns the busiest tile of donor that moves by itself, or else the next of a region.
func (b *balancer) chooseFillingTile(p *plan, donor, target *machineModel) (_ tileModel, isFound bool) {
	ownedLoad := donor.sumOwnedLoad()
	p.countVisits(donor.ownedCount)
	tiles := slices.DeleteFunc(slices.Clone(b.listMovable(p, donor)), func(tile tileModel) bool {
		load := tile.getLoad()
		return load < donor.getMinTileLoad() || b.hasLeft(tile, target) || !b.mayOwn(p, tile, target) || b.isInBusyPair(p, tile, ownedLoad) ||
			target.predictUtilization(load, donor) > min(b.mean, (donor.load-load)/donor.capacity)
	})
	switch {
	case len(tiles) == 0:
		return tileModel{}, false
	case tiles[0].getLoad() >= donor.getMinSingleShare()*ownedLoad:
		return tiles[0], true
	}
	index, chosen := b.chooseRegionMove(p, donor, tiles, []*machineModel{target})
	return tiles[index], chosen != nil
}

func (m *machineModel) sumOwnedLoad() (load float64) {
	for _, node := range m.nodes {
		for _, tile := range node.owned {
			load += tile.getLoad()
		}
	}
	return load
}

func (m *machineModel) getMinTileLoad() float64 { return minTileShare * m.load / float64(m.ownedCount) }

// predictUtilization adds a load that was measured on donor.
func (m *machineModel) predictUtilization(load float64, donor *machineModel) float64 {
	return (m.load + load*donor.speed/m.speed) / m.capacity
}

// chooseNode returns a node of machine that accepts tiles, and is among replicas, or else has the least load and replicas.
func chooseNode(machine *machineModel, replicas []topology.NodeID) (best *nodeModel) {
	for _, node := range machine.nodes {
		if node.acceptsTiles() && slices.Contains(replicas, node.ID) {
			return node
		}
		if node.acceptsTiles() && (best == nil || cmp.Or(cmp.Compare(math.Round(100*node.load), math.Round(100*best.load)), node.replicaCount-best.replicaCount) < 0) {
			best = node
		}
	}
	return best
}

func (b *balancer) countMove(p *plan, donor, target *machineModel) {
	b.moveCount++
	for _, machine := range []*machineModel{donor, target} {
		history := b.getHistory(machine)
		b.moveCounts[machine]++
		if history.changedAt = p.Clock.Now; b.isRefining {
			history.refinesUntil = p.Clock.Now + refinementDuration
		}
	}
}

// shedTile is move for a tile that returns once donor has room, if that has a measured capacity.
func (b *balancer) shedTile(p *plan, tile tileModel, donor, target *machineModel) {
	b.move(p, tile, donor, target)
	if history := b.getHistory(donor); donor.hasMeasuredCapacity() {
		history.shedTiles = append(history.shedTiles, residence{tile.Tile, target.name})
	}
}

// move gives the tile a goal on target.
func (b *balancer) move(p *plan, tile tileModel, donor, target *machineModel) {
	goal, load := chooseNode(target, tile.Replicas), b.getMovedLoad(p, tile, target)
	b.addPartners(p, goal, p.listKeptReplicas(tile, target)...)
	addedLoad := load * donor.speed / target.speed
	donor.load, donor.ownedCount = donor.load-load, donor.ownedCount-1
	target.load, target.ownedCount, goal.load, goal.replicaCount = target.load+addedLoad, target.ownedCount+1, goal.load+addedLoad, goal.replicaCount+1
	p.edit(tile.Tile).Goal = goal.ID
	goal.spareBytes -= tile.getMoveBytes(goal)
	if !slices.Contains(tile.Replicas, goal.ID) {
		goal.disk.reservedBytes += tile.getReplicaSize().diskBytes
	}
	p.moveCount++
	b.movedAt[tile.Tile], b.leftAt[residence{tile.Tile, donor.name}] = p.Clock.Now, p.Clock.Now
	delete(b.movable, donor)
	b.recordSiteMove(load, donor, target)
	if first := p.nodesByID[tile.Replicas[1]].machine; first == target {
		b.addLink(p, target, donor)
	} else {
		b.addLink(p, target, first)
	}
	b.countMove(p, donor, target)
	p.Logger.Info("moving a tile to balance the load", "tile", p.local.GetRoute(tile.Tile).Tile, "from", donor.name, "to", goal.Name, "load_cores", load)
}
