package producer

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// succession keeps a tile with the name of a removed one from committing that tile's requests again. It treats the removed
// tile's producers as forgotten, and so depends on no wall clock either:
//
//	controller                 commits a departure
//	removed tile               sets IsClosing, commits a record    no owner admits a higher issue time
//	removed tile -> controller Report(MaxIssueTime)
//	controller                 commits the removal with it         the successor's watermark begins there
//
// Without that report, the watermark begins at the removed tile's topology.ComputeIssueTimeLimit. That is above every
// clock, so a client gets its issue time from the successor's refusal, which adds the owner's clock to that limit.
//
// The successor refuses unknown IDs without an issue time during the retry window, which is Limits.Retention of monotonic time.
type succession struct {
	// IsClosing is set while the tile is being removed.
	IsClosing bool
	// maxIssueTime is the highest of any producer that the table has held.
	maxIssueTime uint64
	// reuseTime is the first watermark, or 0 without a predecessor.
	reuseTime uint64
	// retryWindowEnd is a node time, or 0 without a predecessor. It no longer counts once isWindowEndLogged.
	retryWindowEnd    time.Duration
	isWindowEndLogged bool
	// isRecreated reports that the predecessor is the tile's own lost log.
	isRecreated bool
}

// ListRecreationRecords returns the records with which a recreated log refuses the producers of the lost one: those with
// issue times up to maxIssueTime, and during the retry window those without one.
func ListRecreationRecords(maxIssueTime uint64) []stored.Record {
	return []stored.Record{{Type: stored.RecordForget, Watermark: maxIssueTime}, {Type: stored.RecordProducersLost}}
}

// SucceedRemovedTile refuses the producers of a removed tile, whose issue times are at most maxIssueTime. It was removed
// before the node time removedBefore.
func (t *Table) SucceedRemovedTile(maxIssueTime uint64, removedBefore time.Duration) {
	t.watermark, t.reuseTime, t.retryWindowEnd = max(t.watermark, maxIssueTime), maxIssueTime, removedBefore+t.limits.Retention
	t.lastUnknownRequestTime = removedBefore
}

// SkipRetryWindow follows SucceedRemovedTile for a name that may never have been used. The table then admits IDs without an issue time.
func (t *Table) SkipRetryWindow() { t.retryWindowEnd = 0 }

// GetMaxIssueTime returns an upper bound of the issue times of all producers that have committed, also on removed tiles with this name.
func (t *Table) GetMaxIssueTime() uint64 { return max(t.maxIssueTime, t.watermark) }

func (s *succession) isInRetryWindow(now time.Duration) bool {
	return !s.isWindowEndLogged && now < s.retryWindowEnd
}

// IsWindowEndDue reports that the caller should log a stored.RecordRetryWindowEnd, and pass it to LoadRecord once it has committed.
// Otherwise each restart would begin the window again.
func (t *Table) IsWindowEndDue(now time.Duration) bool {
	return !t.isWindowEndLogged && t.retryWindowEnd != 0 && now >= t.retryWindowEnd
}

// ListExpiryRecords returns the records with which a log rewrite restates which unknown producers the tile refuses.
func (t *Table) ListExpiryRecords() (records []stored.Record) {
	if t.watermark > 0 {
		records = append(records, stored.Record{Type: stored.RecordForget, Watermark: t.watermark})
	}
	if t.isRecreated {
		records = append(records, stored.Record{Type: stored.RecordProducersLost})
	}
	if t.isWindowEndLogged {
		records = append(records, stored.Record{Type: stored.RecordRetryWindowEnd})
	}
	return records
}
