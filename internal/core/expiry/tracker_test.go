package expiry

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	testTTL     = 5 * time.Second
	commitDelay = 10 * time.Millisecond
)

// testOwner commits each record after commitDelay, or aborts it while failure is set.
type testOwner struct {
	*sectiontest.Side
	tracker                             *Tracker
	pending                             []func(error)
	failure                             error
	recordCount, byteCount, updateCount int
}

func startTestOwner(t testing.TB) *testOwner {
	o := &testOwner{Side: sectiontest.NewSide(t, "west")}
	o.Field.TTL, o.Store.HistoryLimit, o.tracker = testTTL, 0, NewTracker(o.Tile)
	o.tracker.Start(o, &o.Clock)
	return o
}

func (o *testOwner) CheckWritable() error { return nil }

func (o *testOwner) AppendRecord(record []byte, done func(error)) {
	o.pending, o.recordCount, o.byteCount = append(o.pending, done), o.recordCount+1, o.byteCount+len(record)
}

func (o *testOwner) PublishExpiry(update section.Update) {
	o.Store.Join(update)
	o.updateCount++
}

func (o *testOwner) ReportOverdueValue(*section.Cell) {}

func (o *testOwner) MeasureClockLead(*section.Strip, cell.TileID, int64) (int64, time.Duration) {
	return 0, o.Clock.Now
}

func (o *testOwner) TakeClockGain() time.Duration { return 0 }

func (o *testOwner) LocateWriter(*section.Strip, cell.TileID) {}

func (o *testOwner) GetTTLStart(*topology.Field) uint64 { return 0 }

func (o *testOwner) runFor(duration time.Duration) {
	for end := o.Clock.Now + duration; o.Clock.Now < end; {
		o.Clock.Now, o.Clock.Wall = o.Clock.Now+time.Millisecond, o.Clock.Wall+1000
		for o.Clock.Now%commitDelay == 0 && len(o.pending) > 0 {
			o.pending[0](o.failure)
			o.pending = o.pending[1:]
		}
		o.Clock.RunDueTimers()
	}
}

func (o *testOwner) writeKeys(count int) {
	for index := range count {
		o.Write(fmt.Sprint("train-", index), 1)
	}
}

func TestShortTTLIsNotEarlyWhileBothClocksAreFast(t *testing.T) {
	o := startTestOwner(t)
	o.Field.TTL = 3 * time.Second
	o.writeKeys(1)
	o.runFor(o.Field.TTL / 100 * maxRatePercent)
	if o.updateCount != 0 {
		t.Fatalf("%d cells have expired at the true TTL, expected none", o.updateCount)
	}
}

func TestManyValuesExpireWithinASecondAndThenCostNothing(t *testing.T) {
	const keyCount = 200_000
	o := startTestOwner(t)
	o.writeKeys(keyCount)
	o.runFor(testTTL)
	if o.updateCount != 0 {
		t.Fatalf("%d cells have expired at the TTL, expected none", o.updateCount)
	}
	o.runFor(time.Second)
	if o.updateCount != keyCount {
		t.Fatalf("%d cells have expired a second after the TTL, expected %d", o.updateCount, keyCount)
	}
	o.runFor(time.Second)
	if o.tracker.timer.IsArmed() || o.tracker.values != nil {
		t.Error("the tracker keeps a timer or its map, expected neither")
	}
}

func TestRefreshesKeepOneEntryAndExpireNothing(t *testing.T) {
	o := startTestOwner(t)
	for range 1000 {
		o.writeKeys(3)
		o.runFor(20 * time.Millisecond)
	}
	if o.updateCount != 0 || len(o.tracker.values) != 3 || len(o.tracker.deadlines) != 3 || len(o.tracker.checkpoints.unlogged) > 3 {
		t.Errorf("%d cells have expired and %d values are tracked, expected 0 and 3", o.updateCount, len(o.tracker.values))
	}
	if limit := int(20*time.Second/minCheckpointInterval) + 3; o.recordCount > limit {
		t.Errorf("the tracker has appended %d records in 20 s, expected at most %d", o.recordCount, limit)
	}
}

func TestTileTimeThatFallsInTheLogMakesNoExpiryEarlyOrLate(t *testing.T) {
	o := &testOwner{Side: sectiontest.NewSide(t, "west")}
	o.Field.TTL, o.Store.HistoryLimit, o.tracker = testTTL, 0, NewTracker(o.Tile)
	loadValue := func(key string, tileTime time.Duration) {
		o.Write(key, 1)
		v := o.tracker.arriving[len(o.tracker.arriving)-1]
		o.tracker.LoadAges(&stored.Ages{TileTimeMs: uint64(tileTime.Milliseconds()), Values: []stored.Age{{Hash: computeHash(v.valueKey, v.timestamp)}}})
	}
	loadValue("before-rewrite", time.Hour)
	loadValue("after-rewrite", time.Second)
	o.tracker.Start(o, &o.Clock)
	o.runFor(testTTL)
	if o.updateCount != 0 {
		t.Fatalf("%d cells have expired at the TTL, expected none", o.updateCount)
	}
	o.runFor(time.Second)
	if o.updateCount != 2 {
		t.Errorf("%d cells have expired a second after the TTL, expected 2", o.updateCount)
	}
}

func TestDeletedValueIsForgotten(t *testing.T) {
	o := startTestOwner(t)
	c := o.Write("train", 1).Cell
	o.runFor(time.Second)
	deletion, _ := c.Register().Write(o.Tile.ID, 1, cell.Deleted)
	o.Store.Join(section.Update{Cell: c, Register: deletion})
	if len(o.tracker.values)+len(o.tracker.deadlines) != 0 {
		t.Error("the tracker still holds the deleted value")
	}
}

func TestAbortedExpiryIsRepeated(t *testing.T) {
	o := startTestOwner(t)
	o.writeKeys(1)
	o.failure = errors.New("aborted")
	o.runFor(2 * testTTL)
	o.failure = nil
	o.runFor(time.Second)
	if o.updateCount != 1 {
		t.Errorf("%d expiries have committed, expected 1", o.updateCount)
	}
}

// BenchmarkLifetime measures the write, the checkpoints and the expiry of each value.
func BenchmarkLifetime(b *testing.B) {
	for _, keyCount := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			for b.Loop() {
				o := startTestOwner(b)
				o.writeKeys(keyCount)
				for o.updateCount < keyCount {
					o.runFor(commitDelay)
				}
				b.ReportMetric(float64((o.Clock.Now - testTTL).Milliseconds()), "ms-late")
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/value")
		})
	}
}

// K381.
func TestLateRefreshesKeepOneUnprovedEntryBehindASilentValue(t *testing.T) {
	o := startTestOwner(t)
	o.Field.TTL = time.Hour
	o.runFor(time.Second)
	c := o.Write("parked", 1).Cell
	for range 1000 {
		o.writeKeys(3)
		o.runFor(20 * time.Millisecond)
	}
	if count := o.tracker.unproved[c.Strip].Len(); count != 4 {
		t.Errorf("the strip has %d unproved values, expected 4", count)
	}
}
