package order

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Writes from before the finalization or from a snapshot have no sequence. Until the finalization begins, nothing shows whether
// a view of a wide strip holds whole requests, so none with such a write is reported as agreed. Afterwards the write is a gap
// until its origin's proof arrives.

// Enforce makes gaps unsettle the tile's overlaps. It must run together with EnableWideStrips.
func (t *Tracker) Enforce() {
	if !t.isEnforced {
		t.isEnforced, t.enforcedAt = true, t.clock.Now
	}
}

// HasUnorderedWrites reports that a round of overlap which began at beganAt may have agreed on a part of some tile's requests to a
// wide strip. That includes the tile's own, which a neighbour can get by broadcasts and return in its reply.
func (t *Tracker) HasUnorderedWrites(overlap *topology.LocalOverlap, beganAt time.Duration) bool {
	if t.isEnforced && beganAt >= t.enforcedAt {
		return false
	}
	return slices.ContainsFunc(overlap.Strips, func(strip *topology.LocalStrip) bool {
		s := t.strips[strip.Index]
		return s != nil && IsWide(s.cells) && slices.ContainsFunc(s.origins, func(o *originState) bool { return o.shown.seen != 0 })
	})
}

// IsEnforced reports that Enforce has run.
func (t *Tracker) IsEnforced() bool { return t.isEnforced }

// HasProvedEarlierWrites reports that the log has a prefix of each origin of which the tile holds a write without a sequence.
func (t *Tracker) HasProvedEarlierWrites() bool {
	isUnproved := func(o *originState) bool {
		return min(o.logged.complete, o.shown.complete) < min(o.shown.seen, unmarkedSequence)
	}
	return !slices.ContainsFunc(t.strips, func(s *Strip) bool {
		return s != nil && IsWide(s.cells) && (!s.isEnabled || slices.ContainsFunc(s.origins, isUnproved))
	})
}

// EncodeRestoredMarks returns stored.Record.Marks for restored cells of a wide strip, whose live writes are those of origins.
// That must not be empty. A snapshot holds a prefix of each origin, and every member gets all of it.
func EncodeRestoredMarks(strip topology.StripID, origins []cell.TileID) []byte {
	marks := make(Marks, len(origins))
	for index, origin := range origins {
		marks[index] = Mark{Origin: origin, Seen: heldSequence, Complete: heldSequence}
	}
	return appendStoredGroup(nil, strip, normalizeMarks(marks))
}
