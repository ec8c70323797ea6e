package controller

import (
	"slices"
	"time"
)

// The node of a one-core machine spends spare time on shorter batches, so its busy share says little about its load or its latency
// until it nears 1. Evening such shares out only separates neighbours, which costs packets. A machine with a measured capacity
// therefore keeps its tiles unless it stays above its busy limit (journal/decisions/balancing-slow-machines.md):
//
//	above its limit for minOverloadDuration    it sheds a quarter of the mean number of tiles in each round, within its site
//	below the limit by reliefMargin            the rounds end
//	as busy without half of its tiles          it backs off to one round in minReturnDelay, unless it is saturated
//	has room after minReturnDelay              the tiles return in rounds of the same size, so the placement does not fragment
const (
	// The busy limit is overloadedBusyShare, less busyTileMargin times the share of the busiest tile in the machine's load.
	// One stall delays all writes of that tile, which may be more than the slowest 1% of the cluster's.
	busyTileMargin = 0.2
	// A machine must also exceed the mean by minBusyExcess, or a fifth of a busy cluster would shed tiles to machines that are hardly
	// better. A busy tile lowers that like the limit, and a recent round by half as much, down to minBusyTileExcess.
	minBusyExcess, minBusyTileExcess = 0.18, 0.06
	// From minOutlierBusyShare, where the node's batches are long, a largeDeviation from the mean exceeds the limit too.
	minOutlierBusyShare = 0.75
	// minOverloadDuration outlasts the 12 s for which the district of a moving rush hour saturates a machine. Time below
	// the limit cancels as much above it.
	minOverloadDuration = 15 * time.Second
	// For reliefDuration after a round, the limit is lower by reliefMargin. A machine has room if it is as far below its limit.
	reliefDuration, reliefMargin = 30 * time.Second, 0.1
	// A round moves at most 1/roundDivisor of the mean number of tiles, and a target takes half of that. Within a site, a backup owns
	// the tiles between their two handovers, and more would overload it. minRoundSize permits an exchange.
	roundDivisor, minRoundSize = 4, 2
	// minRoundInterval outlasts the moves of a round, and the smoothing of the busy share after them.
	minRoundInterval = 12 * time.Second
	// Rounds have had an effect if the busy share has fallen by minBusyReduction. From saturatedBusyShare it cannot show one.
	minBusyReduction, saturatedBusyShare = 0.05, 0.97
	// For massRecoveryDuration after a mass failure, the catch-up and the return of the tiles explain an overload.
	massRecoveryDuration = time.Minute
	// Below minReturnMean the cluster is too idle for a busy share to show whether a machine is still slow.
	minReturnMean = 0.4
)

// getBusiestTileShare counts the load of the backups too, or any tile of a machine that has shed most would seem busy.
func (m *machineModel) getBusiestTileShare() float64 {
	var maxLoad, totalLoad float64
	for _, node := range m.nodes {
		totalLoad += node.load
		for _, tile := range node.owned {
			maxLoad = max(maxLoad, tile.getLoad())
		}
	}
	return maxLoad / max(totalLoad, minDonorLoad)
}

func (m *machineModel) getBusyLimit() float64 {
	return overloadedBusyShare - busyTileMargin*m.getBusiestTileShare()
}

func (b *balancer) exceedsBusyLimit(p *plan, machine *machineModel) bool {
	minExcess := minBusyExcess - busyTileMargin*machine.getBusiestTileShare()
	limit := min(machine.getBusyLimit(), max((1+largeDeviation)*b.mean, minOutlierBusyShare))
	if b.wasRelievedWithin(p, machine, reliefDuration) {
		limit, minExcess = min(limit-reliefMargin, startRatio*b.mean), minExcess-reliefMargin/2
	}
	return machine.busyShare >= max(limit, b.mean+max(minExcess, minBusyTileExcess))
}

