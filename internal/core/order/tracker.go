package order

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// A strip that lacks a prefix asks its neighbours after minRequestDelay, which exceeds the time in which a lost broadcast is
	// repeated on most networks. The delay doubles up to maxRequestDelay.
	minRequestDelay = 50 * time.Millisecond
	maxRequestDelay = 2 * time.Second
)

// Owner is a tile during one owner epoch, as its Tracker sees it. replication.Owner documents the first two methods.
type Owner interface {
	OwnerEpoch() uint64
	CheckWritable() error
	// AppendEmptyRecord adds a record without content to the log. Like every record, it gets the marks of Tracker.TakeRecord.
	AppendEmptyRecord()
	// HasUnloggedCells reports that the tile shows cells of a strip which no appended record has.
	HasUnloggedCells(*section.Strip) bool
	// MayHaveWritten is false only if the tile's origin has certainly never written a strip.
	MayHaveWritten(*section.Strip) bool
	// IsRejoining reports that the tile may lack its own earlier writes to a strip.
	IsRejoining(*section.Strip) bool
	// CollectAllViews asks for a view of each member of a strip, and HasAllViews reports that the tile holds them.
	CollectAllViews(*section.Strip)
	HasAllViews(*section.Strip) bool
	// HandleProgress reports that a strip's marks have changed. It must not call the Tracker's methods that change it.
	HandleProgress(*section.Strip)
	// PushMarks sends a strip's changed marks over its overlaps now, and RequestMarks asks the neighbours for their cells and marks.
	PushMarks(*section.Strip)
	RequestMarks(*section.Strip)
	// LearnWithheld commits and joins the cells of a broadcast that is no longer withheld.
	LearnWithheld(strip *section.Strip, updates []section.Update, marks Marks)
	// SuspectLoss makes the overlaps deliver a broadcast that the tile has dropped.
	SuspectLoss(*section.Strip)
}

// Tracker holds the sequences of one tile. It follows the load of the log, and between Start and Stop the owner.
type Tracker struct {
	// MaxStagedBytes bounds the Stage of each overlap and strip.
	MaxStagedBytes int

	// strips is parallel to the tile's. An element is nil unless the strip is wide or has had marks. A strip that is no longer
	// wide keeps its sequences, since its members would otherwise trust an outdated complete when it becomes wide again.
	strips       []*Strip
	enabledCount int
	// isEnforced has been set since the node time enforcedAt.
	isEnforced bool
	enforcedAt time.Duration
	// unlogged lists the origins whose accepted progress exceeds the logged one.
	unlogged []*originState
	// owner is nil unless the tracker runs.
	owner Owner
	clock *timer.Clock

	logTimer, releaseTimer timer.Timer
	// The rest are scratch buffers.
	marks   Marks
	encoded []byte
}

// NewTracker returns the tracker of a tile whose log is about to be loaded.
func NewTracker(tile *section.Tile) *Tracker {
	t := &Tracker{strips: make([]*Strip, len(tile.Strips))}
	for _, strip := range tile.Strips {
		if IsWide(strip) {
			t.addStrip(strip)
		}
	}
	return t
}

// Find returns nil if the tile keeps no sequences for strip.
func (t *Tracker) Find(strip *section.Strip) *Strip { return t.strips[strip.Index] }

// PrefetchStrip loads what Find reads.
func (t *Tracker) PrefetchStrip(strip *section.Strip) { prefetch.LoadObject(&t.strips[strip.Index]) }

// IsEnabled reports that some strip of the tile has marks.
func (t *Tracker) IsEnabled() bool { return t.enabledCount > 0 }

func (t *Tracker) addStrip(strip *section.Strip) *Strip {
	if t.strips[strip.Index] == nil {
		s := &Strip{tracker: t, cells: strip, originsByID: map[cell.TileID]*originState{}}
		t.strips[strip.Index], s.own = s, s.getOrigin(strip.Origin)
	}
	return t.strips[strip.Index]
}

// Start begins to close the gaps that the log has.
func (t *Tracker) Start(owner Owner, clock *timer.Clock) {
	t.owner, t.clock = owner, clock
	clock.Init(&t.logTimer, t.LogMarks)
	clock.Init(&t.releaseTimer, t.releaseBroadcasts)
	for _, s := range t.strips {
		if s != nil && s.isEnabled {
			s.start()
		}
	}
}

// Stop ends the tracker's timers.
func (t *Tracker) Stop() {
	t.owner = nil
	t.logTimer.Stop()
	t.releaseTimer.Stop()
	for _, s := range t.strips {
		if s != nil {
			s.requestTimer.Stop()
		}
	}
}

// EnableWideStrips must run once the version.Latch is set.
func (t *Tracker) EnableWideStrips() {
	for _, s := range t.strips {
		if s != nil {
			t.Enable(s.cells)
		}
	}
}

// Enable begins to send and log the marks of strip. It must also run before the tile uses marks from another, which
// prove that the finalization has begun: a relay that dropped them would break rule 1.
func (t *Tracker) Enable(strip *section.Strip) {
	s := t.addStrip(strip)
	if s.isEnabled {
		return
	}
	s.enable()
	s.start()
	s.own.restate()
	if t.owner.MayHaveWritten(strip) {
		s.coverEarlierWrites()
	}
}

