package citysim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

var (
	siteSeed         = flag.Uint64("site-seed", 1, "seed of BenchmarkSiteFault")
	siteNodeCount    = flag.Int("site-nodes", 6, "node count of BenchmarkSiteFault")
	siteBatchLatency = flag.Duration("site-batch-latency", 0, "time that a node of BenchmarkSiteFault takes for each step")
	siteBusyShare    = flag.Float64("site-busy-share", 0, "busy share that the nodes of BenchmarkSiteFault measure")
	siteFaultSeconds = flag.Int("site-fault-seconds", 8, "length of the fault of BenchmarkSiteFault")
	siteAfterSeconds = flag.Int("site-after-seconds", 16, "seconds that BenchmarkSiteFault runs after the end of its fault")
)

// siteFault fails the nodes of a site, and returns the function that ends the fault.
type siteFault func(m *siteTimeline, nodes []*sim.Node) (end func())

func applyToNodes(begin, end func(*sim.Node)) siteFault {
	return func(_ *siteTimeline, nodes []*sim.Node) func() {
		for _, n := range nodes {
			begin(n)
		}
		return func() {
			for _, n := range nodes {
				end(n)
			}
		}
	}
}

var siteFaults = map[string]siteFault{
	"kill":   applyToNodes((*sim.Node).Kill, (*sim.Node).Start),
	"freeze": applyToNodes((*sim.Node).Pause, (*sim.Node).Resume),
	"wipe":   applyToNodes(func(n *sim.Node) { n.Machine.Wipe() }, (*sim.Node).Start),
	"stop":   applyToNodes(func(n *sim.Node) { n.Leave(nil) }, (*sim.Node).Start),
	"cut": func(m *siteTimeline, nodes []*sim.Node) func() {
		m.city.Network.Isolate(nodes...)
		return m.city.Network.Heal
	},
	"drain": func(m *siteTimeline, _ []*sim.Node) func() {
		m.city.Control(controller.Command{Drain: "s0"})
		return func() { m.city.Control(controller.Command{Undrain: "s0"}) }
	},
}

// failSite checks the targets for an outage of site s0, and returns its seconds 2 to 5 and the function that ends it.
func failSite(t *testing.T, m *siteTimeline, fault string) (down *second, end func()) {
	end = siteFaults[fault](m, m.listSiteNodes("s0"))
	seconds := m.runSeconds(t, 5)
	down = mergeSeconds(seconds[2:])
	if changeCount := mergeSeconds(seconds).ownerChangeCount; changeCount != 80 || down.getLatency(99) > 150*time.Millisecond ||
		down.getAgreedPercent() < 99.9 {
		t.Errorf("%d owners changed, the p99 is %v and %.2f%% of the reads are agreed; expected 80, 150 ms and 99.9%%",
			changeCount, down.getLatency(99), down.getAgreedPercent())
	}
	return down, end
}

func TestTilesServeWithoutASite(t *testing.T) {
	t.Parallel()
	for fault, maxPause := range map[string]time.Duration{"cut": time.Second, "drain": 300 * time.Millisecond} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			m := startSiteTimeline(t, siteLayout{seed: 1, tilesPerNode: 80, nodeCount: 3, batchLatency: 4 * time.Millisecond})
			m.runSeconds(t, 1)
			failSite(t, m, fault)
			if pause := mergeSeconds(m.seconds).getLatency(100); pause > maxPause {
				t.Errorf("the slowest write was agreed after %v, expected at most %v", pause, maxPause)
			}
		})
	}
}

// A commit then takes 20 ms, and the round trip to a neighbour in the same site a fraction of that.
func TestRoundsWithinASiteDoNotTimeOutWithoutTheNearestSite(t *testing.T) {
	t.Parallel()
	m := startSiteTimeline(t, siteLayout{seed: 1, tilesPerNode: 40, nodeCount: 6, batchLatency: time.Millisecond})
	m.runSeconds(t, 1)
	siteFaults["kill"](m, m.listSiteNodes("s0"))
	m.runSeconds(t, 1)
	probeCount := 0
	m.city.OnReceive = func(packet *sim.Packet) {
		if packet.MessageType() == wire.TypePathProbe {
			probeCount++
		}
	}
	// Timeouts of rounds make a node compare its path to the neighbour with a relay.
	if m.runSeconds(t, 3); probeCount > 12 {
		t.Errorf("the survivors have received %d path probes in 3 s, expected at most 12", probeCount)
	}
}

