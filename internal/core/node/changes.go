package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ReadChanges returns the next page of reader, which may be empty. It does not wait; see changes.Reader.Read.
func (n *Node) ReadChanges(route *topology.Route, reader *changes.Reader, maxBytes int) (changes.Page, error) {
	return n.tiles.ReadChanges(route, reader, maxBytes)
}

// takeRetentionFreeBytes returns Output.RetentionFreeBytes: the next checkpoint, and the blocks after which it is due.
func (n *Node) takeRetentionFreeBytes() uint64 {
	if !n.host.Retained.TakeDiskCheck() {
		return 0
	}
	return (1 + checkpointGrowthFactor) * n.host.CountCapturedBytes()
}

// NoteLowRetentionSpace reports that the disk has only freeBytes of the last Output.RetentionFreeBytes. The node drops the changes
// that would keep a checkpoint from fitting.
func (n *Node) NoteLowRetentionSpace(freeBytes uint64) {
	retained, capturedBytes := n.host.Retained, int64(n.host.CountCapturedBytes())
	logBytes := capturedBytes - retained.CountBytes()
	retained.NoteLowDiskSpace(int64(freeBytes)/(1+checkpointGrowthFactor) - logBytes)
	// The next checkpoint is due by the size of the last, for which the disk has no space.
	if 3*int64(n.host.CountCapturedBytes()) <= 2*capturedBytes {
		n.RequestCheckpoint()
	}
}
