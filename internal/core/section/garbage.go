package section

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A deleted key leaves the section in two steps. The tile that wrote the delete purges it, by a change that replaces
// the register with a floor and spreads like a write. The purged cell then has the digest of an absent one. Each tile
// removes it as soon as its own watermark implies the floor and no view can read an earlier state.
//
// No write supersedes the delete with which another tile has withdrawn its reading, so a train's key would gain an entry for each
// tile that it passes. Such a delete is therefore purged by itself: the change has a floor, and every live entry that remains.

// compactionDivisor bounds the share of removed cells that a strip keeps in memory. A node at its memory limit accepts
// writes again only once it has freed some.
const compactionDivisor = 8

// garbage is a strip's state of purging.
type garbage struct {
	// Watermark is a timestamp at or below which the tile's log holds every write of the strip that is not dead.
	Watermark uint64
	// purgeLimit is the timestamp up to which deletes may be purged. It is at most Watermark.
	purgeLimit uint64
	// waiting holds the cells with a timestamp above getSweepLimit. The first sweepCount have not been compared
	// with its present value. Of the covered cells, purgeable holds the deleted ones, and removable the empty ones, oldest first.
	// A cell in removable that is deleted again enters another queue as well, so that its purge does not wait for the history.
	waiting, purgeable, removable []*Cell
	sweepCount                    int
	// removedCount counts the removed cells that Cells still holds. removedSequence is that of the last change of any.
	removedCount    int
	removedSequence uint64
	floors          floorQueue
}

// join is cell.Join, except that a write below the watermark which held lacks is dead. The result then has a
// floor, which tells the sender so.
func (s *Strip) join(held, received cell.Register) cell.Register {
	if held == received {
		return held
	}
	if received.IsSingleValue() && received.GetFirstVersion().Timestamp > s.Watermark && len(held) < minCachedRegisterBytes {
		return cell.Join(held, received)
	}
	return s.Section.store.cache.joins.getResult(joinOperands{s.Watermark, held, received}, joinOperands.computeJoin)
}

func (o joinOperands) computeJoin() cell.Register {
	joined := cell.Join(o.held, o.received)
	if o.watermark == 0 || joined == o.held {
		return joined
	}
	if oldest := o.received.Summarize().OldestLive; oldest == 0 || oldest > o.watermark {
		return joined
	}
	if filtered := cell.Join(o.held.RaiseFloor(o.watermark), o.received); filtered.Summarize().LiveCount < joined.Summarize().LiveCount {
		return filtered
	}
	return joined
}

// GetJoined returns the register that the update would give its cell.
func (u Update) GetJoined() cell.Register {
	return u.Cell.Strip.join(u.Cell.Register(), u.Register)
}

// Resolve replaces a cell that has been removed since the update was made.
func (u *Update) Resolve() {
	if removed := u.Cell; removed.isRemoved {
		if u.Cell = removed.Strip.FindCell([]byte(removed.Key)); u.Cell == nil {
			u.Cell = removed.Strip.CreateCell(removed.Field, []byte(removed.Key))
			u.Cell.QueueIfGarbage()
		}
	}
}

// findGarbage returns the timestamp that getSweepLimit must reach, and false unless the cell is empty or this tile must purge it.
// That falls to the tile of the latest write if every live one is a delete, and otherwise to a tile that has withdrawn its reading.
func (c *Cell) findGarbage() (timestamp uint64, isGarbage bool) {
	if c.register.HasOnlyValues() {
		return 0, false
	}
	summary := c.register.Summarize()
	if summary.DeleteCount == summary.LiveCount {
		return summary.MaxTimestamp, c.register.IsEmpty() || c.Strip.isResponsibleFor(summary.LatestWrite.Origin)
	}
	if !c.Field.SupersedesOwn {
		return 0, false
	}
	for entry := range c.register.Entries() {
		if entry.Value == cell.Deleted && c.Strip.isResponsibleFor(entry.Origin) {
			timestamp = max(timestamp, entry.Timestamp)
		}
	}
	return timestamp, timestamp != 0
}

// isResponsibleFor lets the strip's first member stand in for the former ones.
func (s *Strip) isResponsibleFor(origin cell.TileID) bool {
	if origin == s.Origin || s.MemberIndex != 0 {
		return origin == s.Origin
	}
	member := s.FindOrigin(origin)
	return member != nil && member.IsFormer()
}

// getSweepLimit returns the highest timestamp with which the cell may be removed, if it is empty, or else purged.
func (c *Cell) getSweepLimit() uint64 {
	if c.register.IsEmpty() {
		return c.Strip.Watermark
	}
	return c.Strip.purgeLimit
}

