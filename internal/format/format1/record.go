package format1

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// SplitLog appends each record of log to the log of its tile in tileLogs, in the present format. It skips a last record of which
// log holds only the beginning, since that cannot have committed. A log is a sequence of frames, each with one record:
//
//	| tile: 8 | producer: bytes | count: v | (sequence: v, results: bytes) ... | cells ...
func SplitLog(tileLogs map[cell.TileID][]byte, log []byte) error {
	for frame, rest, err := codec.SplitFrame(log); err == nil; frame, rest, err = codec.SplitFrame(rest) {
		if err := convertRecord(tileLogs, frame); err != nil {
			return err
		}
	}
	return nil
}

// convertRecord relies on cells and results having the same encoding in all formats.
func convertRecord(tileLogs map[cell.TileID][]byte, frame []byte) error {
	d := &codec.Decoder{Input: frame}
	tile := cell.TileID(d.ReadFixed())
	receipts := stored.Record{Type: stored.RecordReceipts, Producer: string(d.ReadBytes())}
	for range d.ReadCount(2) {
		receipts.Receipts = append(receipts.Receipts, stored.Receipt{Sequence: d.ReadVarint(), Results: stored.Results(d.ReadBytes())})
	}
	if len(receipts.Receipts) > 0 {
		tileLogs[tile] = codec.AppendBytes(tileLogs[tile], receipts.Append(nil))
	}
	if cells := (stored.Record{Type: stored.RecordCells, Cells: d.ReadRest()}); len(cells.Cells) > 0 {
		tileLogs[tile] = codec.AppendBytes(tileLogs[tile], cells.Append(nil))
	}
	return d.Err
}
