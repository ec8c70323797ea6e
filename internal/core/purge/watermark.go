package purge

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// stripState is a strip's state of purging.
type stripState struct {
	// cutoff has committed. minTimestamp is above every cutoff that has been appended.
	cutoff, minTimestamp uint64
	// tree is nil until a tile of the strip wants a watermark.
	tree *agreement.StripTree
	// nextWatermark may be logged once the owner's count of logged cells has reached barrier. So may the end of a join, if endsJoin is set.
	nextWatermark, barrier uint64
	// hasJoined reports that a stored.RecordWatermark of the present membership has committed.
	endsJoin, hasJoined bool
	// hasLongRegister reports that a write found old entries which the watermark did not cover.
	hasLongRegister, isRecordPending bool
}

// ApplyRecord applies a committed stored.RecordWatermark or stored.RecordJoin. It takes only the least timestamp from the
// record of an earlier membership, which stored format 2 wrote under the same ID.
func (p *Purger) ApplyRecord(strip *section.Strip, record *stored.Record) {
	s := &p.strips[strip.Index]
	if s.minTimestamp = max(s.minTimestamp, record.Cutoff+1); record.Revision >= strip.GetMember().JoinRevision {
		s.cutoff, s.hasJoined = max(s.cutoff, record.Cutoff), s.hasJoined || record.Type == stored.RecordWatermark
		strip.IsRecreated = strip.IsRecreated || record.Type == stored.RecordJoin && record.Cutoff == 0
		strip.RaiseWatermark(record.Watermark)
	}
}

// MakeRewriteRecord returns the record that restates the strip's cutoff and watermark, and false if it has neither.
func (p *Purger) MakeRewriteRecord(strip *section.Strip) (record stored.Record, exists bool) {
	cutoff := p.strips[strip.Index].cutoff
	return makeRecord(strip, cutoff, strip.Watermark, p.IsJoining(strip)), cutoff != 0
}

// MakeRecreationRecord returns the record that sets section.Strip.IsRecreated.
func MakeRecreationRecord(strip *topology.LocalStrip) stored.Record {
	member := strip.GetMember()
	return stored.Record{Type: stored.RecordJoin, Strip: member.StoredID, Revision: member.JoinRevision}
}

func makeRecord(strip *section.Strip, cutoff, watermark uint64, isJoining bool) stored.Record {
	record := stored.Record{Type: stored.RecordWatermark, Strip: strip.StoredID, Revision: strip.GetMember().JoinRevision, Cutoff: cutoff, Watermark: watermark}
	if isJoining {
		record.Type = stored.RecordJoin
	}
	return record
}

// GetMinTimestamp returns the least timestamp that a new write to strip may have.
func (p *Purger) GetMinTimestamp(strip *section.Strip) uint64 {
	return p.strips[strip.Index].minTimestamp
}

// PrefetchStrip loads what GetMinTimestamp reads for the strip with index.
func (p *Purger) PrefetchStrip(index int) { prefetch.LoadObject(&p.strips[index].minTimestamp) }

// IsJoining reports that the tile was added to an existing strip or recreated, and that its log lacks a cutoff or the strip's cells.
func (p *Purger) IsJoining(strip *section.Strip) bool {
	return !p.strips[strip.Index].hasJoined && !strip.IsFounder()
}

// LacksCells reports that the tile is joining the strip, and does not have its cells in memory either.
func (p *Purger) LacksCells(strip *section.Strip) bool {
	tree := p.FindTree(strip.Index)
	return p.IsJoining(strip) && (tree == nil || tree.LacksCells())
}

// NeedsCutoff reports that the other tiles of the strip may have watermarks above this tile's clock, so that it must not write.
func (p *Purger) NeedsCutoff(strip *section.Strip) bool {
	return p.strips[strip.Index].cutoff == 0 && !strip.IsFounder()
}

// MayBeDead reports that a watermark which is about to commit could decide that a write of the update is dead. The log
// would then hold a write that the tile has ignored, so the owner must drop the update.
func (p *Purger) MayBeDead(update section.Update) bool {
	s := &p.strips[update.Cell.Strip.Index]
	if !s.isRecordPending || s.nextWatermark <= update.Cell.Strip.Watermark {
		return false
	}
	current := update.Cell.Register()
	return cell.Join(current.RaiseFloor(s.nextWatermark), update.Register).Summarize().LiveCount < cell.Join(current, update.Register).Summarize().LiveCount
}

// HandleAbortedCells reports that an abort has removed learned cells from the log. They will be logged again after the
// present barriers, so each watermark that waits needs a new one.
func (p *Purger) HandleAbortedCells() {
	for index := range p.strips {
		p.strips[index].nextWatermark, p.strips[index].endsJoin = 0, false
	}
}

