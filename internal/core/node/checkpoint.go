package node

import (
	"iter"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// checkpointGrowthFactor is the amount written, in checkpoints, after which the next one is due.
	// It bounds the disk at four checkpoints and a restart's replay at three.
	checkpointGrowthFactor = 2
	// checkpointBlockSize is the size from which a checkpoint's block or entry is complete.
	checkpointBlockSize = 256 << 10
	// typicalCellSize estimates a checkpoint before the node has written one.
	typicalCellSize = 64
)

// checkpointer bounds the node's disk use. A checkpoint holds every replica and every cell.
type checkpointer struct {
	node                   *Node
	isRunning              bool
	writtenBytes, lastSize int64
}

func (c *checkpointer) start() {
	c.lastSize = int64(c.node.replicas.CountBytes()) + int64(c.node.store.CellCount)*typicalCellSize
}

// CompleteCheckpoint reports the end of the last Output.Checkpoint, and its size if it succeeded.
func (n *Node) CompleteCheckpoint(size int64) {
	n.checkpointer.isRunning = false
	if size > 0 {
		n.checkpointer.lastSize = size
	}
}

// beginIfDue counts a block that is about to be written, and may return a checkpoint that replaces it.
//
// The replicas are captured exactly. Cells are read later, while the node runs: a newer state of a
// cell is as durable as the captured one, and replaying later blocks over it changes nothing.
func (c *checkpointer) beginIfDue(blockSize int) iter.Seq[[]byte] {
	n := c.node
	c.writtenBytes += int64(blockSize)
	if c.isRunning || c.writtenBytes < max(int64(n.config.MinCheckpointBytes), checkpointGrowthFactor*c.lastSize) {
		return nil
	}
	c.isRunning, c.writtenBytes = true, 0
	writeReplicas, unsynced := n.replicas.Capture(), slices.Clone(n.intake.unsynced)
	var strips [][]*section.Cell
	for _, tile := range n.store.Tiles {
		for _, strip := range tile.Strips {
			strips = append(strips, strip.Cells)
		}
	}
	return func(yield func([]byte) bool) {
		w := checkpointWriter{yield: yield}
		writeReplicas(w.writeEntry)
		for _, cells := range strips {
			for _, c := range cells {
				w.writeCell(c, c.Current().Register)
			}
		}
		for _, updates := range unsynced {
			for _, update := range updates {
				w.writeCell(update.Cell, update.Register)
			}
		}
		w.endRecord()
		w.endBlock()
	}
}

// checkpointWriter packs entries into blocks. Once yield has returned false it discards them.
type checkpointWriter struct {
	yield         func([]byte) bool
	isStopped     bool
	block, record []byte
	tile          cell.TileID
}

func (w *checkpointWriter) endBlock() {
	w.isStopped = w.isStopped || len(w.block) > 0 && !w.yield(w.block)
	w.block = w.block[:0]
}

func (w *checkpointWriter) writeEntry(entry *wire.DiskEntry) bool {
	if w.block = entry.AppendFrame(w.block); len(w.block) >= checkpointBlockSize {
		w.endBlock()
	}
	return !w.isStopped
}

func (w *checkpointWriter) endRecord() {
	if len(w.record) > 0 {
		w.writeEntry(&wire.DiskEntry{Type: wire.EntryCells, Data: w.record})
		w.record = w.record[:0]
	}
}

func (w *checkpointWriter) writeCell(c *section.Cell, register cell.Register) {
	if register == "" {
		return
	}
	if w.tile != c.Strip.Tile.ID || len(w.record) >= checkpointBlockSize {
		w.endRecord()
	}
	if w.tile = c.Strip.Tile.ID; len(w.record) == 0 {
		w.record = (&wire.Record{Tile: w.tile}).Append(w.record)
	}
	w.record = wire.AppendCell(w.record, c, register)
}
