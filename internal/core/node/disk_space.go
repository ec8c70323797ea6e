package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// maxUnusedSegmentBytes bounds the space that the store has allocated ahead. A small store allocates at most its own size.
const maxUnusedSegmentBytes = 32 << 20

// DiskSpace is a measurement of the data directory; wire.NodeDisk documents the fields.
type DiskSpace struct{ DeviceID, FreeBytes, UsedBytes uint64 }

// SetDiskSpace passes a measurement, by which the controller places replicas.
func (n *Node) SetDiskSpace(space DiskSpace) { n.diskSpace = space }

// DescribeDisk implements controller.Source. It omits the retained logs, which give up their space by themselves.
func (n *reportSource) DescribeDisk() wire.NodeDisk {
	if n.diskSpace == (DiskSpace{}) {
		return wire.NodeDisk{}
	}
	logBytes := n.host.CountCapturedBytes() - uint64(n.host.Retained.CountBytes())
	peakBytes := controller.DiskPeakFactor*logBytes + uint64(n.config.MinCheckpointBytes)
	return wire.NodeDisk{
		DeviceID: n.diskSpace.DeviceID, FreeBytes: n.diskSpace.FreeBytes, UsedBytes: n.diskSpace.UsedBytes,
		RequiredBytes: peakBytes + min(peakBytes, maxUnusedSegmentBytes),
	}
}
