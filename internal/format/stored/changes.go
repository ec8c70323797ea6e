package stored

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The records of package changes. They need version.Changes.
//
//	| RecordChangeLease: 1 | Time: v | LogID: 8 | IsActive: 1 | Start: v |
//	| RecordExpiries: 1    | Time: v | count: v | (Strip: 8 | Key: bytes | Timestamp: v) ... |
const (
	// RecordChangeLease states whether the tile retains its trimmed log. The compression is reset before it.
	RecordChangeLease RecordType = 41
	// RecordExpiries reports that values which the tile has written have expired. It changes no cell.
	RecordExpiries RecordType = 42
)

// ChangeLease is the content of a RecordChangeLease.
type ChangeLease struct {
	// LogID is drawn at the log's first lease and at each accepted loss, and never 0.
	LogID    uint64
	IsActive bool
	// Start was the start of the log when the lease began. No replica needs what precedes it.
	Start uint64
}

// Expiry names one expired write of the tile. Key is that of section.AppendKey.
type Expiry struct {
	Strip     topology.StripID
	Key       string
	Timestamp uint64
}

// minExpiryBytes is the shortest encoding of an Expiry.
const minExpiryBytes = 10 + fieldIDSize

func appendChangeRecord(buffer []byte, r *Record) []byte {
	buffer = codec.AppendVarints(buffer, r.Time)
	if r.Type == RecordChangeLease {
		return codec.AppendVarints(codec.AppendFlags(codec.AppendFixed(buffer, r.Lease.LogID), r.Lease.IsActive), r.Lease.Start)
	}
	buffer = codec.AppendVarints(buffer, uint64(len(r.Expiries)))
	for _, expiry := range r.Expiries {
		buffer = codec.AppendVarints(codec.AppendBytes(codec.AppendFixed(buffer, expiry.Strip), expiry.Key), expiry.Timestamp)
	}
	return buffer
}

func readChangeRecord(d *codec.Decoder, r *Record) {
	r.Time = d.ReadVarint()
	if r.Type == RecordChangeLease {
		r.Lease.LogID = d.ReadFixed()
		d.ReadFlags(&r.Lease.IsActive)
		r.Lease.Start = d.ReadVarint()
		return
	}
	for range d.ReadCount(minExpiryBytes) {
		expiry := Expiry{Strip: topology.StripID(d.ReadFixed()), Key: string(d.ReadBytes()), Timestamp: d.ReadVarint()}
		if len(expiry.Key) < fieldIDSize {
			d.Fail()
			return
		}
		r.Expiries = append(r.Expiries, expiry)
	}
}

// IsResetPoint reports that a Decompressor may begin with this frame of a log.
func IsResetPoint(frame []byte) bool {
	const resetFlags = flagCompressed | flagReset
	return len(frame) > 0 && (frame[0]&resetFlags == resetFlags || RecordType(frame[0]) == RecordChangeLease)
}

// The entries of package retention. They need version.Changes.
//
//	| type: 1 | Tile: 8 | Span | Offset: v | Data ...
const (
	// EntryRetainTrimmed retains the bytes Span of the replica, which the next EntryTrim removes from it.
	EntryRetainTrimmed EntryType = 58
	// EntryRetainData holds the bytes from Offset on of the segment Span. The segment is retained once its parts have followed each other.
	EntryRetainData EntryType = 59
	// EntryRetainOnly drops the retained segments that end at or before Span.Start, or after Span.End. The changes before Offset
	// have expired. It is 0 without version.ExpiredOffsets.
	EntryRetainOnly EntryType = 60
)

// Span is the offsets [Start, End) of a log.
//
//	| Start: v | End: v |
type Span struct{ Start, End uint64 }

// AppendSpan appends the encoding of span.
func AppendSpan(buffer []byte, span Span) []byte {
	return codec.AppendVarints(buffer, span.Start, span.End)
}

// ReadSpan reads what AppendSpan wrote.
func ReadSpan(d *codec.Decoder) Span {
	span := Span{d.ReadVarint(), d.ReadVarint()}
	if span.Start > span.End {
		d.Fail()
	}
	return span
}
