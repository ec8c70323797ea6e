package main

import (
	"errors"
	"testing"
)

func TestSeedFailuresNameLowestSeed(t *testing.T) {
	const output = `--- FAIL: TestSeeds (0.20s)
    run_test.go:52: seed 11: at 2s: P1: a write is lost
    run_test.go:52: seed 9: at 1.5s: P3b: a version is stale
        replay: go test ./internal/testing/sim/randomized -run TestReplay -seed 9
    run_test.go:56: the trace of seed 11 ends:
    run_test.go:66: totals: map[packets:7 seeds:40]`
	if actual, expected := describeSeedFailures(output), "seed 9: P3b (2 of 40)"; actual != expected {
		t.Errorf("the finding is %q, expected %q", actual, expected)
	}
}

func TestJudgeRows(t *testing.T) {
	mutant, unchanged := workspace{mutation: catalog[0]}, workspace{mutation: control}
	for name, test := range map[string]struct {
		row        row
		isAccepted bool
	}{
		"detected mutant":  {row{mutant, []string{"", "P1"}, nil}, true},
		"surviving mutant": {row{mutant, []string{"", ""}, nil}, false},
		"broken check":     {row{mutant, []string{"", "P1"}, errors.New("no verdict")}, false},
		"passing control":  {row{unchanged, []string{"", ""}, nil}, true},
		"failing control":  {row{unchanged, []string{"P1", ""}, nil}, false},
	} {
		if err := judgeRows([]row{test.row}); (err == nil) != test.isAccepted {
			t.Errorf("%s: the error is %v, expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}
