package clusterstate

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestReversalHistoryIsBoundedAndKeepsSmallGenerations(t *testing.T) {
	history := map[uint64][]uint64{}
	for generation := range uint64(maxHistoryHashCount - 2) {
		history[generation] = []uint64{generation}
	}
	var reversals []string
	for index := range 2 * maxHistoryHashCount {
		reversals = append(reversals, fmt.Sprintf(`overlap "o%d" is removed`, index))
	}
	for step := range uint64(3) {
		history, _ = extendReversalHistory(&topology.Lineage{Reversals: history}, maxHistoryHashCount+step, &topology.Difference{}, &topology.Difference{Changes: reversals})
		hashCount := 0
		for _, hashes := range history {
			hashCount += len(hashes)
		}
		if hashCount > maxHistoryHashCount || len(history[1]) != 1 || len(history[maxHistoryHashCount+step]) == 0 {
			t.Fatalf("step %d: %d hashes, expected at most %d, including generation 1 and the latest", step, hashCount, maxHistoryHashCount)
		}
		if actual, expected := len(history[0]) == 0, step == 2; actual != expected {
			t.Fatalf("step %d: the oldest generation is dropped: %t, expected %t", step, actual, expected)
		}
	}
}
