package purge

import (
	"errors"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	delay = 20 * time.Second
	// startTime is the wall clock at node time 0, in microseconds.
	startTime = 1_800_000_000_000_000
)

// fakeOwner has a two-tile strip without its overlap, so the tile's own cutoff is the strip's watermark.
type fakeOwner struct {
	*sectiontest.Side
	t       *testing.T
	purger  *Purger
	pending []func(error)
	// deleted is a cell that the tile deleted at startTime.
	deleted                 *section.Cell
	shownCount, loggedCount uint64
	isInUse                 bool
}

func newFakeOwner(t *testing.T) *fakeOwner {
	t.Helper()
	o := &fakeOwner{Side: sectiontest.NewSide(t, "west"), t: t}
	o.Strip.LocalStrip.Overlaps, o.Store.HistoryLimit, o.purger, o.deleted = nil, 0, NewPurger(o.Tile), o.GetCell("key")
	o.purger.Start(o, &o.Clock, delay)
	delta, _ := cell.Register("").Write(o.Strip.Origin, startTime, cell.Deleted)
	o.Store.Join(section.Update{Cell: o.deleted, Register: delta})
	return o
}

func (o *fakeOwner) CheckWritable() error                    { return nil }
func (o *fakeOwner) Reload()                                 {}
func (o *fakeOwner) AppendRecord(_ []byte, done func(error)) { o.pending = append(o.pending, done) }
func (o *fakeOwner) CountLearnedCells() (uint64, uint64)     { return o.shownCount, o.loggedCount }
func (o *fakeOwner) LogLearnedCells()                        {}
func (o *fakeOwner) InspectBacklog(int) (int, bool)          { return 0, false }
func (o *fakeOwner) IsInUse(*section.Cell) bool              { return o.isInUse }
func (o *fakeOwner) PublishPurge(update section.Update)      { o.Store.Join(update) }
func (o *fakeOwner) HandleCutoff()                           {}

func (o *fakeOwner) GetCheckedWallClock(time.Duration) uint64 {
	return startTime + uint64(o.Clock.Now.Microseconds())
}

func (o *fakeOwner) NewTree(strip *section.Strip, cutoff uint64, lacksCells bool) *agreement.StripTree {
	return new(agreement.Tile).NewTree(strip, cutoff, lacksCells)
}

func (o *fakeOwner) finishRecords(err error) {
	for _, done := range o.pending {
		done(err)
	}
	o.pending = nil
}

// runUntil commits each record after one tick. It reports whether condition held within duration.
func (o *fakeOwner) runUntil(duration time.Duration, condition func() bool) bool {
	for deadline := o.Clock.Now + duration; !condition(); o.Clock.RunDueTimers() {
		if o.Clock.Now >= deadline {
			return false
		}
		o.finishRecords(nil)
		o.Clock.Now += delay / ticksPerDelay
	}
	return true
}

func (o *fakeOwner) require(isTrue bool, expected string) {
	o.t.Helper()
	if !isTrue {
		o.t.Fatalf("at %v: expected %s", o.Clock.Now, expected)
	}
}

func (o *fakeOwner) isPurged() bool         { return o.deleted.Register().IsEmpty() }
func (o *fakeOwner) hasPendingRecord() bool { return len(o.pending) > 0 }

func TestDeleteIsPurgedAfterTheDelayAndRemovedOnceUnused(t *testing.T) {
	o := newFakeOwner(t)
	o.isInUse = true
	o.require(!o.runUntil(delay, o.isPurged), "the delete to be visible for the whole delay")
	o.require(o.runUntil(delay+delay/2, o.isPurged), "a purge")
	o.require(!o.runUntil(delay, o.deleted.IsRemoved), "a cell that is in use to stay")
	o.isInUse = false
	o.require(o.runUntil(delay, o.deleted.IsRemoved), "the cell to be removed")
	o.require(o.runUntil(delay, func() bool { return !o.purger.timer.IsArmed() }), "a purger without garbage to stop its timer")
}

func TestCutoffBindsWritesFromItsAppendAndIsRestatedOnlyAfterItsCommit(t *testing.T) {
	o := newFakeOwner(t)
	o.require(o.runUntil(delay, o.hasPendingRecord), "a cutoff to be appended")
	minTimestamp := o.purger.GetMinTimestamp(o.Strip)
	o.finishRecords(errors.New("aborted"))
	_, exists := o.purger.MakeRewriteRecord(o.Strip)
	o.require(minTimestamp > 1 && o.purger.GetMinTimestamp(o.Strip) == minTimestamp && !exists, "an aborted cutoff to bind writes, since a successor may adopt it")

	o.require(o.runUntil(3*delay, o.isPurged), "a purge")
	record, _ := o.purger.MakeRewriteRecord(o.Strip)
	successor := sectiontest.NewSide(t, "west")
	purger := NewPurger(successor.Tile)
	purger.ApplyRecord(successor.Strip, &record)
	o.require(successor.Strip.Watermark >= startTime && purger.GetMinTimestamp(successor.Strip) > successor.Strip.Watermark, "a successor to write above the watermark")
}

func TestWatermarkWaitsForTheLearnedCellsThatItCovers(t *testing.T) {
	o := newFakeOwner(t)
	hasWatermark := func() bool { return o.Strip.Watermark > 0 }
	o.shownCount = 1
	o.require(!o.runUntil(delay, hasWatermark), "no watermark while a cell is not in the log")
	// An abort removes the record of that cell, so it is counted again.
	o.shownCount, o.loggedCount = 2, 1
	o.purger.HandleAbortedCells()
	o.require(!o.runUntil(delay, hasWatermark), "no watermark while the aborted cell is not in the log")
	o.shownCount, o.loggedCount = 3, 2
	o.require(o.runUntil(delay, hasWatermark), "a watermark, although a later cell is not in the log")
}

func TestPendingWatermarkRefusesOnlyTheWritesBelowIt(t *testing.T) {
	o := newFakeOwner(t)
	makeUpdate := func(timestamp uint64) section.Update {
		register, _ := cell.Register("").Write(o.Strip.Origin+1, timestamp, cell.NewInteger(1))
		return section.Update{Cell: o.deleted, Register: register}
	}
	o.require(o.runUntil(delay, func() bool { return o.purger.MayBeDead(makeUpdate(1)) }), "an old write to be refused")
	o.require(o.Strip.Watermark == 0 && o.hasPendingRecord() && !o.purger.MayBeDead(makeUpdate(startTime)), "a pending watermark that admits a recent write")
}

func TestAbortedPurgeIsRepeated(t *testing.T) {
	o := newFakeOwner(t)
	o.require(o.runUntil(3*delay, func() bool { return o.purger.isSweepPending }), "a purge to be appended")
	o.finishRecords(errors.New("aborted"))
	o.require(!o.isPurged() && o.runUntil(delay, o.isPurged), "only the second attempt to take effect")
}

func (o *fakeOwner) MayShowUnloggedCells(strip *section.Strip) bool { return len(strip.Members) == 2 }
