package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/memory"
)

// compactionInterval is a small part of the minute within which the space of deleted data is freed.
const compactionInterval = 2 * time.Second

func (n *Node) compactState() {
	n.tiles.Compact()
	n.checkpointer.requestIfShrunk()
	n.compactionTimer.SetAfter(compactionInterval)
}

const (
	// routeBytes is the memory of one tile's route and placement, which every node holds, and of its part of the topology document.
	routeBytes = 2 << 10
	// A replica takes replicaBytes, and definitionBytes for each strip and each overlap of its tile.
	replicaBytes, definitionBytes = 2 << 10, 448
	// replicasPerCountInterval take 1 to 2% of memory.CountInterval to count.
	replicasPerCountInterval = 2000
)

// memoryAccount is the node's ledger, and whether its last count has exhausted it.
type memoryAccount struct {
	memory.Ledger
	wasExhausted bool
}

// EstimateMemory returns about the number of bytes that the node's logs, cells, receipts and history take, without reservations.
func (n *Node) EstimateMemory() uint64 { return n.host.CountCapturedBytes() + n.tiles.EstimateMemory() }

// SetMemoryLimit replaces Config.MemoryLimitBytes.
func (n *Node) SetMemoryLimit(limitBytes int64) { n.memory.SetLimit(limitBytes) }

// CountMemory returns the bytes that count against the limit now.
func (n *Node) CountMemory() int64 {
	return n.host.CountMemory().TotalBytes + n.countBytesBesidesReplicas()
}

func (n *Node) countBytesBesidesReplicas() int64 {
	local := n.installed.Local
	total := n.store.HistoryBytes + routeBytes*local.Routes.Len()
	for _, definition := range local.Tiles {
		total += replicaBytes + definitionBytes*(len(definition.Strips)+len(definition.Overlaps))
	}
	return int64(total) + n.tiles.CountTransientBytes()
}

// countMemoryIfDue needs no timer: an idle node's count does not change, and compactState wakes it anyway.
func (n *Node) countMemoryIfDue() {
	if !n.memory.IsCountDue(n.clock.Now) {
		return
	}
	count := n.host.CountMemory()
	n.memory.SetCount(count.TotalBytes+n.countBytesBesidesReplicas(), count.RewriteBytes, n.clock.Now)
	n.memory.PostponeCount(memory.CountInterval * time.Duration(len(n.installed.Local.Tiles)/replicasPerCountInterval))
	n.host.FollowMemory()
	n.host.Retained.ApplyLimits()
	if n.memory.IsExhausted() && !n.memory.wasExhausted {
		n.config.Logger.Warn("refusing writes other than deletes, because the node has reached its memory limit",
			"capacity_bytes", n.memory.GetCapacity())
	}
	n.memory.wasExhausted = n.memory.IsExhausted()
}
