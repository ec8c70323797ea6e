package archive

import (
	"errors"
	"strings"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/archive/store"
)

const (
	// maxClockRegression is the largest step back of the wall clock that the recorder bridges by holding its time.
	maxClockRegression = 100 * time.Millisecond
	// The changes and the events of a batch have separate limits, so that neither a catch-up nor a flood of snapshots stops the other.
	maxChangeBytes, maxEventBytes = 16 << 20, 32 << 20
	// reasonNoContact, with store.StatusUnknown, begins a time in which the archiver had no current events of the overlap.
	reasonNoContact = "no_contact"
	// maxUnverifiedAge is that of a default watch, whose next heartbeat follows after 250 ms and takes up to 100 ms.
	maxUnverifiedAge = 350 * time.Millisecond
)

var (
	errClockWentBack = errors.New("the wall clock has gone back")
	errStopped       = errors.New("the archiver is stopping")
)

// recorder turns events and changes into batches. It stores no heartbeat that changes nothing.
//
// A live watcher trusts an agreed event until the next. The recorder knows the next, so it backdates any loss of agreement or
// contact to just after the last event:
//
//	events    agreed V1   agreed V1   agreed V2   unsettled   unsettled   (silence)   agreed V3   agreed V3
//	record    agreed V1 ------------- V2 unsettled ---------------------- unknown --------------- agreed V3
//
// A node also reads the overlap between long heartbeats. The next event dates the last such read, which counts as an agreed event.
//
// Invariants:
//
//  1. A time is recorded as agreed only between two agreed events that are at most silenceTimeout apart.
//  2. The horizon is at or before the last event of each overlap that is in contact, so nothing is backdated across it.
//  3. The first event after a silence may have waited for any time, so only its cells count.
//  4. An event does not date its writes: a partition, a pause of the archiver or a replacement of the stream may have delayed them.
//     Nor does a timestamp: clocks may be wrong, and a later write hides it. The time before an event that changes the overlap is
//     therefore agreed only until maxUnverifiedAge after the earliest time at which the previous event's read may have begun.
//  5. An event that is recorded maxEventAge or more after its send time has no status. Nor has an agreed one that is recorded
//     maxUnverifiedAge or more after the start of its read, so 4 never backdates across the horizon.
//  6. A time is recorded as unsettled only from maxUnverifiedAge before an unsettled event. A time that is neither agreed nor unsettled
//     by these rules is unknown, with store.ReasonUnverified: the archiver has no evidence against the overlap either.
type recorder struct {
	readClock      func() time.Time
	silenceTimeout int64
	// maxEventAge is at most maxUnverifiedAge. The client turns an older agreed event into an unsettled one.
	maxEventAge time.Duration
	// readTimeout is that of the watches, which bounds the time from the start of an agreed event's read until its send.
	readTimeout time.Duration

	mutex sync.Mutex
	// hasRoom is signalled by takeBatch and stop.
	hasRoom sync.Cond
	batch   *store.Batch
	// changeBytes is the part of the batch that has changes.
	changeBytes int
	overlaps    map[string]*overlapRecord
	// latestTime is the highest reading of the clock. All times are in microseconds.
	latestTime, horizon int64
	// err ends the run.
	err error
}

// overlapRecord holds the last stored state of an overlap.
type overlapRecord struct {
	store.State
	lastEventTime int64
	// unverifiedTime is maxUnverifiedAge after the earliest start of the last read. It is valid with store.StatusAgreed.
	unverifiedTime int64
}

// extendAgreement counts a read that began at readTime, and that the node did not report, as an agreed event.
func (o *overlapRecord) extendAgreement(readTime int64) {
	o.lastEventTime = max(o.lastEventTime, readTime)
	o.unverifiedTime = max(o.unverifiedTime, readTime+maxUnverifiedAge.Microseconds())
}

