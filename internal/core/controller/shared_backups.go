package controller

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile that the balancer moves keeps its backups, so its new owner replicates to two further nodes. Each such pair costs
// a datagram and an acknowledgement in most flushes, however few tiles share it. With sites, where all tiles of a node have the
// same two backups, the tile therefore takes those after its move (journal/decisions/peer-traffic.md):
//
//	Replicas     IntendedReplicas
//	[A0 A1 A2]                         the balancer chooses B0
//	[B0 A1 A2]   [B0 B1 B2]            B0 owns the tile; returnToIntended replaces one backup at a time
//	[B0 B1 B2]

// shareBackups runs at the end of a move to owner.
func (p *plan) shareBackups(tile tileModel, owner *nodeModel) {
	isBalancing := tile.Goal == owner.ID && !tile.SkipsReturnDelay
	if !isBalancing || owner.Site == "" || !p.state.ClusterVersion.Supports(version.IntendedPlacements) {
		return
	}
	p.countVisits(len(owner.placements))
	intended := slices.Clone(tile.Replicas)
	for _, peer := range owner.Backups {
		backup := p.nodesByID[peer.ID]
		index := slices.IndexFunc(intended, func(id topology.NodeID) bool { return p.nodesByID[id].Site == peer.Site })
		if index > 0 && backup != nil && p.hasRoomForBackups(backup) && countSharedTiles(owner, backup) > countSharedTiles(owner, p.nodesByID[intended[index]]) {
			intended[index] = peer.ID
		}
	}
	if !slices.Equal(intended, tile.Replicas) {
		p.edit(tile.Tile).IntendedReplicas = intended
	}
}

// hasRoomForBackups is false for a machine that the balancer tries to relieve. Its moves would otherwise seem to have no effect.
func (p *plan) hasRoomForBackups(node *nodeModel) bool {
	if node.machine.hasMeasuredCapacity() {
		return node.acceptsTiles() && !node.machine.isOverloaded()
	}
	return node.acceptsTiles() && node.machine.getUtilization() <= startRatio*p.balancer.mean
}

// countSharedTiles counts both directions, which share their datagrams.
func countSharedTiles(first, second *nodeModel) int {
	return first.countTilesBackedBy(second.ID) + second.countTilesBackedBy(first.ID)
}

// countTilesBackedBy returns the number of tiles that prefer n, and have or will have a replica on backup.
func (n *nodeModel) countTilesBackedBy(backup topology.NodeID) (count int) {
	for _, placement := range n.placements {
		replicas := placement.IntendedReplicas
		if len(replicas) == 0 {
			replicas = placement.Replicas
		}
		if replicas[0] == n.ID && slices.Contains(replicas, backup) {
			count++
		}
	}
	return count
}
