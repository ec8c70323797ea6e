package node

import (
	"iter"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

const (
	// checkpointGrowthFactor is the amount written, in checkpoints, after which the next one is due.
	// It bounds the disk at four checkpoints and a restart's replay at three.
	checkpointGrowthFactor = 2
	// checkpointBlockSize is the size from which a checkpoint's block is complete.
	checkpointBlockSize = 256 << 10
)

// checkpointer bounds the node's disk use. A checkpoint holds every replica.
type checkpointer struct {
	node      *Node
	isRunning bool
	// isRequested makes a checkpoint due whatever has been written.
	isRequested            bool
	writtenBytes, lastSize int64
}

func (c *checkpointer) start() {
	c.lastSize = int64(c.node.host.CountBytes())
}

// CompleteCheckpoint reports the end of the last Output.Checkpoint, and its size if it succeeded.
func (n *Node) CompleteCheckpoint(size int64) {
	n.checkpointer.isRunning = false
	if size > 0 {
		n.checkpointer.lastSize = size
	}
}

// beginIfDue counts a block that is about to be written, and may return a checkpoint that replaces it.
func (c *checkpointer) beginIfDue(blockSize int) iter.Seq[[]byte] {
	n := c.node
	c.writtenBytes += int64(blockSize)
	if c.isRunning || !c.isRequested && c.writtenBytes < max(int64(n.config.MinCheckpointBytes), checkpointGrowthFactor*c.lastSize) {
		return nil
	}
	c.isRunning, c.isRequested, c.writtenBytes = true, false, 0
	sources := []iter.Seq[*stored.Entry]{captureState(n.state), n.host.Capture(), n.migrator.Capture()}
	return func(yield func([]byte) bool) {
		var block []byte
		for _, entries := range sources {
			for entry := range entries {
				if block = entry.AppendFrame(block); len(block) < checkpointBlockSize {
					continue
				}
				if !yield(block) {
					return
				}
				block = block[:0]
			}
		}
		if len(block) > 0 {
			yield(block)
		}
	}
}
