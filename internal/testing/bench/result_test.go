package bench

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestPercentilesCountInfiniteLatencies(t *testing.T) {
	var histogram Histogram
	for milliseconds := range 990 {
		histogram.Record(time.Duration(milliseconds+1) * time.Millisecond)
	}
	for range 10 {
		histogram.Record(never)
	}
	checkClose(t, "p50", float64(histogram.computePercentile(50)), 500, 0.01)
	checkClose(t, "p99", float64(histogram.computePercentile(99)), 990, 0.01)
	if histogram.Record(never); !math.IsInf(float64(histogram.computePercentile(99)), 1) {
		t.Errorf("p99 is %v with more than 1%% infinite, expected inf", histogram.computePercentile(99))
	}
}

// reloadResult returns result after a round trip through a file.
func reloadResult(t *testing.T, result *Result) *Result {
	t.Helper()
	path := filepath.Join(t.TempDir(), "result.json")
	var content bytes.Buffer
	if err := result.WriteJSON(&content); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, content.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadResult(path)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func newShardResult(index int, latency time.Duration, count int) *Result {
	result := newResult(NewWorkload(10))
	result.ShardCount, result.ShardIndexes = 3, []int{index}
	for range count {
		result.Latencies[Agreed].Record(latency)
	}
	return result
}

func TestMergeWeighsShardsByTheirCounts(t *testing.T) {
	slow := newShardResult(1, time.Second, 5)
	slow.Violations.addf("wrong value")
	merged, err := MergeResults([]*Result{reloadResult(t, newShardResult(0, time.Millisecond, 995)), reloadResult(t, slow)})
	if err != nil {
		t.Fatal(err)
	}
	checkClose(t, "p99", float64(merged.Latencies[Agreed].computePercentile(99)), 1, 0.01)
	checkClose(t, "p99.9", float64(merged.Latencies[Agreed].computePercentile(99.9)), 1000, 0.01)
	var table strings.Builder
	if err := merged.WriteTable(&table, TableOptions{IncludesTimeline: true}); err != nil || !strings.Contains(table.String(), "only 2 of 3 shards") || merged.Err() == nil {
		t.Errorf("table is %q, error %v and violation %v, expected the missing shard and the violation", &table, err, merged.Err())
	}
}

func TestTailNamesTheTilesOfSlowWritesAcrossShards(t *testing.T) {
	createTile := func(name string) *tile {
		return &tile{name: name, node: &node{name: "n-" + name, machine: "m-" + name}}
	}
	var results []*Result
	for index, shard := range []struct {
		writer, neighbour string
		latency           time.Duration
		count             int
	}{{"fast", "hub", time.Millisecond, 980}, {"slow", "hub", time.Second, 15}, {"failed", "fast", never, 5}} {
		result := newShardResult(index, shard.latency, shard.count)
		for range shard.count {
			result.Tiles.getLatencies(createTile(shard.writer)).Written.Record(shard.latency)
			result.Tiles.getLatencies(createTile(shard.neighbour)).Received.Record(shard.latency)
		}
		result.Nodes = []NodeUsage{{Name: "n-" + shard.writer, Machine: "m-" + shard.writer, Usage: Usage{CPUSeconds: 10, FsyncCount: 4000}}}
		results = append(results, reloadResult(t, result))
	}
	merged, err := MergeResults(results)
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	if err := merged.WriteTable(&table, TableOptions{IncludesTail: true}); err != nil {
		t.Fatal(err)
	}
	words := strings.Join(strings.Fields(table.String()), " ")
	for _, expected := range []string{"tail: 20 writes", "fsyncs/s m-hub 0.0 75.0", "m-slow 75.0 0.0", "failed (n-failed, m-failed) 25.0 0.0 0.250 0 inf - - 0.500 200"} {
		if !strings.Contains(words, expected) {
			t.Errorf("the table lacks %q:\n%s", expected, &table)
		}
	}
}

func TestMergeRejectsResultsOfDifferentRuns(t *testing.T) {
	otherSeed, otherStart := newShardResult(1, 0, 1), newShardResult(1, 0, 1)
	otherSeed.Workload.Seed++
	otherStart.StartAt = time.Unix(1, 0)
	for name, second := range map[string]*Result{"repeated shard": newShardResult(0, 0, 1), "other seed": otherSeed, "other start": otherStart} {
		if _, err := MergeResults([]*Result{newShardResult(0, 0, 1), second}); err == nil {
			t.Errorf("%s: merge succeeded, expected an error", name)
		}
	}
}

func TestValidateNamesTheFlag(t *testing.T) {
	for flag, modify := range map[string]func(*Workload){
		"--rate":           func(w *Workload) { w.WriteRate = math.NaN() },
		"--duration":       func(w *Workload) { w.Duration = 1500 * time.Millisecond },
		"--junction-share": func(w *Workload) { w.JunctionShare = 0.99 },
		"--in-flight":      func(w *Workload) { w.Saturate, w.InFlight, w.BatchSize = true, 10, 64 },
		"--watch":          func(w *Workload) { w.Watch = "all" },
	} {
		workload := NewWorkload(10)
		modify(&workload)
		if err := workload.Validate(); err == nil || !strings.HasPrefix(err.Error(), flag+" is") {
			t.Errorf("error is %v, expected one about %s", err, flag)
		}
	}
}
