package producer

// After an accepted loss, any sequence above a producer's last receipt may be the retry of a lost request whose writes a neighbour
// has returned. No watermark covers an ID without an issue time, so the table refuses the new requests of all those, known or not,
// for as long as they may be retried. An owner counts Limits.Retention from its load of the stored.RecordLossWindowStart.

import "time"

// IsInLossWindow reports that a log rewrite must restate the stored.RecordLossWindowStart.
func (t *Table) IsInLossWindow(now time.Duration) bool { return now < t.lossWindowEnd }

// IsLossWindowEndDue is IsWindowEndDue for a stored.RecordLossWindowEnd.
func (t *Table) IsLossWindowEndDue(now time.Duration) bool {
	return t.lossWindowEnd != 0 && !t.IsInLossWindow(now)
}

func (t *Table) isRefusedByLossWindow(name string, now time.Duration) bool {
	return t.IsInLossWindow(now) && name != "" && !HasIssueTime(name) && !IsRouteName(name)
}
