package changes

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"unsafe"

	"github.com/sarnhold-transit/sheafstore/internal/core/claim"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxKeptBufferBytes bounds the buffers that a Decoder keeps after a large record. A stream may have one for each of 20,000 tiles.
const maxKeptBufferBytes = 1 << 10

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Change is one committed request, or the notice of expiries. Its strings and slices are valid only while it is being visited.
type Change struct {
	// Position is the end of its record.
	Position uint64
	// Time is the owner's wall clock, in microseconds.
	Time            uint64
	Token, Producer string
	Sequence        uint64
	IsExpiry        bool
	Cells           []Cell
}

// Cell is one write of a Change. An expiry has only its Timestamp. Strip and Field are "" if the topology has removed them.
type Cell struct {
	Strip, Field, Key       string
	Value                   cell.Value
	Timestamp, ObservedAtMs uint64
}

// Decoder reads the pages of one Reader, which has the same Start.
type Decoder struct {
	Start
	// position is the end of the decoded records. partial holds the bytes after it.
	position Cursor
	partial  []byte
	// skipEnd is the end of the records that precede the stream. firstEnd is 0 until the first page.
	skipEnd, firstEnd uint64
	lacksBeginning    bool

	decompressor stored.Decompressor
	decompressed []byte
	record       stored.Record
	change       Change
	local        *topology.Local
	// strips names the present memberships of the tile, and formerStrips those that have ended.
	strips, formerStrips map[topology.StripID]string
}

// GetCursor returns the cursor after the visited changes, and false until the decoder has reached the start of the stream.
func (d *Decoder) GetCursor() (Cursor, bool) {
	return d.position, d.position.Offset > d.position.ResetOffset && d.position.Offset >= d.skipEnd
}

// IsCaughtUp reports that the decoder has visited all that was committed when its Reader began.
func (d *Decoder) IsCaughtUp() bool { return d.firstEnd != 0 && d.position.Offset >= d.firstEnd }

// LacksBeginning reports that the stream began with the oldest retained change, and that earlier ones may have been trimmed or lost.
func (d *Decoder) LacksBeginning() bool { return d.lacksBeginning }

// GetIncompleteRecord returns the size of the record in which the last page has ended, and how much of it is missing, or zeros.
// While the record's length is incomplete, one byte counts as missing.
func (d *Decoder) GetIncompleteRecord() (totalBytes, missingBytes int) {
	if len(d.partial) == 0 {
		return 0, 0
	}
	length, prefixBytes := binary.Uvarint(d.partial)
	if prefixBytes <= 0 {
		return len(d.partial) + 1, 1
	}
	// In another history the length may be any number. Decode then fails at the cursor.
	if d.position.Offset < d.Cursor.Offset {
		length = min(length, d.Cursor.Offset-d.position.Offset)
	}
	totalBytes = max(prefixBytes+int(min(length, math.MaxInt32)), len(d.partial)+1)
	return totalBytes, totalBytes - len(d.partial)
}

func (d *Decoder) begin(page *Page) {
	d.position, d.firstEnd = Cursor{LogID: page.LogID, ResetOffset: page.Offset, Offset: page.Offset}, page.FirstEnd
	switch {
	case d.Cursor != Cursor{}:
		d.skipEnd = d.Cursor.Offset
	case d.IsFromNow:
		d.skipEnd = page.FirstEnd
	default:
		d.skipEnd, d.lacksBeginning = min(d.TrimmedOffset, page.FirstEnd), page.Offset > 0 || page.MayLackChanges
	}
	d.strips = make(map[topology.StripID]string, len(page.Tile.Strips))
	d.formerStrips = page.Tile.FormerStripNames
	for _, strip := range page.Tile.Strips {
		d.strips[strip.GetMember().StoredID] = strip.Name
	}
}

// Decode visits the changes that page, which has data, completes. It fails with ErrOtherHistory before it has visited any.
func (d *Decoder) Decode(page *Page, visit func(*Change)) error {
	if d.firstEnd == 0 {
		d.begin(page)
	}
	d.local = page.Local
	input := page.Data
	if len(d.partial) > 0 {
		d.partial = append(d.partial, input...)
		input = d.partial
	}
	rest, err := d.decodeFrames(input, visit)
	if len(rest) < len(input) || len(d.partial) == 0 {
		d.partial = slices.Clone(rest)
	}
	if cap(d.decompressed) > maxKeptBufferBytes {
		d.decompressed, d.record, d.change = nil, stored.Record{}, Change{}
	}
	// In another history the bytes before the cursor need not be records.
	if d.position.Offset < d.Cursor.Offset && (err != nil || page.Offset+uint64(len(page.Data)) >= d.Cursor.Offset) {
		return ErrOtherHistory
	}
	if err != nil {
		return fmt.Errorf("the record at offset %d: %w", d.position.Offset, err)
	}
	return nil
}

