package expiry

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// stepInterval lets one reading of the clock stamp many values, and one commit expire many. A value can wait for it twice.
	stepInterval = 100 * time.Millisecond
	// expiryMargin lets a client count the TTL from its acknowledgement, which follows the commit.
	expiryMargin = 50 * time.Millisecond
	// maxRateMargin is the part of the permitted delay that covers a fast oscillator: 100 ppm for 50 minutes.
	maxRateMargin = 300 * time.Millisecond
	// One step stamps maxStampCount values and appends one record of each kind, which takes a few milliseconds.
	// If more are due, the next step follows after stepPause.
	maxStampCount = 8192
	stepPause     = time.Millisecond
	// maxRecordBytes ends a record of expiries. Several may be pending; see window.go.
	maxRecordBytes = 256 << 10
)

// Owner is a tile during one owner epoch, as its Tracker sees it.
type Owner interface {
	// CheckWritable is that of replication.Owner.
	CheckWritable() error
	// AppendRecord adds a record to the log. done receives nil if it has committed.
	AppendRecord(record []byte, done func(error))
	// PublishExpiry joins a committed expiry, and sends it over the overlaps.
	PublishExpiry(section.Update)
	// GetTTLStart returns the wall clock's time at which an apply gave the field its TTL, or 0.
	GetTTLStart(*topology.Field) uint64
	// MeasureClockLead is that of replication.Host, for the owner of the tile that writes strip with origin.
	MeasureClockLead(strip *section.Strip, origin cell.TileID, lag int64) (lead int64, measuredAt time.Duration)
	// TakeClockGain is that of replication.Owner.
	TakeClockGain() time.Duration
	// LocateWriter checks which node owns that tile.
	LocateWriter(strip *section.Strip, origin cell.TileID)
	// ReportOverdueValue names the first cell for which a strip is not agreed.
	ReportOverdueValue(*section.Cell)
}

type valueKey struct {
	cell   *section.Cell
	origin cell.TileID
}

// heldValue is one origin's value in a cell, until it expires or ends. A refresh reuses it.
type heldValue struct {
	valueKey
	// timestamp is that of the write, or 0 once the value has left Tracker.values.
	timestamp uint64
	// stamp is the tile time since which the tile holds the write, if isStamped is set.
	stamp, deadline time.Duration
	// overdueAt is that of the write in Tracker.unproved, or 0.
	overdueAt uint64
	// position is the index in the deadlineHeap plus one, or 0.
	position int
	// unprovedIndex is the index in unprovedStrip.values, unless overdueAt is 0.
	unprovedIndex int32
	isStamped     bool
	// isArriving is set while the value is in Tracker.arriving, and isUnlogged while it is in checkpoints.unlogged.
	isArriving, isUnlogged bool
	// isLateArrival reports that overdueAt rests only on the time of the value's arrival, so that a clock's lead may raise it.
	isLateArrival bool
}

// Tracker holds the values of one tile that can expire. It follows the load of the log, and between Start and Stop the owner.
// It costs nothing while the tile has no such value.
type Tracker struct {
	values map[valueKey]*heldValue
	// arriving lists the values that have changed since they were last scheduled.
	arriving []*heldValue
	// firstArrivalAt is the node time since which arriving has had a value.
	firstArrivalAt time.Duration
	deadlines      deadlineHeap
	checkpoints    checkpoints
	// loading finds values by their hash, until Start.
	loading  map[uint64]*heldValue
	tileTime tileClock
	unproved map[*section.Strip]*unprovedStrip
	// lateArrivals wait for a measurement of their writers' clocks. They were last corrected at the node time correctedAt.
	lateArrivals []lateArrival
	correctedAt  time.Duration
	// fastClocks holds the origins whose timestamps have been ahead of this node's wall clock.
	fastClocks map[cell.TileID]fastClock
	// delaysMarkedAt is the tile time of the last markDelayedExpiries.
	delaysMarkedAt time.Duration
	// isAligned is set once the tile has scheduled a value of a wide strip; see alignment.go.
	isAligned bool

	// owner is nil unless the tracker runs.
	owner Owner
	clock *timer.Clock
	timer timer.Timer
	// expiring lists the values of the pending records of expiries, which finish in the order of the log.
	expiring []*heldValue
	window   commitWindow
}

