package controller

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Two nodes are partners if one owns a tile of which the other has a replica. Partners exchange heartbeats, and a datagram for each
// batch, however few tiles they share. A one-core machine with 200 partners has no time left even without a client.
//
// Invariant: the balancer gives no node a new partner beyond its limit. A machine that it fills therefore takes more from
// fewer donors (journal/decisions/balancing-regions.md).

// partnersPerCore is that limit for a node with one core. A generated topology gives a node two to four partners.
const partnersPerCore = 12

func (n *nodeModel) getPartnerLimit() int {
	return partnersPerCore * max(int(n.machine.coreCount)/len(n.machine.nodes), 1)
}

// getPartners includes the moves of this plan. The cluster state's log is left out, since the balancer does not move it.
func (b *balancer) getPartners(p *plan, node *nodeModel) map[*nodeModel]bool {
	if partners, isKnown := b.partners[node]; isKnown {
		return partners
	}
	partners := map[*nodeModel]bool{}
	p.countVisits(len(node.placements))
	for _, placed := range node.placements {
		owner := p.nodesByID[cmp.Or(placed.Goal, placed.Replicas[0])]
		if placed.Tile == topology.StateTile || owner == nil {
			continue
		}
		if owner != node {
			partners[owner] = true
			continue
		}
		for _, id := range placed.Replicas {
			partners[p.nodesByID[id]] = true
		}
	}
	delete(partners, node)
	b.partners[node] = partners
	return partners
}

// mayPair reports that node may become the partner of all others.
func (b *balancer) mayPair(p *plan, node *nodeModel, others ...*nodeModel) bool {
	partners, addedCount := b.getPartners(p, node), 0
	for _, other := range others {
		if other == node || partners[other] {
			continue
		}
		if addedCount++; len(b.getPartners(p, other)) >= other.getPartnerLimit() || len(partners)+addedCount > node.getPartnerLimit() {
			return false
		}
	}
	return true
}

func (b *balancer) addPartners(p *plan, node *nodeModel, others ...*nodeModel) {
	for _, other := range others {
		if other != node {
			b.getPartners(p, node)[other], b.getPartners(p, other)[node] = true, true
		}
	}
}

// listKeptReplicas returns the replicas of tile that remain once it has moved to target; see chooseReplaced.
func (p *plan) listKeptReplicas(tile tileModel, target *machineModel) []*nodeModel {
	removed := p.findColocatedReplica(tile, target)
	if removed == 0 && len(tile.Replicas) > topology.BackupCount {
		removed = tile.Replicas[topology.BackupCount]
	}
	return p.listNodes(tile.listOthers(removed))
}

// mayOwn reports that target has the memory and the partners for tile.
func (b *balancer) mayOwn(p *plan, tile tileModel, target *machineModel) bool {
	return tile.fitsOnMachine(target) && b.mayPair(p, chooseNode(target, tile.Replicas), p.listKeptReplicas(tile, target)...)
}

// lacksPartnerSlots reports that no node of machine may take a tile of a further donor.
func (b *balancer) lacksPartnerSlots(p *plan, machine *machineModel) bool {
	return !slices.ContainsFunc(machine.nodes, func(node *nodeModel) bool {
		return len(b.getPartners(p, node))+topology.BackupCount <= node.getPartnerLimit()
	})
}
