package citysim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// siteLayout is a city in three sites, with the regional load of 15 writes a second for each tile.
type siteLayout struct {
	seed                    uint64
	tilesPerNode, nodeCount int
	// batchLatency and busyShare are those of sim.Options. The first stands for the paced loop of a busy core.
	batchLatency time.Duration
	busyShare    float64
	// failureTimeout, unless 0, replaces the default.
	failureTimeout time.Duration
}

// second holds the writes and reads that began in one second, and what the nodes did in it.
type second struct {
	writes                            []*timedWrite
	readCount                         int
	unsettledCounts                   map[agreement.Reason]int
	packetCount, byteCount, diskBytes uint64
	ownerChangeCount                  int
	isRedundant                       bool
}

// siteTimeline measures each second of a run in which a site fails and returns.
type siteTimeline struct {
	*regionalMeter
	seconds []*second
	// slowestAcknowledgement is the longest time from a write's first attempt to its commit.
	slowestAcknowledgement time.Duration
}

func (m *siteTimeline) getSecond() *second { return m.seconds[len(m.seconds)-1] }

// sendWrite repeats a write until it commits. A failed owner is reported to a backup, as the Go client does.
func (m *siteTimeline) sendWrite(gateway *Gateway, write bench.Write, timed *timedWrite) {
	retry := func() { m.city.Schedule(retryInterval, func() { m.sendWrite(gateway, write, timed) }) }
	owner, tile := gateway.GetOwner()
	if owner.GetOwnerEpoch(tile.Name) == 0 || owner.IsPaused() {
		for _, replica := range m.city.ListReplicas(tile.Name) {
			if m.city.Now()-timed.sentAt >= 25*time.Millisecond && !replica.IsPaused() {
				replica.Submit(func(n *node.Node) { n.SuspectOwner(replica.Local.GetRoute(tile.ID)) })
			}
		}
		retry()
		return
	}
	gateway.sendAttempt([]bench.Write{write}, 0, func(results node.WriteResults, err error) {
		if err != nil {
			retry()
			return
		}
		m.slowestAcknowledgement = max(m.slowestAcknowledgement, m.city.Now()-timed.sentAt)
		for version := range results.All() {
			key := keyName{write.Strip, write.Field.Name, write.Key}
			m.writes[version], m.byKey[key] = timed, append(m.byKey[key], version)
		}
	})
}

func (m *siteTimeline) beginRead(*topology.LocalOverlap) func(node.OverlapResult, error) {
	began := m.getSecond()
	return func(result node.OverlapResult, err error) {
		if errors.As(err, new(*node.Error)) {
			return // The client repeats it at the next owner.
		}
		began.readCount++
		if result.Status != node.StatusAgreed {
			began.unsettledCounts[result.Reason]++
		}
	}
}

// startSiteTimeline returns a city whose load has run for a few unmeasured seconds.
func startSiteTimeline(t testing.TB, layout siteLayout) *siteTimeline {
	tileCount := layout.tilesPerNode * layout.nodeCount
	settings, workload := sim.NewOptions(layout.seed), bench.NewWorkload(tileCount/2)
	workload.Seed, workload.WideRate = layout.seed, float64(tileCount)/200
	settings.DiskLatency = sim.Latency{Min: diskLatency / 2, Max: diskLatency * 3 / 2}
	if layout.batchLatency > 0 {
		settings.BatchLatency = sim.Latency{Min: layout.batchLatency / 2, Max: layout.batchLatency}
	}
	settings.BusyShare = layout.busyShare
	settings.Configure = func(config *node.Config) {
		config.FailureTimeout = cmp.Or(layout.failureTimeout, config.FailureTimeout)
	}
	settings.Network.Latency = sim.Latency{Min: hopLatency}
	settings.GetPathDelay = func(from, to *sim.Node) time.Duration {
		return getSiteRoundTrip(from.Local.Self.Site, to.Local.Self.Site) / 2
	}
	shape := generate.Options{Shape: generate.ShapeCity, TileCount: tileCount, Seed: layout.seed}
	shape.Deployment = generate.Deployment{NodeCount: layout.nodeCount, MachineCount: layout.nodeCount, SiteCount: 3, GroupsNeighbours: true}
	city, err := startCity(t.Context(), shape, settings, workload)
	if err != nil {
		t.Fatal(err)
	}
	m := &siteTimeline{regionalMeter: newRegionalMeter(city), seconds: []*second{{unsettledCounts: map[agreement.Reason]int{}}}}
	city.StartWatches(func(*topology.LocalTile, []int) Sink { return m })
	moveWatch := city.OnOwnerEpochBegin
	city.OnOwnerEpochBegin = func(n *sim.Node, tile *topology.LocalTile, epoch uint64) {
		m.getSecond().ownerChangeCount++
		moveWatch(n, tile, epoch)
	}
	city.OnDurable = func(_ *sim.Node, block []byte) {
		// A crash can complete a disk write before the first measured second.
		if len(m.seconds) > 0 {
			m.getSecond().diskBytes += uint64(len(block))
		}
	}
	city.StartLoad(Clients{ReadOverlap: m.beginRead, SendWrite: func(gateway *Gateway, write bench.Write) {
		timed := &timedWrite{site: gateway.Node.Local.Self.Site, sentAt: city.Now()}
		m.getSecond().writes = append(m.getSecond().writes, timed)
		m.sendWrite(gateway, write, timed)
	}})
	m.runSeconds(t, 2)
	m.seconds, m.slowestAcknowledgement = nil, 0
	return m
}

