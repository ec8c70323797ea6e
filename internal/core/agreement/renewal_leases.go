package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// A renewal serves many tiles, and a confirmation without a backup in reach fails only long after renewalTimeout. A renewal
// therefore stops waiting for a tile whose confirmation is overdue. That extends no lease: both ends check each tile's
// lease after the wait, and the overlaps of a tile that lacks it take a round.

// overdueCheckInterval leaves most of renewalTimeout to the other tiles when a confirmation becomes overdue during the wait.
const overdueCheckInterval = renewalTimeout / 8

// leaseWait is one call of renewLeases.
type leaseWait struct {
	// pending holds the tiles whose confirmations it still waits for.
	pending    []*Tile
	checkTimer timer.Timer
	done       func()
}

// renewLeases confirms each tile of endpoints that lacks its lease. It calls done when each of those confirmations has
// succeeded, has failed or is overdue.
func (g *Engine) renewLeases(endpoints []*Endpoint, done func()) {
	var tiles []*Tile
	for _, e := range endpoints {
		switch {
		case e == nil || slices.Contains(tiles, e.tile) || e.tile.isRemoved || e.isLeasedAt(g.Clock.Now):
		case e.tile.owner.IsConfirmationOverdue():
			e.tile.renewLease()
		default:
			tiles = append(tiles, e.tile)
		}
	}
	if len(tiles) == 0 {
		done()
		return
	}
	w := &leaseWait{pending: tiles, done: done}
	g.Clock.Init(&w.checkTimer, w.removeOverdueTiles)
	w.checkTimer.SetAfter(overdueCheckInterval)
	for _, t := range tiles {
		t.owner.Confirm(func(bool) { w.removeTiles(func(other *Tile) bool { return other == t }) })
	}
}

func (w *leaseWait) removeOverdueTiles() {
	w.checkTimer.SetAfter(overdueCheckInterval)
	w.removeTiles(func(t *Tile) bool { return t.isRemoved || t.owner.IsConfirmationOverdue() })
}

// removeTiles stops waiting for the tiles that match, and ends the wait if none remains.
func (w *leaseWait) removeTiles(isMatch func(*Tile) bool) {
	if len(w.pending) == 0 {
		return
	}
	w.pending = slices.DeleteFunc(w.pending, isMatch)
	if len(w.pending) == 0 {
		w.checkTimer.Stop()
		w.done()
	}
}
