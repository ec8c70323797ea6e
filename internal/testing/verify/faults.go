package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/clock"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// faultType is one kind of fault. inject returns when the fault has ended.
type faultType struct {
	name   string
	inject func(injector *injector, ctx context.Context, injection *injection) error
	// minMachineCount and kind, unless they are zero, are what the fault needs of the cluster and of the host.
	minMachineCount int
	kind            localcluster.FaultKind
}

// Process faults and network faults follow two independent schedules, so that they also coincide.
var (
	processFaults = slices.Concat(siteFaults, []faultType{
		{name: "kill", inject: (*injector).killNodes},
		{name: "pause", inject: (*injector).pauseNodes},
		{name: "kill-all", inject: (*injector).killAllNodes},
		{name: "wipe", inject: (*injector).wipeMachine},
		{name: "rollback", inject: (*injector).rollBackMachine},
		{name: "cut-off-wipe", inject: (*injector).wipeBehindPartition},
		{name: "corrupt", inject: (*injector).corruptFile},
		{name: "rolling-restart", inject: (*injector).restartSequentially},
		{name: "topology-change", inject: (*injector).changeTopology},
		{name: "move-tile", inject: (*injector).moveTile},
		{name: "failed-move", inject: (*injector).failDuringMoves, minMachineCount: replicaCount},
		{name: "failed-change", inject: (*injector).failDuringChange, minMachineCount: replicaCount},
		{name: "remove-writer", inject: (*injector).removeWriter},
		{name: "reuse-names", inject: (*injector).reuseNames},
		{name: "stray-bootstrap", inject: (*injector).startStrayMachines},
		{name: faultForeignDirectory, inject: (*injector).startOnForeignDirectories},
		{name: "drain", inject: (*injector).drainMachine, minMachineCount: replicaCount},
		{name: "destroy", inject: (*injector).destroyMachines, minMachineCount: replicaCount + 1},
		{name: "late-return", inject: (*injector).returnAfterRepair, minMachineCount: replicaCount + 1},
		{name: "dead-controller", inject: (*injector).killController},
		{name: "sigterm", inject: (*injector).stopMachine},
		{name: "failover", inject: (*injector).failOverMachine},
		{name: "border-failover", inject: (*injector).failOverBorder},
		{name: "depose", inject: (*injector).deposeOwner},
		{name: "duel", inject: (*injector).forceConcurrentElections},
		{name: "failover-rollback", inject: (*injector).rollBackDuringFailover},
		{name: "declare-lost", inject: (*injector).declareLostAfterPowerCut, minMachineCount: replicaCount},
		{name: faultFrozenClock, inject: (*injector).freezeClock},
		{name: faultSlewedClock, inject: (*injector).slewClocks},
		slowDisk.newFaultType(), stallingDisk.newFaultType(), fullDisk.newFaultType(),
		packetLoss.newFaultType(), clientPort.newFaultType(), peerPort.newFaultType(),
		{"slow-backup", (*injector).slowDownBackup, replicaCount, slowDisk.kind},
		{"slow-cluster", (*injector).slowDownCluster, 0, slowDisk.kind},
		{name: faultOutage, inject: (*injector).replaceMachineAfterOutage},
	})
	networkFaults = []faultType{
		{name: "partition", inject: (*injector).partitionNetwork},
		{name: "one-way", inject: (*injector).cutOneWay},
		{name: "isolate", inject: (*injector).isolateNode},
		{name: "loss", inject: (*injector).degradeNetwork},
		{name: "lossy-node", inject: (*injector).degradeNode},
	}
	// allFaults ends with the fault that follows the schedules.
	allFaults = slices.Concat(processFaults, networkFaults, []faultType{{name: faultDeadMachine, minMachineCount: replicaCount}})
	// powerLoss needs control of a machine. Inject it from outside, into an attached cluster.
	powerLoss = history.SkippedFault{Name: "power-loss", Reason: "killing a process keeps its unsynced writes in the page cache"}
)

// Values of Options.Faults that are not a faultType.
const (
	// FaultsAll selects every fault except degraded conditions.
	FaultsAll  = "all"
	faultsNone = "none"
	// faultDegraded lasts for the whole run.
	faultDegraded = "degraded"
	// faultDeadMachine follows the schedules and lasts through the final reads.
	faultDeadMachine = "dead-machine"
)

// The faults that need special treatment.
const (
	// faultOutage takes a quarter of a default run, so it comes last in each pass over the faults.
	faultOutage = "outage"
	// faultForeignDirectory needs a trial cluster, which runs before the real one.
	faultForeignDirectory = "foreign-directory"
	// Not every host permits the faults of the clocks.
	faultFrozenClock = "frozen-clock"
	faultSlewedClock = "slewed-clock"
)

// The pause between two faults of one schedule. That of the network is long enough for a node to recover.
const (
	maxProcessFaultGap = time.Second
	minNetworkFaultGap = 1500 * time.Millisecond
	maxNetworkFaultGap = 4 * time.Second
)

// ListFaultNames returns the valid values of Options.Faults.
func ListFaultNames() []string {
	names := []string{FaultsAll, faultsNone, faultDegraded}
	for _, fault := range allFaults {
		names = append(names, fault.name)
	}
	return names
}