// updatePacedHistory takes the time since the previous plan.
func (b *balancer) updatePacedHistory(p *plan, machine *machineModel, elapsed time.Duration) {
	history, now := b.getHistory(machine), p.Clock.Now
	switch {
	case now < b.massRecoveryUntil:
		history.overloadDuration = 0
	case b.exceedsBusyLimit(p, machine):
		history.overloadDuration = min(history.overloadDuration+elapsed, smallDeviationDuration)
	case now-history.changedAt > machineCooldown:
		history.overloadDuration = max(history.overloadDuration-elapsed, 0)
	}
	if history.overloadDuration == 0 || machine.ownedCount >= history.initialOwnedCount {
		history.initialOwnedCount, history.peakBusyShare = machine.ownedCount, 0
	}
	if 2*machine.ownedCount > history.initialOwnedCount {
		history.peakBusyShare = max(history.peakBusyShare, machine.busyShare)
	}
	if history.overloadDuration == 0 && (!b.lacksTiles(p, machine) || !b.mayRefill(p, machine)) {
		history.normalAt = now
	}
}

// isPacedMachineDue is machineHistory.isDue for a machine with a measured capacity that is above the mean.
func (b *balancer) isPacedMachineDue(p *plan, machine *machineModel) bool {
	return b.getHistory(machine).overloadDuration >= minOverloadDuration && b.exceedsBusyLimit(p, machine) && !b.isPacedMachineBackingOff(p, machine)
}

// isPacedMachineBackingOff evaluates the moves of half of the tiles together, since the busy share does not show the effect of one round.
func (b *balancer) isPacedMachineBackingOff(p *plan, machine *machineModel) bool {
	history := b.getHistory(machine)
	return 2*machine.ownedCount <= history.initialOwnedCount && b.wasRelievedWithin(p, machine, minReturnDelay) &&
		history.peakBusyShare-minBusyReduction < machine.busyShare && max(history.peakBusyShare, machine.busyShare) < saturatedBusyShare
}

// isOverdue lets a machine shed tiles although it has had no rest. The slowest machines lose and regain some all the time, by failovers and
// for their lag.
func (b *balancer) isOverdue(p *plan, machine *machineModel) bool {
	return machine.hasMeasuredCapacity() && !b.wasRelievedWithin(p, machine, minRoundInterval) && b.isPacedMachineDue(p, machine)
}

// hasRoom also requires that the machine's backups are not overloaded, since the tiles that it gets will commit there.
func (b *balancer) hasRoom(p *plan, machine *machineModel) bool {
	if !machine.hasMeasuredCapacity() {
		return true
	}
	hasOverloadedBackup := machine.getSite() != "" && p.getBackupUtilization(machine) >= overloadedBusyShare
	return machine.busyShare <= machine.getBusyLimit()-reliefMargin && !b.wasRelievedWithin(p, machine, minReturnDelay) && !hasOverloadedBackup
}

// isPacedTargetFull takes the busy share that target would have with a further tile.
func (b *balancer) isPacedTargetFull(target *machineModel, predicted float64) bool {
	return target.hasMeasuredCapacity() && (2*b.moveCounts[target] >= b.pacedRoundSize || predicted > target.getBusyLimit()-reliefMargin)
}

// returnShedTiles moves the latest of them first, so that both regions stay connected. It forgets those that have moved on.
func (b *balancer) returnShedTiles(p *plan, machine *machineModel, eligible []*machineModel) {
	history := b.getHistory(machine)
	if len(history.shedTiles) == 0 || b.mean < minReturnMean || b.moveCounts[machine] > 0 || !b.hasRoom(p, machine) {
		return
	}
	for len(history.shedTiles) > 0 && b.canMove(machine) && machine.getUtilization() < machine.getBusyLimit()-reliefMargin {
		shed := history.shedTiles[len(history.shedTiles)-1]
		if holder := p.findFutureMachine(shed.tile); holder != nil && holder.name == shed.machine {
			if !slices.Contains(eligible, holder) {
				return
			}
			tiles := b.listMovable(p, holder)
			if index := slices.IndexFunc(tiles, func(tile tileModel) bool { return tile.Tile == shed.tile }); index >= 0 {
				if !b.hasPassage(p, tiles[index], machine) || !b.mayOwn(p, tiles[index], machine) {
					return
				}
				b.move(p, tiles[index], holder, machine)
				// The holder is again the best target for it.
				delete(b.leftAt, shed)
			}
		}
		history.shedTiles = history.shedTiles[:len(history.shedTiles)-1]
	}
}
