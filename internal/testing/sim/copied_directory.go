package sim

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// RestoreCopy is RollBack with a copy of the files, which the nodes can tell from the original.
func (m *Machine) RestoreCopy(image DiskImage) {
	m.RollBack(image)
	m.cluster.Tracef(m.Name, "runs on a COPY")
	for _, n := range m.Nodes {
		n.copyState = storage.CopyDetected
	}
}

// reportCopy takes the steps of the daemon's copyGuard for machine, which has just started.
func (n *Node) reportCopy(machine *node.Node) {
	if machine.ClusterState() == nil || n.copyUser != nil && n.copyUser.HasCurrentState() {
		n.copyState, n.copyUser = storage.CopyNone, nil
	}
	if n.HasPreviousRelease || n.copyState != storage.CopyDetected && n.copyState != storage.CopyUnconfirmed {
		return
	}
	n.copyUser = machine
	machine.MarkDirectoryAsCopy(n.copyState == storage.CopyDetected)
	machine.AfterDurable(func() { n.copyState = storage.CopyUnconfirmed })
}
