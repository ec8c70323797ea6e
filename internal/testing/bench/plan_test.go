package bench

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func generateTopology(t *testing.T, options generate.Options) *topology.Topology {
	t.Helper()
	file, err := generate.Generate(options)
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func generateModel(t *testing.T, options generate.Options) *model {
	t.Helper()
	return newModel(generateTopology(t, options))
}

func createPlan(t *testing.T, m *model, workload Workload, shard Shard) *plan {
	t.Helper()
	p, err := newPlan(m, workload, shard)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func checkClose(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > relativeTolerance*expected {
		t.Errorf("%s is %g, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func TestDrawnWritesHaveTheCityMix(t *testing.T) {
	workload := NewWorkload(100)
	p := createPlan(t, generateModel(t, generate.Options{TileCount: 100}), workload, Shard{Count: 1})
	const seconds = 200
	source, rates := newWriteSource(p, 0), map[string]float64{}
	for range int(seconds * p.routeSampler.getTotal()) {
		source.drawWrites(0)
		batches := source.takeDueBatches()
		if len(batches) == 2 {
			if first, second := batches[0][0], batches[1][0]; first.key != second.key || first.route.member == second.route.member {
				t.Fatalf("racing writes have keys %d and %d, expected one key at two tiles", first.key, second.key)
			}
			rates["racing"] += 2.0 / seconds
		}
		for _, batch := range batches {
			r := batch[0].route
			for name, isCounted := range map[string]bool{
				"all": true, "private": len(r.strip.members) == 1, "wide": len(r.strip.members) > maxJunctionTiles,
				"junction": len(r.strip.members) > 2 && len(r.strip.members) <= maxJunctionTiles,
				"busiest":  r.isBusiestOverlap, "first key": batch[0].key == r.firstKey,
			} {
				if isCounted {
					rates[name] += 1.0 / seconds
				}
			}
		}
	}
	computeTopShare := func(rankCount int) float64 {
		sum := 0.0
		for rank := 1; rank <= rankCount; rank++ {
			sum += math.Pow(float64(rank), -0.99)
		}
		return 1 / sum
	}
	for name, expected := range map[string]float64{
		"all": 3000, "private": 150, "junction": 120, "wide": 20, "racing": 285,
		"busiest": 2710 * computeTopShare(2000), "first key": 3000 * computeTopShare(25),
	} {
		checkClose(t, "the rate of "+name, rates[name], expected, 0.05)
	}
}

func TestBusiestRateIsAddedToTheRate(t *testing.T) {
	workload := NewWorkload(20)
	workload.BusiestRate, workload.RaceShare = 5000, 0
	p := createPlan(t, generateModel(t, generate.Options{TileCount: 20}), workload, Shard{Count: 1})
	busiestRate := 0.0
	for _, r := range p.routes {
		if r.isBusiestOverlap {
			busiestRate += r.rate
		}
	}
	checkClose(t, "the busiest overlap's rate", busiestRate, 5000, 1e-9)
	checkClose(t, "the total rate", p.routeSampler.getTotal(), 5600, 1e-9)
}

func TestShiftMovesTheBusiestLoadToAnotherBorder(t *testing.T) {
	workload := NewWorkload(20)
	workload.BusiestRate, workload.RaceShare, workload.ShiftTimes = 5000, 0, []time.Duration{5 * time.Second, 10 * time.Second}
	p := createPlan(t, generateModel(t, generate.Options{TileCount: 20}), workload, Shard{Count: 1})
	source := newWriteSource(p, 0)
	for index, elapsed := range []time.Duration{-time.Second, 6 * time.Second, 11 * time.Second} {
		rates, total := map[*overlap]float64{}, 0.0
		for range int(p.routeSampler.getTotal()) {
			source.drawWrites(workload.Warmup + elapsed)
			for _, batch := range source.takeDueBatches() {
				rates[batch[0].route.border]++
				total++
			}
		}
		checkClose(t, "the busiest overlap's rate", rates[p.busiestOverlaps[index]], 5000, 0.05)
		checkClose(t, "the total rate", total, 5600, 0.05)
	}
}

func TestWritesAreTimedAtTheFarthestTile(t *testing.T) {
	m := generateModel(t, generate.Options{Shape: generate.ShapeCorridor, TileCount: 30})
	for _, mode := range []WatchMode{WatchOne, WatchBoth} {
		workload := NewWorkload(30)
		workload.Watch = mode
		p := createPlan(t, m, workload, Shard{Count: 1})
		for _, r := range p.routes {
			if len(r.strip.members) == 1 || r.rate == 0 {
				continue
			}
			distances, farthest := r.strip.computeDistances(r.member.tile), 0
			for _, distance := range distances {
				farthest = max(farthest, distance)
			}
			actual := distances[r.watched.getTile()]
			if mode == WatchOne && len(r.strip.members) > 2 {
				actual = max(distances[r.watched.overlap.tiles[0]], distances[r.watched.overlap.tiles[1]])
			}
			if actual != farthest || p.watchers[r.watcherIndex] != r.watched {
				t.Errorf("watch %s: strip %s from %s is timed %d overlaps away, expected %d", mode, r.strip.name, r.member.tile.name, actual, farthest)
			}
		}
	}
}

func TestShardsPartitionTheLoad(t *testing.T) {
	m, workload := generateModel(t, generate.Options{TileCount: 400}), NewWorkload(400)
	const shardCount = 16
	ownerCounts, watched := map[*strip]int{}, map[*overlap]bool{}
	var writeRate, readRate float64
	var nodeCount int
	for index := range shardCount {
		p := createPlan(t, m, workload, Shard{index, shardCount})
		for _, s := range p.strips {
			ownerCounts[s]++
		}
		contacted := map[*tile]bool{}
		for _, w := range p.watchers {
			watched[w.overlap], contacted[w.getTile()] = true, true
		}
		for _, r := range p.routes {
			contacted[r.member.tile] = true
		}
		if len(p.strips) == 0 || len(contacted) > len(m.tiles)*3/5 {
			t.Errorf("shard %d has %d strips and contacts %d of %d tiles, expected a region", index, len(p.strips), len(contacted), len(m.tiles))
		}
		writeRate, readRate, nodeCount = writeRate+p.routeSampler.getTotal(), readRate+p.overlapSampler.getTotal(), nodeCount+len(p.nodes)
	}
	if slices.ContainsFunc(m.strips, func(s *strip) bool { return ownerCounts[s] != 1 }) {
		t.Error("a strip does not have exactly one shard")
	}
	if len(watched) != len(m.overlaps) || nodeCount != len(m.nodes) {
		t.Errorf("the shards watch %d overlaps and sample %d nodes, expected %d and %d", len(watched), nodeCount, len(m.overlaps), len(m.nodes))
	}
	checkClose(t, "the write rate", writeRate, createPlan(t, m, workload, Shard{Count: 1}).routeSampler.getTotal(), 1e-9)
	checkClose(t, "the read rate", readRate, workload.OverlapReadRate, 1e-9)
}
