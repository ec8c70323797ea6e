package calm

import (
	"cmp"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
)

// watcher holds one side of an overlap as a client assembles it from events. It applies the oracle's
// rules to what changed, so that a heartbeat costs the same however large the overlap is.
type watcher struct {
	oracle  *oracle
	overlap *topology.LocalOverlap
	truth   *overlapTruth

	registers   map[keyID]cell.Register
	contentHash uint64
	// unchecked lists the cells that changed since the last agreed event.
	unchecked   []node.Cell
	cursors     []cursor
	lastEventAt time.Duration
	// onAgreed receives each write of the neighbour to a strip of two tiles, at the first agreed event
	// that includes it.
	onAgreed func(*acknowledgement)
}

// cursor is the first write of a replica's log that no agreed event has included. A watcher's cells only
// grow under one owner, so earlier writes need no further check.
type cursor struct {
	*replica
	index int
	// timedCount is the number of writes that onAgreed has received.
	timedCount int
	isTimed    bool
}

func (o *oracle) newWatcher(overlap *topology.LocalOverlap, onAgreed func(*acknowledgement)) *watcher {
	w := &watcher{oracle: o, overlap: overlap, truth: o.overlaps[overlap.ID], registers: map[keyID]cell.Register{}, onAgreed: onAgreed}
	for _, strip := range overlap.Strips {
		for index := range w.truth.replicas[strip.ID] {
			r := &w.truth.replicas[strip.ID][index]
			w.cursors = append(w.cursors, cursor{replica: r, isTimed: r.strip != strip && len(strip.Members) == 2})
		}
	}
	return w
}

// reset prepares for the snapshot of a new owner, whose first agreed event is checked against every write.
func (w *watcher) reset() {
	clear(w.registers)
	w.contentHash, w.unchecked = 0, nil
	for index := range w.cursors {
		w.cursors[index].index = 0
	}
}

// applyEvent updates the watcher's cells, and judges the event if isAgreed is set.
func (w *watcher) applyEvent(event *node.WatchEvent, isAgreed bool) error {
	now := w.oracle.cluster.Now()
	// The read behind an agreed event began after the previous event, and within the timeout.
	beganAt := max(w.lastEventAt, now-citysim.ReadTimeout)
	w.lastEventAt, w.unchecked = now, append(w.unchecked, event.Cells...)
	var err error
	for _, changed := range event.Cells {
		key := identifyKey(changed.Key)
		if previous, exists := w.registers[key]; exists {
			w.contentHash -= hashCell(key, previous)
			if cell.Join(changed.Register, previous) != changed.Register {
				err = fmt.Errorf("not ordered: strip %q, field %q, key %q lacks a write of an earlier event", changed.Strip.Name, changed.Field.Name, changed.Name)
			}
		}
		w.registers[key] = changed.Register
		w.contentHash += hashCell(key, changed.Register)
	}
	if !isAgreed {
		return err
	}
	return cmp.Or(err, w.checkFresh(beganAt), w.checkHeld(beganAt), w.truth.checkVersion(agreedVersion{event.Version, now, w.contentHash}, beganAt))
}

func (w *watcher) checkFresh(beganAt time.Duration) (err error) {
	for index := range w.cursors {
		c := &w.cursors[index]
		for ; c.index < len(c.log.writes); c.index++ {
			write := c.log.writes[c.index]
			if !write.isIncludedIn(w.registers[write.key]) {
				if write.acknowledgedAt < beganAt {
					err = c.describeMissingWrite(write, beganAt)
				}
				break
			}
			if c.isTimed && c.index == c.timedCount {
				c.timedCount++
				w.onAgreed(write)
			}
		}
	}
	return err
}

func (w *watcher) checkHeld(beganAt time.Duration) error {
	for index := range w.unchecked {
		for _, r := range w.truth.replicas[w.unchecked[index].Strip.ID] {
			if err := r.checkHeld(&w.unchecked[index], beganAt); err != nil {
				return err
			}
		}
	}
	w.unchecked = nil
	return nil
}

// visitUnagreedWrites passes the writes to visit that onAgreed has yet to receive.
func (w *watcher) visitUnagreedWrites(visit func(*acknowledgement)) {
	for _, c := range w.cursors {
		if c.isTimed {
			for _, write := range c.log.writes[c.timedCount:] {
				visit(write)
			}
		}
	}
}
