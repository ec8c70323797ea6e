package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// snapshotGrowthFactor is the length of the log, in snapshots, at which the next one begins. It
	// bounds the log's memory and a recovery's fetch; snapshots then add half to the bytes written.
	snapshotGrowthFactor = 3
	// minSnapshotStep and maxSnapshotStep bound the bytes of one step. Between them a step is twice
	// what clients wrote during the previous one, so a snapshot outruns any write rate and delays a
	// commit only in proportion to the load.
	minSnapshotStep = 6 << 10
	maxSnapshotStep = 1 << 20
	// skippedCellCost is the part of a step that a cell uses when it needs no copy.
	skippedCellCost = 1
)

// snapshotter rewrites the node's live state into its own log, a step at a time between the writes,
// so that the log before the first step can be trimmed. The state may change meanwhile: cells and
// receipts are joined, so the order and repetition of records do not matter.
//
// It copies the whole cell of every key that the tile has ever written, superseded or deleted too.
// That is at least the join of the tile's deltas, which keeps timestamps rising and old writes dead.
// It also copies the learned cells that went through the log, since the disk has no other copy.
type snapshotter struct {
	node                     *Node
	isRunning, isStepPending bool
	// startOffset is the commit offset when the snapshot began, and stepOffset that after its last step.
	startOffset, stepOffset uint64
	lastSize                uint64
	snapshotProgress
	beforeStep snapshotProgress
	stepTimer  timer.Timer
}

type snapshotProgress struct {
	cursor snapshotCursor
	size   uint64
}

type snapshotCursor struct {
	tile, strip, cell, producer int
	// sequence is that of the producer's next receipt. An index would move as old receipts are dropped.
	sequence uint64
}

func (s *snapshotter) start() {
	retention, _ := s.node.owner.GetExtent()
	s.lastSize = retention.SnapshotEnd - retention.Start
	s.node.clock.Init(&s.stepTimer, func() {})
}

func (s *snapshotter) advance() {
	n := s.node
	retention, commitEnd := n.owner.GetExtent()
	if !s.isRunning && commitEnd-retention.Start > max(uint64(n.config.MinSnapshotBytes), snapshotGrowthFactor*s.lastSize) {
		s.isRunning, s.startOffset, s.stepOffset, s.snapshotProgress = true, commitEnd, commitEnd, snapshotProgress{}
	}
	if !s.isRunning || s.isStepPending || n.owner.CheckWritable() != nil {
		return
	}
	// An abort may have moved the end of the log below stepOffset.
	end := commitEnd + n.owner.CountPendingBytes()
	budget := int(min(max(2*(end-min(s.stepOffset, end)), minSnapshotStep), maxSnapshotStep))
	s.beforeStep = s.snapshotProgress
	for budget > 0 && s.cursor.tile < len(n.store.Tiles) {
		budget -= s.appendRecord(n.store.Tiles[s.cursor.tile], budget)
	}
	s.stepOffset = commitEnd + n.owner.CountPendingBytes()
	if s.size == s.beforeStep.size && s.cursor.tile < len(n.store.Tiles) {
		s.stepTimer.SetAfter(time.Millisecond)
		return
	}
	s.isStepPending = true
	n.owner.AfterCommit(s)
}

// appendRecord logs the next receipts or cells of tile, and returns the budget that it used.
func (s *snapshotter) appendRecord(tile *section.Tile, budget int) (cost int) {
	if producers := s.node.producers[tile.Index].list; s.cursor.producer < len(producers) {
		return s.appendReceipts(tile, producers[s.cursor.producer], budget)
	}
	return s.appendCells(tile, budget)
}

// appendReceipts splits a producer over several steps if need be. The results of 128 large requests
// can exceed 30 MB, which as one record would miss the commit timeout in every attempt.
func (s *snapshotter) appendReceipts(tile *section.Tile, p *producer, budget int) (cost int) {
	n, cursor := s.node, &s.cursor
	start, _ := p.findReceipt(cursor.sequence)
	end := start
	for size := 0; end < len(p.receipts) && size < budget; end++ {
		size += len(p.receipts[end].Results)
	}
	if end < len(p.receipts) {
		cursor.sequence = p.receipts[end].Sequence
	} else {
		cursor.producer, cursor.sequence = cursor.producer+1, 0
	}
	n.record = (&wire.Record{Tile: tile.ID, Producer: p.name, Receipts: p.receipts[start:end]}).Append(n.record[:0])
	if end > start {
		s.logRecord()
	}
	return len(n.record)
}

func (s *snapshotter) appendCells(tile *section.Tile, budget int) (cost int) {
	n, cursor := s.node, &s.cursor
	n.record = (&wire.Record{Tile: tile.ID}).Append(n.record[:0])
	headerSize := len(n.record)
	for cursor.strip < len(tile.Strips) && cost+len(n.record) <= budget+headerSize {
		strip := tile.Strips[cursor.strip]
		if cursor.cell == len(strip.Cells) {
			cursor.strip, cursor.cell = cursor.strip+1, 0
			continue
		}
		c := section.GetPrefetched(strip.Cells, cursor.cell)
		cursor.cell++
		if register := c.Current().Register; register.HasOrigin(tile.ID) || register != "" && c.IsLogged {
			n.record = wire.AppendCell(n.record, c, register)
		} else {
			cost += skippedCellCost
		}
	}
	if cursor.strip == len(tile.Strips) {
		*cursor = snapshotCursor{tile: cursor.tile + 1}
	}
	if len(n.record) > headerSize {
		s.logRecord()
	}
	return cost + len(n.record)
}

func (s *snapshotter) logRecord() {
	s.node.owner.Append(s.node.record, onCommit(func() {}))
	s.size += uint64(len(s.node.record))
}

// Finish ends a step. A step that an abort has removed is repeated.
func (s *snapshotter) Finish(err error) {
	s.isStepPending = false
	switch {
	case err != nil:
		s.snapshotProgress = s.beforeStep
	case s.cursor.tile == len(s.node.store.Tiles):
		s.isRunning, s.lastSize = false, s.size
		s.node.owner.CompleteSnapshot(s.startOffset)
	}
}
