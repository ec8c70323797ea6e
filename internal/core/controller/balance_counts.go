package controller

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A machine with less than minReplicaShare of its share of the replicas gets backups.
	minReplicaShare = 0.8
	// Those may bring a node to its limit of partners over backupPartnerDivisor, which leaves the rest for tiles. Its donors then
	// give up to maxReplicaDeficit of their own share.
	backupPartnerDivisor = 3
	maxReplicaDeficit    = 0.15
)

// mayRefill reports that machine has few tiles or replicas for another reason than its load.
func (b *balancer) mayRefill(p *plan, machine *machineModel) bool {
	return !b.wasRelievedWithin(p, machine, minRefillDelay) && !machine.isOverloaded()
}

// evenCounts gives machines with less than half of the mean number of tiles their share, while load says nothing.
func (b *balancer) evenCounts(p *plan, machines, usable []*machineModel) {
	ownedCount := 0
	for _, machine := range usable {
		ownedCount += machine.ownedCount
	}
	meanCount := ownedCount / len(usable)
	for _, target := range machines {
		if 2*target.ownedCount >= meanCount || !b.mayRefill(p, target) {
			continue
		}
		donors := slices.DeleteFunc(slices.Clone(machines), func(donor *machineModel) bool { return !b.mayFillFrom(donor, target, meanCount) })
		for target.ownedCount < meanCount && b.canMove(target) {
			p.countVisits(len(donors))
			donor := slices.MaxFunc(donors, func(a, b *machineModel) int { return a.ownedCount - b.ownedCount })
			tiles := b.listMovable(p, donor)
			if donor.ownedCount <= target.ownedCount+1 || len(tiles) == 0 || !tiles[len(tiles)-1].fitsOnMachine(target) {
				break
			}
			if !b.mayOwn(p, tiles[len(tiles)-1], target) {
				donors = slices.DeleteFunc(donors, func(m *machineModel) bool { return m == donor })
				continue
			}
			b.move(p, tiles[len(tiles)-1], donor, target)
		}
	}
}

func (m *machineModel) countPermanentReplicas() float64 {
	return float64(m.replicaCount - m.temporaryCount)
}

// evenReplicas gives a machine with far less than its share of the replicas and of the load some backups of those
// with more than theirs. With sites the backups follow the tiles that the balancer moves, so it must lack half of its share.
func (b *balancer) evenReplicas(p *plan, usable []*machineModel) {
	var replicaCount, coreCount float64
	for _, machine := range usable {
		replicaCount, coreCount = replicaCount+machine.countPermanentReplicas(), coreCount+machine.coreCount
	}
	getShare := func(m *machineModel) float64 { return replicaCount * m.coreCount / coreCount }
	for _, target := range usable {
		if target.countPermanentReplicas()+1 > minReplicaShare*getShare(target) || target.isSilent || target.load >= minDonorLoad && target.getUtilization() > fillRatio*b.mean {
			continue
		}
		if !b.mayRefill(p, target) || target.getSite() != "" && 2*target.countPermanentReplicas() > getShare(target) {
			continue
		}
		for tile := range p.visitReported() {
			if target.countPermanentReplicas()+1 > getShare(target) || !b.canMove(target) {
				break
			}
			added, owner := chooseNode(target, nil), p.nodesByID[tile.Replicas[0]]
			partners := b.getPartners(p, added)
			isFull := len(partners) >= added.getPartnerLimit()/backupPartnerDivisor
			if isFull && !partners[owner] || !b.isMovable(p, tile) || p.findReplica(tile, target) != 0 || !b.mayPair(p, added, owner) ||
				added.hasDeficit() || !added.hasCapacity(tile.getReplicaSize()) {
				continue
			}
			getExcess := func(id topology.NodeID) float64 {
				return p.nodesByID[id].machine.countPermanentReplicas() - getShare(p.nodesByID[id].machine)
			}
			removed := slices.MaxFunc(tile.Replicas[1:], func(a, b topology.NodeID) int { return cmp.Compare(getExcess(a), getExcess(b)) })
			removed = cmp.Or(p.findColocatedReplica(tile, target), removed)
			donor, minExcess := p.nodesByID[removed].machine, 1.0
			if isFull {
				minExcess -= maxReplicaDeficit * getShare(donor)
			}
			if removed != owner.ID && getExcess(removed) >= minExcess && !donor.isSilent && tile.report.owner == owner.ID && p.replace(tile, removed, added) {
				b.countMove(p, donor, target)
				b.addPartners(p, added, owner)
			}
		}
	}
}
