package citysim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

var (
	coreSeed         = flag.Uint64("core-seed", 1, "seed of BenchmarkSharedCores")
	coreNodeCount    = flag.Int("core-nodes", 15, "nodes of BenchmarkSharedCores")
	coreDuration     = flag.Duration("core-duration", 30*time.Second, "simulated time of BenchmarkSharedCores")
	corePlacement    = flag.String("core-placement", "triples", "placement of BenchmarkSharedCores: triples, spread or interleaved")
	coreHasBalancing = flag.Bool("core-balancing", true, "whether BenchmarkSharedCores balances")
	coreBusiestRate  = flag.Float64("core-busiest-rate", 0, "further writes a second to the busiest overlap of BenchmarkSharedCores")
	coreStealRatio   = flag.Float64("core-steal-ratio", 1.5, "stolen time over the work of the slow machine of BenchmarkSharedCores")
)

// These costs make a machine with the regional load about 65% busy, like the median one of the national runs.
const (
	coreTileCount  = 80
	corePacketCost = 105 * time.Microsecond
	coreWriteCost  = 35 * time.Microsecond
	// coreTileCost is for one second.
	coreTileCost = 5300 * time.Microsecond
	// The batches of a late node grow. At halfCostBacklog its tiles cost half as much.
	halfCostBacklog = 25 * time.Millisecond
	// processShare is the part of that work which counts as the node's CPU time.
	processShare = 0.43
	// A hypervisor withholds a core in bursts. Their sum is stealRatio times the machine's work.
	meanStealBurst    = 12 * time.Millisecond
	typicalStealRatio = 0.1
	coreStepInterval  = 2 * time.Millisecond
	coreReportPeriod  = 5 * time.Second
	slowWriteLatency  = 150 * time.Millisecond
)

// sharedCore charges one machine's core for what the simulator omits, and reports its use as the daemon does.
type sharedCore struct {
	node                                *sim.Node
	stealRatio                          float64
	ownedCount, packetCount, writeCount int
	uncountedWork, work, stolen         time.Duration
	usage                               controller.Usage
	busyShare                           float64
}

func (c *sharedCore) addWork(duration time.Duration) {
	c.node.OccupyCore(duration)
	c.uncountedWork += duration
}

func (c *sharedCore) runStep(city *City) {
	batchingFactor := 1 / (1 + float64(c.node.GetCoreBacklog())/float64(halfCostBacklog))
	c.addWork(time.Duration(batchingFactor * float64(c.ownedCount) * float64(coreTileCost) * coreStepInterval.Seconds()))
	packetCount := 0
	for class := range c.node.Sent {
		packetCount += int(c.node.Sent[class].Packets + c.node.Received[class].Packets)
	}
	work := c.uncountedWork + time.Duration(packetCount-c.packetCount)*corePacketCost
	c.packetCount, c.uncountedWork, c.work = packetCount, 0, c.work+work
	if city.Random.Float64()*float64(meanStealBurst) < c.stealRatio*float64(work) {
		burst := time.Duration(min(city.Random.ExpFloat64(), 7) * float64(meanStealBurst))
		c.node.OccupyCore(burst)
		c.stolen += burst
	}
}

// reportUsage runs once a second.
func (c *sharedCore) reportUsage() {
	demand := (c.work + c.stolen).Seconds()
	c.usage.CPUTime += time.Duration(processShare * float64(c.work) / max(demand, 1))
	c.busyShare, c.work, c.stolen = min(demand, 1), 0, 0
	if usage, busyShare := c.usage, c.busyShare; c.node.IsRunning() {
		c.node.Submit(func(n *node.Node) {
			n.SetUsage(usage)
			n.SetPressure(busyShare)
		})
	}
}

// coreCity is the regional load on one-core machines. Each client is in the site of its tile's first owner.
type coreCity struct {
	*regionalMeter
	cores map[*sim.Node]*sharedCore
	// observed is the machine that a scenario slows down.
	observed *sim.Node
	// clientDelays holds the round trip to the owner of each write that was sent to another site.
	clientDelays           map[*timedWrite]time.Duration
	failedCount, moveCount int
}

// spreadSecondBackups divides each node's tiles among three second backups.
func spreadSecondBackups(file *topology.File) {
	perSite := len(file.Nodes) / 3
	for index := range file.Nodes {
		second := slices.IndexFunc(file.Nodes, func(n topology.NodeSpec) bool { return n.Name == file.Nodes[index].Backups[1] })
		for step := 1; step <= 2; step++ {
			file.Nodes[index].Backups = append(file.Nodes[index].Backups, file.Nodes[second/perSite*perSite+(second+step)%perSite].Name)
		}
	}
}

