package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// arrival is one record of learned cells on its way to the backups.
type arrival struct {
	tile    *ownedTile
	updates []section.Update
	// actions run in order once the updates may be joined.
	actions []func()
	// firstAction backs actions until a second message waits.
	firstAction [1]func()
}

// pendingCell is a state of a cell that an arrival will make durable.
type pendingCell struct {
	register cell.Register
	arrival  *arrival
}

// beginArrival registers the changes that updates make to wide strips, which alone have several paths to a tile.
func (t *ownedTile) beginArrival(updates []section.Update, done func()) *arrival {
	a := &arrival{tile: t, updates: updates}
	a.actions = append(a.firstAction[:0], done)
	for _, update := range updates {
		if len(update.Cell.Strip.Members) < gossip.MinWideStripSize {
			continue
		}
		current := update.Cell.Register()
		if joined := cell.Join(current, update.Register); joined != current {
			if t.pendingCells == nil {
				t.pendingCells = map[*section.Cell]pendingCell{}
			}
			t.pendingCells[update.Cell] = pendingCell{joined, a}
		}
	}
	return a
}

// Finish implements replication.Pending. An aborted record runs no action, so its senders repeat it.
func (a *arrival) Finish(err error) {
	if len(a.tile.pendingCells) > 0 {
		for _, update := range a.updates {
			if a.tile.pendingCells[update.Cell].arrival == a {
				delete(a.tile.pendingCells, update.Cell)
			}
		}
	}
	if err == nil {
		for _, action := range a.actions {
			action()
		}
	}
}

// findArrival returns the arrival that already carries all of update, or nil.
func (t *ownedTile) findArrival(update section.Update) *arrival {
	if pending, isPending := t.pendingCells[update.Cell]; isPending && cell.Join(pending.register, update.Register) == pending.register {
		return pending.arrival
	}
	return nil
}
