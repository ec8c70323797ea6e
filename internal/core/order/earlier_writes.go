package order

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Writes from before the finalization or from a snapshot have no sequence. Until the finalization begins, nothing shows whether
// a tile holds a third tile's requests whole, so no view with such a write is reported as agreed. Afterwards the write is a gap
// until its origin's proof arrives.

// Enforce makes gaps unsettle the tile's overlaps. It must run together with EnableWideStrips.
func (t *Tracker) Enforce() {
	if !t.isEnforced {
		t.isEnforced, t.enforcedAt = true, t.clock.Now
	}
}

// HasUnorderedWrites reports that a round of overlap which began at beganAt may have agreed on a part of a third tile's requests.
func (t *Tracker) HasUnorderedWrites(overlap *topology.LocalOverlap, beganAt time.Duration) bool {
	if t.isEnforced && beganAt >= t.enforcedAt {
		return false
	}
	return slices.ContainsFunc(overlap.Strips, func(strip *topology.LocalStrip) bool {
		s := t.strips[strip.Index]
		return s != nil && IsWide(s.cells) && slices.ContainsFunc(s.origins, func(o *originState) bool {
			member := s.cells.FindOrigin(o.id)
			isOfOverlap := o == s.own || member != nil && !member.IsFormer() && member.Tile == overlap.NeighbourID
			return o.shown.seen != 0 && !isOfOverlap
		})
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
