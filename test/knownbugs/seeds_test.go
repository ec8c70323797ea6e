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
	simulationsByName["seed_with_absent_neighbour"] = simulateSeedWithAbsentNeighbour
	simulationsByName["energy_ratio"] = simulateEnergyRatio
}

func simulateSeedWithAbsentNeighbour(t *testing.T) string {
	const seed = 771360
	_, err := randomized.Run(seed, nil)
	if err == nil {
		return ""
	}
	if !strings.Contains(err.Error(), "known bug K58") {
		t.Fatalf("seed %d fails with %v, expected K58", seed, err)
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
