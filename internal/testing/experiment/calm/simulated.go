package calm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// simulation is a simulated city whose clients pass every result to an oracle.
type simulation struct {
	*citysim.City
	oracle   *oracle
	outcome  *Outcome
	watchers []*watcher
	// startedAt is the beginning of the warm-up.
	startedAt time.Duration
}

// Simulate runs the scenario in the simulator. The outcome is a function of the scenario.
func Simulate(ctx context.Context, scenario Scenario) (*Outcome, error) {
	s, err := newSimulation(ctx, scenario)
	if err != nil {
		return nil, err
	}
	length := warmupDuration + scenario.Duration + cooldownDuration
	if scenario.IsDegraded {
		s.degradeCluster(length)
	}
	s.StartWatches(s.newSink)
	s.StartLoad(citysim.Clients{SendWrite: s.sendWrite, ReadOverlap: s.beginOverlapRead, ReadTile: s.beginTileRead})
	for range length / time.Second {
		s.RunFor(time.Second)
		if err := cmp.Or(ctx.Err(), s.Err()); err != nil {
			return nil, err
		}
	}
	for _, w := range s.watchers {
		w.visitUnagreedWrites(func(write *acknowledgement) { s.timeWrite(w.overlap, write.sentAt, bench.Infinite) })
	}
	return s.outcome, nil
}

func newSimulation(ctx context.Context, scenario Scenario) (*simulation, error) {
	city, err := citysim.Start(ctx, generate.Options{TileCount: scenario.TileCount, Seed: scenario.Seed}, sim.NewOptions(scenario.Seed), scenario.getWorkload())
	if err != nil {
		return nil, err
	}
	outcome := &Outcome{Scenario: scenario, Timeline: make([]Counts, scenario.Duration/time.Second)}
	return &simulation{City: city, oracle: newOracle(city), outcome: outcome, startedAt: city.Now()}, nil
}

func (s *simulation) degradeCluster(length time.Duration) {
	s.Network.LossProbability = bench.DegradedLossPercent / 100.0
	for _, n := range s.Nodes {
		s.Source.VisitPauses(n.Name, length, func(start, duration time.Duration) {
			s.Schedule(start, n.Pause)
			s.Schedule(start+duration, n.Resume)
		})
	}
}

// getSecond returns the index of a time in the timeline, and whether that time is measured.
func (s *simulation) getSecond(at time.Duration) (index int, isMeasured bool) {
	elapsed := at - s.startedAt - warmupDuration
	return int(elapsed / time.Second), elapsed >= 0 && elapsed < s.outcome.Duration
}

// updateCounts applies update to the totals and to the second of at, if that is measured.
func (s *simulation) updateCounts(at time.Duration, update func(*Counts)) {
	if index, isMeasured := s.getSecond(at); isMeasured {
		update(&s.outcome.Counts)
		update(&s.outcome.Timeline[index])
	}
}

func (s *simulation) areRunning(overlap *topology.LocalOverlap, sentAt, latency time.Duration) bool {
	return s.Source.AreRunning(sentAt-s.startedAt, latency, overlap.Tile.Name, overlap.Neighbour)
}

// recordResult counts one read or event of the default policy. A violation is kept even outside the
// measured seconds.
func (s *simulation) recordResult(tile *topology.LocalTile, at time.Duration, isAgreed bool, violation error) {
	if violation != nil && s.outcome.Violation == "" {
		s.outcome.Violation = fmt.Sprintf("tile %q at %v: %v", tile.Name, s.Now(), violation)
	}
	s.updateCounts(at, func(counts *Counts) {
		if counts.ResultCount++; isAgreed {
			counts.FalseAgreed.record(violation != nil)
		}
	})
}

func (s *simulation) sendWrite(gateway *citysim.Gateway, write bench.Write) {
	sentAt, key := s.Now(), node.Key{Strip: gateway.Tile.StripsByName[write.Strip], Field: write.Field, Name: write.Key}
	gateway.SendWrites([]bench.Write{write}, func(results node.WriteResults, err error) {
		for version := range results.All() {
			s.oracle.recordWrite(key, version, sentAt)
		}
		if len(key.Strip.Members) != 2 {
			return
		}
		overlap := key.Strip.Overlaps[0]
		if err != nil {
			s.timeWrite(overlap, sentAt, bench.Infinite)
		} else if _, isMeasured := s.getSecond(sentAt); isMeasured && s.Source.IsBusiest(overlap.Name) {
			s.outcome.BusiestWriteCount++
		}
	})
}

