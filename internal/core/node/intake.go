package node

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// intake makes cells from other tiles durable before they are joined. Their origin's log already has
// them on two machines, so one local fsync is enough, except on the strips of isReplicated.
type intake struct {
	node *Node
	// unsynced lists, oldest first, the updates that are in a block which is not yet durable.
	unsynced [][]section.Update
	// pendingCells holds the cells of wide strips that wait for an fsync or a commit.
	pendingCells map[*section.Cell]pendingCell
	deferred     deferredLog
}

// isReplicated reports whether the tile coordinates an overlap of the strip whose two sides could
// lose their disks together. Cells of third tiles then go through the replicated log; otherwise a
// later agreed version could lack a write of an earlier one.
func (n *Node) isReplicated(strip *topology.LocalStrip) bool {
	return len(strip.Members) >= gossip.MinWideStripSize && slices.ContainsFunc(strip.Overlaps, n.isCoordinatedWithinMachine)
}

func (n *Node) isCoordinatedWithinMachine(overlap *topology.LocalOverlap) bool {
	return overlap.IsCoordinator && overlap.NeighbourNode.Machine == n.config.Topology.Self.Machine
}

// onCommit adapts a function to replication.Pending. It is not called for an aborted record.
type onCommit func()

func (action onCommit) Finish(err error) {
	if err == nil {
		action()
	}
}

// Learn implements agreement.Intake.
func (i *intake) Learn(tile *section.Tile, updates []section.Update, done func()) bool {
	return i.learn(tile, updates, false, done)
}

// learn waits for a cell that is already on its way instead of storing it again. On a watched wide
// strip the broadcast and the round of each overlap deliver the same cell within one fsync.
func (i *intake) learn(tile *section.Tile, updates []section.Update, isBroadcast bool, done func()) bool {
	var awaited *arrival
	for index := 0; index < len(updates) && awaited == nil && len(i.pendingCells) > 0; index++ {
		awaited = i.findArrival(updates[index])
	}
	switch {
	case awaited == nil || i.node.disk.IsFull():
		return i.store(tile, updates, isBroadcast, done)
	case isBroadcast && !slices.ContainsFunc(updates, func(update section.Update) bool { return i.findArrival(update) != awaited }):
		// The broadcast joins first, because a round's join would push the cells over every other overlap.
		awaited.actions = slices.Insert(awaited.actions, 0, done)
	default:
		awaited.actions = append(awaited.actions, func() { i.store(tile, updates, isBroadcast, done) })
	}
	return true
}

func changesCell(update section.Update) bool {
	current := update.Cell.Current().Register
	return cell.Join(current, update.Register) != current
}

// store writes the updates that change a cell, and calls done once they are durable.
func (i *intake) store(tile *section.Tile, updates []section.Update, isBroadcast bool, done func()) bool {
	n := i.node
	n.record = (&wire.Record{Tile: tile.ID}).Append(n.record[:0])
	hasChanges, needsBackup := false, false
	for update := range section.PrefetchUpdates(updates) {
		if changesCell(update) {
			n.record = wire.AppendCell(n.record, update.Cell, update.Register)
			hasChanges, needsBackup = true, needsBackup || n.isReplicated(update.Cell.Strip.LocalStrip)
		}
	}
	needsCommit := needsBackup && !i.canDefer(len(n.record), updates, isBroadcast)
	switch {
	case !hasChanges:
		done()
	case n.disk.IsFull() || needsCommit && n.owner.CheckWritable() != nil:
		return false
	case needsCommit:
		i.appendToLog(n.record, updates, i.beginArrival(updates, done))
	default:
		if needsBackup {
			i.deferUpdates(tile, updates)
		}
		n.disk.Append(&wire.DiskEntry{Type: wire.EntryCells, Data: n.record})
		i.unsynced = append(i.unsynced, updates)
		a := i.beginArrival(updates, done)
		n.disk.AfterDurable(func() {
			i.unsynced[0], i.unsynced = nil, i.unsynced[1:]
			a.Finish(nil)
		})
	}
	return true
}

func (i *intake) appendToLog(record []byte, updates []section.Update, pending replication.Pending) {
	for _, update := range updates {
		update.Cell.IsLogged = true
	}
	i.node.owner.Append(record, pending)
}

func (i *intake) LearnBroadcast(tile *section.Tile, updates []section.Update, done func()) bool {
	return i.learn(tile, updates, true, func() {
		for _, update := range updates {
			i.node.engine.Join(update, true)
		}
		done()
	})
}

func (i *intake) FindReaders(strip *section.Strip, peer topology.NodeID) (onThisSide, onEitherSide bool) {
	for _, overlap := range strip.Overlaps {
		if overlap.NeighbourNode.ID == peer {
			edge := i.node.engine.GetEdge(overlap)
			onThisSide, onEitherSide = onThisSide || edge.HasReaders(), onEitherSide || edge.IsInUse()
		}
	}
	return onThisSide, onEitherSide
}

// FallBack waits for the disk and the backups, because a relay forwards cells before they are in its backlogs.
func (i *intake) FallBack(updates []section.Update) {
	i.node.disk.AfterDurable(func() {
		for _, update := range updates {
			if a := i.findArrival(update); a != nil {
				a.actions = append(a.actions, func() { i.node.engine.Promote(update.Cell) })
			} else {
				i.node.engine.Promote(update.Cell)
			}
		}
	})
}
