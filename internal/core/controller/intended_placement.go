package controller

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A repair is a stopgap: the placement before it was chosen by the file, an operator or the balancer. It is therefore kept
// until its nodes are back, or until one of those three chooses another:
//
//	Replicas   IntendedReplicas
//	[X B C]                        X fails
//	[B C D]    [X B C]             the repair; further ones leave IntendedReplicas as it is
//	[X B C]                        X reports again, replaces D, and gets the tile back once it has copied the log

// replaceFailed is replace for a repair.
func (p *plan) replaceFailed(tile tileModel, failed, target *nodeModel) bool {
	if !p.replace(tile, failed.ID, target) {
		return false
	}
	if p.state.ClusterVersion.Supports(version.IntendedPlacements) {
		intended := tile.IntendedReplicas
		if len(intended) == 0 {
			intended = tile.Replicas
		}
		p.edit(tile.Tile).IntendedReplicas = intended
	}
	return true
}

// returnToIntended takes one step towards the tile's IntendedReplicas, and reports whether it has.
func (p *plan) returnToIntended(tile tileModel) bool {
	if len(tile.IntendedReplicas) == 0 {
		return false
	}
	missing := p.listMissingIntended(tile.IntendedReplicas, tile.Replicas)
	pinned := p.local.GetRoute(tile.Tile).PinnedNode
	switch {
	case tile.Goal != 0 || pinned != 0 && !slices.Contains(tile.IntendedReplicas, pinned):
		p.edit(tile.Tile).IntendedReplicas = nil
		return false
	case len(missing) == 0:
		p.restoreIntendedOrder(tile)
		return true
	case !tile.isSettled():
		return false
	}
	for _, node := range missing {
		substitutes := slices.DeleteFunc(slices.Clone(tile.Replicas), func(id topology.NodeID) bool {
			return !node.acceptsTiles() || !node.hasSpareBytes(tile.getReplicaBytes()) || !node.hasDiskSpace(tile.getReplicaSize()) ||
				slices.Contains(tile.IntendedReplicas, id) || !p.canPlace(node, tile.listOthers(id))
		})
		if len(substitutes) > 0 {
			p.note(tile.Tile, kindMove, "moving replicas to their usual machines, after a repair or a move", 0)
			// The owner goes last, or two substitutes would hand the tile to each other for ever.
			substitute := slices.MinFunc(substitutes, func(a, b topology.NodeID) int { return tile.rankForRemoval(a) - tile.rankForRemoval(b) })
			p.returnReplica(tile, substitute, node)
			return p.isEdited(tile.Tile)
		}
	}
	return false
}

// listMissingIntended omits the nodes that the topology no longer has.
func (p *plan) listMissingIntended(intended, replicas []topology.NodeID) []*nodeModel {
	return slices.DeleteFunc(p.listNodes(intended), func(node *nodeModel) bool { return node == nil || slices.Contains(replicas, node.ID) })
}

func (p *plan) returnReplica(tile tileModel, substitute topology.NodeID, node *nodeModel) {
	if substitute == tile.report.owner {
		p.preferAnother(tile)
		return
	}
	if !p.replace(tile, substitute, node) {
		return
	}
	placement := p.edit(tile.Tile)
	if len(p.listMissingIntended(tile.IntendedReplicas, placement.Replicas)) > 0 {
		placement.IntendedReplicas = tile.IntendedReplicas
		return
	}
	p.restoreIntendedOrder(tile)
}

// restoreIntendedOrder ends the return, and with it restores the preferred node, unless another is pinned, and the first backup.
func (p *plan) restoreIntendedOrder(tile tileModel) {
	placement := p.edit(tile.Tile)
	placement.IntendedReplicas = nil
	getRank := func(id topology.NodeID) int {
		if id == p.local.GetRoute(tile.Tile).PinnedNode {
			return -1
		}
		if index := slices.Index(tile.IntendedReplicas, id); index >= 0 {
			return index
		}
		return len(tile.IntendedReplicas)
	}
	slices.SortStableFunc(placement.Replicas, func(a, b topology.NodeID) int { return getRank(a) - getRank(b) })
}
