//go:build knownbugs

package knownbugs

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// measureSlowestWrite writes one key 4,000 times a second for 3 s. With hasRefusals, 2% of the writes have a wrong type.
func measureSlowestWrite(t *testing.T, store *client.Client, hasRefusals bool) time.Duration {
	const writeCount, interval, refusalPeriod = 12_000, 250 * time.Microsecond, 50
	var unfinished sync.WaitGroup
	latencies, startTime := make([]time.Duration, writeCount), time.Now()
	for index := range writeCount {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * interval)))
		value, sendTime := client.Integer(int64(index)), time.Now()
		if hasRefusals && index%refusalPeriod == 0 {
			value = client.Text("of a wrong type")
		}
		unfinished.Add(1)
		store.WriteAsync(t.Context(), "depot", []*sheafv1.Write{client.Put("depot", "position", "train", value)}, func(_ []*sheafv1.WriteResult, err error) {
			if err == nil {
				latencies[index] = time.Since(sendTime)
			}
			unfinished.Done()
		})
	}
	unfinished.Wait()
	if slices.Max(latencies) == 0 {
		t.Fatal("no write is acknowledged")
	}
	return slices.Max(latencies)
}

// simulateRefusalsOnOneKey expects refused writes not to delay the valid ones by seconds. It runs real processes, with a
// round trip of 30 ms. Its control is the base of the comparison, so that a busy host fails no test.
func simulateRefusalsOnOneKey(t *testing.T) string {
	file := makeFile(1, "abc", "depot@a", "yard@b", "depot-yard")
	for index := range file.Nodes {
		file.Nodes[index].Site = fmt.Sprint("site-", index)
	}
	content, err := json.Marshal(file)
	clustertest.RequireNoError(t, err)
	cluster := clustertest.Start(t, content, localcluster.Options{SiteRoundTrips: []time.Duration{30 * time.Millisecond}, NodeFlags: []string{"--failure-timeout", "3s"}})
	store, err := client.Connect(t.Context(), client.Config{Seeds: []string{cluster.Node("a").ClientAddress()}})
	clustertest.RequireNoError(t, err)
	defer store.Close()
	controlLatency := measureSlowestWrite(t, store, false)
	if latency := measureSlowestWrite(t, store, true); latency > controlLatency+2*time.Second {
		return fmt.Sprintf("the slowest valid write took %v, and %v without refusals", latency, controlLatency)
	}
	return ""
}
