package node

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Learn implements agreement.Owner.
func (t *ownedTile) Learn(updates []section.Update, done func()) { t.learn(updates, false, done) }

// learn reports whether it has accepted the updates. It waits for a cell that is already on its way instead
// of logging it again: on a watched wide strip, the broadcast and each overlap's round deliver the same cell.
func (t *ownedTile) learn(updates []section.Update, isBroadcast bool, done func()) bool {
	var awaited *cellCommit
	for index := 0; index < len(updates) && awaited == nil && len(t.pendingCells) > 0; index++ {
		awaited = t.findCellCommit(updates[index])
	}
	switch {
	case awaited == nil || t.CheckWritable() != nil:
		return t.admitUpdates(updates, done)
	case isBroadcast && !slices.ContainsFunc(updates, func(update section.Update) bool { return t.findCellCommit(update) != awaited }):
		// The broadcast joins first, because a round's join would push the cells over every other overlap.
		awaited.actions = slices.Insert(awaited.actions, 0, done)
	default:
		awaited.actions = append(awaited.actions, func() { t.admitUpdates(updates, done) })
	}
	return true
}

func isWide(strip *section.Strip) bool { return len(strip.Members) >= gossip.MinWideStripSize }

// admitUpdates calls done at once if every change is to an open strip, and otherwise after their commit. A
// third tile's cell is in neither side's log, so a failover of both could otherwise undo an agreed version.
func (t *ownedTile) admitUpdates(updates []section.Update, done func()) bool {
	n, needsCommit := t.node, false
	changed := n.changedUpdates[:0]
	for update := range section.PrefetchUpdates(updates) {
		update.Resolve()
		if strip, joined := update.Cell.Strip, update.GetJoined(); joined != update.Cell.Register() {
			// A snapshot may trim the record of the floor, so each later record must hold no write that it has removed.
			if joined.GetFloor() != 0 {
				update.Register = joined
			}
			if isWide(strip) {
				update.Register = update.Register.OmitKnown(update.Cell.Register())
			}
			changed, t.strips[strip.Index].learnedAt = append(changed, update), n.clock.Now
			needsCommit = needsCommit || t.strips[strip.Index].state != stripOpen || isWide(strip)
		}
	}
	if n.changedUpdates = changed; !needsCommit {
		for _, update := range changed {
			t.markUnlogged(update.Cell)
		}
		clear(changed)
		done()
		return true
	}
	defer clear(changed)
	// The sender repeats an update that is dropped here.
	if t.CheckWritable() != nil || slices.ContainsFunc(changed, t.purger.MayBeDead) {
		return false
	}
	n.record = append(n.record[:0], byte(stored.RecordCells))
	for _, update := range changed {
		if n.record = section.AppendStoredCell(n.record, update.Cell, update.Register); !isWide(update.Cell.Strip) {
			t.openStrip(update.Cell.Strip)
		}
	}
	t.Append(n.record, t.beginCellCommit(updates, done))
	return true
}

// relay implements gossip.Relay.
type relay Node

// getTile returns the tenure to which strip belongs, or nil if that has ended.
func (n *relay) getTile(strip *section.Strip) *ownedTile {
	if t := n.tiles[strip.Tile.ID]; t != nil && t.section == strip.Section {
		return t
	}
	return nil
}

func (n *relay) GetStrip(strip *topology.LocalStrip) *section.Strip {
	if t := (*Node)(n).getTile(strip.Tile); t != nil {
		return t.section.Strips[strip.Index]
	}
	return nil
}

func (n *relay) LearnBroadcast(strip *section.Strip, updates []section.Update, done func()) bool {
	t := n.getTile(strip)
	return t.learn(updates, true, func() {
		for _, update := range updates {
			t.edges.Join(update, true)
		}
		done()
	})
}

func (n *relay) FindReaders(strip *section.Strip, peer topology.NodeID) (onThisSide, onEitherSide bool) {
	t := n.getTile(strip)
	for index := 0; t != nil && index < len(strip.Overlaps); index++ {
		if edge := t.edges.Edges[strip.Overlaps[index].Index]; edge.LeadsTo(peer) {
			onThisSide, onEitherSide = onThisSide || edge.HasReaders(), onEitherSide || edge.IsInUse()
		}
	}
	return onThisSide, onEitherSide
}

// FallBack waits for the commit, because a relay forwards cells before they are in its backlogs.
func (n *relay) FallBack(updates []section.Update) {
	for _, update := range updates {
		t := n.getTile(update.Cell.Strip)
		if t == nil {
			return
		}
		if commit := t.findCellCommit(update); commit != nil {
			commit.actions = append(commit.actions, func() { t.edges.Promote(update.Cell) })
		} else {
			t.edges.Promote(update.Cell)
		}
	}
}
