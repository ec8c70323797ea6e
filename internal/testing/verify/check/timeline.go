package check

import (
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
	at        time.Duration
	diskEpoch int
	frontier  siblings
}

// tileTimelines is what one tile is known to have of one key.
type tileTimelines struct {
	tile *model.Tile
	// acknowledged and returned survive the loss of the tile's disk; held does not.
	acknowledged, returned, held timeline
}

func (k *key) findTimelines(tile *model.Tile) *tileTimelines {
	for _, found := range k.timelines {
		if found.tile == tile {
			return found
		}
	}
	created := &tileTimelines{tile: tile}
	k.timelines = append(k.timelines, created)
	return created
}

// add joins writes into the set at time at, which must not decrease. A new diskEpoch empties the set first.
func (t *timeline) add(at time.Duration, diskEpoch int, writes siblings) {
	frontier, changed := t.findBefore(forever, diskEpoch).join(writes)
	if !changed {
		return
	}
	if len(*t) == maxTimelineEntries {
		*t = slices.Delete(*t, 0, maxTimelineEntries/2)
	}
	*t = append(*t, timelineEntry{at, diskEpoch, frontier})
}

// findBefore returns the set as it stood before instant, or nil if that was in another diskEpoch.
func (t timeline) findBefore(instant time.Duration, diskEpoch int) siblings {
	for _, entry := range slices.Backward(t) {
		if entry.at < instant {
			if entry.diskEpoch != diskEpoch {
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
		if missing := r.view[key].findMissing(key.findTimelines(tile).acknowledged.findBefore(r.start, 0)); missing != nil {
			return missing
		}
	}
	return nil
}

// findUnseenHeld returns a write that tile held before r began and that r lacks, or nil.
func (c *checker) findUnseenHeld(r *read, tile *model.Tile) *write {
	diskEpoch, intact := c.environment.findDiskEpoch(tile.Node, r.start, r.record.End)
	if !intact {
		return nil
	}
	for _, key := range r.keys {
		if missing := r.view[key].findMissing(key.findTimelines(tile).held.findBefore(r.start, diskEpoch)); missing != nil {
			return missing
		}
	}
	return nil
}

// noteHeld records that tile held what r lists, at some time during r.
func (c *checker) noteHeld(r *read, tile *model.Tile) {
	diskEpoch, intact := c.environment.findDiskEpoch(tile.Node, r.start, r.record.End)
	if !intact {
		return
	}
	for _, key := range r.keys {
		key.findTimelines(tile).held.add(r.record.End, diskEpoch, r.view[key])
	}
}