// decodeFrames returns the bytes after the last whole frame.
func (d *Decoder) decodeFrames(input []byte, visit func(*Change)) (rest []byte, err error) {
	for len(input) > 0 {
		frame, rest, splitError := codec.SplitFrame(input)
		if splitError != nil {
			break
		}
		next := d.position
		if stored.IsResetPoint(frame) {
			next.ResetOffset, next.Checksum = next.Offset, 0
		}
		size := len(input) - len(rest)
		next.Offset, next.Checksum = next.Offset+uint64(size), crc32.Update(next.Checksum, checksumTable, input[:size])
		if d.position.Offset < d.Cursor.Offset && next.Offset >= d.Cursor.Offset && next != d.Cursor {
			return nil, ErrOtherHistory
		}
		d.decompressed, err = d.decompressor.Append(d.decompressed[:0], frame)
		if err == nil && next.Offset > d.skipEnd {
			err = d.decodeRecord(next.Offset, visit)
		}
		if err != nil {
			return nil, err
		}
		d.position, input = next, rest
	}
	return input, nil
}

func (d *Decoder) decodeRecord(position uint64, visit func(*Change)) error {
	record, change := &d.record, &d.change
	if err := record.Decode(d.decompressed); err != nil {
		return err
	}
	*change = Change{Position: position, Time: record.Time, Cells: change.Cells[:0]}
	switch record.Type {
	case stored.RecordWrite:
		if err := d.decodeRequest(); err != nil {
			return err
		}
	case stored.RecordExpiries:
		change.IsExpiry = true
		for _, expiry := range record.Expiries {
			expired, _ := d.resolveCell(expiry.Strip, []byte(expiry.Key))
			expired.Timestamp = expiry.Timestamp
			change.Cells = append(change.Cells, expired)
		}
	}
	// A request that only checks keys, and a claim that was refused, have no cells.
	if len(change.Cells) > 0 {
		visit(change)
	}
	return nil
}

func (d *Decoder) decodeRequest() error {
	record, change := &d.record, &d.change
	change.Token, change.Producer = record.Writer, record.Producer
	if len(record.Receipts) > 0 {
		change.Sequence = record.Receipts[0].Sequence
	}
	isClaim := false
	for input := (codec.Decoder{Input: record.Cells}); input.HasMore(); {
		strip, key, register := topology.StripID(input.ReadFixed()), input.ReadBytes(), cell.Register(viewString(input.ReadBytes()))
		if input.Err != nil || len(key) < section.FieldIDSize || register.Validate() != nil {
			return codec.ErrMalformed
		}
		written, field := d.resolveCell(strip, key)
		// The register lists what the write has superseded too, and a write's timestamp is above all of those.
		for entry := range register.Entries() {
			if entry.IsLive() && entry.Timestamp > written.Timestamp {
				written.Value, written.Timestamp, written.ObservedAtMs = entry.Value, entry.Timestamp, entry.ObservedAtMs
			}
		}
		change.Cells, isClaim = append(change.Cells, written), field == nil || field.IsExclusive
	}
	if isClaim {
		change.Producer = claim.ParseProducer(change.Producer)
	}
	return nil
}

// resolveCell returns the names of a stored key, and its field or nil.
func (d *Decoder) resolveCell(strip topology.StripID, key []byte) (Cell, *topology.Field) {
	resolved := Cell{Strip: d.strips[strip], Key: viewString(key[section.FieldIDSize:])}
	if resolved.Strip == "" && d.local.FormerStoredIDs[strip] {
		resolved.Strip = d.formerStrips[strip]
	}
	field := d.local.FieldsByID[topology.FieldID(binary.LittleEndian.Uint32(key))]
	if field != nil {
		resolved.Field = field.Name
	}
	return resolved, field
}

// viewString is valid until data changes.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
