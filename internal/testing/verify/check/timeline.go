package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// maxTimelineEntries bounds a timeline's memory. A read that began before the oldest entry is not judged
// against it, which takes hundreds of changes to one key during one read.
const maxTimelineEntries = 512

// timeline records how a growing set of writes to one key developed.
type timeline []timelineEntry

type timelineEntry struct {
	at       time.Duration
	span     int
	frontier siblings
}

// tileTimelines is what one tile is known to have of one key.
type tileTimelines struct {
	tile *model.Tile
	// acknowledged and returned survive every fault; held lasts for one span of each scope.
	acknowledged, returned timeline
	held                   [scopeCount]timeline
	// superseded holds, by origin, the highest timestamp that the tile's writes have superseded, each time that it rose.
	superseded map[string][]supersession
}

func (k *key) findTimelines(tile *model.Tile) *tileTimelines {
	for _, found := range k.timelines {
		if found.tile == tile {
			return found
		}
	}
	created := &tileTimelines{tile: tile, superseded: map[string][]supersession{}}
	k.timelines = append(k.timelines, created)
	return created
}

// add joins writes into the set at time at, which must not decrease. A new span empties the set first.
func (t *timeline) add(at time.Duration, span int, writes siblings) {
	frontier, changed := t.findBefore(forever, span).join(writes)
	if !changed {
		return
	}
	if len(*t) == maxTimelineEntries {
		*t = slices.Delete(*t, 0, maxTimelineEntries/2)
	}
	*t = append(*t, timelineEntry{at, span, frontier})
}

// findBefore returns the set as it stood before instant, or nil if that was in another span.
func (t timeline) findBefore(instant time.Duration, span int) siblings {
	for _, entry := range slices.Backward(t) {
		if entry.at < instant {
			if entry.span != span {
				return nil
			}
			return entry.frontier
		}
	}
	return nil
}

// findUnseenAcknowledged returns a write that tile acknowledged before r began and that r lacks, or nil.
func (r *read) findUnseenAcknowledged(tile *model.Tile) *write {
	for _, key := range r.keys {
		if missing := r.view[key].findMissing(key.findTimelines(tile).acknowledged.findBefore(r.start, 0), r.record.End); missing != nil {
			return missing
		}
	}
	return nil
}

// findUnseenHeld returns a write that tile held before r began, in the same span of any scope, and that r lacks, or nil.
func (c *checker) findUnseenHeld(r *read, tile *model.Tile) *write {
	return cmp.Or(c.findUnseenHeldIn(scopeEpoch, r, tile), c.findUnseenHeldIn(scopeDisks, r, tile))
}

func (c *checker) findUnseenHeldIn(scope scope, r *read, tile *model.Tile) *write {
	span, intact := c.environment.tiles[tile].findSpan(scope, r.start, r.record.End)
	if !intact {
		return nil
	}
	for _, key := range r.keys {
		if missing := r.view[key].findMissing(key.findTimelines(tile).held[scope].findBefore(r.start, span), r.record.End); missing != nil {
			return missing
		}
	}
	return nil
}

// noteHeld records that tile held what r lists, at some time during r.
func (c *checker) noteHeld(r *read, tile *model.Tile) {
	for scope := range scopeCount {
		if span, intact := c.environment.tiles[tile].findSpan(scope, r.start, r.record.End); intact {
			for _, key := range r.keys {
				key.findTimelines(tile).held[scope].add(r.record.End, span, r.view[key])
			}
		}
	}
}
