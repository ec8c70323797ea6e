package node

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The owner drives the purge of deleted keys: it commits promises and watermarks (see package agreement), purges
// the keys that it has deleted, and removes purged cells (see package section).

const (
	// ticksPerPurgeDelay is how often in Config.PurgeDelay a tile with garbage acts, and repeats its requests.
	ticksPerPurgeDelay = 20
	// One step looks at 1/sweepDivisor of the garbage, within these bounds. The record of the lower is about 10 KB, which
	// hardly delays a write. Each step waits for a commit, so millions of keys need the upper to be purged within a minute.
	minSweepCount, maxSweepCount, sweepDivisor = 256, 4096, 64
	// sweepPause follows a full step, after its commit. A strip is not swept while an overlap's backlog exceeds maxBacklogSteps steps.
	sweepPause      = time.Millisecond
	maxBacklogSteps = 4
	// maxEntryCount is the number of entries in a register above which a write replaces the old ones with a floor.
	maxEntryCount = 3
	// maxCellSerial leaves a tile time to get a new tenure, which numbers its cells anew.
	maxCellSerial = 1 << 31
)

// stripPurging is a strip's state of purging.
type stripPurging struct {
	// promise has committed. minTimestamp is above every promise that has been appended.
	promise, minTimestamp uint64
	// wave is nil until a tile of the strip wants a watermark.
	wave *agreement.Wave
	// nextWatermark may be logged once learnedLog.loggedCount has reached barrier. So may the end of a join, if endsJoin is set.
	nextWatermark, barrier uint64
	// hasJoined reports that a stored.RecordWatermark of the present membership has committed.
	endsJoin, hasJoined bool
	// hasLongRegister reports that a write found old entries which the watermark did not cover.
	hasLongRegister, isRecordPending bool
}

type purger struct {
	purgeTimer     timer.Timer
	polledAt       time.Duration
	isPurgePending bool
}

// applyWatermark takes only minTimestamp from the record of an earlier membership, which stored format 2 wrote under the same ID.
func (c *tileContent) applyWatermark(strip *section.Strip, record *stored.Record) {
	p := &c.strips[strip.Index].stripPurging
	if p.minTimestamp = max(p.minTimestamp, record.Promise+1); record.Revision >= strip.GetMember().JoinRevision {
		p.promise, p.hasJoined = max(p.promise, record.Promise), p.hasJoined || record.Type == stored.RecordWatermark
		strip.RaiseWatermark(record.Watermark)
	}
}

func makeWatermarkRecord(strip *section.Strip, promise, watermark uint64, isJoining bool) stored.Record {
	record := stored.Record{Type: stored.RecordWatermark, Strip: strip.StoredID, Revision: strip.GetMember().JoinRevision, Promise: promise, Watermark: watermark}
	if isJoining {
		record.Type = stored.RecordJoin
	}
	return record
}

// isJoining reports that the tile was added to an existing strip, and that its log lacks a promise or the strip's cells.
func (t *ownedTile) isJoining(strip *section.Strip) bool {
	return !t.strips[strip.Index].hasJoined && !strip.GetMember().IsFounder
}

// needsPromise reports that the other tiles of the strip may have watermarks above this tile's clock.
func (t *ownedTile) needsPromise(strip *section.Strip) bool {
	return t.strips[strip.Index].promise == 0 && !strip.GetMember().IsFounder
}

func (t *ownedTile) startPurging() {
	t.node.clock.Init(&t.purgeTimer, t.advancePurge)
	t.section.OnGarbage = t.schedulePurge
	for _, strip := range t.section.Strips {
		if t.isJoining(strip) {
			t.GetWave(strip).Poll()
			t.HandleWave(strip)
		}
		if strip.HasGarbage() {
			t.schedulePurge()
		}
	}
}

func (t *ownedTile) getPurgeTick() time.Duration {
	return t.node.config.PurgeDelay / ticksPerPurgeDelay
}

func (t *ownedTile) schedulePurge() {
	if t.isActive && !t.purgeTimer.IsArmed() {
		t.purgeTimer.SetAfter(t.getPurgeTick())
	}
}

