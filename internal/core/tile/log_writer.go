package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// logWriter compresses the records of one owner epoch.
type logWriter struct {
	// compressedEnd was the end of the log after the last record that compressor has seen.
	compressedEnd uint64
	compressor    stored.Compressor
	// resetOffset was the end of the log at its last reset.
	resetOffset uint64
}

// Append adds a record to the tile's log, with the marks that the log lacks, and does not retain it.
// It hides replication.Owner.Append.
func (t *ownedTile) Append(record []byte, pending replication.Pending) {
	h := t.host
	if t.sequences.HasUnloggedMarks() {
		h.markedRecord, pending = t.sequences.TakeRecord(h.markedRecord[:0], record, pending)
		record = h.markedRecord
	}
	// An abort may have removed records to which the next could refer.
	if end := t.getLogEnd(); end != t.compressedEnd || end-t.resetOffset >= resetIntervalBytes && t.RetainsTrimmedLog() {
		t.resetCompression()
	}
	h.compressed = t.compressor.Append(h.compressed[:0], record)
	t.Owner.Append(h.compressed, pending)
	t.compressedEnd = t.getLogEnd()
}

func (t *ownedTile) resetCompression() {
	t.compressor.Reset()
	t.resetOffset = t.getLogEnd()
}

func (t *ownedTile) getLogEnd() uint64 { return t.CommitEnd() + t.CountPendingBytes() }

// finishFunc is a function as a replication.Pending.
type finishFunc func(error)

func (f finishFunc) Finish(err error) { f(err) }

// ignoredOutcome is a replication.Pending that does nothing.
type ignoredOutcome struct{}

func (ignoredOutcome) Finish(error) {}
