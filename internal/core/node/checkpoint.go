package node

import (
	"iter"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// checkpointGrowthFactor is the amount written, in checkpoints, after which the next one is due.
	// It bounds the disk at four checkpoints and a restart's replay at three.
	checkpointGrowthFactor = 2
	// checkpointBlockSize is the size from which a checkpoint's block is complete.
	checkpointBlockSize = 256 << 10
	// A checkpoint is also due when the disk holds more than checkpointShrinkFactor times the logs, and
	// Config.MinCheckpointBytes more. A quiet node, which writes less than a quietDivisor-th of that setting in a
	// compactionInterval, allows only a quietSlackDivisor-th of it.
	checkpointShrinkFactor = 3
	quietDivisor           = 64
	quietSlackDivisor      = 8
	// On a disk with little space, a checkpoint is due once it frees a lowSpaceGainDivisor-th of its size, and fits with a
	// lowSpaceMarginDivisor-th to spare.
	lowSpaceGainDivisor, lowSpaceMarginDivisor = 2, 8
)

// checkpointer bounds the node's disk use. A checkpoint holds every replica.
type checkpointer struct {
	node      *Node
	isRunning bool
	// isRequested makes a checkpoint due whatever has been written.
	isRequested            bool
	writtenBytes, lastSize int64
	// lastLogBytes is the part of lastSize that the logs took, and nextLogBytes their part of the running checkpoint.
	lastLogBytes, nextLogBytes int64
	// peakBytes is the most that the disk has held since its segments were last shrunk, which isShrinkDue requests.
	peakBytes   int64
	isShrinkDue bool
	// checkedBytes is the number of bytes that the node had written at the last requestIfShrunk.
	checkedBytes uint64
}

func (c *checkpointer) start() {
	c.lastSize = int64(c.node.host.CountCapturedBytes())
	c.lastLogBytes = c.lastSize
}

// requestIfShrunk frees the disk after the logs were trimmed, without waiting for further writes.
func (c *checkpointer) requestIfShrunk() {
	n, slackBytes := c.node, int64(c.node.config.MinCheckpointBytes)
	isQuiet := int64(n.disk.WrittenBytes-c.checkedBytes) <= slackBytes/quietDivisor
	if c.checkedBytes = n.disk.WrittenBytes; c.isRunning || c.isRequested {
		return
	}
	storedBytes := c.lastSize + c.writtenBytes
	if isQuiet {
		storedBytes, slackBytes = max(storedBytes, c.peakBytes), slackBytes/quietSlackDivisor
	}
	nextSize := int64(n.host.CountCapturedBytes()) + max(c.lastSize-c.lastLogBytes, 0)
	if storedBytes > slackBytes+checkpointShrinkFactor*nextSize || c.isDueForSpace(nextSize) {
		c.isRequested, c.isShrinkDue = true, isQuiet
		n.disk.Append(&stored.Entry{Type: stored.EntryEmpty})
	}
}

// isDueForSpace reports that a checkpoint of nextSize frees space and fits now, but would not once the writes make it due.
func (c *checkpointer) isDueForSpace(nextSize int64) bool {
	freeBytes, minBytes := int64(c.node.diskSpace.FreeBytes), int64(c.node.config.MinCheckpointBytes)
	remainingBytes := max(minBytes, checkpointGrowthFactor*c.lastSize) - c.writtenBytes
	return nextSize+nextSize/lowSpaceMarginDivisor < freeBytes && freeBytes < nextSize+remainingBytes+maxUnusedSegmentBytes &&
		c.lastSize+c.writtenBytes-nextSize > max(nextSize/lowSpaceGainDivisor, minBytes/quietSlackDivisor)
}

// RequestCheckpoint causes a disk write. The first write that finds no checkpoint running begins one.
func (n *Node) RequestCheckpoint() {
	n.checkpointer.isRequested = true
	n.disk.Append(&stored.Entry{Type: stored.EntryEmpty})
}

// NoteLowDiskSpace reports that the disk lacks the last Output.RequiredFreeBytes.
func (n *Node) NoteLowDiskSpace() { n.host.StopStaging() }

// CompleteCheckpoint reports the end of the last Output.Checkpoint, and its size if it succeeded.
func (n *Node) CompleteCheckpoint(size int64) {
	n.checkpointer.isRunning = false
	if size > 0 {
		n.checkpointer.lastSize, n.checkpointer.lastLogBytes = size, n.checkpointer.nextLogBytes
	}
}

// RecaptureCheckpoint returns a checkpoint of the present state, which replaces the running one and the
// Output.DiskWrite in progress. It must directly follow a Flush. The driver must store it before it calls
// CompleteDiskWrite and CompleteCheckpoint.
func (n *Node) RecaptureCheckpoint() iter.Seq[[]byte] {
	n.disk.MergeOpenBlock()
	n.checkpointer.isRunning, n.checkpointer.isRequested = false, true
	blocks, _ := n.checkpointer.beginIfDue(0)
	return blocks
}

// beginIfDue counts a block that is about to be written, and may return a checkpoint that replaces it.
func (c *checkpointer) beginIfDue(blockSize int) (blocks iter.Seq[[]byte], shrinksSegments bool) {
	n := c.node
	c.writtenBytes += int64(blockSize)
	if c.isRunning || !c.isRequested && c.writtenBytes < max(int64(n.config.MinCheckpointBytes), checkpointGrowthFactor*c.lastSize) {
		return nil, false
	}
	if c.peakBytes, shrinksSegments = max(c.peakBytes, c.lastSize+c.writtenBytes), c.isShrinkDue; shrinksSegments {
		c.peakBytes = 0
	}
	c.isRunning, c.isRequested, c.isShrinkDue, c.writtenBytes, c.nextLogBytes = true, false, false, 0, int64(n.host.CountCapturedBytes())
	sources := []iter.Seq[*stored.Entry]{captureState(n.installed.State), n.host.Capture(), n.host.Retained.Capture()}
	if n.installed.State == nil {
		for _, origin := range n.foundedOrigins {
			sources = append(sources, slices.Values([]*stored.Entry{{Type: stored.EntryFounder, Tile: cell.TileID(origin)}}))
		}
	}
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
	}, shrinksSegments
}
