// Package randomized derives a whole simulation from one seed: a small topology, the nodes' settings,
// a workload and a schedule of faults. Package promise checks it throughout. When the faults end,
// the cluster must recover, converge, agree and restore its redundancy.
package randomized

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// Result summarizes a run.
type Result struct {
	promise.Statistics
	DiskLossCount, GenerationCount, StartCount, DeclarationCount, TimedFaultCount int
	// ControllerOutageCount counts the machines of the cluster state that were down during a timed fault.
	OperationCount, RepairCount, RemovedNodeCount, DeletionCount, BalancedCount, ControllerOutageCount int
	ForeignDiskCount, DoubleDiskLossCount, PurgeCheckCount, RevivalCount, MoveFaultCount               int
	SiteFailureCount, SiteDiskLossCount, LinkFailureCount, SecondFailureCount                          int
	FinalizationCount                                                                                  int
	GrowthCount                                                                                        int
	RefusedRetryCount                                                                                  int
	PacketCount                                                                                        uint64
	SimulatedTime                                                                                      time.Duration
}

type run struct {
	Result
	workload
	messageFaults
	generations
	restoration
	upgrade
	consumers
	random  *rand.Rand
	cluster *sim.Cluster
	checker *promise.Checker

	failureTimeout, repairDelay, purgeDelay time.Duration
	// hasFutureClock reports that a wall clock has been far ahead, so that some deletes may never be purged.
	hasFutureClock bool
	// hasDefaultLimits keeps the default budgets and failure timeout, to which the time limits apply.
	hasDefaultLimits bool
	hasColdBackups   bool

	// duration is the length of the phase with clients and faults, during which isActive is set.
	duration time.Duration
	isActive bool
	// isQuiet is set while the cluster has to converge without reads.
	isQuiet bool

	faults                      []func()
	images                      map[*sim.Machine][]sim.DiskImage
	isRedundant, isTrustingDisk bool
	siteProtection              siteProtection
	// maxSiteRoundTrip is what the distance adds to a round trip between the two farthest sites.
	maxSiteRoundTrip time.Duration
	linkRepairs      []func()
	// unconfirmed lists the nodes that have yet to report redundancy.
	unconfirmed []*sim.Node
	// repairedLossCounts holds the Node.DiskLossCount of each node that has reported redundancy, as of then.
	repairedLossCounts map[*sim.Node]int
	// trial is nil until a node gets the directory of another cluster.
	trial *sim.Cluster
	// operations lists the operator's commands that have not ended.
	operations []*operation
	// savers lists the saves that have begun among the faults.
	savers []*sim.Saver
}

// Run runs the simulation of seed, and returns the first violation or panic. trace may be nil.
func Run(seed uint64, trace io.Writer) (result Result, err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("panic: %v\n%s", recovered, debug.Stack())
		}
	}()
	if seed%successionSeedDivisor == 0 {
		return runSuccession(seed, trace)
	}
	r := newRun(rand.New(rand.NewPCG(seed, 1)))
	runFaults, machineCount, hasControllerMachines := r.runMixedFaults, pick(r.random, 2, 3, 3, 3, 4, 4, 5), false
	r.repairDelay = pick(r.random, 100*time.Millisecond, time.Second, 3*time.Second, time.Minute)
	switch r.random.IntN(16) {
	case 0:
		runFaults, machineCount = r.runReplicaChanges, pick(r.random, 4, 5, 6)
	case 1, 2:
		runFaults, machineCount, r.hasDefaultLimits = r.runTimedFaults, pick(r.random, 3, 4, 5), true
		r.repairDelay, hasControllerMachines = time.Minute, r.random.IntN(2) == 0
	case 3, 4, 5:
		runFaults, machineCount = r.runOperations, pick(r.random, 2, 3, 4, 4, 5, 6)
	case 6:
		runFaults, machineCount, r.hasDefaultLimits = r.runTimedOperations, pick(r.random, 4, 5, 6), true
		r.repairDelay = pick(r.random, time.Second, 3*time.Second)
	case 7:
		runFaults, machineCount, r.hasDefaultLimits = r.runRepairs, pick(r.random, 4, 5, 6, 7), true
		r.repairDelay = pick(r.random, 100*time.Millisecond, 3*time.Second)
	}
	if seed%growthSeedDivisor == 0 {
		runFaults, machineCount, hasControllerMachines, r.hasDefaultLimits = r.runGrowth, max(machineCount, 3), false, true
	}
	sites, siteMachineCount, isTimed := r.drawSites(seed)
	if isTimed {
		runFaults, hasControllerMachines, r.hasDefaultLimits = r.runSiteFailures, false, true
	}
	first := drawLayout(r.random, cmp.Or(siteMachineCount, machineCount), hasControllerMachines)
	first.siteLayout, first.fields = sites, r.drawFields(seed)
	if err := r.createCluster(first, r.drawOptions(seed, trace)); err != nil {
		return result, err
	}
	r.drawSiteDelays(seed)
	r.startActivePhase()
	r.startConsumers()
	r.scheduleFinalization()
	runFaults()
	r.scheduleSaves()
	r.cluster.RunFor(r.duration)
	r.isActive = false
	r.stopConsumers()
	r.checkProgress()
	r.awaitFinalization()
	r.checkConsumers()
	if r.random.IntN(8) == 0 && r.cluster.Err() == nil && !r.isRestoreSource() {
		r.checkDoubleDiskLoss()
	}
	err = r.restoreElsewhere(seed, trace)
	return r.summarize(), err
}