// QueueIfGarbage makes Sweep look at a cell that is empty, or that this tile has deleted.
func (c *Cell) QueueIfGarbage() {
	if c.isGarbage || c.isRemoved {
		return
	}
	timestamp, isGarbage := c.findGarbage()
	if !isGarbage {
		return
	}
	s := c.Strip
	switch {
	case c.register.IsEmpty() && c.isQueuedForRemoval:
		c.hasChangedInQueue = true
		return
	case timestamp > c.getSweepLimit():
		c.isGarbage, s.waiting = true, append(s.waiting, c)
	case c.register.IsEmpty():
		c.isQueuedForRemoval, s.removable = true, append(s.removable, c)
	default:
		c.isGarbage, s.purgeable = true, append(s.purgeable, c)
	}
	if s.Section.OnGarbage != nil {
		s.Section.OnGarbage()
	}
}

// RaiseWatermark must follow the commit of a record of watermark.
func (s *Strip) RaiseWatermark(watermark uint64) {
	if watermark > s.Watermark {
		s.Watermark, s.sweepCount = watermark, len(s.waiting)
		s.floors.dropCovered(watermark)
	}
}

// RaisePurgeLimit lets Sweep purge the deletes up to limit, which must not exceed Watermark.
func (s *Strip) RaisePurgeLimit(limit uint64) {
	if limit > s.purgeLimit {
		s.purgeLimit, s.sweepCount = limit, len(s.waiting)
	}
}

// NeedsWatermark reports whether garbage waits for a higher watermark or purge limit.
func (s *Strip) NeedsWatermark() bool { return len(s.waiting) > 0 }

// HasGarbage reports whether Sweep has cells to look at, now or later.
func (s *Strip) HasGarbage() bool { return s.CountGarbage() > 0 }

// CountGarbage returns the number of those cells.
func (s *Strip) CountGarbage() int { return len(s.waiting) + len(s.purgeable) + len(s.removable) }

func popCell(queue *[]*Cell) *Cell {
	c := (*queue)[0]
	if (*queue)[0], *queue = nil, (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return c
}

// Sweep looks at up to maxCount cells of garbage. It returns how many it has advanced, and how many must stay as they are. It calls purge with the update that purges a
// deleted key; if that update is lost, the caller must queue the cell again. It removes the purged cells unless isInUse.
// If purge is nil, the deleted keys stay queued.
func (s *Strip) Sweep(maxCount int, isInUse func(*Cell) bool, purge func(Update)) (advancedCount, blockedCount int) {
	count := 0
	for remaining := len(s.removable); count < maxCount && remaining > 0; count, remaining = count+1, remaining-1 {
		if c := s.removable[0]; c.hasHistory() && c.register.IsEmpty() && !c.isGarbage && !c.hasChangedInQueue {
			// The cells behind it were queued after its last change. A key that was purged again moves to the end instead.
			break
		}
		removableCount, c := len(s.removable), popCell(&s.removable)
		if c.isQueuedForRemoval, c.hasChangedInQueue = false, false; c.isGarbage {
			continue
		}
		if s.sweepCell(c, isInUse, purge); len(s.removable) == removableCount {
			blockedCount++
		}
	}
	for ; purge != nil && count < maxCount && len(s.purgeable) > 0; count++ {
		s.sweepCell(popCell(&s.purgeable), isInUse, purge)
	}
	for ; count < maxCount && s.sweepCount > 0; count, s.sweepCount = count+1, s.sweepCount-1 {
		s.sweepCell(popCell(&s.waiting), isInUse, purge)
	}
	if compactionDivisor*s.removedCount > len(s.Cells) {
		s.compactCells()
	}
	return count - blockedCount, blockedCount
}

func (s *Strip) sweepCell(c *Cell, isInUse func(*Cell) bool, purge func(Update)) {
	c.isGarbage = false
	switch timestamp, isGarbage := c.findGarbage(); {
	case c.isRemoved: // Its entry in another queue came first.
	case timestamp > c.getSweepLimit():
		c.QueueIfGarbage()
	case purge != nil && isGarbage && !c.register.IsEmpty():
		purge(Update{c, c.register.PurgeDeletes(timestamp)})
	case !c.register.IsEmpty() || c.hasHistory() || c.PendingCount > 0 || c.IsUnlogged || isInUse(c):
		c.QueueIfGarbage()
	default:
		c.isRemoved, s.removedCount, s.removedSequence = true, s.removedCount+1, max(s.removedSequence, c.sequence)
		s.changes.sequences[c.position] = 0
		s.index.removeCell(c, len(s.Cells)-s.removedCount)
		s.Section.CellCount--
		s.Section.LiveBytes -= EstimateCellSize(c)
	}
}

// IsRemoved reports that the strip's watermark has replaced the cell.
func (c *Cell) IsRemoved() bool { return c.isRemoved }