func validateFaultNames(names []string) error {
	for _, name := range names {
		if !slices.Contains(ListFaultNames(), name) {
			return fmt.Errorf("--faults has %q, expected some of %s", name, strings.Join(ListFaultNames(), ", "))
		}
	}
	return nil
}

// injector faults a local cluster and records what it did.
type injector struct {
	// isPreviousVersion5 reports that Options.PreviousBinaryPath is 6f7d712.
	isPreviousVersion5 bool

	options *Options
	cluster *localcluster.Cluster
	history *history.Writer
	load    *load
	builder *topologyBuilder
	// trial is a stopped cluster that was created from the first file.
	trial *localcluster.Cluster
	// directory receives the topology file of each generation.
	directory string
	// baseConditions apply while no network fault does.
	baseConditions localcluster.Conditions

	// processMutex is held for writing during a process fault, and for reading during a degraded pause. It
	// guards the six fields after it.
	processMutex sync.RWMutex
	workload     *workload.Workload
	topology     *model.File
	branch       branchState
	// redundancyUnknown is set from a disk fault until redundancy is reported as restored.
	redundancyUnknown bool
	savedMachines     []string
	wallClockSteps    []wallClockStep

	// networkMutex is held during a network fault.
	networkMutex  sync.Mutex
	injectedNames sync.Map
	// stopRelayPolls is nil before the first link fault.
	stopRelayPolls    func()
	hasRecoveryFailed atomic.Bool
	// recoveries maps a node's name to its recovery.
	recoveries sync.Map
}

// injection is one fault in progress.
type injection struct {
	history.Fault
	random *rand.Rand
	// start is when the fault began to act, which may be after a wait.
	start time.Duration
}

func (i *injector) isSelected(name string) bool {
	return slices.Contains(i.options.Faults, name) || name != faultDegraded && slices.Contains(i.options.Faults, FaultsAll)
}

// checkPossible returns the reason why this host or cluster does not permit fault, or nil.
func (i *injector) checkPossible(fault faultType) error {
	if fault.name == faultFrozenClock || fault.name == faultSlewedClock {
		return clock.CheckSupport()
	}
	if i.options.SiteCount == 0 && slices.ContainsFunc(siteFaults, func(other faultType) bool { return other.name == fault.name }) {
		return errors.New("the cluster has no sites; set --sites")
	}
	if i.options.MachineCount < fault.minMachineCount {
		return fmt.Errorf("--machines is %d, expected at least %d", i.options.MachineCount, fault.minMachineCount)
	}
	return fault.kind.CheckSupport()
}

func (i *injector) isEnabled(name string) bool {
	return i.isSelected(name) && slices.ContainsFunc(allFaults, func(fault faultType) bool { return fault.name == name && i.checkPossible(fault) == nil })
}

// listFaultKinds returns the kinds that the cluster must be prepared for.
func (i *injector) listFaultKinds() (kinds []localcluster.FaultKind) {
	for _, fault := range allFaults {
		if fault.kind != "" && i.isEnabled(fault.name) {
			kinds = append(kinds, fault.kind)
		}
	}
	return kinds
}

// run injects faults until ctx ends, and leaves every node started and the network healed.
func (i *injector) run(ctx context.Context) {
	var group sync.WaitGroup
	i.recordReleases()
	if i.isSelected(faultDegraded) {
		i.baseConditions = localcluster.Conditions{LossProbability: degradedLossProbability}
		i.cluster.Network().SetConditions(i.baseConditions)
		defer i.cluster.Network().SetConditions(localcluster.Conditions{})
		for index, node := range i.cluster.Nodes() {
			group.Go(func() { i.pausePeriodically(ctx, newRandom(i.options.Seed, streamDegraded+uint64(index)), node) })
		}
	}
	if i.options.PreviousBinaryPath != "" {
		group.Go(func() { i.runUpgrade(ctx) })
	}
	group.Go(func() {
		i.runSchedule(ctx, newRandom(i.options.Seed, streamProcessFaults), processFaults, &i.processMutex, 0, maxProcessFaultGap)
	})
	i.runSchedule(ctx, newRandom(i.options.Seed, streamNetworkFaults), networkFaults, &i.networkMutex, minNetworkFaultGap, maxNetworkFaultGap)
	group.Wait()
	<-ctx.Done()
	i.stopPollingRelays()
	if err := i.undoWallClockSteps(); err != nil {
		i.history.AppendEvent(history.Event{RecoveryFailure: err.Error()})
	}
}

// runSchedule injects each selected fault once, in random order, and then starts again.
func (i *injector) runSchedule(ctx context.Context, random *rand.Rand, faults []faultType, lock sync.Locker, minGap, maxGap time.Duration) {
	faults = slices.DeleteFunc(slices.Clone(faults), func(fault faultType) bool { return !i.isEnabled(fault.name) })
	for len(faults) > 0 {
		order := shuffle(random, faults)
		if index := slices.IndexFunc(order, func(fault faultType) bool { return fault.name == faultOutage }); index >= 0 {
			order[index], order[len(order)-1] = order[len(order)-1], order[index]
		}
		for _, fault := range order {
			if !workload.Sleep(ctx, chooseDuration(random, minGap, maxGap)) {
				return
			}
			lock.Lock()
			succeeded := i.injectOrReport(ctx, random, fault)
			lock.Unlock()
			if !succeeded {
				return
			}
		}
	}
}

