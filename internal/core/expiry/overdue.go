package expiry

import (
	"container/heap"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Tile time is only a lower bound of a value's age. It omits an outage, the time in a snapshot, and the time before the tile
// received the value. The age of a value is therefore unproved if an earlier owner has logged it, or a neighbour has sent it late:
// while catching up, or listed in wire.Exchange.LateValues. That mark stays with the value on its way through the strip.
// Any other value is unproved if it arrives long after its timestamp (late_arrival.go).
//
// The write's timestamp and this node's wall clock estimate that age. They cannot expire the value, since either may be wrong.
// They make it overdue instead, and its strip is not agreed until tile time has expired it, or a write or another tile's flag
// has replaced it. A wrong wall clock thus costs at most one TTL of unsettled reads after such an event, and more only while
// its lead cannot be measured.
//
// A value whose expiry is due and does not commit becomes overdue in the same way, by its tile time.

const (
	// maxDelay is how long after its TTL a value may read as fresh and agreed.
	maxDelay = time.Second
	// maxTransitDuration is the part of maxDelay that may pass between a write and its stamp.
	maxTransitDuration = 400 * time.Millisecond
)

// unprovedBytes is the memory of an element of unprovedStrip.values.
const unprovedBytes = 8

// unprovedStrip holds the unproved values of one strip, with the first to be overdue first. It implements heap.Interface.
type unprovedStrip struct {
	values []*heldValue
	// replacedAt is the node time at which an overdue value last expired or ended, or 0.
	replacedAt time.Duration
	isReported bool
}

func (s *unprovedStrip) Len() int           { return len(s.values) }
func (s *unprovedStrip) Less(i, j int) bool { return s.values[i].overdueAt < s.values[j].overdueAt }

func (s *unprovedStrip) Swap(i, j int) {
	s.values[i], s.values[j] = s.values[j], s.values[i]
	s.values[i].unprovedIndex, s.values[j].unprovedIndex = int32(i), int32(j)
}

func (s *unprovedStrip) Push(value any) {
	v := value.(*heldValue)
	v.unprovedIndex, s.values = int32(len(s.values)), append(s.values, v)
}

func (s *unprovedStrip) Pop() any {
	lastIndex := len(s.values) - 1
	s.values[lastIndex] = nil
	if s.values = s.values[:lastIndex]; lastIndex == 0 {
		s.values, s.isReported = nil, false
	}
	return nil
}

// computeOverdueTime takes the lead of this node's wall clock over the one that gave v its timestamp, in microseconds.
func (t *Tracker) computeOverdueTime(v *heldValue, clockLead int64) uint64 {
	field, writeTime := v.cell.Field, uint64(max(int64(v.timestamp)+clockLead, 0))
	// A start in the future comes from a wrong clock, and may be later than any value that was written since the apply.
	if ttlStart := t.owner.GetTTLStart(field); ttlStart <= t.clock.Wall+uint64(maxDelay.Microseconds()) {
		writeTime = max(writeTime, ttlStart)
	}
	return writeTime + uint64((field.TTL + maxDelay).Microseconds())
}

func (t *Tracker) markUnproved(v *heldValue) { t.limitOverdueTime(v, t.computeOverdueTime(v, 0)) }

// markDelayedExpiries covers the values that have been due for a whole step.
func (t *Tracker) markDelayedExpiries(now time.Duration) {
	if now < t.delaysMarkedAt+stepInterval/2 {
		return
	}
	t.delaysMarkedAt = now
	mark := func(v *heldValue) {
		if v.isStamped && v.deadline <= now-stepInterval {
			t.limitOverdueTime(v, t.clock.Wall+uint64(max(v.stamp+v.cell.Field.TTL+maxDelay-now, time.Microsecond).Microseconds()))
		}
	}
	for _, v := range t.expiring {
		mark(v)
	}
	t.deadlines.visitDue(0, now-stepInterval, mark)
}

// limitOverdueTime makes v overdue no later than at overdueAt.
func (t *Tracker) limitOverdueTime(v *heldValue, overdueAt uint64) {
	v.isLateArrival = false
	if v.overdueAt == 0 || overdueAt < v.overdueAt {
		t.setOverdueTime(v, overdueAt)
	}
}

func (t *Tracker) setOverdueTime(v *heldValue, overdueAt uint64) {
	s := t.unproved[v.cell.Strip]
	if s == nil {
		s = new(unprovedStrip)
		t.unproved[v.cell.Strip] = s
	}
	wasUnproved := v.overdueAt != 0
	if v.overdueAt = overdueAt; wasUnproved {
		heap.Fix(s, int(v.unprovedIndex))
	} else {
		heap.Push(s, v)
	}
}

// AppendLateValues implements section.Ages.
func (t *Tracker) AppendLateValues(hashes []uint64, c *section.Cell, neighbour cell.TileID) []uint64 {
	if t.owner == nil {
		return hashes
	}
	for entry := range c.Register().Entries() {
		if entry.Origin == neighbour || t.clock.Wall < entry.Timestamp+uint64(maxTransitDuration.Microseconds()) {
			continue
		}
		v := t.values[valueKey{c, entry.Origin}]
		if v != nil && (v.overdueAt != 0 && !v.isLateArrival || t.measureHeldTime(v) > maxTransitDuration) {
			hashes = append(hashes, computeHash(v.valueKey, v.timestamp))
		}
	}
	return hashes
}

// measureHeldTime returns about the time for which the tile has held v.
func (t *Tracker) measureHeldTime(v *heldValue) time.Duration {
	if !v.isStamped {
		return t.clock.Now - t.firstArrivalAt
	}
	return t.tileTime.elapsed - v.stamp + t.clock.Now - t.tileTime.now
}

// HandleLateValues implements section.Ages.
func (t *Tracker) HandleLateValues(c *section.Cell, sortedHashes []uint64, areAllLate bool) {
	for entry := range c.Register().Entries() {
		if v := t.values[valueKey{c, entry.Origin}]; v != nil && !v.isStamped && t.owner != nil {
			if _, isListed := slices.BinarySearch(sortedHashes, computeHash(v.valueKey, v.timestamp)); isListed || areAllLate {
				t.markUnproved(v)
			}
		}
	}
}

// HandleOwnWrite follows the join of the tile's own write to c, and returns how long that has waited for its commit.
func (t *Tracker) HandleOwnWrite(c *section.Cell) time.Duration {
	v := t.values[valueKey{c, c.Strip.Origin}]
	if v == nil || v.isStamped || t.owner == nil {
		return 0
	}
	// This node's wall clock has given the timestamp, so an offset of it does not matter.
	delay := time.Duration(t.clock.Wall-min(v.timestamp, t.clock.Wall)) * time.Microsecond
	if delay > maxTransitDuration {
		t.markUnproved(v)
	}
	return delay
}

// endUnproved precedes the expiry or the replacement of an unproved value.
func (t *Tracker) endUnproved(v *heldValue) {
	s := t.unproved[v.cell.Strip]
	if t.clock.Wall >= v.overdueAt {
		s.replacedAt = t.clock.Now
	}
	heap.Remove(s, int(v.unprovedIndex))
	v.overdueAt, v.isLateArrival = 0, false
}

// HasOverdueValue reports that strip has held an overdue value at some node time from since on.
func (t *Tracker) HasOverdueValue(strip *section.Strip, since time.Duration) bool {
	s := t.unproved[strip]
	if s == nil {
		return false
	}
	if len(s.values) == 0 || t.clock.Wall < s.values[0].overdueAt {
		return s.replacedAt != 0 && since <= s.replacedAt
	}
	if !s.isReported && t.owner != nil {
		s.isReported = true
		t.owner.ReportOverdueValue(s.values[0].cell)
	}
	return true
}

// HasUnprovedValues reports that HasOverdueValue may be true for some strip.
func (t *Tracker) HasUnprovedValues() bool { return len(t.unproved) > 0 }

func (t *Tracker) countUnprovedBytes() (byteCount int) {
	for _, s := range t.unproved {
		byteCount += unprovedBytes * cap(s.values)
	}
	return byteCount + lateArrivalBytes*cap(t.lateArrivals) + fastClockBytes*len(t.fastClocks)
}
