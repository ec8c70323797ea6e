package changes

import (
	"encoding/binary"
	"errors"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// cursorFormat is the first byte of an encoded cursor.
const cursorFormat = 1

// The reasons for which a cursor is invalid, besides retention.ErrTrimmed.
var (
	ErrMalformedCursor = errors.New("it is not a cursor that StreamChanges has returned")
	ErrOtherHistory    = errors.New("the cursor is of another cluster, of the predecessor of a restore, of a tile that was " +
		"created again, or follows writes that were lost")
)

// Cursor is the end of a record in a tile's log. The zero value is none.
//
//	| cursorFormat: 1 | LogID: 8 | ResetOffset: v | Offset less ResetOffset: v | Checksum: 4 |
type Cursor struct {
	LogID               uint64
	ResetOffset, Offset uint64
	// Checksum is the CRC-32C of the bytes from ResetOffset to Offset.
	Checksum uint32
}

// Append appends the encoding of c, which users store.
func (c Cursor) Append(buffer []byte) []byte {
	buffer = codec.AppendVarints(codec.AppendFixed(append(buffer, cursorFormat), c.LogID), c.ResetOffset, c.Offset-c.ResetOffset)
	return binary.LittleEndian.AppendUint32(buffer, c.Checksum)
}

// ParseCursor reads what Cursor.Append wrote.
func ParseCursor(encoded []byte) (Cursor, error) {
	d := codec.Decoder{Input: encoded}
	format := d.ReadUint8()
	c := Cursor{LogID: d.ReadFixed(), ResetOffset: d.ReadVarint()}
	c.Offset, c.Checksum = c.ResetOffset+d.ReadVarint(), d.ReadFixed32()
	if d.Err != nil || d.HasMore() || format != cursorFormat || c.LogID == 0 || c.Offset <= c.ResetOffset {
		return Cursor{}, ErrMalformedCursor
	}
	return c, nil
}
