package order

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Every record of the tile carries the marks that have changed since the previous one, so no record can hold a write before
// its seen. A complete enters the log only while the log has all shown cells of its strip. The commit of a record makes its marks
// hold for the section, and an abort takes the accepted progress back to the shown one.

const (
	// logDelay is how long marks that no cell has brought wait for another record. A successor would need a neighbour for them.
	logDelay = time.Second
	// logRetryDelay applies while the tile cannot log its own complete, for which its overlaps wait.
	logRetryDelay = 20 * time.Millisecond
	// estimatedMarkBytes is about the length of an origin's mark in a record.
	estimatedMarkBytes = 14
)

// Load applies a record of the log, whose cells are updates.
func (t *Tracker) Load(tile *section.Tile, updates []section.Update, marks []byte) error {
	for _, update := range updates {
		if s := t.Find(update.Cell.Strip); s != nil {
			for id := range update.Register.ListGainedOrigins("") {
				s.getOrigin(id).load(progress{seen: heldSequence})
			}
		}
	}
	d := codec.Decoder{Input: marks}
	for d.HasMore() {
		var id topology.StripID
		id, t.marks = readStoredGroup(&d, t.marks)
		// The topology may have removed the strip.
		if strip := tile.StripsByStoredID[id]; strip != nil && d.Err == nil {
			s := t.addStrip(strip)
			s.enable()
			for _, mark := range t.marks {
				s.getOrigin(mark.Origin).load(progress{mark.Seen, mark.Complete})
			}
		}
	}
	return d.Err
}

func (o *originState) load(loaded progress) {
	o.logged = o.logged.join(loaded)
	o.raiseShown(loaded)
}

func (o *originState) exceedsLog(p progress) bool {
	return o.mustRestate || p.seen > max(o.logged.getHighest(), heldSequence) || p.complete > o.logged.complete
}

func (o *originState) queueIfUnlogged() {
	t := o.strip.tracker
	if !o.exceedsLog(o.accepted) {
		return
	}
	if !o.isUnlogged {
		o.isUnlogged, t.unlogged = true, append(t.unlogged, o)
	}
	// A new strip's empty mark needs no record of its own.
	if t.owner != nil && o.accepted != (progress{}) {
		t.logTimer.SetNoLaterThan(t.clock.Now + logDelay)
	}
}

// restate makes the next record have the origin's mark.
func (o *originState) restate() {
	o.logged, o.mustRestate = progress{}, true
	o.queueIfUnlogged()
}

// getLoggable returns the part of the accepted progress that holds for the log with the next record.
func (o *originState) getLoggable() progress {
	if s := o.strip; o != s.own && s.tracker.owner.HasUnloggedCells(s.cells) {
		return progress{o.accepted.seen, o.logged.complete}
	}
	return o.accepted
}

// RestateMarks appends all marks of strip, for a log rewrite.
func (t *Tracker) RestateMarks(strip *section.Strip) {
	s := t.Find(strip)
	if s == nil || !s.isEnabled {
		return
	}
	for _, o := range s.origins {
		o.restate()
	}
	t.owner.AppendEmptyRecord()
}

// EstimateRewriteBytes returns about the length of the records of RestateMarks for all strips.
func (t *Tracker) EstimateRewriteBytes() (byteCount uint64) {
	for index := 0; t.IsEnabled() && index < len(t.strips); index++ {
		if s := t.strips[index]; s != nil && s.isEnabled {
			byteCount += uint64(estimatedMarkBytes * len(s.origins))
		}
	}
	return byteCount
}

// LogMarks applies rule 4 to the writes without a sequence, and logs the marks that no record has taken.
func (t *Tracker) LogMarks() {
	isWritable := t.owner.CheckWritable() == nil
	for _, s := range t.strips {
		switch {
		case s == nil || !s.isEnabled || !s.own.accepted.hasGap():
		case isWritable && !t.owner.IsRejoining(s.cells):
			s.own.raiseAccepted(progress{complete: s.own.accepted.seen})
		default:
			t.logTimer.SetNoLaterThan(t.clock.Now + logRetryDelay)
		}
	}
	isDue := func(o *originState) bool { return o.accepted != progress{} && o.exceedsLog(o.getLoggable()) }
	switch {
	case !slices.ContainsFunc(t.unlogged, isDue):
	case isWritable:
		t.owner.AppendEmptyRecord()
	default:
		t.logTimer.SetNoLaterThan(t.clock.Now + logDelay)
	}
}

// Pending is replication.Pending.
type Pending interface{ Finish(err error) }

// pendingRecord is an appended record with marks.
type pendingRecord struct {
	tracker *Tracker
	inner   Pending
	entries []recordEntry
	// firstEntry backs entries for a record with one mark.
	firstEntry [1]recordEntry
}

type recordEntry struct {
	origin *originState
	progress
}

// HasUnloggedMarks reports that the next record must pass through TakeRecord.
func (t *Tracker) HasUnloggedMarks() bool { return len(t.unlogged) > 0 && t.owner != nil }

// TakeRecord appends to buffer the record with the marks that the log lacks. It returns that, and what must be told of its outcome
// in place of pending.
func (t *Tracker) TakeRecord(buffer, record []byte, pending Pending) ([]byte, Pending) {
	r := &pendingRecord{tracker: t, inner: pending}
	r.entries = r.firstEntry[:0]
	slices.SortFunc(t.unlogged, func(a, b *originState) int {
		return cmp.Or(cmp.Compare(a.strip.cells.Index, b.strip.cells.Index), cmp.Compare(a.id, b.id))
	})
	for _, o := range t.unlogged {
		if loggable := o.getLoggable(); o.exceedsLog(loggable) {
			r.entries, o.logged, o.mustRestate = append(r.entries, recordEntry{o, loggable}), loggable, false
		}
		o.isUnlogged, o.strip.hasNumberedRecord = o.exceedsLog(o.accepted), false
	}
	t.unlogged = slices.DeleteFunc(t.unlogged, func(o *originState) bool { return !o.isUnlogged })
	t.encoded = t.encoded[:0]
	for rest := r.entries; len(rest) > 0; {
		s := rest[0].origin.strip
		for t.marks = t.marks[:0]; len(rest) > 0 && rest[0].origin.strip == s; rest = rest[1:] {
			t.marks = append(t.marks, Mark{Origin: rest[0].origin.id, Seen: rest[0].getHighest(), Complete: rest[0].complete})
		}
		t.encoded = appendStoredGroup(t.encoded, s.cells.StoredID, t.marks)
	}
	return append(stored.AppendMarks(buffer, t.encoded), record...), r
}

// Finish implements Pending. The section joins the record's cells in the same call, so no view can be numbered in between.
func (r *pendingRecord) Finish(err error) {
	t := r.tracker
	switch {
	case t.owner == nil:
	case err != nil:
		t.handleAbort(r.entries)
	default:
		for _, entry := range r.entries {
			o := entry.origin
			closesOwnGap := o == o.strip.own && o.shown.hasGap()
			o.raiseShown(entry.progress)
			if closesOwnGap {
				t.owner.PushMarks(o.strip.cells)
			}
		}
	}
	r.inner.Finish(err)
}

// handleAbort runs for each of the aborted records, which are all that were pending.
func (t *Tracker) handleAbort(entries []recordEntry) {
	for _, entry := range entries {
		entry.origin.accepted = entry.origin.shown
		entry.origin.restate()
	}
	for _, o := range t.unlogged {
		o.accepted = o.shown
	}
	t.logTimer.SetNoLaterThan(t.clock.Now + logRetryDelay)
}
