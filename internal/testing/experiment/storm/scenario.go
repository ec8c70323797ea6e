// Package storm holds the experiments behind `sheaf-experiment storm`: a partition that heals under the
// city load, and a comparison of the gossip schedulers by the energy that remains after it.
//
// The partition runs in the simulator or on real processes. Both count the traffic outside the nodes
// and produce the same Outcome.
package storm

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// cutShare is the share of the tiles that a partition cuts off: 300 of 2,000.
	cutShare = 0.15
	// A flapping partition alternates between these intervals. The first is long enough for an owner
	// to exclude a backup, and the second for every neighbour to notice the heal.
	flapCutDuration, flapHealDuration = 6 * time.Second, time.Second
	// A capped link carries linkCapFactor times what its machine sent during the warm-up, and
	// drops what would wait longer than maxQueueDelay.
	linkCapFactor = 2
	maxQueueDelay = 200 * time.Millisecond
	// warmupDuration is the load before the first measured second.
	warmupDuration = 3 * time.Second
	// The traffic of this part of the warm-up sets the caps. It leaves a second for timeouts to adapt.
	linkMeasurementStart, linkMeasurementDuration = 500 * time.Millisecond, 1500 * time.Millisecond
	// minGossipBytesPerSecond is about one datagram. Less would not spread the preload in time.
	minGossipBytesPerSecond = 1000
	// maxPhaseDuration bounds each phase, and with it the memory of the timeline.
	maxPhaseDuration = time.Hour
)

func computeLinkCap(byteCount int64, duration time.Duration) (bytesPerSecond int64) {
	return int64(linkCapFactor * float64(byteCount) / duration.Seconds())
}

// Fault is one kind of partition.
type Fault struct {
	Name                                        string
	IsScattered, IsOneWay, IsFlapping, IsCapped bool
	// HasPriorities makes a capped link serve the traffic classes in order of priority.
	HasPriorities bool
}

// Faults lists the kinds of partition.
var Faults = []Fault{
	{Name: "district"},
	{Name: "scattered", IsScattered: true},
	{Name: "flapping", IsScattered: true, IsFlapping: true},
	{Name: "one-way", IsScattered: true, IsOneWay: true},
	{Name: "capped", IsScattered: true, IsCapped: true, HasPriorities: true},
	{Name: "capped-fifo", IsScattered: true, IsCapped: true},
}

// ListFaultNames returns the names that FindFault accepts.
func ListFaultNames() (names []string) {
	for _, fault := range Faults {
		names = append(names, fault.Name)
	}
	return names
}

// FindFault returns the fault with the given name.
func FindFault(name string) (Fault, error) {
	index := slices.Index(ListFaultNames(), name)
	if index < 0 {
		return Fault{}, fmt.Errorf("fault is %q, expected one of %s", name, strings.Join(ListFaultNames(), ", "))
	}
	return Faults[index], nil
}

// Scenario is one run: a city of one-tile nodes under the city load, through three phases.
type Scenario struct {
	Fault                                       Fault
	Policy                                      gossip.Policy
	TileCount, KeysPerStrip                     int
	Seed                                        uint64
	SteadyDuration, CutDuration, HealedDuration time.Duration
	// GossipBytesPerSecond is the gossip budget of each node.
	GossipBytesPerSecond int64
	// RepairDelay is the nodes' setting. Below CutDuration, the controller moves replicas during the partition.
	RepairDelay time.Duration
}

// NewScenario returns a partition of 60 s in a city of tileCount tiles.
func NewScenario(tileCount int) Scenario {
	defaults := node.NewConfig(&topology.Local{})
	return Scenario{
		Fault: Faults[0], TileCount: tileCount, KeysPerStrip: bench.DefaultKeysPerStrip, Seed: 1,
		SteadyDuration: 5 * time.Second, CutDuration: time.Minute, HealedDuration: 10 * time.Second,
		GossipBytesPerSecond: defaults.GossipBytesPerSecond, RepairDelay: defaults.RepairDelay,
	}
}

// Validate returns an error for a phase that is not a whole number of seconds, or an invalid budget or load.
func (s Scenario) Validate() error {
	for _, duration := range []time.Duration{s.SteadyDuration, s.CutDuration, s.HealedDuration} {
		if duration < time.Second || duration > maxPhaseDuration || duration%time.Second != 0 {
			return fmt.Errorf("--steady is %v, --cut is %v and --healed is %v, expected whole seconds from 1s to %v",
				s.SteadyDuration, s.CutDuration, s.HealedDuration, maxPhaseDuration)
		}
	}
	if s.GossipBytesPerSecond < minGossipBytesPerSecond {
		return fmt.Errorf("--gossip-bytes-per-second is %d, expected at least %d", s.GossipBytesPerSecond, minGossipBytesPerSecond)
	}
	if s.RepairDelay < time.Second {
		return fmt.Errorf("--repair-delay is %v, expected at least 1s", s.RepairDelay)
	}
	return s.getWorkload().Validate()
}

func (s Scenario) getHealTime() time.Duration { return s.SteadyDuration + s.CutDuration }

func (s Scenario) getWorkload() bench.Workload {
	workload := bench.NewWorkload(s.TileCount)
	workload.Seed, workload.KeysPerStrip, workload.Warmup = s.Seed, s.KeysPerStrip, warmupDuration
	workload.CutAt, workload.HealAt, workload.Duration = s.SteadyDuration, s.getHealTime(), s.getHealTime()+s.HealedDuration
	return workload
}

func (s Scenario) getCityOptions() generate.Options {
	return generate.Options{TileCount: s.TileCount, Seed: s.Seed}
}

// selectCutNodes returns the names of the nodes that the partition cuts off.
func (s Scenario) selectCutNodes(compiled *topology.Topology) ([]string, error) {
	cut := bench.Cut{TileCount: max(int(cutShare*float64(s.TileCount)), 1), IsScattered: s.Fault.IsScattered}
	names, _, err := cut.SplitNodes(compiled, s.Seed)
	return names, err
}

// isCutDuring reports whether the partition is in force during the second that begins at elapsed.
func (s Scenario) isCutDuring(elapsed time.Duration) bool {
	if elapsed < s.SteadyDuration || elapsed >= s.getHealTime() {
		return false
	}
	return !s.Fault.IsFlapping || (s.getHealTime()-time.Second-elapsed)%(flapCutDuration+flapHealDuration) < flapCutDuration
}