func (s *simulation) timeWrite(overlap *topology.LocalOverlap, sentAt, latency time.Duration) {
	if _, isMeasured := s.getSecond(sentAt); isMeasured && s.areRunning(overlap, sentAt, latency) {
		s.outcome.WriteToAgreed.Record(latency)
	}
}

// beginOverlapRead lets the naive policy answer the read, and returns the callback for the default's answer.
func (s *simulation) beginOverlapRead(overlap *topology.LocalOverlap) func(node.OverlapResult, error) {
	s.readNaively(overlap)
	beganAt := s.Now()
	return func(result node.OverlapResult, _ error) {
		var violation error
		isAgreed := result.Status == node.StatusAgreed
		if isAgreed {
			violation = s.oracle.checkOverlapRead(&result, beganAt)
		}
		s.recordResult(overlap.Tile, beganAt, isAgreed, violation)
		isRunning := s.areRunning(overlap, beganAt, s.Now()-beganAt)
		s.updateCounts(beganAt, func(counts *Counts) {
			counts.Agreed.record(isAgreed)
			if isRunning {
				counts.RunningAgreed.record(isAgreed)
			}
			if isRunning && s.Source.IsBusiest(overlap.Name) {
				counts.BusiestAgreed.record(isAgreed)
			}
		})
	}
}

// readNaively reads the tile's own cells of overlap, and takes a residual of 0 for agreement.
func (s *simulation) readNaively(overlap *topology.LocalOverlap) {
	beganAt := s.Now()
	isCalm := func(state node.OverlapState) bool {
		return state.Overlap == overlap && state.HasResidual && state.Residual == 0
	}
	request := &node.ReadTileRequest{Tile: overlap.Tile, Strips: overlap.Strips, IsLocal: true, Done: func(result node.TileResult, _ error) {
		if slices.ContainsFunc(result.Overlaps, isCalm) {
			_, violation := s.oracle.overlaps[overlap.ID].checkCells(result.Cells, beganAt)
			s.updateCounts(beganAt, func(counts *Counts) { counts.NaiveFalseAgreed.record(violation != nil) })
		}
	}}
	owner, _ := s.Gateways[overlap.Tile.Name].GetOwner()
	owner.Submit(func(n *node.Node) { n.ReadTile(request) })
}

func (s *simulation) beginTileRead(tile *topology.LocalTile) func(node.TileResult, error) {
	beganAt := s.Now()
	return func(result node.TileResult, _ error) {
		isAgreed := slices.ContainsFunc(result.Overlaps, func(state node.OverlapState) bool { return state.Status == node.StatusAgreed })
		s.recordResult(tile, beganAt, isAgreed, s.oracle.checkTileRead(&result, beganAt))
	}
}

// sink receives the events of one tile.
type sink struct {
	simulation *simulation
	// watchers is by overlap index.
	watchers []*watcher
}

func (s *simulation) newSink(tile *topology.LocalTile, _ []int) citysim.Sink {
	created := &sink{simulation: s}
	for _, overlap := range tile.Overlaps {
		onAgreed := func(write *acknowledgement) { s.timeWrite(overlap, write.sentAt, s.Now()-write.sentAt) }
		created.watchers = append(created.watchers, s.oracle.newWatcher(overlap, onAgreed))
	}
	s.watchers = append(s.watchers, created.watchers...)
	return created
}

func (k *sink) Interrupt() {
	for _, w := range k.watchers {
		w.reset()
	}
}

// Deliver treats an expired event as unsettled, as the server does.
func (k *sink) Deliver(owner *sim.Node, event node.WatchEvent) {
	isAgreed := event.Status == node.StatusAgreed && owner.NodeTime() <= event.Expiry
	k.simulation.recordResult(event.Overlap.Tile, k.simulation.Now(), isAgreed, k.watchers[event.Overlap.Index].applyEvent(&event, isAgreed))
}
