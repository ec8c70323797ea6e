package bench

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func TestRushHourMovesItsShareOfTheWritesThroughTheCity(t *testing.T) {
	const tileCount, drawCount = 400, 20_000
	file, err := generate.Generate(generate.Options{TileCount: tileCount, Deployment: generate.Deployment{NodeCount: 6}})
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	workload := NewWorkload(tileCount)
	workload.HasRushHour = true
	countWrites := func(elapsed time.Duration) (counts map[*tile]int, total int, steadyRate float64) {
		counts = map[*tile]int{}
		m := newModel(compiled)
		for index := range 2 {
			p := createPlan(t, m, workload, Shard{index, 2})
			steadyRate += p.routeSampler.getTotal() * (1 + p.raceProbability)
			source := newWriteSource(p, 0)
			for range drawCount {
				source.drawRushWrites(elapsed)
			}
			for _, batch := range source.takeDueBatches() {
				counts[batch[0].route.member.tile]++
				total++
			}
		}
		return counts, total, steadyRate
	}
	listDistrict := func(elapsed time.Duration) map[string]bool {
		counts, total, steadyRate := countWrites(elapsed)
		checkClose(t, "the writes of both shards", float64(total), drawCount*(1+workload.getRaceProbability()), 0.03)
		checkClose(t, "the rate outside the rush hour", steadyRate, 0.6*workload.WriteRate, 0.01)
		district := map[string]bool{}
		for written, count := range counts {
			// The racing writes go to the district's neighbours.
			if count > total/20 {
				district[written.name] = true
			}
		}
		if len(district) != tileCount/50 {
			t.Errorf("the district has %d tiles at %v, expected %d", len(district), elapsed, tileCount/50)
		}
		return district
	}
	first := listDistrict(0)
	for elapsed, expected := range map[time.Duration]int{rushPeriod / 2: tileCount / 100, rushPeriod: 0} {
		actual := 0
		for name := range listDistrict(elapsed) {
			if first[name] {
				actual++
			}
		}
		if actual != expected {
			t.Errorf("%d tiles of the first district remain after %v, expected %d", actual, elapsed, expected)
		}
	}
}

func TestSurgeMultipliesTheLoadWithinItsInterval(t *testing.T) {
	workload := NewWorkload(10)
	for text, isValid := range map[string]bool{"2@5s-15s": true, "2": false, "NaN@1s-2s": false, "0.5@1s-2s": false, "2@3s-2s": false, "2@1s-1h": false} {
		var err error
		if workload.Surge, err = ParseSurge(text); err == nil {
			err = workload.Validate()
		}
		if (err == nil) != isValid {
			t.Errorf("error of %q is %v, expected validity %t", text, err, isValid)
		}
	}
	workload.Surge = Surge{2, 5 * time.Second, 15 * time.Second}
	for measured, expected := range map[time.Duration]float64{4 * time.Second: 1, 5 * time.Second: 2, 15 * time.Second: 1} {
		if actual := workload.getLoadFactor(workload.Warmup + measured); actual != expected {
			t.Errorf("the factor at %v is %g, expected %g", measured, actual, expected)
		}
	}
}
