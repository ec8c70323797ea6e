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

// NoteLowRetentionSpace reports that the disk lacks the last Output.RetentionFreeBytes.
func (n *Node) NoteLowRetentionSpace() { n.host.Retained.NoteLowDiskSpace() }
