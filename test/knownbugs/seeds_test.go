//go:build knownbugs

package knownbugs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/storm"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/randomized"
)

// A change of the node's code can alter what these seeds do. After an unexpected pass, look for another that fails.
func init() {
	for name, failing := range map[string]struct {
		seed     uint64
		expected string
	}{
		"seed_with_absent_neighbour": {771360, "known bug K58"},
		"seed_with_failed_relay":     {88100007320, "t4 does not agree o4"},
		"seed_with_unjoined_founder": {88100057435, "the node has no cluster state"},
		"seed_with_overfull_backup":  {88100089388, "at most one append beyond its limit"},
		"seed_with_unnamed_strip":    {88100063920, "P15: the change of w327"},
		"seed_with_forgotten_view":   {88100062554, "counts as including o1 at t2"},
		"seed_with_repeated_restore": {88100081872, "a cluster that has refused every write is refused"},
	} {
		simulationsByName[name] = func(t *testing.T) string { return runFailingSeed(t, failing.seed, failing.expected) }
	}
	simulationsByName["energy_ratio"] = simulateEnergyRatio
}

// runFailingSeed fails the test if the seed ends with an error that lacks expected.
func runFailingSeed(t *testing.T, seed uint64, expected string) string {
	_, err := randomized.Run(seed, nil)
	if err == nil {
		return ""
	}
	if !strings.Contains(err.Error(), expected) {
		t.Fatalf("seed %d fails with %v, expected %q", seed, err, expected)
	}
	return fmt.Sprintf("seed %d: %v", seed, err)
}

// simulateEnergyRatio is TestDefaultPolicyHalvesTheEnergyIntegral with the worst of the seeds 1 to 24.
func simulateEnergyRatio(t *testing.T) string {
	fault, err := storm.FindFault("scattered")
	if err != nil {
		t.Fatal(err)
	}
	scenario := storm.NewScenario(24)
	scenario.Fault, scenario.Seed, scenario.GossipBytesPerSecond = fault, 17, 8000
	scenario.SteadyDuration, scenario.CutDuration, scenario.HealedDuration = 2*time.Second, 5*time.Second, 10*time.Second
	var integrals []float64
	for _, scenario.Policy = range []gossip.Policy{gossip.PolicyResidual, gossip.PolicyUniform} {
		outcome, err := storm.SimulateEnergy(t.Context(), scenario)
		if err != nil {
			t.Fatal(err)
		}
		integrals = append(integrals, outcome.IntegrateEnergy())
	}
	if ratio := integrals[0] / integrals[1]; ratio > 0.5 {
		return fmt.Sprintf("the default's integral is %.2f of uniform's, expected at most 0.5", ratio)
	}
	return ""
}