func newRecorder(readClock func() time.Time, silenceTimeout, maxEventAge, readTimeout time.Duration) *recorder {
	r := &recorder{readClock: readClock, silenceTimeout: silenceTimeout.Microseconds(), maxEventAge: maxEventAge, readTimeout: readTimeout}
	r.hasRoom.L, r.batch, r.overlaps = &r.mutex, new(store.Batch), map[string]*overlapRecord{}
	return r
}

// takeTime returns a time above the horizon, or sets r.err.
func (r *recorder) takeTime() int64 {
	now := r.readClock().UnixMicro()
	if now < r.latestTime-maxClockRegression.Microseconds() && r.err == nil {
		r.err = errClockWentBack
	}
	r.latestTime = max(r.latestTime, now)
	return max(r.latestTime, r.horizon+1)
}

func (r *recorder) addChanges(parts []*sheafv1.TileChanges) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.err == nil && r.changeBytes >= maxChangeBytes {
		r.hasRoom.Wait()
	}
	now := r.takeTime()
	if r.err != nil {
		return r.err
	}
	previousBytes := r.batch.Len()
	for _, part := range parts {
		r.batch.AddChanges(now, part)
	}
	r.changeBytes += r.batch.Len() - previousBytes
	return nil
}

// reasonNames has the stored form of each sheafv1.UnsettledReason.
var reasonNames = func() map[sheafv1.UnsettledReason]string {
	names := map[sheafv1.UnsettledReason]string{}
	for number, name := range sheafv1.UnsettledReason_name {
		names[sheafv1.UnsettledReason(number)] = strings.ToLower(strings.TrimPrefix(name, "UNSETTLED_REASON_"))
	}
	return names
}()

func convertEvent(tile string, event *sheafv1.WatchEvent) store.State {
	switch {
	case event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED:
		return store.State{Tile: tile, Status: store.StatusAgreed, Version: event.Version}
	case event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE:
		return store.State{Tile: tile, Status: store.StatusUnknown, Reason: reasonNoContact}
	default:
		return store.State{Tile: tile, Status: store.StatusUnsettled, Reason: reasonNames[event.Reason]}
	}
}

// addEvent takes each event of a watch of tile. getAge is that of client.WatchWithMaxAge.
func (r *recorder) addEvent(tile string, event *sheafv1.WatchEvent, getAge func() time.Duration) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.err == nil && r.batch.Len()-r.changeBytes >= maxEventBytes {
		r.hasRoom.Wait()
	}
	now, next, record := r.takeTime(), convertEvent(tile, event), r.overlaps[event.Overlap]
	if r.err != nil || record == nil && !event.Snapshot {
		return r.err
	}
	if record == nil {
		record = &overlapRecord{State: store.State{Tile: tile, Status: store.StatusUnknown}, lastEventTime: now - 1}
		r.overlaps[event.Overlap] = record
	}
	eventTime, hasCells := max(now, record.lastEventTime+1), event.Snapshot || len(event.Cells) > 0
	// getAge follows takeTime, so a pause between the two can only make the send time earlier.
	sendTime, followsSilence := now-getAge().Microseconds(), now-record.lastEventTime > r.silenceTimeout
	if !followsSilence && record.Status == store.StatusAgreed && event.PreviousAgreedAgeMs > 0 {
		record.extendAgreement(sendTime - int64(event.PreviousAgreedAgeMs)*time.Millisecond.Microseconds())
	}
	readTime := sendTime - (r.readTimeout - time.Duration(event.ExpiresInMs)*time.Millisecond).Microseconds()
	unverifiedTime := readTime + maxUnverifiedAge.Microseconds()
	switch {
	case followsSilence:
		next = store.State{Tile: tile, Status: store.StatusUnknown, Reason: reasonNoContact}
	case next.Status != store.StatusUnknown && eventTime-sendTime >= r.maxEventAge.Microseconds(),
		next.Status == store.StatusAgreed && eventTime >= unverifiedTime:
		next = newUnverifiedState(tile, 0)
	}
	switch {
	case next.Status == store.StatusUnknown:
		r.backdateState(event.Overlap, record, next)
	case record.Status != store.StatusAgreed:
	case next.Status == store.StatusUnsettled:
		r.backdateUnsettledState(event.Overlap, record, next, now)
	case now > record.unverifiedTime && (hasCells || next.Version != record.Version):
		r.storeEvent(event.Overlap, record, newUnverifiedState(tile, record.unverifiedTime), false, nil)
	}
	record.lastEventTime, record.unverifiedTime = eventTime, unverifiedTime
	next.Time = record.Time
	if hasCells || next != record.State {
		next.Time = record.lastEventTime
		r.storeEvent(event.Overlap, record, next, event.Snapshot, event.Cells)
	}
	return r.err
}

