package node

import (
	"errors"
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// minLoggedCellBytes is about the least that an integer cell takes in a log. It only sizes a slice.
const minLoggedCellBytes = 48

// Replay loads one stored block: those of the checkpoint, then those written after it, in order.
// It does not retain block. Data that the topology does not define makes Start fail, not Replay.
func (n *Node) Replay(block []byte) error {
	n.checkpointer.writtenBytes += int64(len(block))
	loader := recordLoader{node: n}
	return wire.VisitFrames(block, func(frame []byte) error {
		var entry wire.DiskEntry
		if err := entry.Decode(frame); err != nil {
			return err
		}
		if entry.Type != wire.EntryCells {
			return n.replicas.Replay(&entry)
		}
		err := loader.load(entry.Data)
		if errors.Is(err, wire.ErrUndefined) {
			n.Stop(fmt.Errorf("the topology would drop stored data: %w", err))
			return nil
		}
		return err
	})
}

// recordLoader decodes stored records for a node that serves no tile yet.
type recordLoader struct {
	node   *Node
	tile   *section.Tile
	record wire.Record
	// updates collects the cells of the records.
	updates []section.Update
}

func (l *recordLoader) decodeRecord(frame []byte) error {
	if err := l.record.Decode(frame); err != nil {
		return err
	}
	local := l.node.config.Topology
	tile := local.TilesByID[l.record.Tile]
	if tile == nil {
		return fmt.Errorf("node %q holds cells of a tile (ID %x) that is removed, renamed or moved to another node: %w", local.Self.Name, l.record.Tile, wire.ErrUndefined)
	}
	l.tile = l.node.store.Tiles[tile.Index]
	return nil
}

func (l *recordLoader) collectUpdates(frame []byte) (err error) {
	if err = l.decodeRecord(frame); err == nil {
		l.updates, err = wire.DecodeCells(l.updates, l.node.config.Topology, l.tile, l.record.Cells)
	}
	return err
}

func (l *recordLoader) addReceipts() {
	for _, receipt := range l.record.Receipts {
		l.node.producers[l.tile.Index].getOrCreate(l.record.Producer).addReceipt(receipt)
	}
}

// load applies a record that is durable on this node alone.
func (l *recordLoader) load(frame []byte) error {
	l.updates = l.updates[:0]
	if err := l.collectUpdates(frame); err != nil {
		return err
	}
	for _, update := range l.updates {
		l.node.store.Join(update)
	}
	l.addReceipts()
	return nil
}

// logApplication is the node as its log's owner sees it.
type logApplication Node

// PrepareLog returns the cells that need a backup (see isReplicated) and are on the local disk alone,
// because they were learned under a topology in which they needed none.
func (n *logApplication) PrepareLog(records []byte) (missing []byte, err error) {
	logged := map[*section.Cell]cell.Register{}
	n.visitReplicatedCells(func(c *section.Cell) { logged[c] = "" })
	loader := recordLoader{node: (*Node)(n), updates: make([]section.Update, 0, len(records)/minLoggedCellBytes)}
	err = wire.VisitFrames(records, loader.collectUpdates)
	for _, update := range loader.updates {
		if register, isStored := logged[update.Cell]; isStored {
			logged[update.Cell] = cell.Join(register, update.Register)
		}
	}
	n.logUpdates = loader.updates
	n.visitReplicatedCells(func(c *section.Cell) {
		if stored := c.Current().Register; cell.Join(logged[c], stored) != logged[c] {
			n.record = wire.AppendCell((&wire.Record{Tile: c.Strip.Tile.ID}).Append(n.record[:0]), c, stored)
			missing = wire.AppendBytes(missing, n.record)
			n.logUpdates = append(n.logUpdates, section.Update{Cell: c, Register: stored})
		}
	})
	return missing, err
}

func (n *logApplication) visitReplicatedCells(visit func(*section.Cell)) {
	for _, tile := range n.store.Tiles {
		for _, strip := range tile.Strips {
			if (*Node)(n).isReplicated(strip.LocalStrip) {
				for _, c := range strip.Cells {
					visit(c)
				}
			}
		}
	}
}

// Activate applies the log, which consists of the records that PrepareLog received and returned.
func (n *logApplication) Activate(incarnation uint64, records []byte) {
	for _, update := range n.logUpdates {
		n.store.Join(update)
		update.Cell.IsLogged = true
	}
	n.logUpdates = nil
	loader := recordLoader{node: (*Node)(n)}
	err := wire.VisitFrames(records, func(frame []byte) error {
		err := loader.decodeRecord(frame)
		if err == nil {
			loader.addReceipts()
		}
		return err
	})
	if err != nil {
		panic(fmt.Errorf("a validated log does not load: %w", err))
	}
	(*Node)(n).activate(incarnation)
}

func (n *logApplication) Supersede(incarnation uint64) { n.Fail(&SupersededError{incarnation}) }

func (n *logApplication) Fail(err error) { (*Node)(n).Stop(err) }
