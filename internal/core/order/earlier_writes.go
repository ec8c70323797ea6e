package order

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Writes from before the finalization or from a snapshot have no sequence. Their proofs must be in the logs before a gap
// unsettles anything, since the tile that could give them later may be out of reach by then.

// Enforce makes gaps unsettle the tile's overlaps. It must run once the cluster version supports version.OrderedAgreement.
func (t *Tracker) Enforce() { t.isEnforced = true }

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
