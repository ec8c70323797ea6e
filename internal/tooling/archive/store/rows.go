package store

import sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"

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
	// Sequence is nil without a ProducerID.
	Sequence *uint64 `parquet:"sequence,optional,delta"`

	Strip          string   `parquet:"strip,optional,dict"`
	Field          string   `parquet:"field,optional,dict"`
	Key            string   `parquet:"key,optional"`
	IntegerValue   *int64   `parquet:"integer_value,optional"`
	NumberValue    *float64 `parquet:"number_value,optional"`
	TextValue      *string  `parquet:"text_value,optional"`
	WriteTimestamp uint64   `parquet:"write_timestamp,optional,delta"`
	ObservedAtMs   uint64   `parquet:"observed_at_ms,optional,delta"`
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
	// Spread is nil unless the cell has several readings.
	Spread          *float64 `parquet:"spread,optional"`
	WithinTolerance bool     `parquet:"within_tolerance"`
}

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

// makeOptional returns nil unless the column applies.
func makeOptional[T any](value T, isApplicable bool) *T {
	if !isApplicable {
		return nil
	}
	return new(value)
}

func getValueOrZero[T any](column *T) (value T) {
	if column != nil {
		value = *column
	}
	return value
}