func newRun(random *rand.Rand) *run {
	return &run{random: random, images: map[*sim.Machine][]sim.DiskImage{}, isRedundant: true, repairedLossCounts: map[*sim.Node]int{}}
}

// createCluster starts no node.
func (r *run) createCluster(first *layout, options sim.Options) error {
	compiled, err := topology.Compile(first.makeFile())
	if err != nil {
		return err
	}
	r.cluster = sim.NewCluster(compiled, options)
	r.checker = promise.NewChecker(r.cluster)
	r.cluster.OnFatalError, r.cluster.OnRevision, r.cluster.MayStart = r.replaceUnusableFile, r.followRevision, r.mayStart
	r.wasMember = map[string]bool{}
	r.addFile(first, compiled)
	r.adoptGeneration()
	return nil
}

func (r *run) drawOptions(seed uint64, trace io.Writer) sim.Options {
	options := sim.NewOptions(seed)
	options.Trace, options.ClusterVersion = trace, r.drawClusterVersion(seed)
	options.Network.Latency = sim.Latency{Min: 100 * time.Microsecond, Max: pick(r.random, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond)}
	options.DiskLatency = sim.Latency{Min: 50 * time.Microsecond, Max: pick(r.random, 100*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)}
	options.CheckpointLatency.Max = pick(r.random, 5*time.Millisecond, 500*time.Millisecond)
	options.BatchLatency.Max = pick(r.random, 20*time.Microsecond, time.Millisecond)

	options.TaskLatency.Max = pick(r.random, 2*time.Millisecond, 50*time.Millisecond, 500*time.Millisecond)
	disablesBalancing := r.random.IntN(4) == 0
	if !r.hasDefaultLimits {
		options.TaskLatency.Max = pick(r.random, options.TaskLatency.Max, options.TaskLatency.Max, 3*time.Second)
		options.DatagramCost = pick(r.random, 0, time.Millisecond, 5*time.Millisecond)
		options.BusyShare = pick(r.random, 0, 0.9)
	}

	rewriteBytes, checkpointBytes := pick(r.random, 1, 300, 3000, 1<<20), pick(r.random, 1, 1000, 10_000, 1<<20)
	historyBytes := pick(r.random, 500, 64<<20, 64<<20)
	probeInterval := pick(r.random, time.Second, 10*time.Second)
	r.failureTimeout = 150 * time.Millisecond
	if !r.hasDefaultLimits && r.random.IntN(4) == 0 {
		r.failureTimeout = 20 * time.Millisecond
	}
	r.hasColdBackups = r.random.IntN(8) == 0
	hasSmallBudgets, alwaysBootstraps := !r.hasDefaultLimits && r.random.IntN(4) == 0, r.random.IntN(4) == 0
	sendsToBoth, disablesShortcuts := r.random.IntN(4) == 0, r.random.IntN(8) == 0
	scanCellCount := 20_000
	if !r.hasDefaultLimits {
		scanCellCount = pick(r.random, 2, scanCellCount)
	}
	r.purgeDelay = pick(r.random, 100*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond, 20*time.Second)
	receiptBytes, maxProducerCount := pick(r.random, 30, 1<<20), pick(r.random, 2, 1000)
	r.drawRetention(seed)
	options.Configure = func(config *node.Config) {
		// The two producers without an issue time are kept for 144 times as long, which exceeds a run.
		config.ProducerRetention, config.ReceiptBytes, config.MaxProducerCount = 3*time.Second, receiptBytes, maxProducerCount
		config.PurgeDelay, config.ScanCellCount = r.purgeDelay, scanCellCount
		config.MinRewriteBytes, config.MinCheckpointBytes = rewriteBytes, checkpointBytes
		// The tiles of a run are small, so two thirds of the seeds treat every tile as large.
		if options.Seed%3 != 0 {
			config.LargeCellCount, config.MinPreloadBytes = 0, 0
		}
		if options.Seed%3 == 1 {
			config.MinStandbyBytes = 1
		}
		// A seventh of the seeds have so little room for unlogged cells that messages commit first, and in parts.
		if options.Seed%7 == 0 {
			config.MaxUnloggedBytes = 400
		}
		// A node with many cores has more appends in flight.
		if options.Seed%2 == 0 {
			config.CoreCount = 8
		}
		config.HistoryBytes, config.ProbeInterval, config.MemoryLimitBytes = historyBytes, probeInterval, ampleMemoryBytes
		config.SendToBothBackups, config.DisableShortcuts = sendsToBoth, disablesShortcuts
		config.FailureTimeout, config.HasColdBackups = r.failureTimeout, r.hasColdBackups
		// Few runs have a network that is slow enough to open a wide strip, so a fifth of the seeds treat every round trip as slow.
		if options.Seed%5 == 0 {
			config.SlowRoundTrip = 0
		}
		config.RepairDelay, config.DisableBalancing = r.repairDelay, disablesBalancing
		// The checker needs the cluster to begin with the first file.
		config.Bootstrap = (config.Bootstrap || alwaysBootstraps) && (config.Topology.Generation == 1 || r.cluster.IsCreated())
		config.TrustLocalDisk = r.isTrustingDisk
		r.configureRetention(config)
		if hasSmallBudgets {
			config.GossipBytesPerSecond, config.GossipPacketsPerSecond, config.AgreementBytesPerSecond = 50_000, 100, 50_000
		}
	}
	return options
}