// valueBytes is the memory of a heldValue, with its entries in the map and the heap.
const valueBytes = 146

// CountBytes returns about the tracker's memory. t may be nil.
func (t *Tracker) CountBytes() int {
	if t == nil {
		return 0
	}
	return valueBytes*len(t.values) + t.countUnprovedBytes()
}

// NewTracker returns the tracker of a tile whose log is about to be loaded.
func NewTracker(tile *section.Tile) *Tracker {
	t := &Tracker{unproved: map[*section.Strip]*unprovedStrip{}}
	tile.OnExpiringChange, tile.Ages = t.handleChange, t
	return t
}

// Start continues the tile time of the log.
func (t *Tracker) Start(owner Owner, clock *timer.Clock) {
	t.owner, t.clock, t.loading = owner, clock, nil
	t.tileTime.resume(clock)
	clock.Init(&t.timer, t.advance)
	for _, v := range t.arriving {
		if v.timestamp != 0 {
			t.markUnproved(v)
		}
	}
	if len(t.arriving) > 0 {
		t.timer.SetAfter(0)
	}
}

// Stop ends the tracker's timer. The outcomes of pending records are then ignored.
func (t *Tracker) Stop() {
	t.owner = nil
	t.timer.Stop()
}

func (t *Tracker) handleChange(c *section.Cell, previous cell.Register) {
	if c.Field.TTL == 0 {
		return
	}
	c.Register().VisitExpiringChanges(previous, func(version cell.Version) {
		t.replaceValue(c, version)
		if t.owner == nil || version.Timestamp == 0 {
			return
		}
		if t.observeFastClock(version, previous); t.isLate(version.Timestamp, t.getAssumedLead(version.Origin)) {
			t.handleLateArrival(t.values[valueKey{c, version.Origin}])
		}
	})
}

// replaceValue takes a version with timestamp 0 if the origin's value has ended or expired.
func (t *Tracker) replaceValue(c *section.Cell, version cell.Version) {
	key := valueKey{c, version.Origin}
	v := t.values[key]
	if v == nil {
		v = &heldValue{valueKey: key}
		if t.values == nil {
			t.values = map[valueKey]*heldValue{}
		}
		t.values[key] = v
	}
	if t.clock == nil {
		t.reindexLoadedValue(v, version.Timestamp)
	}
	if v.overdueAt != 0 {
		t.endUnproved(v)
	}
	v.timestamp, v.isStamped = version.Timestamp, false
	if v.timestamp == 0 {
		delete(t.values, key)
		t.deadlines.remove(v)
		return
	}
	if !v.isArriving {
		if len(t.arriving) == 0 && t.owner != nil {
			t.firstArrivalAt = t.clock.Now
		}
		v.isArriving, t.arriving = true, append(t.arriving, v)
	}
	if t.owner != nil {
		t.timer.SetNoLaterThan(t.computeStepTime(0))
	}
}

// advance takes one step.
func (t *Tracker) advance() {
	now := t.advanceTileTime()
	t.stampArrivals(now)
	hasAppended := false
	if t.owner.CheckWritable() == nil {
		hasAppended = t.expireDueValues(now)
		t.logCheckpointIfDue(now)
	}
	t.correctLateArrivals()
	t.markDelayedExpiries(now)
	switch {
	case len(t.arriving) > 0 || hasAppended && t.window.countFreeBytes() > 0 && t.hasDueValue(now):
		t.timer.SetAfter(stepPause)
	case len(t.values) == 0:
		t.releaseMemory()
	case t.expiring != nil || t.lateArrivals != nil:
		t.timer.Set(t.computeStepTime(0))
	default:
		next := min(t.checkpoints.dueAt, now+maxGainInterval)
		if len(t.deadlines) > 0 {
			next = min(next, t.deadlines[0].deadline)
		}
		t.timer.Set(t.computeStepTime(next - now))
	}
}

func (t *Tracker) advanceTileTime() time.Duration {
	return t.tileTime.advance(t.clock, t.owner.TakeClockGain())
}

