package sim

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/memory"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// SetMemoryLimit sets node.Config.MemoryLimitBytes of the node's present and later processes.
func (n *Node) SetMemoryLimit(limitBytes int64) {
	n.MemoryLimitBytes = limitBytes
	n.Submit(func(machine *node.Node) { machine.SetMemoryLimit(limitBytes) })
}

// SetFreeMemory gives a running node the limit at which it has about freeBytes, which may be negative, for its own tiles.
func (n *Node) SetFreeMemory(freeBytes int64) {
	n.SetMemoryLimit((n.StateMachine().CountMemory() + freeBytes) * 100 / memory.OwnPercent)
}
