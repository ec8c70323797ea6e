package tile

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// A strip of two tiles has no marks. When it becomes wide, rule 6 of package order needs the proof that the tile holds a whole view
// of its neighbour. An owner has that from its exchanges, and a successor from a stored.RecordWholeView, which follows each seal
// and each log rewrite. That record holds until a later one adds a write of the neighbour.

// prepareWideStrips runs before the owner epoch ends. Its successor may get a definition in which a strip of two tiles has more.
func (t *ownedTile) prepareWideStrips() {
	local := t.host.Installed.Local
	next := local.TilesByID[t.section.ID]
	if next == nil || !t.isOutdated() || !t.host.usesMarks() {
		return
	}
	for _, strip := range t.section.Strips {
		if successor := next.StripsByName[strip.Name]; successor != nil && len(successor.Members) > 2 && t.holdsWholeView(strip) {
			t.sequences.RecordWholeView(strip, strip.Members[1-strip.MemberIndex].Origin)
		}
	}
}

// holdsWholeView is false unless strip has two tiles.
func (t *ownedTile) holdsWholeView(strip *section.Strip) bool {
	lacksWholeView := func(index int32) bool { return !t.endpoints.Endpoints[index].HoldsWholeView() }
	return len(strip.Members) == 2 && !slices.ContainsFunc(strip.OverlapIndexes, lacksWholeView)
}

// logWholeView appends the proof for a sealed strip without marks, if the tile has it.
func (t *ownedTile) logWholeView(strip *section.Strip) {
	logging := &t.strips[strip.Index]
	if logging.state != stripSealed || logging.unloggedCount > 0 || len(strip.Cells) == 0 || t.sequences.Find(strip) != nil ||
		!t.holdsWholeView(strip) || !t.host.Installed.Local.ClusterVersion.Supports(version.WholeViews) {
		return
	}
	record := stored.Record{Type: stored.RecordWholeView, Strip: strip.StoredID, Neighbour: strip.Members[1-strip.MemberIndex].Origin}
	t.Append(record.Append(nil), ignoredOutcome{})
}

func (c *tileContent) loadWholeView(strip *section.Strip, record *stored.Record) {
	c.strips[strip.Index].wholeViewOrigin = record.Neighbour
}

// checkWholeView must precede the load of update.
func (c *tileContent) checkWholeView(update section.Update) {
	logging := &c.strips[update.Cell.Strip.Index]
	if logging.wholeViewOrigin == 0 {
		return
	}
	for origin := range update.Register.ListGainedOrigins(update.Cell.Register()) {
		if origin == logging.wholeViewOrigin {
			logging.wholeViewOrigin = 0
		}
	}
}

// applyLoggedViews applies rule 6 to the strips that have become wide since their proof was logged. It must run before the first join.
func (t *ownedTile) applyLoggedViews() {
	for _, strip := range t.section.Strips {
		if origin := t.strips[strip.Index].wholeViewOrigin; origin != 0 && isWide(strip) {
			t.sequences.RecordWholeView(strip, origin)
		}
	}
}
