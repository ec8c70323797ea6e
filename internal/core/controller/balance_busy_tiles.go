package controller

import (
	"cmp"
	"slices"
)

// A busy one-core machine enlarges its batches, so its busy share hardly follows its writes: of 252 machines, those with 250 and
// with 9,500 writes/s were 64 and 72% busy without their steal. Its share of slow writes follows the steal instead. Moving small
// tiles then gains little, and a tile with many writes gains most from a machine whose core is all there
// (journal/decisions/balancing-regions.md).

// minCapacityGain is the factor by which such a tile's new machine must be stronger. It exceeds the differences between machines
// without steal, and rules out a cycle of moves.
const minCapacityGain = 1.35

func (m *machineModel) getStrength() float64 { return m.capacity * m.speed }

// moveBusyTiles gives the donor's busiest tile and its busy neighbour to a much stronger machine, and reports whether it has.
// The target sheds its own tiles if it becomes too busy.
func (b *balancer) moveBusyTiles(p *plan, donor *machineModel, targets []*machineModel) bool {
	tiles, ownedLoad := b.listMovable(p, donor), donor.sumOwnedLoad()
	if !donor.hasMeasuredCapacity() || donor.getBusiestTileShare() < minPairShare || len(tiles) == 0 || tiles[0].getLoad() < minPairShare*ownedLoad {
		return false
	}
	group := []tileModel{tiles[0]}
	if b.isInBusyPair(p, tiles[0], ownedLoad) {
		index := slices.IndexFunc(tiles, func(tile tileModel) bool { return slices.Contains(b.adjacency.neighbours[tiles[0].Tile], tile.Tile) })
		if index < 0 || !b.isInBusyPair(p, tiles[index], ownedLoad) {
			return false
		}
		group = append(group, tiles[index])
	}
	p.countVisits(len(targets))
	candidates := slices.DeleteFunc(slices.Clone(targets), func(target *machineModel) bool {
		isSuitable := target.getSite() == donor.getSite() && target.getStrength() >= minCapacityGain*donor.getStrength() &&
			target.getUtilization() <= b.mean && b.moveCounts[target] == 0
		return !isSuitable || slices.ContainsFunc(group, func(tile tileModel) bool {
			return b.hasLeft(tile, target) || !b.mayOwn(p, tile, target) || !b.hasPassage(p, tile, target)
		})
	})
	if len(candidates) == 0 {
		return false
	}
	best := slices.MinFunc(candidates, func(first, second *machineModel) int {
		return cmp.Compare(p.sumCommitUtilization(first), p.sumCommitUtilization(second))
	})
	for _, tile := range group {
		b.move(p, tile, donor, best)
	}
	return true
}

// sumCommitUtilization adds the utilization of machine and that of its busiest backup in the topology, which its tiles will share.
func (p *plan) sumCommitUtilization(machine *machineModel) float64 {
	return machine.getUtilization() + p.getBackupUtilization(machine)
}

func (p *plan) getBackupUtilization(machine *machineModel) (backupUtilization float64) {
	for _, peer := range machine.nodes[0].Backups {
		if backup := p.nodesByID[peer.ID]; backup != nil {
			backupUtilization = max(backupUtilization, backup.machine.getUtilization())
		}
	}
	return backupUtilization
}

// hasPassage reports that tile can reach target without an overloaded owner. Within a site the new replica replaces the owner's, so
// a backup in another site owns the tile meanwhile.
func (b *balancer) hasPassage(p *plan, tile tileModel, target *machineModel) bool {
	return p.findColocatedReplica(tile, target) != tile.Replicas[0] || slices.ContainsFunc(p.listNodes(tile.Replicas[1:]), func(node *nodeModel) bool {
		return !node.machine.isOverloaded()
	})
}

// overloadedBusyShare is the busy share from which a machine may be unable to serve a further tile, even for a moment.
const overloadedBusyShare = 0.88

func (m *machineModel) isOverloaded() bool {
	return m.hasMeasuredCapacity() && m.busyShare >= overloadedBusyShare
}
