package order

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// progress is the pair of sequences that the package comment defines.
type progress struct{ seen, complete uint64 }

func (p progress) hasGap() bool { return p.seen > p.complete }

func (p progress) join(other progress) progress {
	return progress{max(p.seen, other.seen), max(p.complete, other.complete)}
}

func (p progress) getHighest() uint64 { return max(p.seen, p.complete) }

// originState is a tile's knowledge of one origin's writes to a strip.
type originState struct {
	id    cell.TileID
	strip *Strip
	// shown describes the section, accepted the section once all pending records have committed, and logged the end of the log.
	shown, accepted, logged progress
	// changeNumber is that of the last rise of shown.complete.
	changeNumber uint64
	// isUnlogged is set while the origin is in Tracker.unlogged. mustRestate makes the next record have its mark even if unchanged.
	isUnlogged, mustRestate bool
}

// change is one rise of an origin's shown.complete. A later one makes it obsolete.
type change struct {
	origin *originState
	number uint64
}

// Strip holds the sequences of one strip of a tile. Its size is bounded by the strip's present and former members.
type Strip struct {
	tracker *Tracker
	cells   *section.Strip
	// isEnabled reports that the tile sends and logs marks. Until then it only notes whose writes it holds.
	isEnabled bool
	// origins is in order of creation, which keeps the node deterministic.
	origins     []*originState
	originsByID map[cell.TileID]*originState
	own         *originState
	// gapCount counts the origins whose shown progress has a gap.
	gapCount int
	// changes is in increasing order of number, and changeCount is the highest.
	changes     []change
	changeCount uint64

	// previousOwn is the highest own sequence before the last that has committed. The tile's next broadcast begins after
	// broadcastAfter if hasUnsentWrites is set.
	previousOwn, broadcastAfter uint64
	hasUnsentWrites             bool
	// hasNumberedRecord reports that the next record has a request with the own accepted sequence.
	hasNumberedRecord bool

	withheld      []*withheldBroadcast
	withheldBytes int
	// requestTimer is armed while the strip lacks a prefix, and requestDelay was its last delay.
	requestTimer timer.Timer
	requestDelay time.Duration
}

func (s *Strip) getOrigin(id cell.TileID) *originState {
	o := s.originsByID[id]
	if o == nil {
		o = &originState{id: id, strip: s}
		s.origins, s.originsByID[id] = append(s.origins, o), o
	}
	return o
}

func (s *Strip) getAcceptedComplete(id cell.TileID) uint64 {
	if o := s.originsByID[id]; o != nil {
		return o.accepted.complete
	}
	return 0
}

// HasGap reports that a view of the strip must get no version. s may be nil.
func (s *Strip) HasGap() bool { return s != nil && s.gapCount > 0 && s.isEnabled && IsWide(s.cells) }

// LacksPrefix reports that the tile waits for some origin's earlier writes, or for the proof that it has them. s may be nil.
func (s *Strip) LacksPrefix() bool { return s.HasGap() || s != nil && len(s.withheld) > 0 }

// IsWide reports that a third tile's writes can reach an overlap of strip.
func IsWide(strip *section.Strip) bool { return len(strip.Members) > 2 }

// raiseShown records progress of the section.
func (o *originState) raiseShown(raised progress) {
	s, previous := o.strip, o.shown
	o.shown = previous.join(raised)
	if o.shown == previous {
		return
	}
	o.raiseAccepted(raised)
	if o == s.own && o.shown.getHighest() > previous.getHighest() {
		s.previousOwn = previous.getHighest()
	}
	if o.shown.complete > previous.complete {
		s.recordChange(o)
	}
	if previous.hasGap() {
		s.gapCount--
	}
	if o.shown.hasGap() {
		s.gapCount++
	}
	s.tracker.handleShown(o)
}

// raiseAccepted records progress that the next record's commit will bring, unless the section has it already.
func (o *originState) raiseAccepted(raised progress) {
	previous := o.accepted
	o.accepted = previous.join(raised)
	if o.accepted == previous {
		return
	}
	o.queueIfUnlogged()
	if len(o.strip.withheld) > 0 {
		o.strip.tracker.releaseTimer.SetAfter(0)
	}
}

