package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// recordSites sets plan.usableSites, and notes the sites of which no node is alive.
func (p *plan) recordSites() {
	isAlive, isAccused := map[string]bool{}, map[string]bool{}
	for _, node := range p.nodeList {
		if node.Site == "" {
			return
		}
		isAlive[node.Site] = isAlive[node.Site] || node.isAlive
		isAccused[node.Site] = isAccused[node.Site] || p.nodes[node.ID].reportedSilentAt > 0
		if node.isUsable && !slices.Contains(p.usableSites, node.Site) {
			p.usableSites = append(p.usableSites, node.Site)
		}
	}
	// A new controller knows of no live node until the reports have arrived.
	for site := range isAlive {
		if !isAlive[site] && isAccused[site] && p.Clock.Now-p.startedAt >= newReplicaTimeout {
			p.sitesSilentAt[site] = p.Clock.Now
		}
	}
}

// hasUsableSiteBesides spares each tile of a failed site the search of all nodes, in every plan.
func (p *plan) hasUsableSiteBesides(kept []*nodeModel) bool {
	return p.local.Self.Site == "" || slices.ContainsFunc(p.usableSites, func(site string) bool {
		return !slices.ContainsFunc(kept, func(node *nodeModel) bool { return node.Site == site })
	})
}

// getSiteReturnTime returns when the site of node was last wholly silent, if it has a usable node again, and otherwise 0. The repair
// delay starts again then, or the first machine to return would get the replicas of all the others.
func (p *plan) getSiteReturnTime(node *nodeModel) time.Duration {
	if !slices.Contains(p.usableSites, node.Site) {
		return 0
	}
	return p.sitesSilentAt[node.Site]
}

// spread moves one replica out of a site that holds two, which only a change of the sites causes, and reports whether it has.
func (p *plan) spread(tile tileModel) bool {
	if placement.IsSpread(p.local.GetRoute(tile.Tile).ListPermanentReplicas()) {
		return false
	}
	colocated := slices.DeleteFunc(slices.Clone(tile.Replicas), func(id topology.NodeID) bool {
		return p.canPlace(p.nodesByID[id], tile.listOthers(id))
	})
	// A tile with two replicas first gets a third from repair.
	if len(colocated) == 0 || len(tile.Replicas) <= topology.BackupCount {
		return false
	}
	// Of equal ranks the later replica goes, which keeps the preferred node and the first backup.
	slices.Reverse(colocated)
	removed := slices.MinFunc(colocated, func(a, b topology.NodeID) int { return tile.rankForRemoval(a) - tile.rankForRemoval(b) })
	site := p.nodesByID[removed].Site
	p.note(tile.Tile, kindMove, fmt.Sprintf("moving replicas out of site %q, which holds two of a tile", site), 0)
	if !p.hasCopySlot(tile) {
		return false
	}
	target := p.chooseReplicaOrDrained(tile.requestInsteadOf(removed))
	if target == nil {
		p.note(tile.Tile, kindBlocked, fmt.Sprintf("site %q holds two replicas of a tile, and no other site has a running, healthy machine for one", site), 0)
		return false
	}
	return p.replace(tile, removed, target)
}

// keepSiteOrder follows a replacement within a site, and gives the new replica the position of the removed one. The tile's
// owner then returns to the site of its neighbours, and its first backup stays the nearest.
func (p *plan) keepSiteOrder(tile tileModel, removed topology.NodeID, added *nodeModel) {
	index := slices.Index(tile.Replicas, removed)
	if added == nil || added.Site == "" || index < 0 || p.nodesByID[removed].Site != added.Site {
		return
	}
	if index == 0 && (!added.isEligible || !added.hasSpareBytes(tile.getContentBytes())) {
		return
	}
	placement := p.edit(tile.Tile)
	placement.Replicas = slices.Clone(tile.Replicas)
	placement.Replicas[index] = added.ID
}