func newUnverifiedState(tile string, startTime int64) store.State {
	return store.State{Time: startTime, Tile: tile, Status: store.StatusUnknown, Reason: store.ReasonUnverified}
}

// backdateState replaces the state of an overlap with an unknown one just after its last event, unless it is out of contact.
func (r *recorder) backdateState(overlap string, record *overlapRecord, next store.State) {
	if record.HasCells() && record.Reason != next.Reason {
		next.Time, next.Tile = record.lastEventTime+1, record.Tile
		r.storeEvent(overlap, record, next, false, nil)
	}
}

// backdateUnsettledState ends an agreed state just after its last event, and begins next at most maxUnverifiedAge before now.
func (r *recorder) backdateUnsettledState(overlap string, record *overlapRecord, next store.State, now int64) {
	next.Time, next.Tile = max(record.lastEventTime+1, now-maxUnverifiedAge.Microseconds()), record.Tile
	if next.Time > record.lastEventTime+1 {
		r.backdateState(overlap, record, newUnverifiedState(record.Tile, 0))
	}
	r.storeEvent(overlap, record, next, false, nil)
}

func (r *recorder) storeEvent(overlap string, record *overlapRecord, next store.State, isSnapshot bool, cells []*sheafv1.Cell) {
	record.State = next
	r.batch.AddEvent(overlap, next, isSnapshot, cells)
}

// loseContact follows the end of the watch of overlaps.
func (r *recorder) loseContact(overlaps []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, overlap := range overlaps {
		if record := r.overlaps[overlap]; record != nil && r.err == nil {
			r.backdateState(overlap, record, store.State{Status: store.StatusUnknown, Reason: reasonNoContact})
		}
	}
}

// removeOverlap follows loseContact if the overlap will not be watched again.
func (r *recorder) removeOverlap(overlap string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, record := r.takeTime(), r.overlaps[overlap]
	if record != nil && r.err == nil {
		removal := store.State{Time: max(now, record.Time), Tile: record.Tile, Status: store.StatusUnknown, Reason: store.ReasonRemoved}
		r.storeEvent(overlap, record, removal, true, nil)
		delete(r.overlaps, overlap)
	}
}

// takeBatch exchanges the batch for an empty one. The batch and its horizon are valid even with an error, which ends the run.
func (r *recorder) takeBatch(empty *store.Batch) (full *store.Batch, horizon int64, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.takeTime()
	horizon = now - 1
	for overlap, record := range r.overlaps {
		if now-record.lastEventTime > r.silenceTimeout {
			r.backdateState(overlap, record, store.State{Status: store.StatusUnknown, Reason: reasonNoContact})
		}
		if record.HasCells() {
			horizon = min(horizon, record.lastEventTime)
		}
	}
	full, r.batch, r.changeBytes, r.horizon = r.batch, empty, 0, horizon
	r.hasRoom.Broadcast()
	return full, horizon, r.err
}

// stop makes the recorder refuse further events and changes.
func (r *recorder) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = errStopped
	}
	r.hasRoom.Broadcast()
}
