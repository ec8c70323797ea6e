package controller

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A machine with less than minReplicaShare of its share of the replicas gets backups.
const minReplicaShare = 0.8

// evenCounts gives machines with less than half of the mean number of tiles their share, while load says nothing.
func (b *balancer) evenCounts(p *plan, machines, usable []*machineModel) {
	ownedCount := 0
	for _, machine := range usable {
		ownedCount += machine.ownedCount
	}
	meanCount := ownedCount / len(usable)
	for _, target := range machines {
		if 2*target.ownedCount >= meanCount {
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
			b.move(p, tiles[len(tiles)-1], donor, target)
		}
	}
}

func (m *machineModel) countPermanentReplicas() float64 {
	return float64(m.replicaCount - m.temporaryCount)
}

// evenReplicas gives a machine with far less than its share of the replicas and of the load some backups of those
// with more than theirs.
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
		for tile := range p.visitReported() {
			if target.countPermanentReplicas()+1 > getShare(target) || !b.canMove(target) {
				break
			}
			if !b.isMovable(p, tile) || p.findReplica(tile, target) != 0 {
				continue
			}
			getExcess := func(id topology.NodeID) float64 {
				return p.nodesByID[id].machine.countPermanentReplicas() - getShare(p.nodesByID[id].machine)
			}
			removed := slices.MaxFunc(tile.Replicas[1:], func(a, b topology.NodeID) int { return cmp.Compare(getExcess(a), getExcess(b)) })
			removed = cmp.Or(p.findColocatedReplica(tile, target), removed)
			if removed != tile.Replicas[0] && getExcess(removed) >= 1 && !p.nodesByID[removed].machine.isSilent && tile.report.owner == tile.Replicas[0] && p.replace(tile, removed, chooseNode(target, nil)) {
				b.countMove(p, p.nodesByID[removed].machine, target)
			}
		}
	}
}
