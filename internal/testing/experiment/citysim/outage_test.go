package citysim

import (
	"bufio"
	"flag"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

var outageTracePath = flag.String("outage-trace", "", "file for the trace of the fault in an outage's test or benchmark")

// outageScenario is a fault in a city whose nodes take stepLatency for each message, as the paced loop of a busy core does.
type outageScenario struct {
	seed                    uint64
	tilesPerNode, nodeCount int
	// hasSites fails the first site of three instead of the first machine.
	hasSites bool
	fault    outageFault
	// busyShares, unless nil, holds the share that each node measures.
	busyShares []float64
}

type outageFault uint8

const (
	faultPowerLoss outageFault = iota
	faultKill
	faultShutdown
)

const stepLatency = 6 * time.Millisecond

// outageMeter holds times since the fault.
type outageMeter struct {
	city     *City
	failedAt time.Duration
	// ownerTimes holds when each tile got its new owner, and writeTimes the longest wait of a write to each tile.
	ownerTimes, writeTimes map[string]time.Duration
	// agreedAt holds the latest agreed event of each overlap, and watchGaps the longest time without one.
	agreedAt, watchGaps       map[string]time.Duration
	ownedCounts               map[*sim.Node]int
	packetCount, refusalCount int
	leftAfter                 time.Duration
}

func (*outageMeter) Interrupt() {}

func (m *outageMeter) Deliver(_ *sim.Node, event node.WatchEvent) {
	if name, now := event.Overlap.Name, m.city.Now(); event.Status == node.StatusAgreed {
		if m.failedAt != 0 && now-m.agreedAt[name] > 450*time.Millisecond {
			m.city.Tracef("watcher", "has %s (%04x) agreed after %v", name, uint16(uint64(event.Overlap.ID)^event.Overlap.Definition), now-m.agreedAt[name])
		}
		if m.failedAt != 0 {
			m.watchGaps[name] = max(m.watchGaps[name], now-max(m.agreedAt[name], m.failedAt))
		}
		m.agreedAt[name] = now
	}
}

// sendWrite repeats a write until it commits. A failed owner is reported to a backup, as the Go client does.
func (m *outageMeter) sendWrite(gateway *Gateway, write bench.Write, sentAt time.Duration) {
	retry := func() { m.city.Schedule(stepLatency, func() { m.sendWrite(gateway, write, sentAt) }) }
	owner, tile := gateway.GetOwner()
	if owner.GetOwnerEpoch(tile.Name) == 0 {
		for _, replica := range m.city.ListReplicas(tile.Name) {
			if m.city.Now()-sentAt >= 25*time.Millisecond {
				replica.Submit(func(n *node.Node) { n.SuspectOwner(replica.Local.GetRoute(tile.ID)) })
			}
		}
		retry()
		return
	}
	gateway.sendAttempt([]bench.Write{write}, 0, func(_ node.WriteResults, err error) {
		if err != nil && !isNotOwner(err) {
			m.refusalCount++
		}
		if err != nil {
			retry()
		} else if m.failedAt != 0 {
			m.writeTimes[tile.Name] = max(m.writeTimes[tile.Name], m.city.Now()-sentAt)
		}
	})
}

func startOutageCity(t testing.TB, s outageScenario) *City {
	settings, workload := sim.NewOptions(s.seed), bench.NewWorkload(40*s.nodeCount)
	workload.Seed, workload.WideRate = s.seed, 0.4*float64(s.nodeCount)
	settings.BatchLatency = sim.Latency{Min: stepLatency / 2, Max: stepLatency}
	shape := generate.Options{Shape: generate.ShapeCity, TileCount: s.tilesPerNode * s.nodeCount, Seed: s.seed}
	shape.Deployment = generate.Deployment{NodeCount: s.nodeCount, MachineCount: s.nodeCount, GroupsNeighbours: true}
	if s.hasSites {
		shape.SiteCount, settings.Network.Latency = 3, sim.Latency{Min: getSiteRoundTrip("s1", "s2") / 2}
	}
	city, err := Start(t.Context(), shape, settings, workload)
	if err != nil {
		t.Fatal(err)
	}
	return city
}

func runOutage(t testing.TB, s outageScenario) *outageMeter {
	city := startOutageCity(t, s)
	m := &outageMeter{
		city: city, ownerTimes: map[string]time.Duration{}, writeTimes: map[string]time.Duration{},
		agreedAt: map[string]time.Duration{}, watchGaps: map[string]time.Duration{}, ownedCounts: map[*sim.Node]int{},
	}
	city.Network.Intercept = func(packet *sim.Packet) bool {
		m.packetCount++
		delay := hopLatency + getSiteRoundTrip(packet.From.Local.Self.Site, packet.To.Local.Self.Site)/2
		city.Schedule(delay, func() { city.Network.Deliver(packet) })
		return true
	}
	city.StartWatches(func(*topology.LocalTile, []int) Sink { return m })
	moveWatch := city.OnOwnerEpochBegin
	city.OnOwnerEpochBegin = func(n *sim.Node, tile *topology.LocalTile, epoch uint64) {
		m.ownerTimes[tile.Name] = city.Now() - m.failedAt
		m.ownedCounts[n]++
		moveWatch(n, tile, epoch)
	}
	city.StartLoad(Clients{SendWrite: func(gateway *Gateway, write bench.Write) { m.sendWrite(gateway, write, city.Now()) }})
	for index, share := range s.busyShares {
		city.repeatAction(1, func() time.Duration {
			city.Nodes[index].Submit(func(n *node.Node) { n.SetPressure(share) })
			return 300 * time.Millisecond
		})
	}
	city.RunFor(3 * time.Second)
	defer startTrace(t, city)()
	m.failedAt, m.packetCount = city.Now(), 0
	for index, n := range city.Nodes {
		switch isFailing := index == 0 || s.hasSites && n.Local.Self.Site == "s0"; {
		case isFailing && s.fault == faultKill:
			n.Kill()
		case isFailing && s.fault == faultShutdown:
			n.Leave(func() { m.leftAfter = city.Now() - m.failedAt })
		case isFailing:
			n.Crash()
		}
	}
	city.RunFor(time.Second)
	if s.fault == faultShutdown {
		city.RunFor(2 * time.Second)
	}
	for name, agreedAt := range m.agreedAt {
		m.watchGaps[name] = max(m.watchGaps[name], city.Now()-max(agreedAt, m.failedAt))
	}
	if city.Err() != nil {
		t.Fatal(city.Err())
	}
	return m
}

func startTrace(t testing.TB, city *City) (stop func()) {
	if *outageTracePath == "" {
		return func() {}
	}
	file, err := os.Create(*outageTracePath)
	if err != nil {
		t.Fatal(err)
	}
	output := bufio.NewWriter(file)
	city.Options.Trace = output
	return func() {
		if city.Options.Trace = nil; output.Flush() != nil || file.Close() != nil {
			t.Errorf("the trace %s is incomplete", *outageTracePath)
		}
	}
}

// findWorst returns the median and the greatest of times, and the key of the latter.
func findWorst(times map[string]time.Duration) (median, worst time.Duration, name string) {
	for _, key := range slices.Sorted(maps.Keys(times)) {
		if times[key] > worst {
			worst, name = times[key], key
		}
	}
	return getPercentile(slices.Collect(maps.Values(times)), 50).Round(time.Millisecond), worst.Round(time.Millisecond), name
}

// BenchmarkOutage reports simulated times. The simulator charges nothing for CPU time, so they count the steps in series.
func BenchmarkOutage(b *testing.B) {
	for name, s := range map[string]outageScenario{
		"machine-power": {seed: 1, tilesPerNode: 40, nodeCount: 6},
		"machine-kill":  {seed: 1, tilesPerNode: 40, nodeCount: 6, fault: faultKill},
		"site-power":    {seed: 1, tilesPerNode: 80, nodeCount: 6, hasSites: true},
		"site-kill":     {seed: 1, tilesPerNode: 80, nodeCount: 6, hasSites: true, fault: faultKill},
		"site-shutdown": {seed: 1, tilesPerNode: 80, nodeCount: 6, hasSites: true, fault: faultShutdown},
	} {
		b.Run(name, func(b *testing.B) {
			m := runOutage(b, s)
			maps.DeleteFunc(m.writeTimes, func(tile string, _ time.Duration) bool { return m.ownerTimes[tile] == 0 })
			ownerMedian, ownerWorst, _ := findWorst(m.ownerTimes)
			writeMedian, writeWorst, tile := findWorst(m.writeTimes)
			_, watchWorst, overlap := findWorst(m.watchGaps)
			b.Logf("%d tiles to %v; owned %v (worst %v), written %v (%v, %s), watch gap %v (%s); %d packets, %d refusals, left after %v",
				len(m.ownerTimes), slices.Sorted(maps.Values(m.ownedCounts)), ownerMedian, ownerWorst, writeMedian, writeWorst, tile,
				watchWorst, overlap, m.packetCount, m.refusalCount, m.leftAfter.Round(time.Millisecond))
		})
	}
}

func TestKilledMachineIsReplacedWhenItsLeaseEnds(t *testing.T) {
	t.Parallel()
	m := runOutage(t, outageScenario{seed: 1, tilesPerNode: 10, nodeCount: 4, fault: faultKill})
	// The lease ends 150 ms and a round trip after the last append. An election that began only then would take 50 ms more.
	if median, worst, tile := findWorst(m.ownerTimes); len(m.ownerTimes) != 10 || median < 130*time.Millisecond || worst > 180*time.Millisecond {
		t.Errorf("%d tiles got an owner, the median after %v and %s after %v; expected 10, within 130 to 180 ms", len(m.ownerTimes), median, tile, worst)
	}
}

func TestTilesOfALostSiteAreLoadedAndAgreedTogether(t *testing.T) {
	t.Parallel()
	m := runOutage(t, outageScenario{seed: 1, tilesPerNode: 80, nodeCount: 3, hasSites: true})
	median, worst, tile := findWorst(m.ownerTimes)
	if len(m.ownerTimes) != 80 || worst > median+30*time.Millisecond {
		t.Errorf("%d tiles got an owner, the median after %v and %s after %v; expected 80, within 30 ms", len(m.ownerTimes), median, tile, worst)
	}
	// A watch that waited for its next heartbeat would take up to 250 ms more.
	if _, gap, overlap := findWorst(m.watchGaps); gap > worst+170*time.Millisecond {
		t.Errorf("overlap %s was agreed after %v, expected at most 170 ms after the last election at %v", overlap, gap, worst)
	}
}

func TestBusierBackupTakesFewerTiles(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		busyShares    []float64
		expectedCount int
	}{{[]float64{0.7, 0.95, 0.6}, 5}, {[]float64{0.7, 0.3, 0.75}, 27}, {[]float64{0.7, 0.72, 0.69}, 20}} {
		m := runOutage(t, outageScenario{seed: 1, tilesPerNode: 40, nodeCount: 3, hasSites: true, busyShares: c.busyShares})
		// Backups that disagreed would give some tiles an owner only after a further failure timeout.
		median, worst, _ := findWorst(m.ownerTimes)
		if actual := m.ownedCounts[m.city.Nodes[1]]; actual != c.expectedCount || len(m.ownerTimes) != 40 || worst > median+50*time.Millisecond {
			t.Errorf("with the busy shares %v, n1 took %d of %d tiles, the median after %v and the last after %v; expected %d of 40, within 50 ms",
				c.busyShares, actual, len(m.ownerTimes), median, worst, c.expectedCount)
		}
	}
}

func TestShutdownOfASiteHandsAllTilesOverInTime(t *testing.T) {
	t.Parallel()
	m := runOutage(t, outageScenario{seed: 1, tilesPerNode: 80, nodeCount: 3, hasSites: true, fault: faultShutdown})
	if _, worst, tile := findWorst(m.writeTimes); len(m.ownerTimes) != 80 || m.leftAfter > 1500*time.Millisecond || worst > 300*time.Millisecond {
		t.Errorf("%d tiles left within %v, and a write to %s took %v; expected 80, 1.5 s and 300 ms", len(m.ownerTimes), m.leftAfter, tile, worst)
	}
}