// CoverLostWrites must run if the log may have lost committed requests. A tile that holds a part of them would otherwise
// wait for the next request.
func (t *Tracker) CoverLostWrites() {
	for _, s := range t.strips {
		if s != nil && s.isEnabled {
			s.coverEarlierWrites()
		}
	}
}

// coverEarlierWrites gives all own writes so far one new sequence, which LogMarks completes. No broadcast has them with that.
func (s *Strip) coverEarlierWrites() {
	s.own.raiseShown(progress{seen: s.tracker.getFirstSequence()})
	s.previousOwn, s.broadcastAfter = s.own.shown.seen, s.own.shown.seen
}

func (s *Strip) enable() {
	if !s.isEnabled {
		s.isEnabled = true
		s.tracker.enabledCount++
	}
}

func (s *Strip) start() {
	s.tracker.clock.Init(&s.requestTimer, s.requestPrefix)
	s.tracker.handleShown(s.own)
	if s.hasFormerGap() {
		s.requestTimer.SetAfter(0)
	}
}

// RecordWholeView applies rule 6 to a strip of two tiles that is about to become wide. The tile must hold a view of the
// neighbour, whose origin is given, and no later write of it.
func (t *Tracker) RecordWholeView(strip *section.Strip, neighbour cell.TileID) {
	t.Enable(strip)
	t.Find(strip).getOrigin(neighbour).raiseShown(progress{heldSequence, heldSequence})
}

// getFirstSequence exceeds every sequence of the tile's earlier owner epochs, and unmarkedSequence.
func (t *Tracker) getFirstSequence() uint64 {
	return max(t.owner.OwnerEpoch()<<countBits, unmarkedSequence+1)
}

// AcceptOwnWrite gives the request in the next record a sequence on the strip of each of updates.
func (t *Tracker) AcceptOwnWrite(updates []section.Update) {
	if !t.IsEnabled() {
		return
	}
	for _, update := range updates {
		if s := t.Find(update.Cell.Strip); s != nil && s.isEnabled && !s.hasNumberedRecord {
			sequence := max(s.own.accepted.getHighest(), t.getFirstSequence()) + 1
			s.own.raiseAccepted(progress{sequence, sequence})
			s.hasNumberedRecord = true
		}
	}
}

// Accept must precede the record that logs changed, the part of some cells with groups that the section lacks.
func (t *Tracker) Accept(changed []section.Update, groups Groups) {
	if !t.IsEnabled() {
		return
	}
	for _, update := range changed {
		s := t.Find(update.Cell.Strip)
		if s == nil {
			continue
		}
		for id := range update.GetJoined().ListGainedOrigins(update.Cell.Register()) {
			s.getOrigin(id).raiseAccepted(progress{seen: s.getSeen(groups.Find(s.cells), id)})
		}
	}
	for _, group := range groups {
		for _, mark := range group.Marks {
			if s := t.Find(group.Strip); !group.NeedsEqualDigest && mark.Complete != 0 && mark.After <= s.getAcceptedComplete(mark.Origin) {
				s.getOrigin(mark.Origin).raiseAccepted(progress{complete: mark.Complete})
			}
		}
	}
}

// handleShown follows a change of the shown progress of o.
func (t *Tracker) handleShown(o *originState) {
	s := o.strip
	if t.owner == nil || !s.isEnabled {
		return
	}
	if o == s.own && o.accepted.hasGap() {
		t.logTimer.SetAfter(0)
	}
	s.scheduleRequest()
	t.owner.HandleProgress(s.cells)
}

func (s *Strip) scheduleRequest() {
	switch {
	case !s.LacksPrefix():
		s.requestTimer.Stop()
	case !s.requestTimer.IsArmed():
		s.requestDelay = minRequestDelay
		s.requestTimer.SetAfter(s.requestDelay)
	}
}

func (s *Strip) requestPrefix() {
	owner := s.tracker.owner
	s.requestDelay = min(2*s.requestDelay, maxRequestDelay)
	s.requestTimer.SetAfter(s.requestDelay)
	s.dropExpiredBroadcasts()
	if s.hasFormerGap() {
		owner.CollectAllViews(s.cells)
		s.HandleViews()
	}
	if s.LacksPrefix() {
		owner.RequestMarks(s.cells)
	}
	s.scheduleRequest()
}

func (s *Strip) hasFormerGap() bool {
	return s.HasGap() && slices.ContainsFunc(s.origins, (*originState).hasFormerGap)
}

func (o *originState) hasFormerGap() bool {
	if !o.shown.hasGap() {
		return false
	}
	member := o.strip.cells.FindOrigin(o.id)
	return member == nil || member.IsFormer()
}

// HandleViews applies rule 5. It must run when Owner.HasAllViews may have changed. s may be nil.
func (s *Strip) HandleViews() {
	if !s.hasFormerGap() || !s.tracker.owner.HasAllViews(s.cells) {
		return
	}
	for _, o := range s.origins {
		if o.hasFormerGap() {
			o.raiseShown(progress{complete: o.shown.seen})
		}
	}
	s.tracker.owner.PushMarks(s.cells)
}
