package citysim

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// pacedCost describes one second of a triple whose nodes run in cycles.
type pacedCost struct {
	diskWriteCount, packetCount int
	// lazyBatchCount counts the flushes with appends between the two sites that are not each other's primary.
	lazyBatchCount int
}

func measurePacedCost(t *testing.T, m *regionalMeter, busyShare float64) (cost pacedCost) {
	city := m.city
	city.Options.CycleInterval = 3 * time.Millisecond
	for _, n := range city.Nodes {
		n.Submit(func(machine *node.Node) { machine.SetPressure(busyShare) })
	}
	city.RunFor(300 * time.Millisecond)
	var lastBatchAt time.Duration
	city.OnDurable = func(*sim.Node, []byte) { cost.diskWriteCount++ }
	city.Network.Intercept = func(packet *sim.Packet) (isIntercepted bool) {
		cost.packetCount++
		// Only a batch of appends fills a datagram on this path.
		isBatch := packet.From.Local.Self.Site == "s1" && packet.To.Local.Self.Site == "s2" && len(packet.Payload) > wire.MaxPayloadSize*3/4
		if isBatch && packet.Class == wire.ClassCommit && lastBatchAt != city.Now() {
			lastBatchAt = city.Now()
			cost.lazyBatchCount++
		}
		return false
	}
	m.measure(t, time.Second)
	city.OnDurable, city.Network.Intercept = nil, nil
	return cost
}

// sampleCommitDelays draws new phases for the nodes' cycles, which move the p99 of one interval by up to 1 ms.
func sampleCommitDelays(t *testing.T, m *regionalMeter, busyShare float64) []time.Duration {
	city := m.city
	for _, n := range city.Nodes {
		n.Submit(func(machine *node.Node) { machine.SetPressure(busyShare) })
		n.Pause()
		city.RunFor(city.Options.CycleInterval + time.Duration(city.Random.Int64N(int64(city.Options.CycleInterval))))
		n.Resume()
	}
	city.RunFor(100 * time.Millisecond)
	m.measure(t, 300*time.Millisecond)
	return m.commitDelays
}

func TestBusyNodesSaveDiskWritesAndBatchesWithoutDelayingCommits(t *testing.T) {
	t.Parallel()
	m := startRegionalCity(t, 1, 40, 3, 0)
	idle, busy := measurePacedCost(t, m, 0), measurePacedCost(t, m, 1)
	t.Logf("idle: %+v; busy: %+v", idle, busy)
	if limit := idle.diskWriteCount * 3 / 4; busy.diskWriteCount > limit {
		t.Errorf("busy nodes made %d disk writes, expected at most %d", busy.diskWriteCount, limit)
	}
	// The saving follows the load of the node in s1, which is small with seed 1.
	idleBatchCount, busyBatchCount := idle.lazyBatchCount, busy.lazyBatchCount
	for _, seed := range []uint64{2, 3} {
		other := startRegionalCity(t, seed, 40, 3, 0)
		idleBatchCount += measurePacedCost(t, other, 0).lazyBatchCount
		busyBatchCount += measurePacedCost(t, other, 1).lazyBatchCount
	}
	if limit := idleBatchCount * 3 / 4; busyBatchCount > limit {
		t.Errorf("busy nodes sent their secondaries %d batches, expected at most %d", busyBatchCount, limit)
	}
	const tolerance = 500 * time.Microsecond
	var idleDelays, busyDelays []time.Duration
	for range 20 {
		idleDelays = append(idleDelays, sampleCommitDelays(t, m, 0)...)
		busyDelays = append(busyDelays, sampleCommitDelays(t, m, 1)...)
	}
	for _, percentile := range []int{50, 99} {
		if actual, expected := getPercentile(busyDelays, percentile), getPercentile(idleDelays, percentile); actual > expected+tolerance {
			t.Errorf("commits on busy nodes took %v beyond the floor at the p%d, expected %v within %v", actual, percentile, expected, tolerance)
		}
	}
}
