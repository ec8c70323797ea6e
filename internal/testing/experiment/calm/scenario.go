// Package calm holds the experiments behind `sheaf-experiment calm`. False calm is an overlap, or a whole
// cluster, that is reported as agreed while its sides differ.
//
// Two policies answer the same reads in one run. The default waits for an agreement round. The naive
// policy answers from the tile's own cells, and calls them agreed if the last residual estimate is 0.
// The simulator judges both against the state of the two tiles; real processes are judged by package verify.
package calm

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
)

const (
	// warmupDuration is the load before the first measured second. It lets the timeouts adapt.
	warmupDuration = time.Second
	// cooldownDuration is the load after the last measured second. It outlasts a pause, so that every
	// measured operation can end.
	cooldownDuration = time.Second
	// maxDuration bounds the checker's memory, which grows by about 10 MB per second of the full city.
	maxDuration = 10 * time.Minute
	// busiestWriteShare is the part of the city's writes that its busiest overlap takes.
	busiestWriteShare = 1.0 / 12
	// defaultBusiestRate is that part of the 60,000 writes/s of 2,000 tiles.
	defaultBusiestRate = 5000
)

// Scenario is one run: a city of one-tile nodes, whose overlaps are written and watched on both sides.
type Scenario struct {
	TileCount int
	Seed      uint64
	Duration  time.Duration
	// BusiestRate is the number of writes per second to the busiest overlap, whatever the size of the city.
	BusiestRate float64
	// IsDegraded drops 2% of the peer datagrams, and pauses each node for 500 ms about every 20 s.
	IsDegraded bool
}

// NewScenario returns a healthy run of one period of the pauses.
func NewScenario(tileCount int) Scenario {
	return Scenario{TileCount: tileCount, Seed: 1, Duration: 20 * time.Second, BusiestRate: defaultBusiestRate}
}

// Validate returns an error for a duration or a rate that is out of range.
func (s Scenario) Validate() error {
	if s.Duration > maxDuration {
		return fmt.Errorf("--duration is %v, expected at most %v", s.Duration, maxDuration)
	}
	return s.getWorkload().Validate()
}

// SetNetwork selects the conditions by their name.
func (s *Scenario) SetNetwork(name string) error {
	if s.IsDegraded = name == "degraded"; name != s.GetNetworkName() {
		return fmt.Errorf("network is %q, expected degraded or healthy", name)
	}
	return nil
}

// GetNetworkName returns the name of the conditions.
func (s Scenario) GetNetworkName() string {
	if s.IsDegraded {
		return "degraded"
	}
	return "healthy"
}

func (s Scenario) getWorkload() bench.Workload {
	workload := bench.NewWorkload(s.TileCount)
	workload.Seed, workload.Warmup, workload.Duration = s.Seed, warmupDuration, s.Duration
	workload.WriteRate, workload.BusiestRate = workload.WriteRate*(1-busiestWriteShare), s.BusiestRate
	workload.Watch, workload.Pauses = bench.WatchBoth, s.IsDegraded
	return workload
}