func (r *run) scheduleWhileActive(delay time.Duration, action func()) {
	r.cluster.Schedule(delay, func() {
		if r.isActive {
			action()
		}
	})
}

func (r *run) startActivePhase() {
	r.drawWorkload()
	r.faults, r.isActive = append(r.drawFaults(), r.listSiteFaults()...), true
	if !r.hasDefaultLimits && r.random.IntN(16) == 0 {
		machine, file := pick(r.random, r.pickMachine(), r.cluster.GetNodeByID(r.files[0].PlaceState().Node.ID).Machine), r.drawNextFile()
		r.cluster.AddNodes(file)
		machine.Topology = file
		r.scheduleRepair(r.correctMistakes)
	}
	r.cluster.StartAll()
	r.archive, r.replaysAtStart = map[*sim.Node][][]*sim.Packet{}, r.random.IntN(4) == 0
	r.cluster.Network.Intercept, r.recordings = r.intercept, map[*sim.Node]*startRecording{}
	if options := r.cluster.Options; options.BusyShare > 0 {
		r.varyBusyShares(rand.New(rand.NewPCG(options.Seed, busyShareStream)))
	}
}

// busyShareStream keeps the draws of varyBusyShares apart from all others of a seed.
const busyShareStream = 120

// varyBusyShares changes each node's share so often that the backups of a tile disagree on its successor at times.
func (r *run) varyBusyShares(random *rand.Rand) {
	for _, n := range r.cluster.Nodes {
		share := pick(random, 0.51, 1)
		n.Submit(func(machine *node.Node) { machine.SetPressure(share) })
	}
	r.scheduleWhileActive(300*time.Millisecond, func() { r.varyBusyShares(random) })
}

func (r *run) runMixedFaults() {
	// Only the longest runs keep a backup away for long enough to exclude it.
	r.duration = pick(r.random, time.Second, 3*time.Second, 3*time.Second, 8*time.Second)
	if r.random.IntN(2) == 0 {
		r.degradeNetwork()
	}
	if r.duration > 5*time.Second && r.random.IntN(2) == 0 {
		r.cluster.Schedule(sim.Latency{Max: 2 * time.Second}.Draw(r.random), r.excludeMachine)
		r.scheduleBursts(20, r.duration, 0.1)
	} else {
		r.scheduleBursts(15+r.random.IntN(25), r.duration, pick(r.random, 0.15, 0.3, 0.6))
	}
}

// scheduleBursts spreads bursts of operations over window. A fault strikes during a burst, when there
// is work in flight.
func (r *run) scheduleBursts(count int, window time.Duration, faultProbability float64) {
	for range count {
		start := sim.Latency{Max: window}.Draw(r.random)
		r.scheduleWhileActive(start, r.submitBurst)
		if r.random.Float64() < faultProbability {
			r.scheduleWhileActive(start+sim.Latency{Max: 3 * r.getRoundTrip()}.Draw(r.random), r.injectFault)
		}
	}
}

func (r *run) countPackets() (count uint64) {
	for _, n := range r.cluster.Nodes {
		for _, traffic := range n.Sent {
			count += traffic.Packets
		}
	}
	return count
}

func (r *run) summarize() Result {
	r.Statistics, r.SimulatedTime, r.PacketCount = r.checker.Statistics, r.cluster.Now(), r.countPackets()
	r.StartCount = r.countStarts()
	return r.Result
}

func (r *run) countStarts() (count int) {
	for _, n := range r.cluster.Nodes {
		count += n.StartCount
	}
	return count
}