// releaseMemory drops what a map and a slice keep after their last element has left.
func (t *Tracker) releaseMemory() {
	t.values, t.deadlines, t.checkpoints.unlogged, t.lateArrivals = nil, nil, nil, nil
}

func (t *Tracker) stampArrivals(now time.Duration) {
	count := min(len(t.arriving), maxStampCount)
	wasPaused := t.clock.Now-t.firstArrivalAt > maxTransitDuration
	for _, v := range t.arriving[:count] {
		v.isArriving = false
		if v.timestamp == 0 {
			continue
		}
		if !v.isStamped {
			v.stamp, v.isStamped = now, true
			t.checkpoints.addValue(v)
			if wasPaused {
				t.markUnproved(v)
			}
		}
		t.deadlines.schedule(v, t.computeDeadline(v))
		t.checkpoints.followTTL(v.cell.Field.TTL, now)
	}
	t.arriving = dropFirst(t.arriving, count)
}

// dropFirst returns values without the first count, and frees an array that has become empty.
func dropFirst(values []*heldValue, count int) []*heldValue {
	clear(values[:count])
	if count == len(values) {
		return nil
	}
	return values[count:]
}

// expireDueValues logs each cell whole. A tile that lacks the write thus also learns what it has superseded.
func (t *Tracker) expireDueValues(now time.Duration) (hasAppended bool) {
	var updates []section.Update
	var due []*heldValue
	record := []byte{byte(stored.RecordCells)}
	t.window.resetStaleLimit(t.clock.Now)
	for maxBytes := min(t.window.countFreeBytes(), maxRecordBytes); t.hasDueValue(now) && len(record) < maxBytes; {
		first := t.deadlines[0]
		if first.isArriving {
			// Its deadline is that of the write before.
			t.deadlines.remove(first)
			continue
		}
		c := first.cell
		expired := c.Register().Expire(func(version cell.Version) bool {
			v := t.values[valueKey{c, version.Origin}]
			isDue := !v.isArriving && v.deadline <= now
			if isDue {
				t.deadlines.remove(v)
				due = append(due, v)
			}
			return isDue
		})
		updates, record = append(updates, section.Update{Cell: c, Register: expired}), section.AppendStoredCell(record, c, expired)
	}
	if len(updates) == 0 {
		return false
	}
	t.expiring, t.window.pendingBytes = append(t.expiring, due...), t.window.pendingBytes+len(record)
	beganAt, byteCount, queuedBytes := t.clock.Now, len(record), t.window.pendingBytes
	t.appendRecord(record, func(err error) {
		if t.window.pendingBytes -= byteCount; err == nil {
			t.window.adjustLimit(queuedBytes, t.clock.Now-beganAt, t.clock.Now)
		} else {
			t.window.limitBytes = minWindowBytes
		}
		t.finishExpiry(updates, due, err)
	})
	return true
}

// appendRecord is Owner.AppendRecord, and measures the commit's latency.
func (t *Tracker) appendRecord(record []byte, done func(error)) {
	beganAt, byteCount := t.clock.Now, len(record)
	t.owner.AppendRecord(record, func(err error) {
		if err == nil {
			t.window.recordLatency(byteCount, t.clock.Now-beganAt)
		}
		done(err)
	})
}

func (t *Tracker) hasDueValue(now time.Duration) bool {
	return len(t.deadlines) > 0 && t.deadlines[0].deadline <= now
}

func (t *Tracker) finishExpiry(updates []section.Update, due []*heldValue, err error) {
	t.expiring = dropFirst(t.expiring, len(due))
	if t.owner == nil {
		return
	}
	if err != nil {
		for _, v := range due {
			if v.isStamped {
				t.deadlines.schedule(v, t.computeDeadline(v))
			}
		}
		t.timer.SetNoLaterThan(t.computeStepTime(0))
		return
	}
	for _, update := range updates {
		t.owner.PublishExpiry(update)
	}
	if t.hasDueValue(t.tileTime.elapsed) {
		t.timer.SetNoLaterThan(t.clock.Now + stepPause)
	}
}
