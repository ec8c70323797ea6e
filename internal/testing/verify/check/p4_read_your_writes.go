package check

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// checkReadYourWrites requires a tile's own state to list or supersede every write that the tile
// acknowledged before the read began. For an agreed read, RuleFresh implies the same.
func (c *checker) checkReadYourWrites(r *read) {
	c.countCase(RuleReadYourWrites)
	if missing := r.findUnseenAcknowledged(r.tile); missing != nil {
		c.addViolation(RuleReadYourWrites, r.record, "tile %q has %v for %s, which lacks its own %s (acknowledged at %v)",
			r.tile.Name, r.view[missing.key], missing.key, missing, missing.request.acknowledgedAt)
	}
}

// firstReturn is when a tile first listed a write in a response.
type firstReturn struct {
	tile string
	at   time.Duration
}

// findFirstReturn returns when the named tile first listed w, or forever.
func (w *write) findFirstReturn(tile string) time.Duration {
	for _, first := range w.firstReturns {
		if first.tile == tile {
			return first.at
		}
	}
	return forever
}

// noteReturned records that a response of tile listed these writes, whatever its kind and status.
func (k *key) noteReturned(record *history.Record, tile *model.Tile, listed siblings) {
	k.findTimelines(tile).returned.add(record.End, 0, listed)
	for _, w := range listed {
		if w.findFirstReturn(tile.Name) == forever {
			w.firstReturns = append(w.firstReturns, firstReturn{tile.Name, record.End})
		}
	}
}

// checkSupersedesReturned requires each write of request to supersede all that its tile had returned for the
// key before the request was sent. No fault is an exception.
func (c *checker) checkSupersedesReturned(record *history.Record, request *request) {
	for _, w := range request.writes {
		c.countCase(RuleSupersedesReturned)
		returned := w.key.findTimelines(request.tile).returned.findBefore(request.start, 0)
		if missing := (siblings{w}).findMissing(returned, record.End); missing != nil {
			c.addViolation(RuleSupersedesReturned, record, "%s: %s, sent at %v, does not supersede %s, which tile %q had returned at %v",
				w.key, w, request.start, missing, request.tile.Name, missing.findFirstReturn(request.tile.Name))
		}
	}
}

// checkShownWrite forbids a cell to show a write over a conflict that is provably newer. Unlike
// checkSupersedesReturned, it also judges a conflict whose acknowledgement was lost.
func (c *checker) checkShownWrite(record *history.Record, key *key, listed siblings) {
	c.countCase(RuleOlderValue)
	shown := listed[0]
	for _, conflict := range listed[1:] {
		if conflict.covers(shown) || shown.findFirstReturn(conflict.origin) < conflict.sentAt {
			c.addViolation(RuleOlderValue, record, "%s shows %s (%s) over %s (%s), although tile %q had the former before it got the latter at %v",
				key, shown, shown.value, conflict, conflict.value, conflict.origin, conflict.sentAt)
		}
	}
}
