//go:build knownbugs

package knownbugs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/storm"
)

// simulationsByName holds the cases that are no scripts. Each returns a description of its failure, or "" if it passes.
var simulationsByName = map[string]func(t *testing.T) string{
	"heal_on_capped_links":        simulateHealOnCappedLinks,
	"removal_during_restart":      withControl(simulateRemovalDuringRestart),
	"new_owner_cut_off":           withControl(simulateNewOwnerCutOff),
	"absent_witness":              withControl(simulateAbsentWitness),
	"restarts_without_controller": withControl(simulateRestartsWithoutController),
	"purge_at_full_tile":          withControl(simulatePurgeAtFullTile),
	"purge_on_long_strip":         withControl(simulatePurgeOnLongStrip),
	"revert_with_memory":          withControl(simulateRevertWithMemory),
	"freeze_after_lag":            withControl(simulateFreezeAfterLag),
	"cancelled_backlog":           withControl(simulateCancelledBacklog),
	"crossing_branch":             withControl(simulateCrossingBranch),
	"retry_after_field_change":    withControl(simulateRetryAfterFieldChange),
	"retry_after_clock_step":      withControl(simulateRetryAfterClockStep),
	"restart_after_mixed_restore": withControl(simulateRestartAfterMixedRestore),
	"third_tile_after_failover":   withControl(simulateThirdTileAfterFailover),
	"move_of_retained_changes":    withControl(simulateMoveOfRetainedChanges),
	"removal_with_fourth_site":    withControl(simulateRemovalWithFourthSite),
	"return_of_site":              withControl(simulateReturnOfSite),
	"catch_up_on_slow_link":       withControl(simulateCatchUpOnSlowLink),
	"survey_on_slow_cores":        withControl(simulateSurveyOnSlowCores),
	"refusals_on_one_key":         simulateRefusalsOnOneKey,
	"full_refusal_list":           withControl(simulateFullRefusalList),
	"added_ttl":                   withControl(simulateAddedTTL),
	"retry_at_added_tile":         withControl(simulateRetryAtAddedTile),
	"retry_at_recreated_tile":     withControl(simulateRetryAtRecreatedTile),
	"claim_after_loss_window":     withControl(simulateClaimAfterLossWindow),
	"large_write_to_silent_node":  simulateLargeWriteToSilentNode,
}

func simulateHealOnCappedLinks(t *testing.T) string {
	fault, err := storm.FindFault("capped")
	if err != nil {
		t.Fatal(err)
	}
	scenario := storm.NewScenario(48)
	scenario.Fault = fault
	scenario.SteadyDuration, scenario.CutDuration, scenario.HealedDuration = 2*time.Second, 20*time.Second, 4*time.Second
	// Each seed takes about 10 s, so those that are known to fail come first.
	for _, scenario.Seed = range []uint64{6, 4, 1, 2, 3, 5, 7, 8} {
		outcome, err := storm.Simulate(t.Context(), scenario)
		if err != nil {
			t.Fatal(err)
		}
		if failedCount := outcome.Summarize().FailedWriteCount; failedCount > 0 {
			return fmt.Sprintf("seed %d: %d writes failed after the heal", scenario.Seed, failedCount)
		}
	}
	return ""
}

func simulateCatchUpOnSlowLink(t *testing.T, hasTrigger bool) string {
	const timeout = 2 * time.Minute
	scenario := storm.SlowLinkScenario{RoundTrip: 50 * time.Millisecond, BytesPerSecond: 10_000_000}
	if hasTrigger {
		scenario.BytesPerSecond = 400_000
	}
	isRedundant, err := scenario.Simulate(timeout)
	if err != nil {
		t.Fatal(err)
	}
	if !isRedundant {
		return fmt.Sprintf("redundancy is not restored %v after the return", timeout)
	}
	return ""
}

func TestExpectedSimulatorFailures(t *testing.T) {
	for _, testCase := range readCases(t, "cases.txt") {
		if testCase.script != simulatorFile {
			continue
		}
		t.Run(testCase.bugID, func(t *testing.T) {
			t.Parallel()
			name := strings.Join(testCase.arguments, " ")
			simulate, isFound := simulationsByName[name]
			if !isFound {
				t.Fatalf("simulationsByName lacks %q", name)
			}
			if failure := simulate(t); failure != "" {
				t.Logf("expected failure: %s", failure)
			} else {
				t.Log("unexpected pass, by chance or after a fix")
			}
		})
	}
}
