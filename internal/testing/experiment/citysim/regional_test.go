package citysim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// A floor has the sites' delays, and these mean latencies of the simulator's network and disk.
	hopLatency, diskLatency = 200 * time.Microsecond, 500 * time.Microsecond
	maxJunctionSize         = 8
)

// getSiteRoundTrip returns the round trips of the regional layout.
func getSiteRoundTrip(first, second string) time.Duration {
	milliseconds := map[string]time.Duration{"s0s1": 7, "s0s2": 15, "s1s2": 20}
	return (milliseconds[first+second] + milliseconds[second+first]) * time.Millisecond
}

// timedWrite is a committed write. Its floor is the least time until the events that it has had so far.
type timedWrite struct {
	site           string
	sentAt         time.Duration
	latency, floor time.Duration
	kind           string
}

// regionalMeter times the writes of a city in three sites until the last watcher has each.
type regionalMeter struct {
	city   *City
	writes map[cell.Version]*timedWrite
	// byKey holds the writes of each key in commit order, and seenCounts how many of them each watcher has had.
	byKey      map[keyName][]cell.Version
	seenCounts map[watchedKey]int
	// unsettledCells is by the watchedKey of no key.
	unsettledCells map[watchedKey][]node.Cell
	// commitDelays holds how long each commit took beyond its floor.
	commitDelays, readTimes []time.Duration
	packetCount             int
}

func newRegionalMeter(city *City) *regionalMeter {
	return &regionalMeter{
		city: city, writes: map[cell.Version]*timedWrite{}, byKey: map[keyName][]cell.Version{}, seenCounts: map[watchedKey]int{},
		unsettledCells: map[watchedKey][]node.Cell{},
	}
}

type keyName struct{ strip, field, key string }

type watchedKey struct {
	keyName
	overlap   string
	neighbour cell.TileID
}

func getCommitFloor(site string) time.Duration {
	nearest := map[string]string{"s0": "s1", "s1": "s0", "s2": "s0"}[site]
	return getSiteRoundTrip(site, nearest) + 2*hopLatency + diskLatency
}

func (m *regionalMeter) sendWrite(gateway *Gateway, write bench.Write) {
	owner, _ := gateway.GetOwner()
	timed := &timedWrite{site: owner.Local.Self.Site, sentAt: m.city.Now()}
	gateway.SendWrites([]bench.Write{write}, func(results node.WriteResults, err error) {
		if err != nil {
			m.city.Failf("a write has failed: %w", err)
			return
		}
		m.commitDelays = append(m.commitDelays, m.city.Now()-timed.sentAt-getCommitFloor(timed.site))
		for version := range results.All() {
			key := keyName{write.Strip, write.Field.Name, write.Key}
			m.writes[version], m.byKey[key] = timed, append(m.byKey[key], version)
		}
	})
}

func (*regionalMeter) Interrupt() {}

func (m *regionalMeter) Deliver(owner *sim.Node, event node.WatchEvent) {
	side := watchedKey{overlap: event.Overlap.Name, neighbour: event.Overlap.NeighbourID}
	// An agreed event does not repeat the cells of the unsettled ones before it.
	cells := slices.Concat(m.unsettledCells[side], event.Cells)
	if event.Status != node.StatusAgreed {
		m.unsettledCells[side] = cells
		return
	}
	delete(m.unsettledCells, side)
	neighbour, _ := m.city.Gateways[owner.Local.GetRoute(event.Overlap.NeighbourID).Tile].GetOwner()
	for _, c := range cells {
		key := watchedKey{keyName{c.Strip.Name, c.Field.Name, c.Name}, event.Overlap.Name, event.Overlap.NeighbourID}
		for _, version := range m.byKey[key.keyName][m.seenCounts[key]:] {
			if len(c.Strip.Members) > maxJunctionSize || !includesVersion(c.Register, version) {
				break
			}
			m.seenCounts[key]++
			m.timeWrite(m.writes[version], len(c.Strip.Members), owner.Local.Self.Site, neighbour.Local.Self.Site)
		}
	}
}

func includesVersion(register cell.Register, version cell.Version) bool {
	for entry := range register.Entries() {
		if entry.Origin == version.Origin && entry.Timestamp >= version.Timestamp {
			return true
		}
	}
	return false
}

func (m *regionalMeter) timeWrite(write *timedWrite, memberCount int, watcherSite, neighbourSite string) {
	distance := max(getSiteRoundTrip(write.site, watcherSite), getSiteRoundTrip(write.site, neighbourSite)) / 2
	write.latency, write.floor = m.city.Now()-write.sentAt, max(write.floor, getCommitFloor(write.site)+distance)
	switch {
	case memberCount > 2:
		write.kind = "junction"
	case watcherSite != neighbourSite:
		write.kind = "crossing"
	default:
		write.kind = "border"
	}
}

func getPercentile(samples []time.Duration, percentile int) time.Duration {
	slices.Sort(samples)
	return samples[len(samples)*percentile/100]
}

// listSamples returns the latencies and floors of the writes of one kind, or of all for "".
func (m *regionalMeter) listSamples(kind string) (latencies, floors []time.Duration) {
	for write := range maps.Values(m.writes) {
		if write.kind != "" && (kind == "" || write.kind == kind) {
			latencies, floors = append(latencies, write.latency), append(floors, write.floor)
		}
	}
	return latencies, floors
}

