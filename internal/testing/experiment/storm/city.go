package storm

import (
	"cmp"
	"context"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// city is a simulated cluster with its clients and its partition.
type city struct {
	*citysim.City
	scenario Scenario
	outcome  *Outcome
	watches  []*watch
	// startedAt is the beginning of the first measured second.
	startedAt time.Duration

	isCutOff map[*sim.Node]bool
	isCut    bool
	// links is nil unless the scenario caps them.
	links map[*sim.Machine]*cappedLink
}

// startCity returns a city that holds every key, and whose load has finished its warm-up.
func startCity(ctx context.Context, scenario Scenario, workload bench.Workload) (*city, error) {
	settings := sim.NewOptions(scenario.Seed)
	settings.Configure = func(config *node.Config) {
		config.GossipPolicy, config.GossipBytesPerSecond, config.RepairDelay = scenario.Policy, scenario.GossipBytesPerSecond, scenario.RepairDelay
	}
	started, err := citysim.Start(ctx, scenario.getCityOptions(), settings, workload)
	if err != nil {
		return nil, err
	}
	c := &city{
		City: started, scenario: scenario, isCutOff: map[*sim.Node]bool{},
		outcome: &Outcome{Scenario: scenario, Timeline: make([]Second, workload.Duration/time.Second)},
	}
	cutNodes, err := scenario.selectCutNodes(c.Topology)
	if err != nil {
		return nil, err
	}
	for _, name := range cutNodes {
		c.isCutOff[c.GetNode(name)] = true
	}
	c.Network.Intercept = c.interceptPacket
	c.startedAt = c.Now() + warmupDuration
	c.StartWatches(c.newWatch)
	c.StartLoad(citysim.Clients{SendWrite: c.sendTimedWrite})
	c.runWarmup()
	return c, c.Err()
}

func (c *city) interceptPacket(packet *sim.Packet) (isTaken bool) {
	if c.isCut {
		if isFromInside := c.isCutOff[packet.From]; isFromInside != c.isCutOff[packet.To] && (isFromInside || !c.scenario.Fault.IsOneWay) {
			return true
		}
	}
	return c.links != nil && packet.From.Machine != packet.To.Machine && c.links[packet.From.Machine].takePacket(packet)
}

// runWarmup caps the links, if the scenario says so.
func (c *city) runWarmup() {
	c.RunFor(linkMeasurementStart)
	if c.scenario.Fault.IsCapped {
		c.links = map[*sim.Machine]*cappedLink{}
		for _, machine := range c.Machines {
			c.links[machine] = &cappedLink{cluster: c.Cluster, hasPriorities: c.scenario.Fault.HasPriorities}
		}
	}
	c.RunFor(linkMeasurementDuration)
	for _, l := range c.links {
		l.bytesPerSecond = computeLinkCap(l.sentBytes, linkMeasurementDuration)
	}
	c.RunFor(c.startedAt - c.Now())
}

func (c *city) getElapsedTime() time.Duration { return c.Now() - c.startedAt }

func (c *city) sendTimedWrite(gateway *citysim.Gateway, write bench.Write) {
	sentAt := c.getElapsedTime()
	gateway.SendWrites([]bench.Write{write}, func(_ node.WriteResults, err error) {
		latency := c.getElapsedTime() - sentAt
		if err != nil {
			latency = bench.Infinite
		}
		if sentAt >= 0 && sentAt < c.Workload.Duration {
			c.outcome.Timeline[sentAt/time.Second].Acknowledgement.Record(latency)
		}
	})
}

// watch times the watched overlaps of one tile from the heal to their next agreed event.
type watch struct {
	city           *city
	overlapIndexes []int
	// isWaiting holds, by overlap index, whether the overlap was unsettled at the heal and still is.
	isWaiting []bool
}

// Interrupt makes the overlaps of a tile that has no owner at the heal wait for the next one.
func (w *watch) Interrupt() {
	for _, index := range w.overlapIndexes {
		w.isWaiting[index] = w.isWaiting[index] || w.city.getElapsedTime() < w.city.Workload.HealAt
	}
}

func (w *watch) Deliver(_ *sim.Node, event node.WatchEvent) {
	sinceHeal, isWaiting := w.city.getElapsedTime()-w.city.Workload.HealAt, &w.isWaiting[event.Overlap.Index]
	if isAgreed := event.Status == node.StatusAgreed; sinceHeal < 0 {
		*isWaiting = !isAgreed
	} else if isAgreed && *isWaiting {
		*isWaiting = false
		w.city.outcome.HealToAgreed.Record(sinceHeal)
	}
}

func (c *city) newWatch(tile *topology.LocalTile, overlapIndexes []int) citysim.Sink {
	w := &watch{city: c, overlapIndexes: overlapIndexes, isWaiting: make([]bool, len(tile.Overlaps))}
	c.watches = append(c.watches, w)
	return w
}

func (c *city) readCounters() reading {
	counters := reading{earliest: c.Now(), latest: c.Now()}
	for _, n := range c.Nodes {
		counters.traffic = append(counters.traffic, n.Sent)
	}
	return counters
}

// runPhases runs the measured seconds.
func (c *city) runPhases(ctx context.Context) error {
	before := c.readCounters()
	for index := range c.outcome.Timeline {
		c.isCut = c.scenario.isCutDuring(c.getElapsedTime())
		c.RunFor(time.Second)
		if err := cmp.Or(ctx.Err(), c.Err()); err != nil {
			return err
		}
		after := c.readCounters()
		c.outcome.Timeline[index].recordTraffic(before, after, &c.Nodes[0].Config)
		before = after
	}
	for _, w := range c.watches {
		for _, isWaiting := range w.isWaiting {
			if isWaiting {
				c.outcome.HealToAgreed.Record(bench.Infinite)
			}
		}
	}
	return nil
}

// Simulate runs the scenario in the simulator. The outcome is a function of the scenario.
func Simulate(ctx context.Context, scenario Scenario) (*Outcome, error) {
	c, err := startCity(ctx, scenario, scenario.getWorkload())
	if err != nil {
		return nil, err
	}
	return c.outcome, c.runPhases(ctx)
}
