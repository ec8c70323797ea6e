package reconcile

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// A change of owner loses the backlog of one side, and the learned cells that it had not logged. Both consist of
// recent writes, so each side sends those with its first answer. The search, which takes two more round trips for
// each level, then only finds what that guess has missed (journal/decisions/dense-failover.md).

const (
	// recentWriteAge exceeds the time for which an owner leaves a learned cell out of its log.
	recentWriteAge = 2 * time.Second
	// recentChangeCount bounds the cells of a strip that are examined, and maxRecentCellCount those that are sent.
	recentChangeCount  = 4096
	maxRecentCellCount = 128
	// A strip of up to maxScannedCellCount cells is examined whole. Changes are counted over the whole node, so the load of
	// other tiles can lie between two writes of the same second.
	maxScannedCellCount = 512
)

// AddRecentWrites adds the cells that a new owner of either tile is likely to lack.
func (b *Backlog) AddRecentWrites(clock *timer.Clock) {
	getAge := func(c *section.Cell) time.Duration {
		age := recentWriteAge
		for entry := range c.Register().Entries() {
			// The neighbour's log has its own writes.
			if entry.Origin == c.Strip.Origin || len(c.Strip.Members) > 2 {
				age = min(age, (time.Duration(clock.Wall-entry.Timestamp) * time.Microsecond).Abs())
			}
		}
		return age
	}
	for _, strip := range b.Strips {
		var recent []*section.Cell
		changeCount := uint64(recentChangeCount)
		if len(strip.Cells) <= maxScannedCellCount {
			changeCount = math.MaxUint64
		}
		for c := range strip.ListLastChanged(changeCount) {
			if getAge(c) < recentWriteAge {
				recent = append(recent, c)
			}
		}
		if len(recent) > maxRecentCellCount {
			slices.SortStableFunc(recent, func(a, b *section.Cell) int { return cmp.Compare(getAge(a), getAge(b)) })
		}
		for _, c := range recent[:min(len(recent), maxRecentCellCount)] {
			b.Add(c, "", true, clock.Now)
		}
	}
}
