package replication

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// maxTrimDelayBytes is how far a log may grow beyond a completed log rewrite while a replica still needs what
// precedes it. The replica then starts its copy again, so one that lags for ever cannot keep the log.
const maxTrimDelayBytes = 16 << 20

// GetRetention returns the part of the log that is retained.
func (o *Owner) GetRetention() stored.Retention {
	if o.nextRetention != nil {
		return *o.nextRetention
	}
	return o.log.getRetention()
}

// CompleteRewrite declares that the records committed since start restate everything before it.
func (o *Owner) CompleteRewrite(start uint64) { o.CompleteInterleavedRewrite(start, o.commitEnd-start) }

// CompleteInterleavedRewrite is CompleteRewrite if only liveBytes of those records restate, and the others are new.
func (o *Owner) CompleteInterleavedRewrite(start, liveBytes uint64) {
	o.trimDelayBytes = maxTrimDelayBytes + 8*liveBytes
	o.nextRetention = &stored.Retention{Start: start, RewriteEnd: o.commitEnd}
	// The trim waits for the secondary, whose next batch may be far off.
	for _, b := range o.backups {
		if b.isCurrent() && b.next < start {
			b.markDue()
		}
	}
}

// trimLog waits for readers and reachable replicas, which would otherwise have to start their copy again.
func (o *Owner) trimLog() {
	next, log := o.nextRetention, &o.log.log
	if next == nil {
		return
	}
	isOverdue := next.Start-log.start > o.trimDelayBytes
	if !isOverdue && o.isTrimHeld(next.Start) {
		return
	}
	for _, b := range o.backups {
		if b.isResponsive() && b.received < next.Start && !isOverdue && !b.gainsFromTrim(next.Start) {
			return
		}
	}
	o.log.write(stored.Entry{Type: stored.EntryTrim, Retention: *next})
	o.nextRetention = nil
	// A replica trims its own log with the next append, which an idle log would not send.
	for _, b := range o.backups {
		b.sentCommitEnd = 0
	}
}
