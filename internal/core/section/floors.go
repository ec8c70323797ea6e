package section

import (
	"iter"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// floorQueue lists the floors that exceeded the strip's watermark when they arrived, oldest first. Neither the digest
// nor the watermark implies such a floor.
type floorQueue struct {
	entries []floorEntry
	// firstIndex is the number of entries that have been dropped from the front.
	firstIndex int
}

type floorEntry struct {
	cell  *Cell
	floor uint64
}

// recordFloor must run before register replaces that of c.
func (s *Strip) recordFloor(c *Cell, register cell.Register) {
	if floor := register.GetFloor(); floor > s.Watermark && floor > c.register.GetFloor() {
		s.floors.entries = append(s.floors.entries, floorEntry{c, floor})
	}
}

// dropCovered drops the leading entries whose floor is at most watermark.
func (q *floorQueue) dropCovered(watermark uint64) {
	for len(q.entries) > 0 && q.entries[0].floor <= watermark {
		q.entries[0] = floorEntry{}
		q.entries, q.firstIndex = q.entries[1:], q.firstIndex+1
	}
	if len(q.entries) == 0 {
		q.entries = nil
	}
}

// ListUncoveredFloors yields the index and cell of each floor above the watermark, from startIndex on.
// Indexes are stable. A cell appears once for each rise of its floor.
func (s *Strip) ListUncoveredFloors(startIndex int) iter.Seq2[int, *Cell] {
	return func(yield func(int, *Cell) bool) {
		q := &s.floors
		for offset := max(startIndex-q.firstIndex, 0); offset < len(q.entries); offset++ {
			if entry := q.entries[offset]; entry.floor > s.Watermark && !yield(q.firstIndex+offset, entry.cell) {
				return
			}
		}
	}
}
