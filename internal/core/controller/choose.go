package controller

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// replicaRequest describes a replica that a log needs.
type replicaRequest struct {
	// kept lists the replicas that stay. The new one shares no failure domain with them.
	kept []topology.NodeID
	// avoided, unless 0, is a node whose machine must not get it. Its site may.
	avoided topology.NodeID
	near    topology.NodeID
	size    replicaSize
	// isOptional passes over the nodes that have recently yielded such replicas.
	isOptional bool
	// isRepair permits a node without the reserve of hasCapacity, if no node has that. waivesReserve is set for that second search.
	isRepair, waivesReserve bool
	// minMemoryBytes is what a repair needs even then.
	minMemoryBytes int64
	// limitsPartners applies limitPartners to near.
	limitsPartners bool
	// hasCopySlot, unless nil, then leaves the request unmet while the nodes that suit it are busy.
	hasCopySlot func(*nodeModel) bool
}

// requestInsteadOf returns the request for a replica of t on another machine than removed, which may be 0.
func (t tileModel) requestInsteadOf(removed topology.NodeID) replicaRequest {
	return replicaRequest{kept: t.listOthers(removed), avoided: removed, near: t.report.owner, size: t.getReplicaSize()}
}

// requestRepair is requestInsteadOf for a replica that has failed or is missing.
func (t tileModel) requestRepair(failed topology.NodeID) replicaRequest {
	request := t.requestInsteadOf(failed)
	request.isRepair, request.minMemoryBytes = true, t.getReplicaBytes()
	return request
}

// listOthers returns the replicas of t except excluded.
func (t tileModel) listOthers(excluded topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(t.Replicas), func(id topology.NodeID) bool { return id == excluded })
}

// chooseReplica returns the best node for request, or nil. It prefers free memory, few replicas, a low load, and a node that
// already shares tiles with request.near, which is usually close to it.
func (p *plan) chooseReplica(request replicaRequest) *nodeModel {
	if target := p.chooseReplicaAmong(func(node *nodeModel) bool { return node.acceptsTiles() }, request); target != nil {
		return target
	}
	target := p.chooseReplicaAmong(func(node *nodeModel) bool { return node.isEligible }, request)
	if request.waivesReserve = request.isRepair && p.isCapacityLacking; target != nil || !request.waivesReserve {
		return target
	}
	return p.chooseReplicaAmong(func(node *nodeModel) bool { return node.isEligible }, request)
}

// chooseReplicaOrDrained is chooseReplica, except that it falls back to a node of a drained machine.
func (p *plan) chooseReplicaOrDrained(request replicaRequest) *nodeModel {
	if target := p.chooseReplica(request); target != nil {
		return target
	}
	return p.chooseReplicaAmong(func(node *nodeModel) bool { return node.isUsable }, request)
}

func (p *plan) chooseReplicaAmong(isCandidate func(*nodeModel) bool, request replicaRequest) *nodeModel {
	kept, avoided := p.listNodes(request.kept), p.nodesByID[request.avoided]
	if p.isCapacityLacking = false; !p.hasUsableSiteBesides(kept) {
		return nil
	}
	p.countVisits(len(p.nodeList))
	candidates := placement.Select(p.nodeList, 0, func(node *nodeModel) bool {
		if !isCandidate(node) || avoided != nil && node.machine == avoided.machine || !placement.CanPlace(node, kept) {
			return false
		}
		hasCapacity := node.hasCapacity(request.size) && (!request.isOptional || !p.hasYieldedRecently(node))
		if request.waivesReserve {
			hasCapacity = node.hasSpareBytes(request.minMemoryBytes) &&
				node.hasDiskSpaceForRepair(request.size, kept) && node.hasMemoryForRepair(request.size, kept)
		}
		p.isCapacityLacking = p.isCapacityLacking || !hasCapacity
		return hasCapacity
	})
	if request.limitsPartners {
		candidates = placement.Select(p.limitPartners(slices.Collect(candidates), p.nodesByID[request.near]), 0, func(node *nodeModel) bool {
			return request.hasCopySlot == nil || request.hasCopySlot(node)
		})
	}
	meanCount := float64((topology.BackupCount+1)*p.state.Placements.Len()) / float64(len(p.nodeList))
	partners := p.findPartners(request.near)
	best, _ := placement.Choose(candidates, kept, func(node *nodeModel) float64 {
		machineCount := float64(node.machine.replicaCount) / float64(len(node.machine.nodes))
		cost := (float64(node.replicaCount)+machineCount)/(2*meanCount) + 2*node.machine.getUtilization()
		if partners[node] {
			cost -= 0.5
		}
		return cost
	})
	return best
}

// findColocatedReplica returns the replica of tile on machine, or else one in its site, or 0.
func (p *plan) findColocatedReplica(tile tileModel, machine *machineModel) topology.NodeID {
	if replica := p.findReplica(tile, machine); replica != 0 {
		return replica
	}
	for _, id := range tile.Replicas {
		if p.nodesByID[id].Domain().FailsWith(machine.nodes[0].Domain()) {
			return id
		}
	}
	return 0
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
	node := p.nodesByID[id]
	if node == nil {
		return nil
	}
	// One plan may place all tiles of a restore anew.
	if node.partners == nil {
		node.partners = map[*nodeModel]bool{}
		for _, shared := range node.placements {
			for _, other := range shared.Replicas {
				node.partners[p.nodesByID[other]] = true
			}
		}
	}
	return node.partners
}