// GetWave implements agreement.Owner.
func (t *ownedTile) GetWave(strip *section.Strip) *agreement.Wave {
	p := &t.strips[strip.Index].stripPurging
	if p.wave == nil {
		p.wave = t.edges.NewWave(strip, p.promise, t.isJoining(strip))
		p.wave.NeedsPromise = t.needsPromise(strip)
	}
	return p.wave
}

// HandleWave implements agreement.Owner. Two-tile strips wait for the tick, so that their records share a commit.
func (t *ownedTile) HandleWave(strip *section.Strip) {
	if t.schedulePurge(); isWide(strip) || t.isJoining(strip) {
		t.purgeTimer.SetNoLaterThan(t.node.clock.Now + sweepPause)
	}
}

// addFloor returns the delta of a write with a floor in place of the old entries of previous, if that has many. It
// always keeps the floor of previous, which may be learned and not yet in the log.
func (t *ownedTile) addFloor(strip *section.Strip, previous, delta cell.Register) cell.Register {
	floor := previous.GetFloor()
	if summary := previous.Summarize(); summary.EntryCount-summary.LiveCount > maxEntryCount {
		floor, t.strips[strip.Index].hasLongRegister = max(floor, strip.Watermark), true
		t.schedulePurge()
	}
	return delta.RaiseFloor(floor)
}

func (t *ownedTile) advancePurge() {
	n, tick := t.node, t.getPurgeTick()
	isPollDue, isBusy := n.clock.Now-t.polledAt >= tick, false
	if isPollDue {
		t.polledAt = n.clock.Now
	}
	for _, strip := range t.section.Strips {
		p := &t.strips[strip.Index].stripPurging
		if strip.NeedsWatermark() || p.hasLongRegister {
			t.raiseTarget(strip, p)
		}
		if p.wave != nil {
			if t.advanceWave(strip, p); isPollDue {
				p.wave.Poll()
			}
			isBusy = isBusy || p.wave.IsPending() || p.wave.GetWatermark() > strip.Watermark
		}
		isBusy = isBusy || strip.HasGarbage() || p.hasLongRegister || t.isJoining(strip)
		if strip.NextSerial > maxCellSerial {
			t.Reload()
		}
	}
	if t.sweepStrips(); isBusy {
		t.schedulePurge()
	}
}

// computeTarget returns the latest multiple of the delay that is at least minAge old, or 0. All tiles of the strip thus
// ask for the same targets. The strip's ID sets the phase, which spreads the waves of a city over time.
func (t *ownedTile) computeTarget(strip *section.Strip, minAge time.Duration) uint64 {
	delay, wallClock := uint64(t.node.config.PurgeDelay.Microseconds()), t.GetCheckedWallClock(t.getPurgeTick())
	if wallClock <= 2*delay {
		return 0
	}
	limit := wallClock - uint64(minAge.Microseconds())
	return limit - (limit+uint64(strip.ID)%delay)%delay
}

func (t *ownedTile) raiseTarget(strip *section.Strip, p *stripPurging) {
	if target := t.computeTarget(strip, t.node.config.PurgeDelay); target != 0 {
		p.hasLongRegister = p.hasLongRegister && target <= t.GetWave(strip).Target
		t.GetWave(strip).RaiseTarget(target)
	}
}

