package test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// startPollInterval is the resolution of a measured start. Group.Start polls far less often.
const startPollInterval = 2 * time.Millisecond

// measureStart returns the time from the start of the node's process until check succeeds.
func measureStart(t testing.TB, node *localcluster.Node, check func() error) time.Duration {
	t.Helper()
	startTime, started := time.Now(), make(chan error, 1)
	go func() { started <- localcluster.Group{node}.Start(t.Context()) }()
	for err := check(); err != nil; err = check() {
		if time.Since(startTime) > hangTimeout {
			t.Fatalf("after %v: %v", hangTimeout, err)
		}
		time.Sleep(startPollInterval)
	}
	elapsed := time.Since(startTime)
	checkNoError(t, <-started)
	return elapsed
}

// measureRestart returns the time from the start of n0's process until it acknowledges a write.
func (f *fixture) measureRestart() time.Duration {
	f.t.Helper()
	request := &sheafv1.WriteRequest{Tile: "west", Writes: []*sheafv1.Write{newPositionWrite("west-depot", "probe", 1)}}
	return measureStart(f.t, f.Node("n0"), func() error {
		_, err := f.getService("n0").Write(f.ctx, request)
		return err
	})
}

// BenchmarkRestartWithDeadBackup restarts a node whose backup has been dead for a minute.
func BenchmarkRestartWithDeadBackup(b *testing.B) {
	const keyCount = 1000
	f := startFixture(b, localcluster.Options{})
	f.selectNodes("n2").Kill()
	f.writeKeys("west", "west-depot", keyCount)
	time.Sleep(time.Minute)
	var worst time.Duration
	for b.Loop() {
		f.selectNodes("n0").Kill()
		worst = max(worst, f.measureRestart())
		f.checkKeys("west", "west-depot", keyCount)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(worst.Seconds(), "worst-s-until-serving")
}

// measureP99 writes to west at 1,000 requests/s in an open loop for 8 s, which covers a backup's
// exclusion. It calls injectFault after the first half second.
func (f *fixture) measureP99(injectFault func()) time.Duration {
	const requestCount, interval = 8000, time.Millisecond
	latencies := make([]time.Duration, requestCount)
	var unfinished sync.WaitGroup
	startTime := time.Now()
	for index := range latencies {
		if index == 500 {
			unfinished.Go(injectFault)
		}
		scheduledTime := startTime.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(scheduledTime))
		unfinished.Add(1)
		f.store.WriteAsync(f.ctx, "west", []*sheafv1.Write{newPositionWrite("west-depot", fmt.Sprint(index%1000), 1)}, func(_ []*sheafv1.WriteResult, err error) {
			defer unfinished.Done()
			if latencies[index] = time.Since(scheduledTime); err != nil {
				f.t.Error(err)
			}
		})
	}
	unfinished.Wait()
	slices.Sort(latencies)
	return latencies[requestCount*99/100]
}

// BenchmarkAcknowledgementWithFailedBackup alternates healthy and faulty runs. The target for the
// increase of the p99 is 10 ms.
func BenchmarkAcknowledgementWithFailedBackup(b *testing.B) {
	for _, test := range []struct {
		name        string
		injectFault func(localcluster.Group)
	}{{"paused", localcluster.Group.Pause}, {"dead", localcluster.Group.Kill}} {
		for _, backup := range []string{"n1", "n2"} {
			b.Run(test.name+"/"+backup, func(b *testing.B) {
				f := startFixture(b, localcluster.Options{})
				var healthy, faulty, increases []float64
				for b.Loop() {
					healthy = append(healthy, 1000*f.measureP99(func() {}).Seconds())
					faulty = append(faulty, 1000*f.measureP99(func() { test.injectFault(f.selectNodes(backup)) }).Seconds())
					increases = append(increases, faulty[len(faulty)-1]-healthy[len(healthy)-1])
					f.restart(backup)
					f.waitUntilRedundant()
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(slices.Max(healthy), "worst-healthy-p99-ms")
				b.ReportMetric(slices.Max(faulty), "worst-faulty-p99-ms")
				b.ReportMetric(slices.Max(increases), "worst-increase-ms")
			})
		}
	}
}

// BenchmarkPipelinedWrites sends single-write requests from one client to one node.
func BenchmarkPipelinedWrites(b *testing.B) {
	const keyCount, inFlightCount = 100_000, 4096
	f := startFixture(b, localcluster.Options{})
	requests := make([][]*sheafv1.Write, keyCount)
	for index := range requests {
		requests[index] = []*sheafv1.Write{newPositionWrite("west-depot", fmt.Sprint(index), int64(index))}
	}
	slots := make(chan struct{}, inFlightCount)
	var failureCount atomic.Int64
	done := func(_ []*sheafv1.WriteResult, err error) {
		if err != nil {
			failureCount.Add(1)
		}
		<-slots
	}
	b.ResetTimer()
	for index := range b.N {
		slots <- struct{}{}
		f.store.WriteAsync(f.ctx, "west", requests[index%keyCount], done)
	}
	for range inFlightCount {
		slots <- struct{}{}
	}
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
	checkEqual(b, int64(0), failureCount.Load())
	f.checkKeys("west", "west-depot", min(b.N, keyCount))
}
