package sim

import (
	"encoding/binary"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// RestoreCopy is RollBack with a copy of the files, which the nodes can tell from the original.
func (m *Machine) RestoreCopy(image DiskImage) {
	m.RollBack(image)
	m.cluster.Tracef(m.Name, "runs on a COPY")
	for _, n := range m.Nodes {
		n.copyMarker = storage.CopyMarker{State: storage.CopyDetected}
	}
}

// RestoreUnmarkedCopy is RestoreCopy with an earlier release's backup, on a host without a record.
func (m *Machine) RestoreUnmarkedCopy(image DiskImage) {
	m.RestoreCopy(image)
	for _, n := range m.Nodes {
		n.copyMarker.State = storage.CopyUnknown
	}
}

// reportCopy takes the steps of the daemon's copyGuard for machine, which has just started.
func (n *Node) reportCopy(machine *node.Node) {
	marker := &n.copyMarker
	// The last process has ended the marker's states only if the headers with the new disk ID were durable.
	if machine.ClusterState() == nil || n.copyUser != nil && n.copyUser.HasCurrentState() && !machine.HasCopiedLog() {
		*marker, n.copyUser = storage.CopyMarker{}, nil
	}
	if n.HasPreviousRelease || marker.State == "" {
		return
	}
	if marker.DiskID == 0 {
		marker.Revision, marker.DiskID = machine.ClusterState().Revision, binary.LittleEndian.Uint64(n.Config.Seed[:])|1
	}
	switch marker.State {
	case storage.CopyUnknown:
		machine.MarkDirectoryAsUnknown(marker.Revision, marker.DiskID)
	case storage.CopyDetected:
		machine.MarkDirectoryAsCopy(marker.Revision, marker.DiskID)
		machine.AfterDurable(func() { marker.State = storage.CopyUnconfirmed })
	default:
		machine.MarkDirectoryAsCopy(marker.Revision, 0)
	}
	n.copyUser = machine
}
