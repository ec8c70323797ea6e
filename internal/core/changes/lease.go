package changes

import (
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/retention"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// retryInterval is how often a record is tried again while the tile accepts none.
const retryInterval = 100 * time.Millisecond

// Owner is a tile during one owner epoch. replication.Owner documents the methods that it has too.
type Owner interface {
	CheckWritable() error
	// AppendRecord adds a record to the log, after a reset of the compression if it is a lease. done receives nil if it has committed.
	AppendRecord(record *stored.Record, done func(error))
	RetainTrimmedLog(retainsTrimmed bool, floor uint64)
	GetLogStart() uint64
	CommitEnd() uint64
	// GetResetOffset returns a recent reset point that precedes CommitEnd, or the start of the log.
	GetResetOffset() uint64
	FindOldestOffset(*retention.OldestSearch) (uint64, error)
	FindLabelGainOffset(minRevision uint64) uint64
	ReadRetained(offset uint64, maxBytes int, refusesGaps bool) ([]byte, error)
	Confirm(done func(isConfirmed bool))
	IsConfirmedSince(startTime uint64) bool
}

// Lease says whether a tile's log is retained. It follows the load of the log, and between Start and Stop the owner.
type Lease struct {
	// appended differs from committed while a record is pending.
	committed, appended stored.ChangeLease
	// owner is nil unless the lease runs.
	owner    Owner
	clock    *timer.Clock
	random   *rand.Rand
	duration time.Duration
	// renewedAt is the time of the last read, or the start of the owner epoch.
	renewedAt time.Duration
	endTimer  timer.Timer
}

// Load applies a stored.RecordChangeLease.
func (l *Lease) Load(record *stored.Record) { l.committed, l.appended = record.Lease, record.Lease }

// IsActive reports that the replicas must retain what they trim.
func (l *Lease) IsActive() bool { return l.committed.IsActive || l.appended.IsActive }

// Start lets an active lease last for duration again, since its last reader is unknown.
func (l *Lease) Start(owner Owner, clock *timer.Clock, random *rand.Rand, duration time.Duration) {
	l.owner, l.clock, l.random, l.duration, l.renewedAt = owner, clock, random, duration, clock.Now
	clock.Init(&l.endTimer, l.endIfUnused)
	l.informOwner()
}

// Stop ends the lease's timer and its readers.
func (l *Lease) Stop() {
	l.owner = nil
	l.endTimer.Stop()
}

func (l *Lease) informOwner() {
	l.owner.RetainTrimmedLog(l.IsActive(), l.appended.Start)
	if l.IsActive() {
		l.endTimer.Set(max(l.renewedAt+l.duration, l.clock.Now+retryInterval))
	}
}

// renew begins the lease if need be, and reports whether a cursor may be issued (invariant 1).
func (l *Lease) renew() bool {
	l.renewedAt = l.clock.Now
	if l.appended != l.committed {
		return false
	}
	if !l.committed.IsActive && l.owner.CheckWritable() == nil {
		l.begin()
	}
	return l.committed.IsActive
}

func (l *Lease) begin() {
	begun := stored.ChangeLease{LogID: l.committed.LogID, IsActive: true, Start: l.owner.GetLogStart()}
	if begun.LogID == 0 {
		begun.LogID = l.random.Uint64() | 1
	}
	l.replace(begun)
}

// BeginBeforeFirstTrim is Restate for the untrimmed log of an added tile. A stream that covers the tile may not have found it yet,
// so the first log rewrite counts as a read.
func (l *Lease) BeginBeforeFirstTrim() {
	if l.appended.LogID != 0 {
		l.Restate()
		return
	}
	l.renewedAt = l.clock.Now
	l.begin()
}

// RestateAfterLabelGain is Restate for a tile that has gained a label at gainedAt. That counts as a read, since the streams of the label
// may not have found the tile yet.
func (l *Lease) RestateAfterLabelGain(gainedAt time.Duration) {
	l.renewedAt = max(l.renewedAt, gainedAt)
	if !l.IsActive() && l.clock.Now < gainedAt+l.duration {
		l.begin()
	} else {
		l.Restate()
	}
}

func (l *Lease) endIfUnused() {
	isUnused := l.clock.Now >= l.renewedAt+l.duration
	if isUnused && l.committed.IsActive && l.appended == l.committed && l.owner.CheckWritable() == nil {
		l.replace(stored.ChangeLease{LogID: l.committed.LogID})
	}
	l.informOwner()
}

func (l *Lease) replace(next stored.ChangeLease) {
	l.appended = next
	l.informOwner()
	l.owner.AppendRecord(l.makeRecord(), func(err error) {
		if err == nil {
			l.committed = next
		}
		l.appended = l.committed
		if l.owner != nil {
			l.informOwner()
		}
	})
}

func (l *Lease) makeRecord() *stored.Record {
	return &stored.Record{Type: stored.RecordChangeLease, Time: l.clock.Wall, Lease: l.appended}
}

// ListLossRecords returns the records with which a loaded log that may lack changes ends every earlier cursor.
func (l *Lease) ListLossRecords(random *rand.Rand, wallClock uint64) []stored.Record {
	next := l.committed
	if next.LogID == 0 {
		return nil
	}
	next.LogID = random.Uint64() | 1
	return []stored.Record{{Type: stored.RecordChangeLease, Time: wallClock, Lease: next}}
}

// Restate logs the lease for a log rewrite, if the log has ever had one. An abort that removes a pending lease removes this too.
func (l *Lease) Restate() {
	if l.appended.LogID != 0 {
		l.owner.AppendRecord(l.makeRecord(), func(error) {})
	}
}
