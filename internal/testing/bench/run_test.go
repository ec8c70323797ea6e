package bench

import (
	"io"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// progressFunc is an io.Writer that passes on each progress line.
type progressFunc func(line string)

func (f progressFunc) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

// plantWrite returns a progress writer that overwrites the first key of p after the load.
func plantWrite(t *testing.T, p *plan, options Options) progressFunc {
	store, err := (&run{plan: p, options: options}).connect(t.Context(), time.Minute, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return func(line string) {
		if !strings.Contains(line, "reading the final cells") {
			return
		}
		write := client.Put(p.getStrip(0).name, p.getField(0).Name, p.getKeyName(0), drawValue(newRandom(0, 0), p.getField(0)))
		if _, err := store.Write(t.Context(), p.getStrip(0).members[0].tile.name, write); err != nil {
			t.Error(err)
		}
	}
}

// TestRunOnRealNodes shares one cluster, so the later runs also start from the keys of the earlier ones.
func TestRunOnRealNodes(t *testing.T) {
	cluster, err := StartLocalCluster(t.Context(), LocalOptions{
		BinaryPath: clustertest.BuildBinary(t), ResponderBinaryPath: clustertest.BuildBinary(t), ParentDirectory: t.TempDir(), UsesTLS: true,
		Generate: generate.Options{TileCount: 12, OverlapCount: 30, Deployment: generate.Deployment{NodeCount: 3}},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	workload := NewWorkload(12)
	workload.Warmup, workload.Duration, workload.KeysPerStrip, workload.RaceShare = 0, time.Second, 4, 0.5
	options := Options{
		Topology: cluster.Topology, CredentialsDirectory: cluster.CredentialsDirectory, Shard: Shard{Count: 1},
		Preload: true, SettleTimeout: time.Minute, RetryTimeout: time.Minute, Progress: io.Discard,
	}
	checkResult := func(t *testing.T, result *Result, err error) {
		t.Helper()
		if err != nil || result.Err() != nil {
			t.Fatalf("error is %v, expected a result with no violation: %+v", err, result)
		}
		if lag := result.Latencies[AgreementLag]; lag.getCount() == 0 || lag.infiniteCount > 0 {
			t.Errorf("%d of %d acknowledged writes were never agreed, expected none of some", lag.infiniteCount, lag.getCount())
		}
		if result.CheckedEventValueCount == 0 || result.CheckedCellCount < int64(result.Cluster.StripCount*workload.KeysPerStrip) {
			t.Errorf("checked %d agreed values and %d cells, expected every key", result.CheckedEventValueCount, result.CheckedCellCount)
		}
	}

	t.Run("closed loop", func(t *testing.T) {
		workload := workload
		workload.Saturate, workload.BatchSize, workload.InFlight, workload.Watch = true, 8, 64, WatchBoth
		result, err := Run(t.Context(), workload, options)
		checkResult(t, result, err)
	})

	t.Run("two shards", func(t *testing.T) {
		results, startAt := make([]*Result, 2), time.Now().Add(5*time.Second)
		var group errgroup.Group
		for index := range results {
			options := options
			options.Shard, options.StartAt, options.Preload = Shard{index, len(results)}, startAt, false
			options.FloorRate, options.WriteClientCount, options.WatchClientCount = workload.WriteRate, 6, 4
			group.Go(func() (err error) {
				results[index], err = Run(t.Context(), workload, options)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		merged, err := MergeResults([]*Result{reloadResult(t, results[0]), reloadResult(t, results[1])})
		checkResult(t, merged, err)
		checkClose(t, "the number of writes", float64(merged.Latencies[Acknowledgement].getCount()), workload.WriteRate, 0.2)
		checkClose(t, "the number of probes", float64(merged.Floor.ProbeCount), workload.WriteRate, 0.2)
		if agreedCount := merged.Latencies[AgreedFloor].getCount(); agreedCount == 0 || agreedCount >= merged.Floor.ProbeCount {
			t.Errorf("%d of %d probes were agreed, expected all but those of private strips", agreedCount, merged.Floor.ProbeCount)
		}
	})

	t.Run("a killed machine has an outage for each of its tiles", func(t *testing.T) {
		workload, options := workload, options
		workload.Duration, options.Local = 3*time.Second, cluster
		workload.Faults = []Fault{{Kind: localcluster.FaultKill, Target: "m0", Start: 2 * time.Second, End: 3 * time.Second}}
		result, err := Run(t.Context(), workload, options)
		if err != nil || result.Err() != nil {
			t.Fatalf("error is %v, expected a result with no violation: %+v", err, result)
		}
		if evacuation := reloadResult(t, result).Faults[0].Evacuation; evacuation <= 0 {
			t.Errorf("the tiles left after %v, expected a positive time", evacuation)
		}
		outages := reloadResult(t, result).Faults[0].Tiles
		for _, route := range cluster.Topology.Routes {
			if outage := outages[route.Tile]; (outage.Outage > 0 && outage.Healthy > 0) != (route.Node.Machine == "m0") {
				t.Errorf("tile %q on machine %q has %+v, expected times exactly for the tiles of m0", route.Tile, route.Node.Machine, outage)
			}
		}
		if identical := result.Latencies[FaultEndToIdentical]; identical.getCount() != int64(result.Cluster.StripCount) || identical.infiniteCount > 0 {
			t.Errorf("%d of %d timed strips never converged, expected none of %d", identical.infiniteCount, identical.getCount(), result.Cluster.StripCount)
		}
	})

	t.Run("a drain reports the cause of its handovers", func(t *testing.T) {
		workload, options := workload, options
		workload.Duration, workload.HasRushHour, options.WatchClientCount = 3*time.Second, true, 2
		workload.Faults = []Fault{{Kind: FaultDrain, Target: "m1", Start: 1200 * time.Millisecond, End: 3 * time.Second}}
		result, err := Run(t.Context(), workload, options)
		checkResult(t, result, err)
		if counts := reloadResult(t, result).sumUsage().OwnerChangeCounts; counts["handover_drain"] == 0 {
			t.Errorf("the changes of owner are %v, expected handovers for the drain", counts)
		}
	})

	t.Run("each shard detects a planted write", func(t *testing.T) {
		const shardCount = 3
		results, startAt := make([]*Result, shardCount), time.Now().Add(5*time.Second)
		var group errgroup.Group
		var plantedKeys []string
		for index := range results {
			options := options
			options.Shard, options.StartAt, options.Preload = Shard{index, shardCount}, startAt, false
			options.WriteClientCount, options.WatchClientCount = 6, 6
			p := createPlan(t, newModel(cluster.Topology), workload, options.Shard)
			options.Progress, plantedKeys = plantWrite(t, p, options), append(plantedKeys, p.describeKey(0))
			group.Go(func() (err error) {
				results[index], err = Run(t.Context(), workload, options)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		for index, result := range results {
			merged, err := MergeResults([]*Result{reloadResult(t, result)})
			if err != nil || merged.Err() == nil || !strings.Contains(merged.Err().Error(), plantedKeys[index]) {
				t.Errorf("shard %d has the violations %+v and error %v, expected one for %s", index, result.Violations, err, plantedKeys[index])
			}
		}
	})

	t.Run("a value that the run did not write fails it", func(t *testing.T) {
		p := createPlan(t, newModel(cluster.Topology), workload, options.Shard)
		options := options
		options.Progress = plantWrite(t, p, options)
		result, err := Run(t.Context(), workload, options)
		if err != nil || result.Err() == nil || !strings.Contains(result.Err().Error(), p.describeKey(0)) {
			t.Fatalf("error is %v, expected a violation for %s: %+v", err, p.describeKey(0), result)
		}
	})
}
