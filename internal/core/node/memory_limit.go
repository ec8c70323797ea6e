package node

import "github.com/sarnhold-transit/sheafstore/internal/model/cell"

// SetMemoryExhausted makes the node refuse the writes that could enlarge its state, or accept them again.
func (n *Node) SetMemoryExhausted(isExhausted bool) {
	if isExhausted && !n.isMemoryExhausted {
		n.config.Logger.Warn("refusing writes other than deletes, because the node's memory has reached its limit")
	}
	n.isMemoryExhausted, n.reporter.IsOwnerMemoryExhausted = isExhausted, isExhausted
	n.host.SetOwnerMemoryExhausted(isExhausted)
}

// SetReplicaMemoryExhausted makes the owners of the node's replicas refuse those writes too, or accept them again.
func (n *Node) SetReplicaMemoryExhausted(isExhausted bool) { n.host.SetOutOfMemory(isExhausted) }

// checkMemory admits only deletes of existing keys while the memory of a replica is exhausted, since their purge frees it.
func (t *ownedTile) checkMemory(request *WriteRequest) *Error {
	exhaustedNode := t.FindVoterOutOfMemory()
	if t.node.isMemoryExhausted {
		exhaustedNode = t.node.local.Self
	} else if exhaustedNode == nil {
		return nil
	}
	for index := range request.Writes {
		if write := &request.Writes[index]; write.Value.Kind != cell.KindDeleted || t.findCell(write.Key) == nil {
			return newRefusal(CodeResourceExhausted, "node %q has reached its memory limit, so tile %q accepts only deletes of existing keys; delete keys, move tiles or raise GOMEMLIMIT",
				exhaustedNode.Name, request.Tile.Name)
		}
	}
	return nil
}

// needsRewriteForMemory reports that a replica's memory is exhausted, and that a log rewrite would free a third of logLength.
func (t *ownedTile) needsRewriteForMemory(logLength uint64) bool {
	return (t.node.isMemoryExhausted || t.FindVoterOutOfMemory() != nil) && logLength > t.estimateRewriteBytes()*3/2
}
