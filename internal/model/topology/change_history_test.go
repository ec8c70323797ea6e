package topology

import (
	"fmt"
	"slices"
	"testing"
)

func TestBaseOutsideTheChangeHistoryConflictsWithEveryEdit(t *testing.T) {
	current := &Topology{File: &File{Generation: 2}}
	// Each tile counts twice, for its existence and its node.
	addTiles := func(count int) *File {
		next := &File{Generation: current.File.Generation + 1, Tiles: slices.Clone(current.File.Tiles)}
		for range count {
			next.Tiles = append(next.Tiles, TileSpec{Name: fmt.Sprint("t", len(next.Tiles)), Node: "n0"})
		}
		return next
	}
	for _, step := range []struct {
		tileCount     int
		expectedStart uint64
	}{{1, 2}, {maxChangeHistorySize/2 - 1, 2}, {1, 3}, {maxChangeHistorySize, 6}, {1, 6}} {
		next := addTiles(step.tileCount)
		current = &Topology{File: next, Lineage: Lineage{ChangeHistory: current.deriveChangeHistory(next)}}
		if size := len(current.Lineage.ChangeHistory.Generations); size > maxChangeHistorySize {
			t.Fatalf("generation %d: the history has %d entries, expected at most %d", next.Generation, size, maxChangeHistorySize)
		}
		for _, base := range []uint64{step.expectedStart - 1, step.expectedStart, next.Generation + 1} {
			file := addTiles(1)
			file.BaseGeneration = base
			conflicts, isExact := current.ListBaseConflicts(file)
			if isCovered := base == step.expectedStart; isExact != isCovered || (len(conflicts) == 0) != isCovered {
				t.Errorf("generation %d, base %d: conflicts %v, isExact %t, expected the base to be covered: %t", next.Generation, base, conflicts, isExact, isCovered)
			}
		}
	}
}
