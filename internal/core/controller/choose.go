package controller

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// chooseReplica returns the best node for a further replica on none of the machines of excluded, or nil. It
// prefers free memory, few replicas, a low load, and a node that already shares tiles with near, which is usually close to it.
func (p *plan) chooseReplica(excluded []topology.NodeID, near topology.NodeID) *nodeModel {
	if target := p.chooseReplicaAmong(func(node *nodeModel) bool { return node.acceptsTiles() }, excluded, near); target != nil {
		return target
	}
	return p.chooseReplicaAmong(func(node *nodeModel) bool { return node.isEligible }, excluded, near)
}

// chooseReplicaOrDrained is chooseReplica, except that it falls back to a node of a drained machine.
func (p *plan) chooseReplicaOrDrained(excluded []topology.NodeID, near topology.NodeID) *nodeModel {
	if target := p.chooseReplica(excluded, near); target != nil {
		return target
	}
	return p.chooseReplicaAmong(func(node *nodeModel) bool { return node.isUsable }, excluded, near)
}

func (p *plan) chooseReplicaAmong(isCandidate func(*nodeModel) bool, excluded []topology.NodeID, near topology.NodeID) *nodeModel {
	meanCount := float64((topology.BackupCount+1)*len(p.state.Placements)) / float64(len(p.nodeList))
	partners := p.findPartners(near)
	best, _ := placement.Choose(placement.Select(p.nodeList, 0, isCandidate), p.listNodes(excluded), func(node *nodeModel) float64 {
		machineCount := float64(node.machine.replicaCount) / float64(len(node.machine.nodes))
		cost := (float64(node.replicaCount)+machineCount)/(2*meanCount) + 2*node.machine.getUtilization()
		if partners[node] {
			cost -= 0.5
		}
		return cost
	})
	return best
}

// canPlace reports that node may hold a replica beside those of others.
func (p *plan) canPlace(node *nodeModel, others []topology.NodeID) bool {
	return placement.CanPlace(node, p.listNodes(others))
}

func (p *plan) listNodes(ids []topology.NodeID) (nodes []*nodeModel) {
	for _, id := range ids {
		nodes = append(nodes, p.nodesByID[id])
	}
	return nodes
}

// findPartners returns the nodes that share a tile with node.
func (p *plan) findPartners(id topology.NodeID) map[*nodeModel]bool {
	partners := map[*nodeModel]bool{}
	if node := p.nodesByID[id]; node != nil {
		for _, shared := range node.placements {
			for _, other := range shared.Replicas {
				partners[p.nodesByID[other]] = true
			}
		}
	}
	return partners
}
