package promise

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// fenceState is what one process has synced for one replica.
type fenceState struct {
	fence wire.Fence
	// awaitsEpoch is set from the fence until the first epoch of the start that it names.
	awaitsEpoch bool
}

// checkFence requires that a fenced replica takes nothing from an earlier start of its owner. A write
// would be lost only if that start's records also won a later recovery, which random faults rarely reach.
func (c *Checker) checkFence(n *sim.Node, entry *wire.DiskEntry) {
	fences := c.getRecord(n).fences
	state, isFenced := fences[entry.Owner]
	switch epoch := entry.Header.Epoch; {
	case entry.Type == wire.EntryFence:
		fences[entry.Owner] = fenceState{entry.Fence, true}
	case !isFenced || entry.Type == wire.EntryInstall && epoch.Incarnation == 0:
	case entry.Type == wire.EntryInstall && epoch.Fence == state.fence:
		fences[entry.Owner] = fenceState{state.fence, false}
	case entry.Type == wire.EntryInstall || state.awaitsEpoch:
		c.cluster.Failf("P1: %s changes its copy of the log of %s for a start before incarnation %d, which has fenced it",
			n, c.cluster.GetNodeByID(entry.Owner), state.fence.Incarnation)
	}
}
