package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// cellCommit is one record of learned cells on its way to the backups.
type cellCommit struct {
	tile    *ownedTile
	updates []section.Update
	// actions run in order once the updates may be joined.
	actions []func()
	// firstAction backs actions until a second message waits.
	firstAction [1]func()
}

// pendingCell is a state of a cell that a cellCommit will make durable.
type pendingCell struct {
	register cell.Register
	commit   *cellCommit
}

// beginCellCommit registers the changes that updates make to wide strips, which alone have several paths to a tile.
func (t *ownedTile) beginCellCommit(updates []section.Update, done func()) *cellCommit {
	commit := &cellCommit{tile: t, updates: updates}
	commit.actions = append(commit.firstAction[:0], done)
	for _, update := range updates {
		if len(update.Cell.Strip.Members) < gossip.MinWideStripSize {
			continue
		}
		current := update.Cell.Register()
		if joined := t.host.Store.JoinRegisters(current, update.Register); joined != current {
			if t.pendingCells == nil {
				t.pendingCells = map[*section.Cell]pendingCell{}
			}
			// An earlier pending state commits first, so this one includes it.
			t.pendingCells[update.Cell] = pendingCell{cell.Join(t.pendingCells[update.Cell].register, joined), commit}
		}
	}
	return commit
}

// Finish implements replication.Pending. An aborted record runs no action, so its senders repeat it.
func (commit *cellCommit) Finish(err error) {
	if len(commit.tile.pendingCells) > 0 {
		for _, update := range commit.updates {
			if commit.tile.pendingCells[update.Cell].commit == commit {
				delete(commit.tile.pendingCells, update.Cell)
			}
		}
	}
	if err != nil {
		commit.tile.suspectLoss(commit.updates)
		return
	}
	for _, action := range commit.actions {
		action()
	}
}

// findCellCommit returns the cellCommit that already carries all of update, or nil.
func (t *ownedTile) findCellCommit(update section.Update) *cellCommit {
	if pending, isPending := t.pendingCells[update.Cell]; isPending && cell.Join(pending.register, update.Register) == pending.register {
		return pending.commit
	}
	return nil
}
