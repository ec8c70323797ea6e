package store

import (
	"math"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// The bodies of records become rows without the allocations of protobuf, which took a third of the archiver's time:
//
//	changes   | time | cursor | gap | change... |
//	change    | position | time | sequence | write count | token | producer | write... |
//	write     | kind | strip | field | key | value | timestamp | observed at |
//
//	event     | time | version | is snapshot | tile | status | reason | cell... |
//	cell      | strip | field | key | spread | within tolerance | entry count | entry... |
//	entry     | content | origin | value | overlap value, unless that is a text | timestamp | observed at | expired |
//
//	value     | valueNone |, | valueInteger | zigzag |, | valueNumber | bits |, or | valueText | string |
const valueNone, valueInteger, valueNumber, valueText = 0, 1, 2, 3

// The statuses of an overlap.
const (
	StatusAgreed    = "agreed"
	StatusUnsettled = "unsettled"
	// StatusUnknown begins a time without a record.
	StatusUnknown = "unknown"
)

// ReasonRemoved comes with StatusUnknown in the last event of an overlap that is no longer archived.
const ReasonRemoved = "removed"

// ReasonUnverified comes with StatusUnknown for a time whose cells are recorded, but near which no read of the overlap is known.
const ReasonUnverified = "unverified"

// State is an overlap's status from Time on.
type State struct {
	Time int64
	// Tile is the one that was watched.
	Tile           string
	Status, Reason string
	// Version is 0 unless Status is StatusAgreed.
	Version uint64
}

// HasCells reports whether the archiver was in contact with the overlap.
func (s State) HasCells() bool { return s.Status != StatusUnknown || s.Reason == ReasonUnverified }

// Batch holds the records of one Writer.Append.
type Batch struct{ records, body []byte }

// Len returns the size in bytes.
func (b *Batch) Len() int { return len(b.records) }

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() { b.records = b.records[:0] }

func (b *Batch) addRecord(recordType uint64, name string, body []byte) {
	b.records = appendStrings(appendNumbers(b.records, recordType), name)
	b.records = append(appendNumbers(b.records, uint64(len(body))), body...)
	b.body = body[:0]
}

// AddChanges adds a tile's changes and its cursor. An empty cursor removes the tile's.
func (b *Batch) AddChanges(time int64, part *sheafv1.TileChanges) {
	gap := ""
	if part.Gap != sheafv1.Gap_GAP_UNSPECIFIED {
		gap = strings.ToLower(part.Gap.String())
	}
	body := appendStrings(appendNumbers(b.body, uint64(time)), string(part.Cursor), gap)
	for _, change := range part.Changes {
		body = appendNumbers(body, change.Position, change.Time, change.Sequence, uint64(len(change.Writes)+len(change.Expiries)))
		body = appendStrings(body, change.Token, change.ProducerId)
		for _, cell := range change.Writes {
			if cell.Deleted {
				body = appendWrite(body, kindDelete, cell)
			} else {
				body = appendWrite(body, kindWrite, cell)
			}
		}
		for _, cell := range change.Expiries {
			body = appendWrite(body, kindExpiry, cell)
		}
	}
	b.addRecord(recordChanges, part.Tile, body)
}

func appendWrite(data []byte, kind string, cell *sheafv1.ChangedCell) []byte {
	data = appendValue(appendStrings(data, kind, cell.Strip, cell.Field, cell.Key), cell.Value)
	return appendNumbers(data, cell.Timestamp, cell.ObservedAtMs)
}

// appendChangeRows decodes the body of a recordChanges.
func appendChangeRows(rows []changeRow, tile, body string) (_ []changeRow, cursor string, _ error) {
	d := decoder{data: body}
	row := changeRow{Tile: tile, ArchivedAt: int64(d.readNumber())}
	cursor, row.Kind = d.readString(), d.readString()
	if row.Kind != "" {
		rows = append(rows, row)
	}
	for len(d.data) > 0 {
		row.Position, row.Time = d.readNumber(), int64(d.readNumber())
		sequence, writeCount := d.readNumber(), d.readNumber()
		row.Token, row.ProducerID = d.readString(), d.readString()
		row.Sequence = makeOptional(sequence, row.ProducerID != "")
		for row.RowIndex = 0; uint64(row.RowIndex) < writeCount && !d.hasFailed; row.RowIndex++ {
			row.Kind, row.Strip, row.Field, row.Key = d.readString(), d.readString(), d.readString(), d.readString()
			row.IntegerValue, row.NumberValue, row.TextValue = d.readValue()
			row.WriteTimestamp, row.ObservedAtMs = d.readNumber(), d.readNumber()
			rows = append(rows, row)
		}
	}
	return rows, cursor, d.getError()
}

// AddEvent adds an overlap's state and its changed cells, or all of them if isSnapshot is set. The times of an overlap must not fall.
func (b *Batch) AddEvent(overlap string, state State, isSnapshot bool, cells []*sheafv1.Cell) {
	body := appendNumbers(b.body, uint64(state.Time), state.Version, convertFlag(isSnapshot))
	body = appendStrings(body, state.Tile, state.Status, state.Reason)
	for _, cell := range cells {
		body = appendStrings(body, cell.Strip, cell.Field, cell.Key)
		body = appendNumbers(body, math.Float64bits(cell.Spread), convertFlag(cell.WithinTolerance), uint64(1+len(cell.Conflicts)))
		body = appendEntry(body, cell)
		for _, conflict := range cell.Conflicts {
			body = appendEntry(body, conflict)
		}
	}
	b.addRecord(recordEvent, overlap, body)
}

// entry is the part that Cell and Conflict have in common.
type entry interface {
	GetValue() *sheafv1.Value
	GetOverlapValue() *sheafv1.Value
	GetVersion() *sheafv1.Version
	GetDeleted() bool
	GetExpired() bool
	GetObservedAtMs() uint64
}

func appendEntry(data []byte, shown entry) []byte {
	content, version, overlapValue := contentValue, shown.GetVersion(), shown.GetOverlapValue()
	switch {
	case version == nil:
		content = contentPurged
	case shown.GetDeleted():
		content = contentDeleted
	case shown.GetValue() == nil:
		content = contentOmitted
	}
	if _, isText := overlapValue.GetKind().(*sheafv1.Value_Text); isText {
		overlapValue = nil
	}
	data = appendValue(appendValue(appendStrings(data, content, version.GetOrigin()), shown.GetValue()), overlapValue)
	return appendNumbers(data, version.GetTimestamp(), shown.GetObservedAtMs(), convertFlag(shown.GetExpired()))
}

// event is the body of a recordEvent, or a checkpoint. Its cells are encoded.
type event struct {
	State
	kind, cells string
}

func decodeEvent(body string) (e event, _ error) {
	d := decoder{data: body}
	e.Time, e.Version, e.kind = int64(d.readNumber()), d.readNumber(), kindUpdate
	if d.readNumber() != 0 {
		e.kind = kindSnapshot
	}
	e.Tile, e.Status, e.Reason = d.readString(), d.readString(), d.readString()
	e.cells = d.data
	return e, d.getError()
}

// cellVisitor takes the encoding of a cell, whose first keyLength bytes identify it.
type cellVisitor func(encoded string, keyLength int, isPurged bool)

func ignoreCell(string, int, bool) {}

func appendEventRows(rows []borderRow, overlap string, e *event, visitCell cellVisitor) ([]borderRow, error) {
	row := borderRow{Overlap: overlap, Time: e.Time, Kind: e.kind, Tile: e.Tile, Status: e.Status, Reason: e.Reason, Version: e.Version}
	if e.cells == "" {
		return append(rows, row), nil
	}
	d := decoder{data: e.cells}
	for len(d.data) > 0 {
		start := d.data
		row.Strip, row.Field, row.Key = d.readString(), d.readString(), d.readString()
		keyLength := len(start) - len(d.data)
		spread := math.Float64frombits(d.readNumber())
		row.WithinTolerance = d.readNumber() != 0
		row.Spread = makeOptional(spread, spread != 0 || row.WithinTolerance)
		entryCount := d.readNumber()
		for row.ConflictIndex = 0; uint64(row.ConflictIndex) < entryCount && !d.hasFailed; row.ConflictIndex++ {
			row.Content, row.Origin = d.readString(), d.readString()
			row.IntegerValue, row.NumberValue, row.TextValue = d.readValue()
			row.OverlapIntegerValue, row.OverlapNumberValue, _ = d.readValue()
			row.WriteTimestamp, row.ObservedAtMs, row.Expired = d.readNumber(), d.readNumber(), d.readNumber() != 0
			rows = append(rows, row)
			row.RowIndex++
		}
		visitCell(start[:len(start)-len(d.data)], keyLength, row.Content == contentPurged)
	}
	return rows, d.getError()
}

func convertFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// appendValue accepts nil.
func appendValue(data []byte, value *sheafv1.Value) []byte {
	switch kind := value.GetKind().(type) {
	case *sheafv1.Value_Integer:
		return appendNumbers(data, valueInteger, protowire.EncodeZigZag(kind.Integer))
	case *sheafv1.Value_Number:
		return appendNumbers(data, valueNumber, math.Float64bits(kind.Number))
	case *sheafv1.Value_Text:
		return appendStrings(appendNumbers(data, valueText), kind.Text)
	default:
		return appendNumbers(data, valueNone)
	}
}

// readValue returns the three columns of a value.
func (d *decoder) readValue() (integer *int64, number *float64, text *string) {
	switch d.readNumber() {
	case valueInteger:
		integer = new(protowire.DecodeZigZag(d.readNumber()))
	case valueNumber:
		number = new(math.Float64frombits(d.readNumber()))
	case valueText:
		text = new(d.readString())
	}
	return integer, number, text
}
