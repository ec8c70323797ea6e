package bench

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const siteShardCount = 12

func createSitePlans(t *testing.T, workload Workload) (plans []*plan) {
	t.Helper()
	m := generateModel(t, generate.Options{TileCount: 1200, OverlapCount: 6000, Deployment: generate.Deployment{NodeCount: 15, SiteCount: 3}})
	for index := range siteShardCount {
		plans = append(plans, createPlan(t, m, workload, Shard{index, siteShardCount}))
	}
	return plans
}

func TestEachShardHasTheTilesOfOneSite(t *testing.T) {
	workload := NewWorkload(1200)
	workload.HasRushHour = true
	tileCount := 0
	for index, p := range createSitePlans(t, workload) {
		expected := fmt.Sprintf("s%d", index*3/siteShardCount)
		if len(p.tiles) == 0 || slices.ContainsFunc(p.tiles, func(owned *tile) bool { return owned.node.site != expected }) {
			t.Errorf("shard %d has %d tiles, expected some, and all in site %s", index, len(p.tiles), expected)
		}
		tileCount += len(p.tiles)
	}
	if tileCount != 1200 {
		t.Errorf("the shards have %d tiles, expected 1200", tileCount)
	}
}

func TestShardsOfASiteShareTheRushHour(t *testing.T) {
	const drawCount = 10_000
	workload := NewWorkload(1200)
	workload.HasRushHour, workload.RaceShare = true, 0
	plans := createSitePlans(t, workload)
	for _, elapsed := range []time.Duration{0, workload.Warmup + workload.Duration} {
		totalCount := 0
		for index, p := range plans {
			source := newWriteSource(p, 0)
			for range drawCount {
				source.drawRushWrites(elapsed)
			}
			count := len(source.takeDueBatches())
			if count > drawCount*2/5 {
				t.Errorf("shard %d sends %d of %d writes at %v, expected about a quarter at most", index, count, drawCount, elapsed)
			}
			totalCount += count
		}
		checkClose(t, "the writes of all shards", float64(totalCount), drawCount, 0.04)
	}
}

func TestClientsDivideTheTilesOfAllShards(t *testing.T) {
	clientCount := 0
	for _, p := range createSitePlans(t, NewWorkload(1200)) {
		groups := p.divideTiles(p.listWrittenAndReadTiles(), 120)
		clientCounts := map[*tile]int{}
		for _, served := range slices.Concat(groups...) {
			clientCounts[served]++
		}
		if slices.ContainsFunc(p.routes, func(r *route) bool { return clientCounts[r.member.tile] != 1 }) {
			t.Error("a written tile has no client or several, expected one")
		}
		if count := len(p.divideTiles(p.listWatchedTiles(), 0)); count != 1 {
			t.Errorf("the shard has %d watching clients by default, expected 1", count)
		}
		clientCount += len(groups)
	}
	checkClose(t, "the number of clients", float64(clientCount), 120, 0.05)
}

func TestMergedReportNamesALateShard(t *testing.T) {
	var results []*Result
	for index, delay := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
		result, usage := newResult(NewWorkload(1)), GeneratorUsage{ShardIndex: index}
		usage.SendDelay.Record(delay)
		result.ShardCount, result.ShardIndexes, result.Generators = 2, []int{index}, []GeneratorUsage{usage}
		results = append(results, reloadResult(t, result))
	}
	for count, expected := range map[int]bool{1: false, 2: true} {
		var table strings.Builder
		merged, err := MergeResults(results[:count])
		if err == nil {
			err = merged.WriteTable(&table, TableOptions{})
		}
		if actual := strings.Contains(table.String(), "LATE: the send delay of the shards [1]"); err != nil || actual != expected {
			t.Errorf("the report of %d shards is %q with error %v, expected a late shard: %t", count, table.String(), err, expected)
		}
	}
}
