package calm

import (
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const testTileCount = 12

func checkOutcome(t *testing.T, outcome *Outcome, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if err := outcome.Err(); err != nil || outcome.FalseAgreed.Count != 0 {
		t.Errorf("the default policy has %d false results, expected none: %v", outcome.FalseAgreed.Count, err)
	}
	if outcome.FalseAgreed.Total == 0 || outcome.BusiestAgreed.Total == 0 || outcome.BusiestWriteCount == 0 {
		t.Errorf("counts are %+v with %d writes to the busiest overlap, expected agreed results, and reads and writes of it", outcome.Counts, outcome.BusiestWriteCount)
	}
}

func TestOnlyNaivePolicyIsFalselyCalm(t *testing.T) {
	for _, networkName := range []string{"degraded", "healthy"} {
		t.Run(networkName, func(t *testing.T) {
			t.Parallel()
			scenario := NewScenario(testTileCount)
			scenario.BusiestRate = 500
			if err := scenario.SetNetwork(networkName); err != nil {
				t.Fatal(err)
			}
			outcome, err := Simulate(t.Context(), scenario)
			checkOutcome(t, outcome, err)
			if outcome.NaiveFalseAgreed.Count == 0 {
				t.Errorf("the naive policy was right in all of %d cases, expected false results", outcome.NaiveFalseAgreed.Total)
			}
			if pausedCount := outcome.Agreed.Total - outcome.RunningAgreed.Total; (pausedCount > 0) != scenario.IsDegraded {
				t.Errorf("%d reads met a pause, expected some only if degraded", pausedCount)
			}
			if missed := outcome.listMissedTargets(); len(missed) > 0 {
				var tables strings.Builder
				t.Errorf("missed targets %v (table error: %v):\n%s", missed, WriteTables(&tables, []*Outcome{outcome}), &tables)
			}
		})
	}
}

func TestProcessesAreNeverFalselyCalm(t *testing.T) {
	scenario := Scenario{TileCount: minMachineCount, Seed: 1, Duration: 2 * time.Second, BusiestRate: 500, IsDegraded: true}
	outcome, err := RunProcesses(t.Context(), scenario, clustertest.BuildBinary(t))
	checkOutcome(t, outcome, err)
}

func TestClusterIsSettledOnlyAfterPausedNodeConverges(t *testing.T) {
	options := StatusOptions{BinaryPath: clustertest.BuildBinary(t), City: generate.Options{TileCount: testTileCount, Seed: 1}, TrialCount: 1}
	options.City.NodeCount = 4
	trials, err := RunStatusTrials(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	if trial := trials[0]; trial.TrueEnergy == 0 || trial.UnknownResidualCount == 0 || trial.WorstOverlaps.Count == 0 {
		t.Errorf("trial is %+v, expected written keys, and overlaps of the paused node among the unknown and the worst", trial)
	}
}