// injectOrReport injects fault. If the cluster does not recover from it, it records that and returns false.
func (i *injector) injectOrReport(ctx context.Context, random *rand.Rand, fault faultType) bool {
	err := i.injectFault(ctx, random, fault)
	if err != nil {
		i.hasRecoveryFailed.Store(true)
		i.history.AppendEvent(history.Event{RecoveryFailure: fmt.Sprintf("fault %s: %v", fault.name, err)})
	}
	return err == nil
}

func (i *injector) injectFault(ctx context.Context, random *rand.Rand, fault faultType) error {
	current := &injection{Fault: history.Fault{Name: fault.name}, random: random, start: i.history.Now()}
	err := fault.inject(i, ctx, current)
	i.history.Append(&history.Record{Kind: history.KindEvent, Start: current.start, Event: &history.Event{Fault: &current.Fault}})
	i.injectedNames.Store(fault.name, true)
	if fault.name != faultDegraded {
		i.options.Logger.Info("injected a fault", "fault", cmp.Or(fault.name, "step"), "start", current.start.Round(time.Millisecond),
			"end", i.history.Now().Round(time.Millisecond), "down", current.Down,
			"cuts", slices.Concat(current.Cuts, current.BypassedCuts))
	}
	return err
}

// injectStep records a part of parent as a fault of its own, without a name.
func (i *injector) injectStep(ctx context.Context, parent *injection, inject func(*injection) error) error {
	return i.injectFault(ctx, parent.random, faultType{name: "", inject: func(_ *injector, _ context.Context, step *injection) error { return inject(step) }})
}

// sustainFault keeps a fault that has just taken effect for a random time, and notes that span as certain.
func (i *injector) sustainFault(ctx context.Context, current *injection, minDuration, maxDuration time.Duration) {
	current.From = i.history.Now()
	workload.Sleep(ctx, chooseDuration(current.random, minDuration, maxDuration))
	current.Until = i.history.Now()
}

// failNodes keeps a fault of nodes in effect while during runs, and describes it in current. It does not wait for
// the recovery of killed nodes.
func (i *injector) failNodes(ctx context.Context, current *injection, kind localcluster.FaultKind, nodes localcluster.Group, during func() error) error {
	switch kind {
	case localcluster.FaultKill, localcluster.FaultStop, localcluster.FaultFreeze:
		current.Down = nodes.Names()
	case localcluster.FaultCut:
		current.Cuts = addReverseCut(i.separateNodes(nodes.Names()))
	default:
		current.Lossy = kind == localcluster.FaultPacketLoss
		defer i.recordRecovery(current, nodes)
	}
	end, err := i.cluster.BeginFault(kind, nodes)
	if err != nil {
		return err
	}
	current.From = i.history.Now()
	err = during()
	current.Until = i.history.Now()
	ctx, cancel := i.newHealContext(ctx)
	defer cancel()
	return errors.Join(err, end(ctx))
}

// failNodesFor is failNodes for a random time.
func (i *injector) failNodesFor(ctx context.Context, current *injection, kind localcluster.FaultKind, nodes localcluster.Group, minDuration, maxDuration time.Duration) error {
	return i.failNodes(ctx, current, kind, nodes, func() error {
		i.sustainFault(ctx, current, minDuration, maxDuration)
		return nil
	})
}

// newHealContext returns a context that ends after the heal timeout, and not with ctx. A node that has been
// unhealthy is not ready and takes no tile for up to maxVerdictDuration, so the timeout begins after that.
func (i *injector) newHealContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), i.options.HealTimeout+i.getRemainingVerdictTime())
}

// recordSkippedFaults names every fault that the run did not inject.
func (i *injector) recordSkippedFaults() {
	var unselected []string
	skipped := []history.SkippedFault{powerLoss}
	for _, fault := range allFaults {
		if _, injected := i.injectedNames.Load(fault.name); !i.isSelected(fault.name) {
			unselected = append(unselected, fault.name)
		} else if err := i.checkPossible(fault); err != nil {
			skipped = append(skipped, history.SkippedFault{Name: fault.name, Reason: err.Error()})
		} else if !injected {
			skipped = append(skipped, history.SkippedFault{Name: fault.name, Reason: "the run ended first; raise --duration"})
		}
	}
	if len(unselected) > 0 {
		skipped = append(skipped, history.SkippedFault{Name: strings.Join(unselected, ", "), Reason: "not selected by --faults"})
	}
	for _, fault := range skipped {
		i.history.AppendEvent(history.Event{Skipped: &fault})
	}
}

func chooseDuration(random *rand.Rand, minDuration, maxDuration time.Duration) time.Duration {
	return minDuration + time.Duration(random.Int64N(int64(maxDuration-minDuration)+1))
}
