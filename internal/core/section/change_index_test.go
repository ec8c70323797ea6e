package section

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestChangeIndexListsExactlyTheLaterChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index changeIndex
		var sequences []uint64
		changeCount := rapid.Uint64Range(1, 12).Draw(t, "changeCount")
		for sequence := uint64(1); sequence <= changeCount; sequence++ {
			for range rapid.IntRange(1, changeBlockSize).Draw(t, "addedCount") {
				index.appendCell(0)
				sequences = append(sequences, 0)
			}
			position := rapid.IntRange(0, len(sequences)-1).Draw(t, "position")
			index.recordChange(uint32(position), sequence)
			sequences[position] = sequence
		}
		var expected []int
		since := rapid.Uint64Range(0, changeCount).Draw(t, "since")
		for position, sequence := range sequences {
			if sequence > since {
				expected = append(expected, position)
			}
		}
		if actual := slices.Collect(index.listChangedSince(since)); !slices.Equal(actual, expected) {
			t.Fatalf("the positions changed since %d are %v, expected %v", since, actual, expected)
		}
	})
}

func TestCompactionKeepsTheKeysAndChangesOfTheRemainingCells(t *testing.T) {
	const cellCount, keptInterval = 4 * changeBlockSize, 3
	strip := newTestStrip()
	store := strip.Section.store
	store.HistoryLimit = 0
	var kept []*Cell
	for index := range cellCount {
		if writeText(strip, fmt.Sprint(index), "text"); index%keptInterval == 0 {
			kept = append(kept, strip.Cells[index])
		} else {
			store.Join(Update{strip.Cells[index], cell.NewPurged(1)})
		}
	}
	before, expected := store.TakeView([]*Strip{strip}), []*Cell{kept[1], kept[len(kept)-1]}
	writeText(strip, expected[0].Name(), "before the compaction")
	strip.RaiseWatermark(1)
	strip.Sweep(cellCount, func(*Cell) bool { return false }, nil)
	writeText(strip, expected[1].Name(), "after the compaction")

	if !slices.Equal(strip.Cells, kept) || slices.ContainsFunc(kept, func(c *Cell) bool { return strip.FindCell([]byte(c.Key)) != c }) {
		t.Fatalf("the strip has %d cells, expected to list and find the %d that were not purged", len(strip.Cells), len(kept))
	}
	var actual []*Cell
	after := store.TakeView([]*Strip{strip})
	if after.VisitChanges(&before, func(c *Cell, _ cell.Register) { actual = append(actual, c) }); !slices.Equal(actual, expected) {
		t.Errorf("%d cells have changed, expected the %d that were written", len(actual), len(expected))
	}
}
