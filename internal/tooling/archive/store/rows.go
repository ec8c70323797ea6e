package store

import (
	"strings"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// An optional column that is not a pointer is null for the zero value.

// The values of changeRow.Kind. That of a gap is the name of its sheafv1.Gap in lower case, such as gap_trimmed.
const kindWrite, kindDelete, kindExpiry = "write", "delete", "expiry"

// changeRow is a row of the table changes: a write, an expiry or a gap.
type changeRow struct {
	Tile     string `parquet:"tile,dict"`
	Position uint64 `parquet:"position,delta"`
	// RowIndex counts the rows of one change.
	RowIndex int32  `parquet:"row_index,dict"`
	Kind     string `parquet:"kind,dict"`
	// Time is on the clock of the tile's owner. ArchivedAt is on the archiver's.
	Time       int64  `parquet:"time,optional,timestamp(microsecond)"`
	ArchivedAt int64  `parquet:"archived_at,timestamp(microsecond)"`
	Token      string `parquet:"token,optional,dict"`
	ProducerID string `parquet:"producer_id,optional,dict"`
	Sequence   uint64 `parquet:"sequence,optional,delta"`

	Strip          string   `parquet:"strip,optional,dict"`
	Field          string   `parquet:"field,optional,dict"`
	Key            string   `parquet:"key,optional"`
	IntegerValue   *int64   `parquet:"integer_value,optional"`
	NumberValue    *float64 `parquet:"number_value,optional"`
	TextValue      *string  `parquet:"text_value,optional"`
	WriteTimestamp uint64   `parquet:"write_timestamp,optional,delta"`
	ObservedAtMs   uint64   `parquet:"observed_at_ms,optional,delta"`
}

// splitValue returns the columns of value, which may be nil.
func splitValue(value *sheafv1.Value) (integer *int64, number *float64, text *string) {
	switch kind := value.GetKind().(type) {
	case *sheafv1.Value_Integer:
		integer = &kind.Integer
	case *sheafv1.Value_Number:
		number = &kind.Number
	case *sheafv1.Value_Text:
		text = &kind.Text
	}
	return integer, number, text
}

func joinValue(integer *int64, number *float64, text *string) *sheafv1.Value {
	switch {
	case integer != nil:
		return &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: *integer}}
	case number != nil:
		return &sheafv1.Value{Kind: &sheafv1.Value_Number{Number: *number}}
	case text != nil:
		return &sheafv1.Value{Kind: &sheafv1.Value_Text{Text: *text}}
	}
	return nil
}

func appendChangeRows(rows []changeRow, archivedAt int64, part *sheafv1.TileChanges) []changeRow {
	if part.Gap != sheafv1.Gap_GAP_UNSPECIFIED {
		rows = append(rows, changeRow{Tile: part.Tile, Kind: strings.ToLower(part.Gap.String()), ArchivedAt: archivedAt})
	}
	for _, change := range part.Changes {
		row := changeRow{
			Tile: part.Tile, Position: change.Position, Time: int64(change.Time), ArchivedAt: archivedAt,
			Token: change.Token, ProducerID: change.ProducerId, Sequence: change.Sequence,
		}
		addCell := func(kind string, cell *sheafv1.ChangedCell) {
			row.Kind, row.Strip, row.Field, row.Key = kind, cell.Strip, cell.Field, cell.Key
			row.IntegerValue, row.NumberValue, row.TextValue = splitValue(cell.Value)
			row.WriteTimestamp, row.ObservedAtMs = cell.Timestamp, cell.ObservedAtMs
			rows = append(rows, row)
			row.RowIndex++
		}
		for _, cell := range change.Writes {
			if cell.Deleted {
				addCell(kindDelete, cell)
			} else {
				addCell(kindWrite, cell)
			}
		}
		for _, cell := range change.Expiries {
			addCell(kindExpiry, cell)
		}
	}
	return rows
}

// The values of borderRow.Kind. A checkpoint is a snapshot that repeats the overlap's previous event.
const kindUpdate, kindSnapshot, kindCheckpoint = "update", "snapshot", "checkpoint"

// The values of borderRow.Content. An omitted value is one that the watch has left out of a very large cell.
const contentValue, contentDeleted, contentPurged, contentOmitted = "value", "deleted", "purged", "omitted"

