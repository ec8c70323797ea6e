package restore

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// joinWatermark is the watermark that a tile can inherit from a strip which was never written.
const joinWatermark = 1

// Summary is what a restore needs to know of a tile's log. The zero value describes an empty log.
type Summary struct {
	// progress.PartCount is 0 unless the log has a part of a snapshot.
	progress stored.RestoreProgress
	// hasData reports cells, receipts, or a watermark that stands for purged cells.
	hasData bool
}

// ApplyRecord adds a committed record. Their order does not matter, since a log rewrite restates them in its own.
func (s *Summary) ApplyRecord(record *stored.Record) {
	s.progress.PartCount = max(s.progress.PartCount, record.Restore.PartCount)
	s.progress.IsComplete = s.progress.IsComplete || record.Restore.IsComplete
	s.progress.HasWrites = s.progress.HasWrites || record.Restore.HasWrites
	if record.Type == stored.RecordWrite {
		s.RecordWrite(len(record.Cells) > 0)
	}
	hasWatermark := (record.Type == stored.RecordWatermark || record.Type == stored.RecordJoin) && record.Watermark > joinWatermark
	// A claim's route precedes its outcome, which is a receipt of its own at the tile that decides.
	hasReceipts := len(record.Receipts) > 0 && !producer.IsRouteName(record.Producer)
	s.hasData = s.hasData || hasWatermark || len(record.Cells) > 0 || hasReceipts
}

// RecordWrite is ApplyRecord for a stored.RecordWrite that the owner has just committed. One without cells, as for a refused claim,
// is only a receipt, and leaves a restored tile as its snapshot has it.
func (s *Summary) RecordWrite(hasCells bool) {
	s.hasData = true
	s.progress.HasWrites = s.progress.HasWrites || hasCells
}

// HasWrites reports that the log holds or has purged anything that did not come from a snapshot.
func (s *Summary) HasWrites() bool {
	return s.progress.HasWrites || s.hasData && s.progress.PartCount == 0
}

// IsComplete reports that the log holds the last part of a snapshot.
func (s *Summary) IsComplete() bool { return s.progress.IsComplete }

// MakeRewriteRecord returns the record with which a log rewrite restates the summary, and false unless the tile was restored.
func (s *Summary) MakeRewriteRecord() (record stored.Record, exists bool) {
	return stored.Record{Type: stored.RecordRestore, Restore: s.progress}, s.progress.IsComplete
}

// MakeRecreationRecord returns the record with which a restored tile's recreated log lets its replicas answer reads.
func MakeRecreationRecord() stored.Record {
	return stored.Record{Type: stored.RecordRestore, Restore: stored.RestoreProgress{PartCount: 1, IsComplete: true, HasWrites: true}}
}
