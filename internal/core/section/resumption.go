package section

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A watch that moves to a tile's next owner brings only the digest of its cells. Digests are sums, so the owner finds
// the changes that the watch lacks by subtracting its latest ones until the digests match. The tile's own writes and
// the cells that it has learned reach its log in another order than they reached the watch, so each kind is undone
// separately (journal/decisions/resumed-watches.md).

// maxRecentChangeCount is the least number of changes that a tile keeps. The pairs of up to twice as many give a
// false match of 64 bits with a probability of 2^-42.
const maxRecentChangeCount = 2048

type recentChange struct {
	cell *Cell
	// difference is what the change added to the low half of the digest.
	difference, sequence uint64
	isOwn                bool
}

// recentChanges holds the latest changes of a tile, oldest first.
type recentChanges struct {
	minCellCount int
	changes      []recentChange
}

// RecordChanges makes FindChangesSince work for the changes that follow while the tile has at least minCellCount cells.
func (t *Tile) RecordChanges(minCellCount int) { t.recent = &recentChanges{minCellCount: minCellCount} }

// RecordAllChanges lifts the minCellCount of RecordChanges, and keeps what that has recorded.
func (t *Tile) RecordAllChanges() { t.recent.minCellCount = 0 }

// ForgetChanges ends RecordChanges.
func (t *Tile) ForgetChanges() { t.recent = nil }

// CountRecentChanges returns the number of changes that FindChangesSince searches.
func (t *Tile) CountRecentChanges() int {
	if t.recent == nil {
		return 0
	}
	return len(t.recent.changes)
}

func (t *Tile) recordChange(c *Cell, difference cell.Digest) {
	r := t.recent
	if t.CellCount < r.minCellCount {
		return
	}
	if len(r.changes) == 2*maxRecentChangeCount {
		r.changes = slices.Delete(r.changes, 0, maxRecentChangeCount)
	}
	var latest cell.Entry
	for entry := range c.register.Entries() {
		if entry.Timestamp >= latest.Timestamp {
			latest = entry
		}
	}
	r.changes = append(r.changes, recentChange{c, difference.Low, c.sequence, latest.Origin == c.Strip.Origin})
}

// FindChangesSince returns the cells in which a readable view of t may differ from the state of its strips whose digest
// has the low half digest. It returns false if the recorded changes do not lead back to that state.
func (t *Tile) FindChangesSince(digest uint64, view *View) (cells []*Cell, isFound bool) {
	if t.recent == nil {
		return nil, false
	}
	var own, learned []recentChange
	for _, change := range slices.Backward(t.recent.changes) {
		switch {
		case change.sequence > view.Sequence || !slices.Contains(view.strips, change.cell.Strip):
		case change.isOwn:
			own = append(own, change)
		default:
			learned = append(learned, change)
		}
	}
	// The overlay lists changes after view.Sequence.
	excess := view.Digest.Low - digest
	for c, register := range view.overlay {
		cells, excess = append(cells, c), excess-c.computeDigest(register).Low+c.computeDigest(c.getStateAt(view.Sequence).register).Low
	}
	undone, isFound := findPrefixesWithSum(own, learned, excess)
	for _, change := range undone {
		cells = append(cells, change.cell)
	}
	slices.SortFunc(cells, func(a, b *Cell) int { return cmp.Or(a.Strip.Index-b.Strip.Index, cmp.Compare(a.Serial, b.Serial)) })
	cells = slices.Compact(cells)
	return cells, isFound && !slices.ContainsFunc(cells, (*Cell).IsRemoved)
}

// findPrefixesWithSum returns a prefix of first and one of second whose differences add up to sum.
func findPrefixesWithSum(first, second []recentChange, sum uint64) (changes []recentChange, isFound bool) {
	lengthsBySum, firstSum := map[uint64]int{0: 0}, uint64(0)
	for index, change := range first {
		if firstSum += change.difference; firstSum == sum {
			return first[:index+1], true
		}
		lengthsBySum[firstSum] = index + 1
	}
	for index := 0; ; index++ {
		if length, exists := lengthsBySum[sum]; exists {
			return slices.Concat(first[:length], second[:index]), true
		} else if index == len(second) {
			return nil, false
		}
		sum -= second[index].difference
	}
}