func (s *Strip) recordChange(o *originState) {
	s.changeCount++
	o.changeNumber = s.changeCount
	if len(s.changes) >= 2*len(s.origins) {
		s.changes = slices.DeleteFunc(s.changes, change.isObsolete)
	}
	s.changes = append(s.changes, change{o, o.changeNumber})
}

func (c change) isObsolete() bool { return c.number != c.origin.changeNumber }

// listChangesAfter may include obsolete changes.
func (s *Strip) listChangesAfter(number uint64) []change {
	index, _ := slices.BinarySearchFunc(s.changes, number+1, func(c change, number uint64) int { return cmp.Compare(c.number, number) })
	return s.changes[index:]
}

// RecordJoin applies rule 1 to a cell of the strip that has changed from previous. s may be nil.
func (s *Strip) RecordJoin(c *section.Cell, previous cell.Register, marks Marks) {
	if s == nil {
		return
	}
	for id := range c.Register().ListGainedOrigins(previous) {
		s.getOrigin(id).raiseShown(progress{seen: s.getSeen(marks, id)})
	}
}

// getSeen returns the sequence that a gained write of origin id counts as.
func (s *Strip) getSeen(marks Marks, id cell.TileID) uint64 {
	if !s.isEnabled {
		return heldSequence
	}
	return cmp.Or(marks.Find(id).Seen, unmarkedSequence)
}

// RecordComplete applies rules 2 and 3, once the section has joined all cells of marks. It reports whether a complete has risen.
func (s *Strip) RecordComplete(marks Marks) bool {
	if len(marks) == 0 {
		return false
	}
	changeCount := s.changeCount
	for _, mark := range marks {
		if mark.Complete == 0 {
			continue
		}
		if o := s.getOrigin(mark.Origin); mark.After <= o.shown.complete {
			o.raiseShown(progress{complete: mark.Complete})
		}
	}
	return s.changeCount > changeCount
}

// appendMarks appends the mark of each origin that has a live write in register, unless the last marks have it already.
// normalizeMarks removes the other repetitions.
func (s *Strip) appendMarks(marks Marks, register cell.Register, includesComplete bool) Marks {
	const maxComparedCount = 8
	for id := range register.ListGainedOrigins("") {
		if !slices.ContainsFunc(marks[max(len(marks)-maxComparedCount, 0):], func(mark Mark) bool { return mark.Origin == id }) {
			marks = append(marks, s.getOrigin(id).makeMark(includesComplete))
		}
	}
	return marks
}

func (o *originState) makeMark(includesComplete bool) Mark {
	if includesComplete {
		return Mark{Origin: o.id, Seen: o.shown.getHighest(), Complete: o.shown.complete}
	}
	return Mark{Origin: o.id, Seen: o.shown.seen}
}

// RecordOwnWrite must run when a request of the tile has committed, before the next one does. s may be nil.
func (s *Strip) RecordOwnWrite() {
	if s != nil && !s.hasUnsentWrites {
		s.hasUnsentWrites, s.broadcastAfter = true, s.previousOwn
	}
}

// TakeOwnMark returns the mark of a broadcast with the cells of all requests since the last call, or nil if there is none. s may be nil.
func (s *Strip) TakeOwnMark() Marks {
	if s == nil || !s.hasUnsentWrites {
		return nil
	}
	s.hasUnsentWrites = false
	mark := s.own.makeMark(true)
	if !s.isEnabled || mark.Complete <= s.broadcastAfter {
		return nil
	}
	mark.After = s.broadcastAfter
	return Marks{mark}
}

// ListSeenMarks returns the marks of rule 1 for the present registers of the cells of updates. s may be nil.
func (s *Strip) ListSeenMarks(updates []section.Update) (marks Marks) {
	if s == nil || !s.isEnabled {
		return nil
	}
	for _, update := range updates {
		marks = s.appendMarks(marks, update.Cell.Register(), false)
	}
	return normalizeMarks(marks)
}
