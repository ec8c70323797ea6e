package node

import (
	"time"
)

// compactionInterval is a small part of the minute within which the space of deleted data is freed.
const compactionInterval = 2 * time.Second

func (n *Node) compactState() {
	n.tiles.Compact()
	n.checkpointer.requestIfShrunk()
	n.compactionTimer.SetAfter(compactionInterval)
}

// EstimateMemory returns about the number of bytes that the node's logs, cells, receipts and history take.
func (n *Node) EstimateMemory() uint64 { return n.host.CountBytes() + n.tiles.EstimateMemory() }

// SetMemoryExhausted makes the node refuse the writes that could enlarge its state, or accept them again.
func (n *Node) SetMemoryExhausted(isExhausted bool) {
	if isExhausted && !n.tiles.IsMemoryExhausted {
		n.config.Logger.Warn("refusing writes other than deletes, because the node's memory has reached its limit")
	}
	n.tiles.IsMemoryExhausted, n.reporter.IsOwnerMemoryExhausted = isExhausted, isExhausted
	n.host.SetOwnerMemoryExhausted(isExhausted)
}

// SetReplicaMemoryExhausted makes the owners of the node's replicas refuse those writes too, or accept them again.
func (n *Node) SetReplicaMemoryExhausted(isExhausted bool) { n.host.SetOutOfMemory(isExhausted) }