// borderRow is a row of the table borders: a cell's value or conflict in an event, or an event without cells.
type borderRow struct {
	Overlap string `parquet:"overlap,dict"`
	Time    int64  `parquet:"time,timestamp(microsecond)"`
	// RowIndex counts the rows of one event.
	RowIndex int32  `parquet:"row_index,delta"`
	Kind     string `parquet:"kind,dict"`
	Tile     string `parquet:"tile,dict"`
	Status   string `parquet:"status,dict"`
	Reason   string `parquet:"reason,optional,dict"`
	Version  uint64 `parquet:"version,optional,delta"`

	Strip string `parquet:"strip,optional,dict"`
	Field string `parquet:"field,optional,dict"`
	Key   string `parquet:"key,optional"`
	// ConflictIndex is 0 for the cell's value, and counts its conflicts from 1.
	ConflictIndex       int32    `parquet:"conflict_index,dict"`
	Content             string   `parquet:"content,optional,dict"`
	IntegerValue        *int64   `parquet:"integer_value,optional"`
	NumberValue         *float64 `parquet:"number_value,optional"`
	TextValue           *string  `parquet:"text_value,optional"`
	OverlapIntegerValue *int64   `parquet:"overlap_integer_value,optional"`
	OverlapNumberValue  *float64 `parquet:"overlap_number_value,optional"`
	Origin              string   `parquet:"origin,optional,dict"`
	WriteTimestamp      uint64   `parquet:"write_timestamp,optional,delta"`
	ObservedAtMs        uint64   `parquet:"observed_at_ms,optional,delta"`
	Expired             bool     `parquet:"expired"`
	Spread              float64  `parquet:"spread,optional"`
	WithinTolerance     bool     `parquet:"within_tolerance"`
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

func (r *borderRow) setEntry(shown entry) {
	r.IntegerValue, r.NumberValue, r.TextValue = splitValue(shown.GetValue())
	r.OverlapIntegerValue, r.OverlapNumberValue, _ = splitValue(shown.GetOverlapValue())
	r.Origin, r.WriteTimestamp = shown.GetVersion().GetOrigin(), shown.GetVersion().GetTimestamp()
	r.ObservedAtMs, r.Expired = shown.GetObservedAtMs(), shown.GetExpired()
	switch {
	case shown.GetVersion() == nil:
		r.Content = contentPurged
	case shown.GetDeleted():
		r.Content = contentDeleted
	case shown.GetValue() == nil:
		r.Content = contentOmitted
	default:
		r.Content = contentValue
	}
}

// getEntry is the inverse of setEntry.
func (r *borderRow) getEntry() *sheafv1.Conflict {
	return &sheafv1.Conflict{
		Value:        joinValue(r.IntegerValue, r.NumberValue, r.TextValue),
		OverlapValue: joinValue(r.OverlapIntegerValue, r.OverlapNumberValue, r.TextValue),
		Version:      &sheafv1.Version{Origin: r.Origin, Timestamp: r.WriteTimestamp},
		Deleted:      r.Content == contentDeleted, ValueOmitted: r.Content == contentOmitted,
		Expired: r.Expired, ObservedAtMs: r.ObservedAtMs,
	}
}

func (r *borderRow) getState() State {
	return State{Time: r.Time, Tile: r.Tile, Status: r.Status, Reason: r.Reason, Version: r.Version}
}

// startsSnapshot reports that the overlap's earlier rows do not matter.
func (r *borderRow) startsSnapshot() bool { return r.RowIndex == 0 && r.Kind != kindUpdate }

// appendEventRows calls visitCell with each cell and its encoding. The cell is valid only during that call.
func appendEventRows(
	rows []borderRow, overlap, kind string, event *encodedEvent, visitCell func(*sheafv1.Cell, []byte),
) ([]borderRow, error) {
	row := borderRow{
		Overlap: overlap, Time: event.Time, Kind: kind, Tile: event.Tile, Status: event.Status, Reason: event.Reason, Version: event.Version,
	}
	if len(event.cells) == 0 {
		return append(rows, row), nil
	}
	cell := new(sheafv1.Cell)
	for _, encoded := range event.cells {
		if err := proto.Unmarshal(encoded, cell); err != nil {
			return nil, err
		}
		visitCell(cell, encoded)
		row.Strip, row.Field, row.Key, row.Spread, row.WithinTolerance = cell.Strip, cell.Field, cell.Key, cell.Spread, cell.WithinTolerance
		for index := range 1 + len(cell.Conflicts) {
			if index == 0 {
				row.setEntry(cell)
			} else {
				row.setEntry(cell.Conflicts[index-1])
			}
			row.ConflictIndex = int32(index)
			rows = append(rows, row)
			row.RowIndex++
		}
	}
	return rows, nil
}

func (e *encodedEvent) getKind() string {
	if e.isSnapshot {
		return kindSnapshot
	}
	return kindUpdate
}

func ignoreCell(*sheafv1.Cell, []byte) {}
