package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// AcceptDataLoss lets the logs of the named tiles, or all if there is no name, go on although two of their voters have lost
// their disks, or a neighbour holds writes that they lack. It returns the names of those that were waiting for that at this node.
//
// The tiles in unrecorded go on waiting. They may have lost claims, which another tile can come to decide, so the cluster state must
// first have the result of controller.Command.RecordsLoss.
func (n *Node) AcceptDataLoss(tiles []string) (accepted, unrecorded []string) {
	if n.err != nil || n.installed.State == nil {
		return nil, nil
	}
	isNamed := make(map[string]bool, len(tiles))
	for _, tile := range tiles {
		isNamed[tile] = true
	}
	needsRecord := topology.HasExclusiveField(n.installed.Local.Fields) && !n.installed.State.ClaimsReset.HasLostLog
	isSelected := func(name string) bool {
		if len(tiles) > 0 && !isNamed[name] {
			return false
		}
		if needsRecord && name != n.installed.Local.StateRoute.Tile {
			unrecorded = append(unrecorded, name)
			return false
		}
		return true
	}
	accepted = append(n.host.AcceptDataLoss(isSelected, n.installed.State.GetOwnerEpochLimit()), n.tiles.AcceptDataLoss(isSelected)...)
	return accepted, unrecorded
}

// MarkDirectoryAsCopy reports that the directory is a copy, which was taken at revision. It must directly follow Start.
// diskID is 0 if an earlier process on this copy has stored the new one.
func (n *Node) MarkDirectoryAsCopy(revision, diskID uint64) {
	n.host.MarkAsCopy(func() bool { return controller.IsRestoredAfter(n.installed.State, revision) })
	if diskID != 0 {
		n.host.SetDiskID(diskID)
	}
}

// unknownDirectory holds the arguments of MarkDirectoryAsUnknown.
type unknownDirectory struct{ revision, diskID uint64 }

// MarkDirectoryAsUnknown reports that nothing on this host shows whether the directory is a copy, as for an earlier release's backup
// on a new host. It must directly follow Start. The arguments are those of MarkDirectoryAsCopy, in case the peers show a restore.
func (n *Node) MarkDirectoryAsUnknown(revision, diskID uint64) {
	n.unknownDirectory = &unknownDirectory{revision, diskID}
	n.checkForRestore()
}

// HandleRolledBackPeers reports that peers in two other failure domains run on old copies, which is more than one disk fault.
func (n *Node) HandleRolledBackPeers() {
	if !n.HasCurrentState() {
		n.joinRestore()
	}
}

// checkForRestore runs for each installed state.
func (n *Node) checkForRestore() {
	if n.unknownDirectory != nil && controller.RecordsRestoreAfter(n.installed.State, n.unknownDirectory.revision) {
		n.joinRestore()
	}
}

// joinRestore takes an unknown directory for a copy, unless a header may list this process with its present disk ID.
func (n *Node) joinRestore() {
	directory := n.unknownDirectory
	if directory == nil || n.host.HasRaisedFence() {
		return
	}
	if n.unknownDirectory = nil; n.host.HasCopiedLog() {
		directory.diskID = 0
	}
	n.config.Logger.Warn("the cluster is being restored, so the data directory, which has no marker, counts as a copy too")
	n.MarkDirectoryAsCopy(directory.revision, directory.diskID)
}

// HasCopiedLog reports that the header of some replica lists this node with an earlier disk ID.
func (n *Node) HasCopiedLog() bool { return n.host.HasCopiedLog() }

// hasLostState reports that the cluster state has been restored, or has lost its log, since the process started.
func (n *Node) hasLostState() bool {
	return controller.RecordsLossAfter(n.installed.State, n.startRevision)
}
