package check

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// stripWriter names the writes of one tile to one strip.
type stripWriter struct {
	strip *model.Strip
	tile  *model.Tile
}

// mayComeFromVersion5 reports that the owner which answered r may have run 6f7d712. P3(d) is no promise of that release.
func (c *checker) mayComeFromVersion5(r *read) bool {
	owner := r.record.Owner
	if owner == "" && r.record.NeverForward {
		owner = r.record.Node
	}
	for index, event := range c.releaseEvents {
		nodes := event.Event.Releases.Version5Nodes
		hasBegun, hasEnded := index == 0 || event.End <= r.record.End, index+1 < len(c.releaseEvents) && c.releaseEvents[index+1].End < r.start
		if hasBegun && !hasEnded && len(nodes) > 0 && (owner == "" || slices.Contains(nodes, owner)) {
			return true
		}
	}
	return false
}

// checkOrdered applies P3(d) to the writes that r lists for agreedKeys. All of r.keys must show the rest of their requests, and
// the requests to the same strip that their tiles had acknowledged before they were sent.
func (c *checker) checkOrdered(r *read, agreedKeys []*key) {
	if c.mayComeFromVersion5(r) {
		return
	}
	var latestWrites []*write
	indexes, isChecked := map[stripWriter]int{}, map[*request]bool{}
	for _, agreedKey := range agreedKeys {
		for _, w := range r.view[agreedKey] {
			if w.request == nil {
				continue
			}
			if len(w.request.writes) > 1 && !isChecked[w.request] && !c.checkWholeRequest(r, w) {
				return
			}
			// A request to several strips is whole on each by itself.
			isChecked[w.request] = !slices.ContainsFunc(w.request.writes, func(other *write) bool { return other.key.strip != agreedKey.strip })
			writer := stripWriter{agreedKey.strip, w.request.tile}
			index, isListed := indexes[writer]
			switch {
			case !isListed:
				indexes[writer], latestWrites = len(latestWrites), append(latestWrites, w)
			case w.request.start > latestWrites[index].request.start:
				latestWrites[index] = w
			}
		}
	}
	for _, w := range latestWrites {
		c.countCase(RuleOrdered)
		earlier := *r
		earlier.start = w.request.start
		earlier.keys = slices.DeleteFunc(slices.Clone(r.keys), func(k *key) bool { return k.strip != w.key.strip })
		if missing := earlier.findUnseenAcknowledged(w.request.tile); missing != nil {
			c.addViolation(RuleOrdered, r.record, "an agreed version lists %s of %s, but has %v for %s, which lacks %s: "+
				"tile %q acknowledged that at %v, before the other was sent at %v",
				w, w.key, r.view[missing.key], missing.key, missing, w.request.tile.Name, missing.request.acknowledgedAt, w.request.start)
			return
		}
	}
}

// checkWholeRequest reports whether r has the other writes of the request of w on its strip.
func (c *checker) checkWholeRequest(r *read, w *write) bool {
	for _, other := range w.request.writes {
		if other.key.strip == w.key.strip && r.view[other.key].findMissing(siblings{other}, r.record.End) != nil && slices.Contains(r.keys, other.key) {
			c.addViolation(RuleOrdered, r.record, "an agreed version lists %s of %s without %s of %s, from the same request", w, w.key, other, other.key)
			return false
		}
	}
	return true
}

// checkOrderedEvent is checkOrdered for a watch event whose keys are only the changed ones. On a wide strip it also covers the
// others, which the earlier events have given.
func (c *checker) checkOrderedEvent(r *read, overlap *model.Overlap) {
	whole := *r
	whole.keys = c.listKeys(slices.DeleteFunc(slices.Clone(overlap.Strips), func(strip *model.Strip) bool { return len(strip.Tiles) <= 2 }))
	c.checkOrdered(&whole, slices.DeleteFunc(slices.Clone(r.keys), func(k *key) bool { return len(k.strip.Tiles) <= 2 }))
}
