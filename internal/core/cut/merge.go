package cut

import (
	"bytes"

	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// writeStrip joins the segments one at a time, so that a strip of many members needs the memory of three.
func writeStrip(writer *snapshot.Writer, store *spill.Store, segments []segment) error {
	strip := snapshot.Strip{ID: segments[0].ID}
	var merged, next, spare []byte
	for index, added := range segments {
		var err error
		next, err = store.Read(next[:0], added.cells)
		if err != nil {
			return err
		}
		if index == 0 {
			merged, next = next, nil
		} else {
			merged, spare = joinCells(spare[:0], newCellCursor(merged, strip.Watermark), newCellCursor(next, added.Watermark)), merged
		}
		strip.Cutoff, strip.Watermark = max(strip.Cutoff, added.Cutoff), max(strip.Watermark, added.Watermark)
	}
	err := writer.BeginStrip(strip)
	for cursor := newCellCursor(merged, strip.Watermark); cursor.key != nil && err == nil; cursor.advance() {
		if register := dropFloor(cell.Register(cursor.register), strip.Watermark); register != "" {
			err = writer.AddCell(cursor.key, register)
		}
	}
	return err
}

// cellCursor reads the cells of a segment. key is nil at its end.
type cellCursor struct {
	key, register []byte
	watermark     uint64
	rest          codec.Decoder
}

func newCellCursor(cells []byte, watermark uint64) *cellCursor {
	cursor := &cellCursor{watermark: watermark, rest: codec.Decoder{Input: cells}}
	cursor.advance()
	return cursor
}

func (c *cellCursor) advance() {
	c.key, c.register = nil, nil
	if c.rest.HasMore() {
		c.key, c.register = c.rest.ReadBytes(), c.rest.ReadBytes()
	}
}

// takeRegister returns the register of key, which is empty unless the cursor is at key.
func (c *cellCursor) takeRegister(key []byte) (register []byte) {
	if bytes.Equal(c.key, key) {
		register = c.register
		c.advance()
	}
	return register
}

// joinCells appends the join of two segments, whose watermark is the higher of theirs.
func joinCells(output []byte, a, b *cellCursor) []byte {
	for a.key != nil || b.key != nil {
		key := a.key
		if key == nil || b.key != nil && bytes.Compare(b.key, key) < 0 {
			key = b.key
		}
		first, second := a.takeRegister(key), b.takeRegister(key)
		output = codec.AppendBytes(output, key)
		if bytes.Equal(first, second) {
			output = codec.AppendBytes(output, first)
		} else {
			joined := cell.Join(cell.Register(first).RaiseFloor(a.watermark), cell.Register(second).RaiseFloor(b.watermark))
			output = codec.AppendBytes(output, joined)
		}
	}
	return output
}

// dropFloor returns register without its floor, and without the superseded entries that watermark covers.
func dropFloor(register cell.Register, watermark uint64) cell.Register {
	if summary := register.Summarize(); summary.EntryCount == summary.LiveCount {
		return register
	}
	return register.Filter(func(entry cell.Entry) bool { return entry.IsLive() || !entry.IsFloor() && entry.Timestamp > watermark })
}
