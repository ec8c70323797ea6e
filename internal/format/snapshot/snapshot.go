// Package snapshot defines the snapshot file. In the layouts, package codec explains the widths.
//
//	file:   | magic: 8 | FormatVersion: 4 | header block | strip block ... | tile block ... | trailer block | SHA-256: 32 |
//	block:  | kind: 1 | compressed length: 4 | length: 4 | payload CRC: 4 | header CRC: 4 | payload |
//
// A payload is one Zstandard frame, so each block can be read alone. The header CRC covers the block's offset and the 13 bytes
// before it, so a block is valid at one offset only. Both are CRC-32C, and tell where a file is damaged. The SHA-256 covers every
// byte before it. The payloads are:
//
//	header:  | Time, in microseconds: v | MaxOwnerEpoch: v | ClusterState: bytes |
//	strip:   | (ID: 8, Cutoff: v, Watermark: v, cells: bytes) ... |    cells: | (key: bytes, register: bytes) ... |
//	tile:    | (ID: 8, stored.Record: bytes) ... |
//	trailer: | StripCount: v | CellCount: v | DeletedCellCount: v | TileCount: v | ReceiptCount: v |
//
// Strips and tiles are in order of ID, and a strip's cells in order of key. Small strips share a block, and a large one continues in
// the next. The writer and the reader therefore hold one block, and the reader also one index entry for each block.
package snapshot

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// FormatVersion is the version that a Writer writes. Every later release must read it.
const FormatVersion = 1

const (
	// magic ends with a line feed and a carriage return, which a transfer in text mode would change.
	magic        = "SHEAFS\n\r"
	preambleSize = len(magic) + 4
	// fieldIDSize is the length of the field ID that begins a key.
	fieldIDSize = 4
)

// The classes of error of a Reader.
var (
	ErrNotSnapshot = errors.New("not a Sheafstore snapshot")
	ErrNewerFormat = errors.New("the snapshot needs a later release")
	ErrTruncated   = errors.New("the snapshot is truncated")
	ErrDamaged     = errors.New("the snapshot is damaged")
)

// Header describes the cluster of which the file is a snapshot.
type Header struct {
	// Time is when the snapshot began, in whole microseconds.
	Time time.Time
	// MaxOwnerEpoch is the highest owner epoch of any tile.
	MaxOwnerEpoch uint64
	// ClusterState is the result of clusterstate.State.AppendDelta from revision 0. It holds the cluster's identity, and the topology
	// with its generation and lineage. All IDs in the file are those of this topology.
	ClusterState []byte
}

func (h *Header) append(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendVarints(buffer, uint64(h.Time.UnixMicro()), h.MaxOwnerEpoch), h.ClusterState)
}

func readHeader(d *codec.Decoder) Header {
	return Header{Time: time.UnixMicro(int64(d.ReadVarint())).UTC(), MaxOwnerEpoch: d.ReadVarint(), ClusterState: d.ReadBytes()}
}

// Strip is what all members of a strip share besides its cells. A strip that the file omits has no cells, and 0 for both timestamps.
type Strip struct {
	ID topology.StripID
	// Watermark is the floor of every key: each write at or below it that the cells do not list as live is dead.
	// Cutoff is at least Watermark and the cutoff of each member. After a restore, every member must write above it.
	Cutoff, Watermark uint64
}

// StripPart is a strip with some of its cells, about 32 KiB at most unless one cell is larger.
type StripPart struct {
	Strip
	cells []byte
}

// Cells yields each key, as section.AppendKey encodes it, and its register, which is not empty.
func (p StripPart) Cells() iter.Seq2[[]byte, cell.Register] {
	return func(yield func([]byte, cell.Register) bool) {
		for d := (codec.Decoder{Input: p.cells}); d.HasMore(); {
			key, register := d.ReadBytes(), d.ReadBytes()
			if !yield(key, cell.Register(register)) {
				return
			}
		}
	}
}

// Counts summarizes the content of a file.
type Counts struct {
	// StripCount and TileCount count those for which the file has anything. CellCount includes DeletedCellCount, the cells with no value.
	StripCount, CellCount, DeletedCellCount, TileCount, ReceiptCount uint64
}

func (c *Counts) append(buffer []byte) []byte {
	return codec.AppendVarints(buffer, c.StripCount, c.CellCount, c.DeletedCellCount, c.TileCount, c.ReceiptCount)
}

func readCounts(d *codec.Decoder) Counts {
	return Counts{d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadVarint()}
}

// contentChecker counts the content of a file, and checks its order and its encodings. The writer and the reader both use it,
// so a writer cannot produce a file that a reader refuses.
type contentChecker struct {
	counts Counts
	strip  Strip
	key    []byte
	tile   cell.TileID
	record stored.Record
}

// addStrip accepts the present strip again, for its next part.
func (c *contentChecker) addStrip(strip Strip) error {
	switch {
	case c.counts.TileCount > 0:
		return fmt.Errorf("strip %016x follows a tile, expected all strips first", strip.ID)
	case c.counts.StripCount > 0 && strip == c.strip:
		return nil
	case strip.ID <= c.strip.ID:
		return fmt.Errorf("strip %016x follows strip %016x, expected a higher ID", strip.ID, c.strip.ID)
	case strip.Cutoff < strip.Watermark:
		return fmt.Errorf("strip %016x has cutoff %d, expected at least its watermark %d", strip.ID, strip.Cutoff, strip.Watermark)
	}
	c.strip, c.key = strip, c.key[:0]
	c.counts.StripCount++
	return nil
}

func (c *contentChecker) addCell(key []byte, register cell.Register) error {
	switch {
	case c.counts.StripCount == 0 || c.counts.TileCount > 0:
		return fmt.Errorf("key %q is outside any strip", key)
	case len(key) < fieldIDSize:
		return fmt.Errorf("strip %016x: key %q has %d bytes, expected at least %d", c.strip.ID, key, len(key), fieldIDSize)
	case string(key) <= string(c.key):
		return fmt.Errorf("strip %016x: key %q follows key %q, expected a higher key", c.strip.ID, key, c.key)
	case register.Validate() != nil || register.IsEmpty():
		return fmt.Errorf("strip %016x: the register of key %q is malformed or empty", c.strip.ID, key)
	}
	c.key = append(c.key[:0], key...)
	c.counts.CellCount++
	if summary := register.Summarize(); summary.DeleteCount == summary.LiveCount {
		c.counts.DeletedCellCount++
	}
	return nil
}

func (c *contentChecker) addRecord(tile cell.TileID, record []byte) error {
	if tile == topology.StateTile || tile < c.tile {
		return fmt.Errorf("tile %016x follows tile %016x, expected a higher ID", tile, c.tile)
	}
	err := c.record.Decode(record)
	if err != nil || len(c.record.Cells) > 0 {
		return fmt.Errorf("tile %016x: a record is malformed or holds cells", tile)
	}
	if tile != c.tile {
		c.tile = tile
		c.counts.TileCount++
	}
	c.counts.ReceiptCount += uint64(len(c.record.Receipts))
	return nil
}