// generateCoreFile gives an interleaved node two regions of half the size, half a site apart.
func generateCoreFile(b *testing.B) *topology.File {
	shape := generate.Options{Shape: generate.ShapeCity, TileCount: coreTileCount * *coreNodeCount, Seed: *coreSeed}
	shape.Deployment = generate.Deployment{NodeCount: *coreNodeCount, MachineCount: *coreNodeCount, SiteCount: 3, GroupsNeighbours: true}
	file, err := generate.Generate(shape)
	if err != nil {
		b.Fatal(err)
	}
	switch perSite := *coreNodeCount / 3; *corePlacement {
	case "spread":
		spreadSecondBackups(file)
	case "interleaved":
		shape.NodeCount *= 2
		halves, err := generate.Generate(shape)
		if err != nil {
			b.Fatal(err)
		}
		for index, tile := range halves.Tiles {
			half := slices.IndexFunc(halves.Nodes, func(n topology.NodeSpec) bool { return n.Name == tile.Node })
			file.Tiles[index].Node = file.Nodes[half/(2*perSite)*perSite+half%perSite].Name
		}
	}
	return file
}

func startCoreCity(b *testing.B) *coreCity {
	settings, workload := sim.NewOptions(*coreSeed), bench.NewWorkload(coreTileCount/2**coreNodeCount)
	workload.Seed, workload.WideRate = *coreSeed, 0.4*float64(*coreNodeCount)
	workload.BusiestRate = *coreBusiestRate
	settings.DiskLatency, settings.DiscardsDiskWrites, settings.BusyShare = sim.Latency{Min: diskLatency / 2, Max: diskLatency * 3 / 2}, true, 1
	settings.Network.Latency = sim.Latency{Min: getSiteRoundTrip("s1", "s2") / 2}
	settings.Configure = func(config *node.Config) { config.DisableBalancing = !*coreHasBalancing }
	city, err := startCityFromFile(b.Context(), generateCoreFile(b), settings, workload)
	if err != nil {
		b.Fatal(err)
	}
	c := &coreCity{regionalMeter: newRegionalMeter(city), observed: city.Nodes[1], cores: map[*sim.Node]*sharedCore{}, clientDelays: map[*timedWrite]time.Duration{}}
	city.Network.Latency, city.Options.CycleInterval = sim.Latency{Min: hopLatency}, busyCycleInterval
	city.Network.GetPathDelay = func(from, to *sim.Node) time.Duration {
		c.packetCount++
		return getSiteRoundTrip(from.Local.Self.Site, to.Local.Self.Site) / 2
	}
	city.StartWatches(func(*topology.LocalTile, []int) Sink { return c })
	moveWatch := city.OnOwnerEpochBegin
	city.OnOwnerEpochBegin = func(n *sim.Node, tile *topology.LocalTile, ownerEpoch uint64) {
		c.moveCount++
		moveWatch(n, tile, ownerEpoch)
	}
	c.startCores()
	city.StartLoad(Clients{SendWrite: c.sendWrite})
	city.RunFor(4 * time.Second)
	c.takeSummary()
	return c
}

func (c *coreCity) startCores() {
	for _, n := range c.city.Nodes {
		core := &sharedCore{node: n, stealRatio: 2 * typicalStealRatio * c.city.Random.Float64(), usage: controller.Usage{CoreCount: 1}}
		c.cores[n], n.PacketCost = core, corePacketCost
		core.runStep(c.city)
		core.work, core.stolen = 0, 0
		c.city.repeatAction(1, func() time.Duration { core.runStep(c.city); return coreStepInterval })
		c.city.repeatAction(1, func() time.Duration { core.reportUsage(); return time.Second })
	}
	c.city.repeatAction(1, func() time.Duration {
		for _, core := range c.cores {
			core.ownedCount = 0
		}
		for tile := range c.city.Gateways {
			c.cores[c.city.GetOwner(tile)].ownedCount++
		}
		return 100 * time.Millisecond
	})
}