// FindTree returns the tree of the strip with an index in the tile, or nil if it has none yet.
func (p *Purger) FindTree(stripIndex int) *agreement.StripTree { return p.strips[stripIndex].tree }

// GetTree returns a strip's tree, and creates it on first use.
func (p *Purger) GetTree(strip *section.Strip) *agreement.StripTree {
	s := &p.strips[strip.Index]
	if s.tree == nil {
		s.tree = p.owner.NewTree(strip, s.cutoff, p.IsJoining(strip))
		s.tree.NeedsCutoff = p.NeedsCutoff(strip)
	}
	return s.tree
}

// HandleTree reports that a strip's tree may have changed. Two-tile strips wait for the tick, so that their records share a commit.
func (p *Purger) HandleTree(strip *section.Strip) {
	if p.Schedule(); len(strip.Members) > 2 || p.IsJoining(strip) {
		p.timer.SetNoLaterThan(p.clock.Now + sweepPause)
	}
}

// computeTarget returns the latest multiple of the strip's target interval that is at least minAge old, or 0. All tiles of the strip thus
// ask for the same targets. The strip's ID sets the phase, which spreads the watermarks of a city over time.
func (p *Purger) computeTarget(strip *section.Strip, minAge time.Duration) uint64 {
	delay, wallClock := uint64(p.delay.Microseconds()), p.owner.GetCheckedWallClock(p.getTick())
	if wallClock <= 2*delay {
		return 0
	}
	limit, interval := wallClock-uint64(minAge.Microseconds()), delay
	if len(strip.Members) > maxShortStripSize {
		interval = max(delay/longStripTargetsPerDelay, 1)
	}
	return limit - (limit+uint64(strip.ID)%delay)%interval
}

func (p *Purger) raiseTarget(strip *section.Strip, s *stripState) {
	if target := p.computeTarget(strip, p.delay); target != 0 {
		s.hasLongRegister = s.hasLongRegister && target <= p.GetTree(strip).Target
		p.GetTree(strip).RaiseTarget(target)
	}
}

// advanceTree logs a higher cutoff or watermark, or the end of a join.
func (p *Purger) advanceTree(strip *section.Strip, s *stripState) {
	if s.isRecordPending || p.owner.CheckWritable() != nil {
		return
	}
	cutoff, watermark := s.cutoff, strip.Watermark
	switch {
	case s.tree.NeedsCutoff:
		cutoff = s.tree.GetInherited()
	case !s.tree.HasSynchronizedLinks():
		// A higher cutoff would hide that a neighbour has a floor above this one, which shows that the log is an old copy.
	case s.tree.Target > cutoff:
		// A cutoff near the tile's own clock would raise the timestamps of its writes. A slow clock commits an
		// earlier target, because the present one rises as fast as the clock does.
		cutoff = max(cutoff, min(s.tree.Target, p.computeTarget(strip, p.delay/2)))
	}
	isJoining := p.IsJoining(strip)
	if s.endsJoin = s.endsJoin && isJoining; s.nextWatermark <= watermark && !s.endsJoin {
		s.barrier, _ = p.owner.CountLearnedCells()
		s.nextWatermark, s.endsJoin = s.tree.GetWatermark(), isJoining && cutoff != 0 && !s.tree.LacksCells()
	}
	if hasLearnedCells := len(strip.Members) > 1 && p.owner.MayShowUnloggedCells(strip) && (s.nextWatermark > watermark || s.endsJoin); !hasLearnedCells || p.reachBarrier(s.barrier) {
		watermark, isJoining = max(watermark, s.nextWatermark), isJoining && !s.endsJoin
	}
	if cutoff > s.cutoff || watermark > strip.Watermark || isJoining != p.IsJoining(strip) {
		record := makeRecord(strip, cutoff, watermark, isJoining)
		s.minTimestamp, s.isRecordPending = max(s.minTimestamp, cutoff+1), true
		p.owner.AppendRecord(record.Append(nil), func(err error) { p.finishRecord(strip, &record, err) })
	}
}

// reachBarrier logs learned cells if need be, and reports whether barrier of them have been logged.
func (p *Purger) reachBarrier(barrier uint64) bool {
	if _, loggedCount := p.owner.CountLearnedCells(); loggedCount < barrier {
		p.owner.LogLearnedCells()
	}
	_, loggedCount := p.owner.CountLearnedCells()
	return loggedCount >= barrier
}

func (p *Purger) finishRecord(strip *section.Strip, record *stored.Record, err error) {
	s := &p.strips[strip.Index]
	if s.isRecordPending = false; p.owner == nil {
		return
	}
	if p.HandleTree(strip); err != nil {
		return
	}
	wasWaiting := s.tree.NeedsCutoff || p.IsJoining(strip)
	p.ApplyRecord(strip, record)
	if s.tree.SetCutoff(s.cutoff); wasWaiting {
		p.owner.HandleCutoff()
	}
}
