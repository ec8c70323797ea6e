package gossip

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Without shortcuts a write travels over the overlaps, and an exchange carries a third tile's cell only after its sender has
// committed it. The writer therefore also sends a hint, which each tile passes on at once. Like a broadcast, a hint is shown only
// after its receiver's commit, but the commits of all tiles then overlap. A lost hint is repaired by the exchange that follows it.
//
// A hint holds whole requests with their interval, so it opens no gap (package order). One that a relay made from an exchange would.

// beginHint sends the cells of writes, which are all of the strip's in this Flush, unless they are large.
func (b *Broadcaster) beginHint(strip *section.Strip, writes unsentWrites) {
	updates, sequences := writes.updates, writes.sequences
	ownMark := sequences.TakeOwnMark()
	var cells []byte
	var listed []*section.Cell
	for _, update := range updates {
		if slices.Contains(listed, update.Cell) {
			continue
		}
		if len(cells)+section.EstimateCellSize(update.Cell) > maxSharedBytes {
			return
		}
		cells, listed = section.AppendCell(cells, update.Cell, update.Cell.Register()), append(listed, update.Cell)
	}
	marks := encodeMarks(strip, order.Merge(ownMark, sequences.ListSeenMarks(updates)))
	b.serial++
	b.sendHint(strip, wire.Broadcast{BroadcastID: wire.BroadcastID{Serial: b.serial}, Kind: wire.BroadcastHint, Marks: marks, Cells: cells}, 0)
}

// sendHint sends hint to the tile's neighbours on strip other than source. It does so once, which ends the hint on a ring.
func (b *Broadcaster) sendHint(strip *section.Strip, hint wire.Broadcast, source cell.TileID) {
	id := wire.BroadcastID{Strip: strip.Definition, Serial: hint.Serial, Root: uint32(strip.MemberIndex), Member: uint32(strip.MemberIndex)}
	if b.seen[id] || b.seenBefore[id] {
		return
	}
	b.recordSeen(id)
	for _, overlap := range strip.Overlaps {
		if entry := b.directory.Get(overlap.NeighbourID); overlap.NeighbourID != source && entry != nil {
			hint.BroadcastID = id
			hint.Member = uint32(strip.MemberIndexes[overlap.NeighbourID])
			b.scratch = hint.Append(b.scratch[:0], wire.TypeBroadcast)
			b.sendMessage(b.link.GetPeer(entry.Node.ID), b.scratch, false)
		}
	}
}

// handleHint also passes on a hint whose cells an exchange has already brought. One from the previous release has no serial.
func (b *Broadcaster) handleHint(hint wire.Broadcast, received order.Broadcast) {
	if index := slices.IndexFunc(received.Marks, func(mark order.Mark) bool { return mark.Complete != 0 }); index >= 0 {
		received.Origin = received.Marks[index].Origin
	}
	b.relay.LearnHint(received)
	if hint.Serial != 0 {
		b.sendHint(received.Strip, hint, received.Strip.Members[hint.Root].Tile)
	}
}
