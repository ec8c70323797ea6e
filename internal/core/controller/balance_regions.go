package controller

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// An overlap within a node costs no packet, so a move that separates neighbours adds load to both machines. The balancer therefore
// treats a donor's tiles in three ways (journal/decisions/balancing-regions.md):
//
//	a tile with minPairShare of its tiles' load, and a neighbour with minSingleShare    stay together, since the load is their overlap's
//	any other tile with the result of getMinSingleShare                                 moves by itself, the busiest first (shedLoad)
//	the remaining small tiles                                                           move as a connected region, from the edge inwards
const (
	minPairShare   = 0.2
	minSingleShare = 0.05
)

// getMinSingleShare is higher on a one-core machine, where the packets of a tile's overlaps cost more than its writes.
func (m *machineModel) getMinSingleShare() float64 {
	if m.hasMeasuredCapacity() {
		return minPairShare
	}
	return minSingleShare
}

func (t tileModel) getLoad() float64 { return float64(t.report.Load) / 1e6 }

// isInBusyPair reports that of tile and a neighbour on its machine, one has minPairShare of ownedLoad and the other minSingleShare.
// The loads differ that much if only one side of their overlap is written.
func (b *balancer) isInBusyPair(p *plan, tile tileModel, ownedLoad float64) bool {
	isBusyOnMachine := func(id cell.TileID) bool {
		report := p.getCurrentReport(id)
		if report == nil || report.owner != tile.report.owner {
			return false
		}
		load := float64(report.Load) / 1e6
		return load >= minSingleShare*ownedLoad && max(load, tile.getLoad()) >= minPairShare*ownedLoad
	}
	return tile.getLoad() >= minSingleShare*ownedLoad && slices.ContainsFunc(b.adjacency.neighbours[tile.Tile], isBusyOnMachine)
}

// shedRegions moves small tiles of donor with up to allowance cores, of the ownedLoad that it had before this plan.
func (b *balancer) shedRegions(p *plan, donor *machineModel, targets []*machineModel, ownedLoad, allowance float64) {
	tiles := slices.DeleteFunc(slices.Clone(b.listMovable(p, donor)), func(tile tileModel) bool {
		return tile.getLoad() >= donor.getMinSingleShare()*ownedLoad || b.isInBusyPair(p, tile, ownedLoad)
	})
	if !b.needsRegionMoves(p, donor, tiles, ownedLoad) {
		return
	}
	// In a site above the mean, its machines first share the site's load.
	maxUtilization := max(stopRatio*b.mean, b.sites[donor.getSite()].getUtilization())
	targets = b.listRegionTargets(p, donor, targets, maxUtilization/stopRatio)
	for len(targets) > 0 && len(tiles) > 0 && allowance > 0 && b.isAboveGoal(donor) && b.canMove(donor) {
		index, target := b.chooseRegionMove(p, donor, tiles, targets)
		if target == nil {
			return
		}
		tile := tiles[index]
		load := b.getMovedLoad(p, tile, target)
		if predicted := target.predictUtilization(load, donor); !b.canMove(target) || predicted > maxUtilization || b.isPacedTargetFull(target, predicted) {
			targets = slices.DeleteFunc(targets, func(m *machineModel) bool { return m == target })
			continue
		}
		b.shedTile(p, tile, donor, target)
		tiles, allowance = slices.Delete(tiles, index, index+1), allowance-load
	}
}

// listRegionTargets returns the machines below maxUtilization that may take tiles of donor. Those of other sites count only if no
// machine of its own has room, and donor has been above the threshold for a while. A machine that was relieved is not filled above the mean again.
func (b *balancer) listRegionTargets(p *plan, donor *machineModel, machines []*machineModel, maxUtilization float64) []*machineModel {
	withRoom := slices.DeleteFunc(slices.Clone(machines), func(m *machineModel) bool {
		// A machine that is too full for one tile must not keep the other sites from counting.
		isFull := m.getUtilization() >= maxUtilization || b.isPacedTargetFull(m, stopRatio*m.getUtilization())
		return m == donor || isFull || m.getUtilization() >= b.mean && b.wasRelievedWithin(p, m, minReturnDelay)
	})
	permitted := slices.DeleteFunc(slices.Clone(withRoom), func(m *machineModel) bool { return !b.mayShedTo(donor, m) })
	siteHasRoom := slices.ContainsFunc(p.machines, func(m *machineModel) bool {
		return m.getSite() == donor.getSite() && !m.isSilent && m.getUtilization() < b.mean
	})
	if len(permitted) > 0 || siteHasRoom || !b.hasLastingDeviation(p, donor) {
		return permitted
	}
	return slices.DeleteFunc(withRoom, func(m *machineModel) bool { return m.getUtilization() >= b.mean })
}

// needsRegionMoves lets a load that is mostly in other tiles last longer first, since a bulk write or a restart soon ends by itself.
func (b *balancer) needsRegionMoves(p *plan, donor *machineModel, tiles []tileModel, ownedLoad float64) bool {
	smallLoad := 0.0
	for _, tile := range tiles {
		smallLoad += tile.getLoad()
	}
	return donor.hasMeasuredCapacity() || 2*smallLoad >= ownedLoad || b.hasLastingDeviation(p, donor)
}

// chooseRegionMove returns the move that leaves the smallest share of a tile's overlaps between machines, and among equal ones that to the
// least busy target. Earlier moves of the plan count, so the region grows from them.
func (b *balancer) chooseRegionMove(p *plan, donor *machineModel, tiles []tileModel, targets []*machineModel) (bestIndex int, best *machineModel) {
	var bestGain float64
	for index, tile := range tiles {
		neighbours, overlapCounts := b.adjacency.neighbours[tile.Tile], map[*machineModel]int{}
		p.countVisits(1 + (len(neighbours)+len(targets))/regionWorkPerVisit)
		for _, neighbour := range neighbours {
			overlapCounts[p.findFutureMachine(neighbour)]++
		}
		for _, target := range targets {
			gain := float64(overlapCounts[target]-overlapCounts[donor]) / float64(max(len(neighbours), 1))
			isBetter := best == nil || gain > bestGain || gain == bestGain && target.getUtilization() < best.getUtilization()
			if isBetter && !b.hasLeft(tile, target) && b.mayOwn(p, tile, target) && b.hasPassage(p, tile, target) {
				bestIndex, best, bestGain = index, target, gain
			}
		}
	}
	return bestIndex, best
}

// regionWorkPerVisit is the number of overlaps and targets that take as long as one visit of a stepper.
const regionWorkPerVisit = 16

// findFutureMachine returns the machine that will own tile after the moves that have begun, or nil if it has been removed.
func (p *plan) findFutureMachine(tile cell.TileID) *machineModel {
	state := p.state
	if p.next != nil {
		state = p.next
	}
	placed := state.Find(tile)
	if placed == nil {
		return nil
	}
	return p.nodesByID[cmp.Or(placed.Goal, placed.Replicas[0])].machine
}
