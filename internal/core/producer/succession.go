package producer

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// succession keeps a log from committing the requests of an earlier log under its tile's name again: that of a removed tile, or a
// lost one. The earlier log's producers are unknown, so all that it can have admitted count as forgotten:
//
//   - The watermark begins at the floor of a range of issue times that no earlier log had; see topology.ComputeIssueTimeLimit. That
//     is above every clock, so a client takes its issue time from the refusal, which adds the owner's clock to the floor.
//   - An ID without an issue time may be retried for Limits.Retention. Unknown ones are refused for that long, in monotonic time.
type succession struct {
	// floor is the first watermark, or 0 without a predecessor.
	floor uint64
	// maxIssueTime is the highest of any producer that the table has held.
	maxIssueTime uint64
	// retryWindowEnd is a node time, or 0 without a predecessor. It no longer counts once isWindowEndLogged.
	retryWindowEnd    time.Duration
	isWindowEndLogged bool
	// removedLogClockTime is the bound of FindRemovedLogExpiry in Unix milliseconds, or 0 before its first use.
	removedLogClockTime uint64
	// isRecreated reports that the predecessor is the tile's own lost log.
	isRecreated bool
}

// ListRecreationRecords returns the records with which a recreated log refuses the producers of the lost one: those with
// issue times up to floor, and during the retry window those without one.
func ListRecreationRecords(floor uint64) []stored.Record {
	return []stored.Record{{Type: stored.RecordForget, Watermark: floor}, {Type: stored.RecordProducersLost}}
}

// ListLossRecords returns the records with which a log that may lack receipts expires all issue times up to wallClock's. It keeps the
// other producers, since it would admit them again as new ones.
func (t *Table) ListLossRecords(wallClock uint64) []stored.Record {
	watermark := max(t.watermark, topology.ConvertToIssueTime(t.floor, wallClock/1000))
	var names []string
	for element := t.dated.Front(); element != nil; element = element.Next() {
		if p := element.Value.(*Producer); p.issueTime <= watermark {
			names = append(names, p.name)
		}
	}
	records := []stored.Record{{Type: stored.RecordForget, Watermark: watermark}}
	for chunk := range slices.Chunk(names, maxForgetCount) {
		records = append(records, stored.Record{Type: stored.RecordForget, Watermark: watermark, Forgotten: chunk})
	}
	return records
}

// SucceedRemovedTile refuses the producers of earlier logs, whose issue times are at most floor. The last of those logs ended
// before the node time removedBefore.
func (t *Table) SucceedRemovedTile(floor uint64, removedBefore time.Duration) {
	t.watermark, t.floor, t.retryWindowEnd = max(t.watermark, floor), floor, removedBefore+t.limits.Retention
	t.lastUnknownRequestTime = removedBefore
}

// IsRecreated reports that the log has replaced a lost one of its tile.
func (t *Table) IsRecreated() bool { return t.isRecreated }

// SkipRetryWindow follows SucceedRemovedTile for a name that may never have been used. The table then admits IDs without an issue time.
func (t *Table) SkipRetryWindow() { t.retryWindowEnd = 0 }

// GetMaxIssueTime returns the highest issue time that the table ever admits. A controller of cluster version 5 asks for it.
func (t *Table) GetMaxIssueTime() uint64 { return topology.ComputeIssueTimeLimit(t.floor) }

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
