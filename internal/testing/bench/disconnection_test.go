package bench

import (
	"io"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func TestDisconnectionBehindRelayProcess(t *testing.T) {
	t.Parallel()
	const roundTrip, faultDuration = 10 * time.Millisecond, 600 * time.Millisecond
	binaryPath := clustertest.BuildBinary(t)
	cluster, err := StartLocalCluster(t.Context(), LocalOptions{
		BinaryPath: binaryPath, RelayCommand: []string{binaryPath, "bench", "relay"}, ParentDirectory: t.TempDir(),
		Generate:       generate.Options{TileCount: 6, OverlapCount: 10, Deployment: generate.Deployment{NodeCount: 3, SiteCount: 3}},
		SiteRoundTrips: []time.Duration{roundTrip},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	workload := NewWorkload(6)
	workload.Warmup, workload.Duration, workload.KeysPerStrip = 0, 3*time.Second, 4
	start := outageLead + outageWindow
	workload.Faults = []Fault{{Kind: FaultDisconnect, Target: clientsTarget, Start: start, End: start + faultDuration}}
	result, err := Run(t.Context(), workload, Options{
		Topology: cluster.Topology, Shard: Shard{Count: 1}, SettleTimeout: time.Minute, RetryTimeout: time.Minute, Progress: io.Discard,
	})
	if err != nil || result.Err() != nil || cluster.CheckRunning() != nil {
		t.Fatalf("the errors are %v and %v, expected a result with no violation: %+v", err, cluster.CheckRunning(), result)
	}
	if fault := reloadResult(t, result).Faults[0]; fault.WatchGap < faultDuration || fault.FailedWriteCount > 0 {
		t.Errorf("the watch gap is %v and %d writes failed, expected at least %v and none", fault.WatchGap, fault.FailedWriteCount, faultDuration)
	}
	if latency := result.Latencies[Acknowledgement].computePercentile(50); latency < convertToMilliseconds(roundTrip)*0.99 {
		t.Errorf("the median write took %v ms, expected at least the relay's round trip of %v", latency, roundTrip)
	}
}