// runRegionalCity sends the regional load, 1,200 writes a second for each node, for duration.
func runRegionalCity(t testing.TB, seed uint64, tilesPerNode, nodeCount int, duration time.Duration) *regionalMeter {
	m := startRegionalCity(t, seed, tilesPerNode, nodeCount, 0)
	m.measure(t, duration)
	return m
}

// startRegionalCity returns after the warm-up. A cycleInterval other than 0 imitates saturated cores.
func startRegionalCity(t testing.TB, seed uint64, tilesPerNode, nodeCount int, cycleInterval time.Duration) *regionalMeter {
	settings, workload := sim.NewOptions(seed), bench.NewWorkload(40*nodeCount)
	workload.Seed, workload.WideRate = seed, 0.4*float64(nodeCount)
	settings.DiskLatency = sim.Latency{Min: diskLatency / 2, Max: diskLatency * 3 / 2}
	// This applies until the sites' delays do. A shorter one would remain the nodes' minimum round trip for a minute.
	settings.Network.Latency = sim.Latency{Min: getSiteRoundTrip("s1", "s2") / 2}
	if cycleInterval > 0 {
		settings.BusyShare = 1
	}
	shape := generate.Options{Shape: generate.ShapeCity, TileCount: tilesPerNode * nodeCount, Seed: seed}
	shape.Deployment = generate.Deployment{NodeCount: nodeCount, MachineCount: nodeCount, SiteCount: 3, GroupsNeighbours: true}
	city, err := Start(t.Context(), shape, settings, workload)
	if err != nil {
		t.Fatal(err)
	}
	m := newRegionalMeter(city)
	city.Network.Latency = sim.Latency{Min: hopLatency}
	city.Network.GetPathDelay = func(from, to *sim.Node) time.Duration {
		m.packetCount++
		return getSiteRoundTrip(from.Local.Self.Site, to.Local.Self.Site) / 2
	}
	city.StartWatches(func(*topology.LocalTile, []int) Sink { return m })
	city.StartLoad(Clients{SendWrite: m.sendWrite, ReadOverlap: func(*topology.LocalOverlap) func(node.OverlapResult, error) {
		beganAt := city.Now()
		return func(node.OverlapResult, error) { m.readTimes = append(m.readTimes, city.Now()-beganAt) }
	}})
	city.RunFor(time.Second)
	if cycleInterval > 0 {
		city.Options.CycleInterval = cycleInterval
		startStalls(city)
	}
	city.RunFor(2 * time.Second)
	return m
}

func (m *regionalMeter) measure(t testing.TB, duration time.Duration) {
	city := m.city
	for _, write := range m.writes {
		write.sentAt = 0
	}
	m.commitDelays, m.readTimes, m.packetCount = nil, nil, 0
	city.RunFor(duration)
	if city.Err() != nil {
		t.Fatal(city.Err())
	}
	maps.DeleteFunc(m.writes, func(_ cell.Version, write *timedWrite) bool { return write.sentAt == 0 })
}

func TestCommitsAcrossSitesTakeOneRoundTripToTheNearestBackup(t *testing.T) {
	t.Parallel()
	m := runRegionalCity(t, 1, 30, 6, time.Second)
	// A batch waits at most an eighth of the longest such round trip, 15 ms, and then for the disk write in flight.
	if actual, limit := getPercentile(m.commitDelays, 99), 3*time.Millisecond; actual > limit {
		t.Errorf("the p99 commit took %v longer than the floor, expected at most %v", actual, limit)
	}
	// Every strip is sealed at first, which costs no second commit.
	borderLatencies, borderFloors := m.listSamples("border")
	if actual, floor := getPercentile(borderLatencies, 99), getPercentile(borderFloors, 99); actual > floor*125/100 {
		t.Errorf("the p99 on borders within a site is %v, expected at most 1.25 times the floor of %v", actual, floor)
	}
	latencies, floors := m.listSamples("")
	if actual, floor := getPercentile(latencies, 50), getPercentile(floors, 50); actual > floor*115/100 {
		t.Errorf("the p50 write-to-agreed is %v, expected at most 1.15 times the floor of %v", actual, floor)
	}
}

// BenchmarkRegionalLatency reports simulated milliseconds, beside those of the floor.
func BenchmarkRegionalLatency(b *testing.B) {
	m := runRegionalCity(b, 1, 80, 12, 2*time.Second)
	for _, kind := range []string{"", "border", "crossing", "junction"} {
		latencies, floors := m.listSamples(kind)
		b.Logf("%-8s %6d writes: p50 %v (floor %v), p90 %v (%v), p99 %v (%v)", kind, len(latencies),
			getPercentile(latencies, 50), getPercentile(floors, 50), getPercentile(latencies, 90), getPercentile(floors, 90),
			getPercentile(latencies, 99), getPercentile(floors, 99))
	}
	b.Logf("commits beyond their floor: p50 %v, p90 %v, p99 %v; reads: p50 %v, p99 %v; %.2f packets/write",
		getPercentile(m.commitDelays, 50), getPercentile(m.commitDelays, 90), getPercentile(m.commitDelays, 99),
		getPercentile(m.readTimes, 50), getPercentile(m.readTimes, 99), float64(m.packetCount)/float64(len(m.commitDelays)))
}
