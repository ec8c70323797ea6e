package storm

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func newSmallScenario(t *testing.T, faultName string, policy gossip.Policy) Scenario {
	t.Helper()
	fault, err := FindFault(faultName)
	if err != nil {
		t.Fatal(err)
	}
	scenario := NewScenario(24)
	scenario.Fault, scenario.Policy = fault, policy
	scenario.SteadyDuration, scenario.CutDuration, scenario.HealedDuration = 2*time.Second, 20*time.Second, 4*time.Second
	return scenario
}

func simulateSummary(t *testing.T, scenario Scenario) Summary {
	t.Helper()
	outcome, err := Simulate(t.Context(), scenario)
	if err != nil {
		t.Fatal(err)
	}
	summary := outcome.Summarize()
	t.Logf("%+v", summary)
	return summary
}

func TestDefaultPolicyMeetsTheTargets(t *testing.T) {
	for _, name := range []string{"district", "flapping", "one-way", "capped"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if missed := simulateSummary(t, newSmallScenario(t, name, gossip.PolicyResidual)).ListMissedTargets(); len(missed) > 0 {
				t.Errorf("missed the targets %q", missed)
			}
		})
	}
}

// At 24 tiles the partition takes one machine, whose tiles all fail over. Here the first seed of each
// fault must leave overlaps unsettled until the heal.
func TestDefaultPolicyRepairsOverlapsAcrossTheCut(t *testing.T) {
	for name, seeds := range map[string][]uint64{"district": {1}, "scattered": {4}, "one-way": {4}, "flapping": {4}, "capped": {6, 1, 2, 3, 4}} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				scenario := newSmallScenario(t, name, gossip.PolicyResidual)
				scenario.TileCount, scenario.Seed = 48, seed
				if summary := simulateSummary(t, scenario); summary.AgreedMilliseconds == 0 && seed == seeds[0] || len(summary.ListMissedTargets()) > 0 {
					t.Errorf("missed the targets %q, expected none, and overlaps that are unsettled at the heal", summary.ListMissedTargets())
				}
			})
		}
	}
}

func TestReturnOfTheTilesIsNoStorm(t *testing.T) {
	t.Parallel()
	scenario := newSmallScenario(t, "district", gossip.PolicyResidual)
	scenario.CutDuration, scenario.HealedDuration = 5*time.Second, 12*time.Second
	c, err := startCity(t.Context(), scenario, scenario.getWorkload())
	if err == nil {
		err = c.runPhases(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, gateway := range c.Gateways {
		if owner, _ := gateway.GetOwner(); owner != gateway.Node || c.isCutOff[owner] != (gateway.OwnerChangedAt > 0) {
			t.Errorf("node %s owns tile %q since %v, expected its preferred node, and changes only if that was cut off", owner, name, gateway.OwnerChangedAt)
		}
	}
	if summary := c.outcome.Summarize(); summary.FailedWriteCount > 0 || len(summary.ListMissedTargets()) > 0 {
		t.Errorf("summary is %+v, expected no failed write and no missed target", summary)
	}
}

func TestUnbudgetedPolicyCausesAStorm(t *testing.T) {
	t.Parallel()
	scenario := newSmallScenario(t, "capped-fifo", gossip.PolicyUnbudgeted)
	scenario.CutDuration = time.Minute
	missed := simulateSummary(t, scenario).ListMissedTargets()
	if !slices.Contains(missed, "traffic") || !slices.Contains(missed, "p99") {
		t.Errorf("missed the targets %q, expected traffic and p99 among them", missed)
	}
}

func TestDefaultPolicyHalvesTheEnergyIntegral(t *testing.T) {
	t.Parallel()
	var integrals []float64
	for _, policy := range []gossip.Policy{gossip.PolicyResidual, gossip.PolicyUniform} {
		scenario := newSmallScenario(t, "scattered", policy)
		scenario.CutDuration, scenario.HealedDuration, scenario.GossipBytesPerSecond = 5*time.Second, 10*time.Second, 8000
		outcome, err := SimulateEnergy(t.Context(), scenario)
		if err != nil {
			t.Fatal(err)
		}
		if share := outcome.Summarize().BudgetShare; share < 0.85 || share > 1 {
			t.Errorf("policy %s used %.2f of its budget, expected a budget that binds and holds", policy, share)
		}
		integrals = append(integrals, outcome.IntegrateEnergy())
	}
	ratio := integrals[0] / integrals[1]
	if t.Logf("the default's integral is %.2f of uniform's", ratio); !(ratio <= 0.5) {
		t.Error("expected at most 0.5")
	}
}

func TestFlappingEndsWithAWholeCut(t *testing.T) {
	var states strings.Builder
	scenario := newSmallScenario(t, "flapping", gossip.PolicyResidual)
	for index := range 24 {
		states.WriteString(map[bool]string{true: "x", false: "."}[scenario.isCutDuring(time.Duration(index)*time.Second)])
	}
	if expected := "..xxxxxx.xxxxxx.xxxxxx.."; states.String() != expected {
		t.Errorf("the cut seconds are %s, expected %s", &states, expected)
	}
}

func TestSummaryReportsEachMissedTarget(t *testing.T) {
	const listing = `{"nftables": [{"metainfo": {}}, {"set": {"elem": [
		{"elem": {"val": {"concat": [7002, 10]}, "counter": {"packets": 3, "bytes": 3000}}}]}}]}`
	before := reading{traffic: make([]classTraffic, 2)}
	after := reading{earliest: time.Second, latest: time.Second, traffic: make([]classTraffic, 2)}
	if err := decodeCounters([]byte(listing), []int{7000, 7002}, after.traffic); err != nil {
		t.Fatal(err)
	}
	if actual := after.traffic[1][wire.ClassGossip]; actual != (sim.Traffic{Bytes: 3000, Packets: 3}) {
		t.Errorf("the second node's gossip is %+v, expected 3000 bytes in 3 packets", actual)
	}
	if decodeCounters([]byte(listing), []int{7000}, before.traffic) == nil {
		t.Error("expected an error for a port that no node has")
	}

	o := &Outcome{Scenario: Scenario{SteadyDuration: time.Second, CutDuration: time.Second}, Timeline: []Second{{BytesPerSecond: 1000, PacketsPerSecond: 3}, {}, {}}}
	o.Timeline[2].recordTraffic(before, after, &node.Config{GossipBytesPerSecond: 1000, GossipPacketsPerSecond: 100, AgreementBytesPerSecond: 1000})
	o.Timeline[0].Acknowledgement.Record(time.Millisecond)
	o.Timeline[2].Acknowledgement.Record(2 * time.Millisecond)
	o.HealToAgreed.Record(bench.Infinite)
	summary := o.Summarize()
	if missed := summary.ListMissedTargets(); len(missed) != 4 || summary.BytesRatio != 3 || !math.IsInf(summary.AgreedMilliseconds, 1) {
		t.Errorf("summary %+v misses %q, expected 3 times the bytes and all four targets", summary, missed)
	}
}

func TestToolsRunOnlyInANewNamespace(t *testing.T) {
	if IsNamespaceNew() {
		t.Skip("the test runs without a network")
	}
	if _, err := runTool(t.Context(), "", "true"); err == nil {
		t.Error("expected a refusal in a namespace that is in use")
	}
}