const maxSlowFailoverDuration = 2500 * time.Millisecond

func TestSlowFailoverOnBusyCoresIsNotFollowedByAPacedRepair(t *testing.T) {
	t.Parallel()
	if actual := measureSlowFailover(t, 1); actual > maxSlowFailoverDuration {
		t.Errorf("the slowest write was acknowledged after %v, expected at most %v", actual, maxSlowFailoverDuration)
	}
}

// KT9: about one seed in twelve exceeds the limit. This is an expected failure like those of test/knownbugs.
func TestExpectedFailureOfASlowFailover(t *testing.T) {
	t.Parallel()
	if actual := measureSlowFailover(t, 6); actual > maxSlowFailoverDuration {
		t.Logf("expected failure: the slowest write was acknowledged after %v, expected at most %v", actual, maxSlowFailoverDuration)
	} else {
		t.Log("unexpected pass, by chance or after a fix")
	}
}

// measureSlowFailover returns the slowest acknowledgement. The long failure timeout stands for a successor that loads its tiles slowly.
func measureSlowFailover(t *testing.T, seed uint64) time.Duration {
	m := startSiteTimeline(t, siteLayout{seed: seed, tilesPerNode: 80, nodeCount: 6, batchLatency: 25 * time.Millisecond, failureTimeout: time.Second})
	startStalls(m.city)
	m.runSeconds(t, 1)
	siteFaults["cut"](m, m.listSiteNodes("s0"))
	m.runSeconds(t, 5)
	return m.slowestAcknowledgement
}

// runSiteOutage returns the merged seconds before and during the outage of site s0, and each second after it.
func runSiteOutage(t *testing.T, m *siteTimeline, fault string, secondCount int) (healthy, down *second, after []*second) {
	healthy = mergeSeconds(m.runSeconds(t, 1))
	down, end := failSite(t, m, fault)
	end()
	after = m.runSeconds(t, secondCount)
	t.Logf("\n%v", m)
	if last := after[len(after)-1]; !last.isRedundant || mergeSeconds(m.seconds).ownerChangeCount != 2*80 {
		t.Errorf("%d owners changed and redundancy is %t after %d s, expected 80 failovers, their returns and redundancy",
			mergeSeconds(m.seconds).ownerChangeCount, last.isRedundant, secondCount)
	}
	return healthy, down, after
}

func TestReturnOfASiteIsPaced(t *testing.T) {
	t.Parallel()
	m := startSiteTimeline(t, siteLayout{seed: 1, tilesPerNode: 80, nodeCount: 3, batchLatency: time.Millisecond})
	emptyAppendCounts := map[*second]int{}
	m.city.OnReceive = func(packet *sim.Packet) {
		if m.getSecond().ownerChangeCount == 0 || packet.Class != wire.ClassCommit {
			return
		}
		for _, part := range packet.Split() {
			if request, isAppend := part.DecodeMessage().(*wire.Append); isAppend && len(request.Data) == 0 {
				emptyAppendCounts[m.getSecond()]++
			}
		}
	}
	healthy, down, after := runSiteOutage(t, m, "kill", 10)
	for index, s := range after {
		// A resignation that made the owner ask about all of its tiles again would cost thousands a second.
		if s.ownerChangeCount > 20 || emptyAppendCounts[s] > 900 {
			t.Errorf("second %d of the return has %d handovers and %d empty appends, expected at most 20 and 900",
				index, s.ownerChangeCount, emptyAppendCounts[s])
		}
		if s.byteCount > healthy.byteCount*3/2 || s.getLatency(99) > down.getLatency(99)*3/2 {
			t.Errorf("second %d of the return has %d bytes and a p99 of %v, expected at most 1.5 times the healthy %d and the outage's %v",
				index, s.byteCount, s.getLatency(99), healthy.byteCount, down.getLatency(99))
		}
	}
}

