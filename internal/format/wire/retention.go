package wire

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The messages of package retention. They need version.Changes.
const (
	TypeRetainedFetch MessageType = 92
	TypeRetainedReply MessageType = 93
)

// RetainedFetch asks another replica for the part of a tile's trimmed log that contains Offset.
//
//	| type: 1 | Tile: 8 | Round: v | Lineage: 8 | IsContinuation, has Header: 1 | Missing | Offset: v | Header, if flagged |
type RetainedFetch struct {
	Tile cell.TileID
	// Round is new for each request, and the same in its repetitions. Lineage is that of retention.Replica.
	Round, Lineage uint64
	// IsContinuation asks for the bytes from Offset on, instead of those from the start of their segment.
	IsContinuation bool
	// Missing contains Offset, and limits the reply.
	Missing stored.Span
	Offset  uint64
	// Header is nil unless the receiver is a former replica, which follows no epoch. It is then the sender's, and replaces Lineage.
	Header *stored.Header
}

// Append appends the encoding of m.
func (m *RetainedFetch) Append(buffer []byte) []byte {
	buffer = codec.AppendFixed(codec.AppendVarints(appendTile(buffer, TypeRetainedFetch, m.Tile), m.Round), m.Lineage)
	buffer = codec.AppendVarints(stored.AppendSpan(codec.AppendFlags(buffer, m.IsContinuation, m.Header != nil), m.Missing), m.Offset)
	if m.Header != nil {
		buffer = stored.AppendHeader(buffer, m.Header)
	}
	return buffer
}

// Decode reads a message without its type byte.
func (m *RetainedFetch) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Tile, m.Round, m.Lineage = readTile(&d), d.ReadVarint(), d.ReadFixed()
	var hasHeader bool
	d.ReadFlags(&m.IsContinuation, &hasHeader)
	m.Missing, m.Offset, m.Header = stored.ReadSpan(&d), d.ReadVarint(), nil
	if hasHeader {
		m.Header = new(stored.ReadHeader(&d))
	}
	if m.Offset < m.Missing.Start || m.Offset >= m.Missing.End {
		d.Fail()
	}
	return d.Err
}

// RetainedReply answers a RetainedFetch.
//
//	| type: 1 | Tile: 8 | Round: v | IsUnavailable: 1 | Floor: v | Segment | Age in milliseconds: v | Data ...
type RetainedReply struct {
	Tile  cell.TileID
	Round uint64
	// IsUnavailable reports that the sender's replica does not have the request's Lineage now. The other fields are then zero.
	IsUnavailable bool
	// Floor is the offset before which the sender has given the log up.
	Floor uint64
	// Segment is its first one that ends after Offset, within Missing, or else empty at the end of Missing. It was trimmed Age ago.
	Segment stored.Span
	Age     time.Duration
	// Data is empty unless Segment contains Offset.
	Data []byte
}

// maxRetainedAge keeps a decoded Age from overflowing.
const maxRetainedAge = 100 * 365 * 24 * time.Hour

// Append appends the encoding of m.
func (m *RetainedReply) Append(buffer []byte) []byte {
	buffer = codec.AppendFlags(codec.AppendVarints(appendTile(buffer, TypeRetainedReply, m.Tile), m.Round), m.IsUnavailable)
	buffer = stored.AppendSpan(codec.AppendVarints(buffer, m.Floor), m.Segment)
	return append(codec.AppendVarints(buffer, uint64(m.Age.Milliseconds())), m.Data...)
}

// Decode reads a message without its type byte.
func (m *RetainedReply) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Tile, m.Round = readTile(&d), d.ReadVarint()
	d.ReadFlags(&m.IsUnavailable)
	m.Floor, m.Segment = d.ReadVarint(), stored.ReadSpan(&d)
	m.Age = time.Duration(min(d.ReadVarint(), uint64(maxRetainedAge.Milliseconds()))) * time.Millisecond
	m.Data = d.ReadRest()
	return d.Err
}
