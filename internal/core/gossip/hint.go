package gossip

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Without shortcuts a write travels over the overlaps, and an exchange carries a third tile's cell only after its sender has
// committed it. Each tile therefore also passes the cell on at once, as a hint. Like a broadcast, a hint is shown only after
// its receiver's commit, but the commits of all tiles then overlap. A lost hint is repaired by the exchange that follows it.

// SendHints sends updates, which the tile is committing and has received with groups, to its neighbours on their strips other than source.
func (b *Broadcaster) SendHints(updates []section.Update, groups order.Groups, source cell.TileID) {
	for _, update := range updates {
		strip, cells := update.Cell.Strip, section.AppendCell(nil, update.Cell, update.GetJoined())
		heldMarks := b.relay.FindSequences(strip).ListSeenMarks([]section.Update{update})
		marks := encodeMarks(strip, order.Merge(heldMarks, groups.Find(strip).DropIntervals()))
		for _, overlap := range strip.Overlaps {
			if entry := b.directory.Get(overlap.NeighbourID); overlap.NeighbourID != source && entry != nil && len(cells) <= maxSharedBytes {
				id := wire.BroadcastID{Strip: strip.Definition, Root: uint32(strip.MemberIndex), Member: uint32(strip.MemberIndexes[overlap.NeighbourID])}
				b.scratch = (&wire.Broadcast{BroadcastID: id, Kind: wire.BroadcastHint, Marks: marks, Cells: cells}).Append(b.scratch[:0], wire.TypeBroadcast)
				b.sendMessage(b.link.GetPeer(entry.Node.ID), b.scratch, false)
			}
		}
	}
}
