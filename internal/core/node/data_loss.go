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
	accepted = append(n.host.AcceptDataLoss(isSelected), n.tiles.AcceptDataLoss(isSelected)...)
	return accepted, unrecorded
}

// MarkDirectoryAsCopy reports that the stored state may be an old copy, which no controller has confirmed since. It must directly
// follow Start. needsDiskID is false if an earlier process on this copy has stored a new disk ID.
func (n *Node) MarkDirectoryAsCopy(needsDiskID bool) {
	n.host.MarkAsCopy(func() bool { return controller.IsRestoredAfter(n.installed.State, n.startRevision) })
	if needsDiskID {
		n.host.RenewDiskID()
	}
}