func (c *coreCity) sendWrite(gateway *Gateway, write bench.Write) {
	owner, _ := gateway.GetOwner()
	c.cores[owner].addWork(coreWriteCost)
	c.cores[owner].writeCount++
	timed := &timedWrite{site: owner.Local.Self.Site, sentAt: c.city.Now()}
	if delay := getSiteRoundTrip(timed.site, gateway.Node.Local.Self.Site); delay > 0 {
		c.clientDelays[timed] = delay
	}
	gateway.SendWrites([]bench.Write{write}, func(results node.WriteResults, err error) {
		if err != nil {
			c.failedCount++
			return
		}
		for version := range results.All() {
			key := keyName{write.Strip, write.Field.Name, write.Key}
			c.writes[version], c.byKey[key] = timed, append(c.byKey[key], version)
		}
	})
}

// takeSummary describes the writes that have been agreed since the previous call.
func (c *coreCity) takeSummary() string {
	var latencies []time.Duration
	slowCount := 0
	for _, write := range c.writes {
		if write.kind == "" || write.sentAt == 0 {
			continue
		}
		latency := write.latency + c.clientDelays[write]
		if latencies, write.sentAt = append(latencies, latency), 0; latency > slowWriteLatency {
			slowCount++
		}
	}
	var busyShares []float64
	for _, n := range c.city.Nodes {
		busyShares = append(busyShares, c.cores[n].busyShare)
	}
	summary := fmt.Sprintf("p50 %3d ms, p99 %4d ms, %5.2f%% over %v, %d failed, %.3f datagrams a write, %3d new owners, %s owns %2d, busy shares %.2f",
		getPercentile(latencies, 50).Milliseconds(), getPercentile(latencies, 99).Milliseconds(), 100*float64(slowCount)/float64(len(latencies)), slowWriteLatency,
		c.failedCount, float64(c.packetCount)/float64(len(latencies)), c.moveCount, c.observed, c.cores[c.observed].ownedCount, busyShares)
	c.packetCount, c.failedCount, c.moveCount = 0, 0, 0
	return summary
}

// startRushHour sends rate writes a second to the borders of a district with the tiles of one node. It moves by its size in 10 s.
func (c *coreCity) startRushHour(rate float64) {
	file, startTime := c.city.Topology.File, c.city.Now()
	writesByTile := map[string][]bench.Write{}
	c.city.Source.VisitPreload(func(writes []bench.Write) {
		if _, tile := c.city.Gateways[writes[0].Tile].GetOwner(); len(tile.StripsByName[writes[0].Strip].Members) == 2 {
			writesByTile[writes[0].Tile] = append(writesByTile[writes[0].Tile], writes...)
		}
	})
	c.city.repeatAction(rate, func() time.Duration {
		offset := int(coreTileCount * (c.city.Now() - startTime) / (10 * time.Second))
		tile := file.Tiles[(offset+c.city.Random.IntN(coreTileCount))%len(file.Tiles)].Name
		if writes := writesByTile[tile]; len(writes) > 0 {
			c.sendWrite(c.city.Gateways[tile], writes[c.city.Random.IntN(len(writes))])
		}
		return time.Duration(c.city.Random.ExpFloat64() / rate * float64(time.Second))
	})
}

// BenchmarkSharedCores prints a row for each 5 s after a fault. It omits the writes that a dead owner never answers
// (journal/decisions/balancing-slow-machines.md).
func BenchmarkSharedCores(b *testing.B) {
	faults := map[string]func(*coreCity){
		"healthy":      func(*coreCity) {},
		"slow-machine": func(c *coreCity) { c.cores[c.observed].stealRatio = *coreStealRatio },
		"slow-busiest-machine": func(c *coreCity) {
			c.observed = slices.MaxFunc(c.city.Nodes, func(a, b *sim.Node) int { return c.cores[a].writeCount - c.cores[b].writeCount })
			c.cores[c.observed].stealRatio = *coreStealRatio
		},
		"rush-hour": func(c *coreCity) { c.startRushHour(24_000) },
		"lost-site": func(c *coreCity) {
			for _, n := range c.city.Nodes {
				if n.Local.Self.Site == "s0" {
					n.Crash()
				}
			}
		},
	}
	for name, injectFault := range faults {
		b.Run(name, func(b *testing.B) {
			c := startCoreCity(b)
			injectFault(c)
			for elapsed := coreReportPeriod; elapsed <= *coreDuration; elapsed += coreReportPeriod {
				if c.city.RunFor(coreReportPeriod); c.city.Err() != nil {
					b.Fatal(c.city.Err())
				}
				fmt.Printf("%3.0f s: %s\n", elapsed.Seconds(), c.takeSummary())
			}
		})
	}
}
