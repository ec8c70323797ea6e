package calm

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/check"
)

// The load beside that of the busiest overlap. It is denser than the city's, so that a few processes
// yield a million results in a minute.
const (
	processWritesPerSecondPerTile = 100
	processReadsPerSecondPerTile  = 200
	processWatchersPerTile        = 4
	processHeartbeatInterval      = 20 * time.Millisecond
	// nodesPerMachine is that of the city's reference layout.
	nodesPerMachine = 4
	// minMachineCount gives each node two backups, so that the pause of one delays no write.
	minMachineCount = 3
)

// falseAgreedRules are the rules that a result breaks by claiming agreement.
var falseAgreedRules = []check.Rule{check.RuleFresh, check.RuleHeld, check.RuleIdentical, check.RuleChain, check.RuleSettledFlag}

// RunProcesses runs the scenario on processes of the sheaf executable at binaryPath, with the topology,
// the clients and the checker of package verify.
func RunProcesses(ctx context.Context, scenario Scenario, binaryPath string) (*Outcome, error) {
	if scenario.TileCount < minMachineCount {
		return nil, fmt.Errorf("--tiles is %d, expected at least %d", scenario.TileCount, minMachineCount)
	}
	options, tileCount := verify.NewOptions(), scenario.TileCount
	options.BinaryPath, options.Seed, options.Duration = binaryPath, scenario.Seed, scenario.Duration
	options.TileCount, options.NodeCount, options.MachineCount = tileCount, tileCount, max(tileCount/nodesPerMachine, minMachineCount)
	if options.Faults = []string{"none"}; scenario.IsDegraded {
		options.Faults = []string{"degraded"}
	}
	load := &options.Load
	load.WritesPerSecond, load.ReadsPerSecond = processWritesPerSecondPerTile*float64(tileCount), processReadsPerSecondPerTile*float64(tileCount)
	load.WatchersPerTile, load.HeartbeatInterval = processWatchersPerTile, processHeartbeatInterval
	load.BusiestWritesPerSecond = scenario.BusiestRate
	report, err := verify.Run(ctx, options)
	if err != nil {
		return nil, err
	}
	return convertReport(scenario, report), nil
}

func convertReport(scenario Scenario, report *check.Report) *Outcome {
	outcome := &Outcome{Scenario: scenario, BusiestWriteCount: report.BusiestWrites, Counts: Counts{
		ResultCount:      report.Reads + report.WatchEvents,
		FalseAgreed:      Share{Total: report.AgreedReads + report.AgreedWatchEvents},
		NaiveFalseAgreed: Share{report.NaiveErrors, report.NaiveClaims},
		RunningAgreed:    Share{report.RunningAgreedReads, report.RunningReads},
		BusiestAgreed:    Share{report.BusiestAgreedReads, report.BusiestReads},
	}}
	for _, rule := range slices.Sorted(maps.Keys(report.Rules)) {
		result := report.Rules[rule]
		if slices.Contains(falseAgreedRules, rule) {
			outcome.FalseAgreed.Count += result.Violations
		}
		if len(result.Examples) > 0 {
			outcome.Violation = cmp.Or(outcome.Violation, fmt.Sprintf("%s: %s", rule, result.Examples[0].Message))
		}
	}
	return outcome
}
