package succession

import "testing"

// Package randomized runs further seeds, and replays them.
func TestSeedsExerciseEachStep(t *testing.T) {
	var totals Result
	for seed := range uint64(8) {
		result, err := Run(seed, nil)
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		totals.AbandonedWriteCount += result.AbandonedWriteCount
		totals.RecreationCount += result.RecreationCount
		totals.ReuseCount += result.ReuseCount
		totals.RefusedRetryCount += result.RefusedRetryCount
	}
	if min(totals.AbandonedWriteCount, totals.RecreationCount, totals.ReuseCount, totals.RefusedRetryCount) == 0 {
		t.Errorf("the totals are %+v, expected no 0", totals)
	}
}