func (m *siteTimeline) listSiteNodes(site string) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(m.city.Nodes), func(n *sim.Node) bool { return n.Local.Self.Site != site })
}

func (m *siteTimeline) sumTraffic() (total sim.Traffic) {
	for _, n := range m.city.Nodes {
		for _, sent := range n.Sent {
			total.Packets, total.Bytes = total.Packets+sent.Packets, total.Bytes+sent.Bytes
		}
	}
	return total
}

// runSeconds returns the seconds that it has added.
func (m *siteTimeline) runSeconds(t testing.TB, count int) []*second {
	for range count {
		s, before, redundantCount := &second{unsettledCounts: map[agreement.Reason]int{}}, m.sumTraffic(), 0
		m.seconds = append(m.seconds, s)
		m.city.RunFor(time.Second / 2)
		for _, surveyed := range m.city.Nodes {
			surveyed.Submit(func(n *node.Node) {
				n.Survey(&node.SurveyRequest{Timeout: time.Second / 4, Done: func(result node.Survey) {
					if result.IsRedundant {
						redundantCount++
					}
				}})
			})
		}
		m.city.RunFor(time.Second / 2)
		if m.city.Err() != nil {
			t.Fatal(m.city.Err())
		}
		after := m.sumTraffic()
		s.packetCount, s.byteCount, s.isRedundant = after.Packets-before.Packets, after.Bytes-before.Bytes, redundantCount == len(m.city.Nodes)
	}
	return m.seconds[len(m.seconds)-count:]
}

// mergeSeconds sums seconds.
func mergeSeconds(seconds []*second) *second {
	sum := &second{unsettledCounts: map[agreement.Reason]int{}}
	for _, s := range seconds {
		sum.writes, sum.readCount = append(sum.writes, s.writes...), sum.readCount+s.readCount
		sum.packetCount, sum.byteCount, sum.diskBytes = sum.packetCount+s.packetCount, sum.byteCount+s.byteCount, sum.diskBytes+s.diskBytes
		sum.ownerChangeCount += s.ownerChangeCount
		for reason, count := range s.unsettledCounts {
			sum.unsettledCounts[reason] += count
		}
	}
	return sum
}

// getLatency returns a percentile of write-to-agreed. 100 is the maximum.
func (s *second) getLatency(percentile int) time.Duration {
	var latencies []time.Duration
	for _, write := range s.writes {
		if write.kind != "" {
			latencies = append(latencies, write.latency)
		}
	}
	slices.Sort(latencies)
	return latencies[min(len(latencies)*percentile/100, len(latencies)-1)].Round(100 * time.Microsecond)
}

func (s *second) getAgreedPercent() float64 {
	unsettledCount := 0
	for count := range maps.Values(s.unsettledCounts) {
		unsettledCount += count
	}
	return 100 - 100*float64(unsettledCount)/float64(s.readCount)
}

func (m *siteTimeline) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, "second      p50      p99      max  agreed  packets     kB  disk kB  owners  redundant  unsettled by reason")
	for index, s := range m.seconds {
		fmt.Fprintf(&text, "%6d %8v %8v %8v %7.2f %8d %6d %8d %7d %10t  %v\n", index, s.getLatency(50), s.getLatency(99), s.getLatency(100),
			s.getAgreedPercent(), s.packetCount, s.byteCount/1000, s.diskBytes/1000, s.ownerChangeCount, s.isRedundant, s.unsettledCounts)
	}
	return text.String()
}
