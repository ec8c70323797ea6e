package controller

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The emptiest node differs for each of an owner's tiles, so its repairs and temporary replicas would make it the partner of a whole
// site; see balance_partners.go. They therefore go to a few nodes that have room for a further partner. If no node has, any may
// take the replica, since redundancy comes first.

const (
	// An owner's new replicas in one site go to at most its limit of partners over repairPartnerDivisor.
	repairPartnerDivisor = 4
	// reservedPartnerCount slots of each node are kept for the owners that have no suitable partner yet.
	reservedPartnerCount = 4
)

// getPresentPartners follows the owners' reports and the temporary replicas, which the balancer's getPartners does not. It omits
// the nodes that are down, and includes the repairs of this plan.
func (p *plan) getPresentPartners(node *nodeModel) map[*nodeModel]bool {
	if p.presentPartners == nil {
		p.presentPartners = map[*nodeModel]map[*nodeModel]bool{}
		for _, other := range p.nodeList {
			p.presentPartners[other] = map[*nodeModel]bool{}
		}
		for placed := range p.visitPlacements() {
			if report := p.getCurrentReport(placed.Tile); report != nil {
				for _, replica := range p.listNodes(slices.Concat(placed.Replicas, placed.TemporaryReplicas)) {
					p.addPresentPartners(tileModel{placed, report}, replica)
				}
			}
		}
	}
	return p.presentPartners[node]
}

// addPresentPartners records that replica holds tile.
func (p *plan) addPresentPartners(tile tileModel, replica *nodeModel) {
	if owner := p.nodesByID[tile.report.owner]; owner != nil && owner != replica && replica.isAlive && tile.Tile != topology.StateTile {
		p.getPresentPartners(owner)[replica], p.getPresentPartners(replica)[owner] = true, true
	}
}

// limitPartners removes the candidates that would become a needless partner of owner, which may be nil.
func (p *plan) limitPartners(candidates []*nodeModel, owner *nodeModel) []*nodeModel {
	if owner == nil {
		return candidates
	}
	partners, partnerCount := p.getPresentPartners(owner), 0
	for _, node := range candidates {
		if partners[node] {
			partnerCount++
		}
	}
	countFreeSlots := func(node *nodeModel) int { return node.getPartnerLimit() - len(p.getPresentPartners(node)) }
	isNeedless := func(node *nodeModel) bool {
		if partners[node] || partnerCount == 0 {
			return !partners[node] && countFreeSlots(node) <= 0
		}
		return partnerCount >= owner.getPartnerLimit()/repairPartnerDivisor || min(countFreeSlots(owner), countFreeSlots(node)) <= reservedPartnerCount
	}
	if !slices.ContainsFunc(candidates, func(node *nodeModel) bool { return !isNeedless(node) }) {
		return candidates
	}
	return slices.DeleteFunc(candidates, isNeedless)
}