// Paced alike, the logs would all be current after 8 s, and the first tile would return then.
func TestBusyNodesReturnTilesBeforeTheOtherLogsAreCurrent(t *testing.T) {
	t.Parallel()
	m := startSiteTimeline(t, siteLayout{seed: 1, tilesPerNode: 80, nodeCount: 3, batchLatency: time.Millisecond, busyShare: 0.8})
	m.runSeconds(t, 1)
	end := siteFaults["kill"](m, m.listSiteNodes("s0"))
	m.runSeconds(t, 8)
	survivor := m.listSiteNodes("s1")[0].StateMachine()
	hadExtraTiles := survivor.HasExtraTiles()
	end()
	after := m.runSeconds(t, 10)
	if !hadExtraTiles || survivor.HasExtraTiles() {
		t.Errorf("HasExtraTiles is %t in the outage and %t after it, expected true and false", hadExtraTiles, survivor.HasExtraTiles())
	}
	if returnCount := mergeSeconds(after[:9]).ownerChangeCount; returnCount != 80 || !after[9].isRedundant {
		t.Errorf("%d tiles have returned within 9 s, expected 80, and redundancy within 10 s:\n%v", returnCount, m)
	}
}

func TestWipedSiteIsCopiedAtTheRateOfItsWrites(t *testing.T) {
	t.Parallel()
	m := startSiteTimeline(t, siteLayout{seed: 1, tilesPerNode: 80, nodeCount: 3, batchLatency: 4 * time.Millisecond})
	healthy, _, after := runSiteOutage(t, m, "wipe", 32)
	for index, s := range after {
		maxBytes := healthy.byteCount * 3 / 2
		if index == 0 {
			maxBytes = 2 * healthy.byteCount // It also has an election for each log.
		}
		if s.byteCount > maxBytes {
			t.Errorf("second %d of the return has %d bytes, expected at most %d", index, s.byteCount, maxBytes)
		}
	}
}

// A wiped replica is a voter again before its copy ends, and the copy stops being paced once commits need it.
func TestTilesServeIfASecondSiteFailsDuringTheCopy(t *testing.T) {
	t.Parallel()
	m := startSiteTimeline(t, siteLayout{seed: 1, tilesPerNode: 80, nodeCount: 3, batchLatency: 4 * time.Millisecond})
	_, end := failSite(t, m, "wipe")
	end()
	if m.runSeconds(t, 1)[0].isRedundant {
		t.Fatal("the copy took less than 1 s, expected it to be paced")
	}
	siteFaults["kill"](m, m.listSiteNodes("s1"))
	after := m.runSeconds(t, 3)
	if agreedPercent := after[2].getAgreedPercent(); m.slowestAcknowledgement > time.Second || after[0].getLatency(100) > time.Second ||
		mergeSeconds(after).ownerChangeCount != 120 || agreedPercent < 99.9 {
		t.Errorf("the slowest acknowledgement took %v, expected at most 1 s, 120 failovers and 99.9%% agreed reads:\n%v", m.slowestAcknowledgement, m)
	}
}

// BenchmarkSiteFault prints each simulated second of a run in which a site fails in second 2, and returns.
func BenchmarkSiteFault(b *testing.B) {
	for name, fault := range siteFaults {
		b.Run(name, func(b *testing.B) {
			m := startSiteTimeline(b, siteLayout{
				seed: *siteSeed, tilesPerNode: 80, nodeCount: *siteNodeCount, batchLatency: *siteBatchLatency, busyShare: *siteBusyShare,
			})
			m.runSeconds(b, 2)
			defer startTrace(b, m.city)()
			end := fault(m, m.listSiteNodes("s0"))
			m.runSeconds(b, *siteFaultSeconds)
			end()
			m.runSeconds(b, *siteAfterSeconds)
			fmt.Printf("\n%vThe slowest acknowledgement took %v.\n", m, m.slowestAcknowledgement.Round(time.Millisecond))
		})
	}
}