// advanceWave logs a higher promise or watermark.
func (t *ownedTile) advanceWave(strip *section.Strip, p *stripPurging) {
	if p.isRecordPending || t.CheckWritable() != nil {
		return
	}
	promise, watermark := p.promise, strip.Watermark
	switch {
	case p.wave.NeedsPromise:
		promise = p.wave.GetInherited()
	case p.wave.Target > promise:
		// A promise near the tile's own clock would raise the timestamps of its writes. A slow clock promises an
		// earlier target, because the present one rises as fast as the clock does.
		promise = max(promise, min(p.wave.Target, t.computeTarget(strip, t.node.config.PurgeDelay/2)))
	}
	isJoining := t.isJoining(strip)
	if p.endsJoin = p.endsJoin && isJoining; p.nextWatermark <= watermark && !p.endsJoin {
		p.nextWatermark, p.barrier = p.wave.GetWatermark(), t.loggedCount+uint64(len(t.unlogged))
		p.endsJoin = isJoining && promise != 0 && !p.wave.LacksCells()
	}
	// Only a two-tile strip has cells that are joined before they are in the log.
	hasLearnedCells := len(strip.Members) == 2 && (p.nextWatermark > watermark || p.endsJoin)
	if hasLearnedCells && t.loggedCount < p.barrier {
		t.logLearnedCells(maxLogStepBytes, true)
	}
	if !hasLearnedCells || t.loggedCount >= p.barrier {
		watermark, isJoining = max(watermark, p.nextWatermark), isJoining && !p.endsJoin
	}
	if promise > p.promise || watermark > strip.Watermark || isJoining != t.isJoining(strip) {
		pending := &watermarkRecord{t, strip, makeWatermarkRecord(strip, promise, watermark, isJoining)}
		p.minTimestamp, p.isRecordPending = max(p.minTimestamp, promise+1), true
		t.Append(pending.record.Append(nil), pending)
	}
}

// watermarkRecord is a pending stored.RecordWatermark.
type watermarkRecord struct {
	tile   *ownedTile
	strip  *section.Strip
	record stored.Record
}

// Finish implements replication.Pending.
func (r *watermarkRecord) Finish(err error) {
	t := r.tile
	p := &t.strips[r.strip.Index].stripPurging
	if p.isRecordPending = false; !t.isActive {
		return
	}
	if t.HandleWave(r.strip); err != nil {
		return
	}
	t.applyWatermark(r.strip, &r.record)
	wasWaiting := p.wave.NeedsPromise
	if p.wave.SetPromise(p.promise); wasWaiting {
		t.releaseWrites()
	}
}

// purgeRecord is a pending record of purged keys.
type purgeRecord struct {
	tile    *ownedTile
	updates []section.Update
}

// isInUse also keeps a cell whose floor may be in a record of learned cells that has not committed.
func (t *ownedTile) isInUse(c *section.Cell) bool {
	return t.edges.IsInBacklog(c) || t.pendingCount > 0 && !isWide(c.Strip)
}

func (t *ownedTile) sweepStrips() {
	if t.isPurgePending || t.CheckWritable() != nil {
		return
	}
	garbageCount := 0
	for _, strip := range t.section.Strips {
		garbageCount += strip.CountGarbage()
	}
	stepCount := min(max(garbageCount/sweepDivisor, minSweepCount), maxSweepCount)
	n, pending, remaining := t.node, &purgeRecord{tile: t}, stepCount
	n.record = append(n.record[:0], byte(stored.RecordCells))
	for _, strip := range t.section.Strips {
		if !strip.HasGarbage() {
			continue
		}
		if index := slices.IndexFunc(strip.Overlaps, func(overlap *topology.LocalOverlap) bool {
			return t.edges.Edges[overlap.Index].CountBacklogCells() > maxBacklogSteps*stepCount
		}); index >= 0 {
			if !t.edges.Edges[strip.Overlaps[index].Index].HasFailedFor(0) {
				t.purgeTimer.SetNoLaterThan(n.clock.Now + 10*sweepPause)
			}
			continue
		}
		remaining -= strip.Sweep(remaining, t.isInUse, func(update section.Update) {
			pending.updates, n.record = append(pending.updates, update), section.AppendStoredCell(n.record, update.Cell, update.Register)
		})
	}
	if len(pending.updates) > 0 {
		t.isPurgePending = true
		t.Append(n.record, pending)
	} else if remaining == 0 {
		t.purgeTimer.SetNoLaterThan(n.clock.Now + sweepPause)
	}
}

// Finish implements replication.Pending.
func (r *purgeRecord) Finish(err error) {
	t := r.tile
	if t.isPurgePending = false; !t.isActive {
		return
	}
	for _, update := range r.updates {
		if err == nil {
			t.publish(update)
			t.node.counters.PurgedKeyCount++
		}
		update.Cell.QueueIfGarbage()
	}
	t.purgeTimer.SetNoLaterThan(t.node.clock.Now + sweepPause)
}
