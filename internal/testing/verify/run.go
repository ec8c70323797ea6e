// Package verify runs a cluster under load and faults, records what its clients send and receive, and checks
// that record against Sheafstore's promises. It sees the nodes only as a client does.
//
// Package workload is the clients, history the record, check the rules, and model the checker's own reading
// of the topology. This package starts the cluster, injects the faults and orders the phases of a run.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/check"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// Options configures a run. NewOptions returns the defaults.
type Options struct {
	Duration time.Duration
	// Seed fixes the topology, the order of the faults and each client's choices, but not their timing.
	Seed uint64
	// HealTimeout bounds each wait for the cluster to recover or converge.
	HealTimeout time.Duration
	Load        workload.Options
	// TileCount is the size of a local cluster, or the most tiles that the run uses of an attached one.
	TileCount int
	// PurgeDelay is the nodes' --purge-delay. For an attached cluster it may be 0, and no purge is then required.
	PurgeDelay time.Duration
	// HistoryPath, if set, keeps the history there.
	HistoryPath string
	Logger      *slog.Logger

	// TopologyPath, if set, attaches the run to that existing cluster, and the fields below do not apply.
	TopologyPath         string
	CredentialsDirectory string

	BinaryPath string
	// PreviousBinaryPath, if set, is an executable of the previous release, with which the run mixes BinaryPath; see mixReleases.
	PreviousBinaryPath string
	NodeCount          int
	MachineCount       int
	// SiteCount is 0 for a cluster without sites. Consecutive machines share a site.
	SiteCount int
	// SiteRoundTrips is that of localcluster.Options.
	SiteRoundTrips []time.Duration
	// RepairDelay is the nodes' --repair-delay.
	RepairDelay time.Duration
	// Faults holds names from ListFaultNames.
	Faults []string
}

// NewOptions returns options for a run that a machine with two cores can carry.
func NewOptions() Options {
	return Options{
		Duration: 30 * time.Second, HealTimeout: time.Minute, TileCount: 10, NodeCount: 8, MachineCount: 4,
		RepairDelay: 5 * time.Second, PurgeDelay: time.Second,
		Faults: []string{FaultsAll}, Logger: slog.New(slog.DiscardHandler),
		Load: workload.Options{
			WritesPerSecond: 600, ReadsPerSecond: 600, KeysPerStrip: 6, WatchersPerTile: 1, HeartbeatInterval: 100 * time.Millisecond,
		},
	}
}

func (o *Options) validate() error {
	load := o.Load
	switch {
	case o.Duration <= 0 || o.HealTimeout <= 0:
		return fmt.Errorf("--duration is %v and --heal-timeout is %v, expected both above 0", o.Duration, o.HealTimeout)
	case !(load.WritesPerSecond > 0 && load.ReadsPerSecond > 0):
		return fmt.Errorf("--write-rate is %v and --read-rate is %v, expected both above 0", load.WritesPerSecond, load.ReadsPerSecond)
	case !(load.BusiestWritesPerSecond == 0 || load.BusiestWritesPerSecond >= 1 && load.BusiestWritesPerSecond <= maxBusiestWritesPerSecond):
		return fmt.Errorf("--busiest-rate is %v, expected 0, or 1 to %d", load.BusiestWritesPerSecond, maxBusiestWritesPerSecond)
	case load.KeysPerStrip < 1 || load.KeysPerStrip > maxKeysPerStrip:
		return fmt.Errorf("--keys is %d, expected 1 to %d", load.KeysPerStrip, maxKeysPerStrip)
	case load.WatchersPerTile < 0 || load.HeartbeatInterval < time.Millisecond:
		return fmt.Errorf("--watchers is %d and --heartbeat is %v, expected at least 0 and 1ms", load.WatchersPerTile, load.HeartbeatInterval)
	case o.TopologyPath == "" && (o.MachineCount < 2 || o.NodeCount < o.MachineCount || o.TileCount < max(3, o.NodeCount)):
		return fmt.Errorf("--machines is %d, --nodes is %d and --tiles is %d, expected 2 <= machines <= nodes <= tiles, and at least 3 tiles",
			o.MachineCount, o.NodeCount, o.TileCount)
	case o.SiteCount != 0 && (o.SiteCount < minSiteCount || o.MachineCount/MinMachinesPerSite < o.SiteCount):
		return fmt.Errorf("--sites is %d and --machines is %d, expected 0 or at least %d sites, with %d machines for each",
			o.SiteCount, o.MachineCount, minSiteCount, MinMachinesPerSite)
	}
	return validateFaultNames(o.Faults)
}

const (
	// maxKeysPerStrip keeps the final read of a strip, with the keys of added fields, in one request.
	maxKeysPerStrip = 900
	// maxBusiestWritesPerSecond bounds the number of readers, which follows that rate.
	maxBusiestWritesPerSecond = 100_000
)

// The streams of random numbers that a seed yields. They are far from those of package workload.
const (
	streamTopology uint64 = 1<<63 + iota
	streamProcessFaults
	streamNetworkFaults
	streamLastPartition
	streamDeadMachine
	streamDegraded
	// streamUpgrade precedes the others, since each node has a stream after streamDegraded.
	streamUpgrade = streamTopology - 1
)

func newRandom(seed, stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, stream))
}

// Run records a history and checks it. A violation is in the report, not in the error. After a violation or
// an error the run's directory, with the history and the nodes' logs and data, is kept and logged.
func Run(ctx context.Context, options Options) (report *check.Report, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "sheaf-verify-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err == nil && report.CountViolations() == 0 {
			err = os.RemoveAll(directory)
		} else if os.Remove(directory) != nil {
			options.Logger.Warn("kept the files of the failed run", "directory", directory)
		}
	}()
	if options.HistoryPath == "" {
		options.HistoryPath = filepath.Join(directory, "history")
	}
	record := recordLocalCluster
	if options.TopologyPath != "" {
		record = recordAttachedCluster
	}
	if err := record(ctx, &run{options: &options, directory: directory}); err != nil {
		return nil, err
	}
	options.Logger.Info("checking the history")
	return CheckHistory(options.HistoryPath)
}

// CheckHistory checks the saved history at path.
func CheckHistory(path string) (*check.Report, error) {
	file, err := history.Open(path)
	if err != nil {
		return nil, err
	}
	return check.Run(&file.Header, file.Scan)
}

// run is the state of one recording.
type run struct {
	options   *Options
	directory string
	header    history.Header
	// secrets is the content of credentialsDirectory. A local cluster has neither.
	secrets              *credentials.Client
	credentialsDirectory string
	load                 *load
	consumers            workload.Consumers
	stopConsumers        func()
	// injector is nil for an attached cluster.
	injector *injector
}

func (o *Options) newClusterOptions(topologyPath, dataDirectory string) localcluster.Options {
	return localcluster.Options{
		BinaryPath: o.BinaryPath, TopologyPath: topologyPath, DataDirectory: dataDirectory, Bootstrap: true,
		NodeFlags: []string{"--repair-delay", o.RepairDelay.String(), "--purge-delay", o.PurgeDelay.String()},
		// The nodes listen on loopback and must not pick up the credentials of another cluster.
		Environment: []string{"SHEAF_CREDENTIALS="},
	}
}

func recordLocalCluster(ctx context.Context, r *run) error {
	var ports localcluster.PortAllocator
	defer ports.Release()
	builder, err := generateTopology(newRandom(r.options.Seed, streamTopology), r.options, &ports)
	if err != nil {
		return err
	}
	file := builder.file
	if r.options.PreviousBinaryPath == "" {
		file.Dispatch = model.NewDispatch(file.Nodes)
	}
	path, err := writeTopology(r.directory, file)
	if err != nil {
		return err
	}
	startContext, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	r.header = history.Header{Topology: file, KeyPrefix: "k"}
	r.injector = &injector{options: r.options, directory: r.directory, topology: file, builder: builder}
	options := r.options.newClusterOptions(path, r.directory)
	if r.injector.isEnabled(faultForeignDirectory) {
		// Both releases open the directories of the previous one.
		trialOptions := options
		trialOptions.BinaryPath = cmp.Or(r.options.PreviousBinaryPath, options.BinaryPath)
		if r.injector.trial, err = runTrial(startContext, trialOptions, file, r.header.KeyPrefix); err != nil {
			return fmt.Errorf("run the trial cluster: %w", err)
		}
	}
	options.RelayNetwork, options.Faults = true, r.injector.listFaultKinds()
	options.SiteRoundTrips = r.options.SiteRoundTrips
	r.injector.cluster, err = localcluster.New(options)
	if err != nil {
		return fmt.Errorf("prepare the cluster: %w", err)
	}
	defer r.injector.cluster.Close()
	if r.options.PreviousBinaryPath != "" {
		r.header.IsUnfinalized = true
		mixReleases(r.injector.cluster, r.options)
	}
	if err := r.injector.cluster.Nodes().Restart(startContext); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	if r.header.IsUnfinalized {
		if err := r.injector.detectVersion5(startContext); err != nil {
			return err
		}
	}
	if r.options.Load.BusiestWritesPerSecond > 0 {
		r.header.BusiestOverlap = selectBusiestOverlap(file)
	}
	return r.recordHistory(ctx)
}

func recordAttachedCluster(ctx context.Context, r *run) error {
	file, err := loadTopology(r.options.TopologyPath)
	if err != nil {
		return err
	}
	if r.credentialsDirectory = r.options.CredentialsDirectory; r.credentialsDirectory != "" {
		if r.secrets, err = credentials.LoadClient(r.options.CredentialsDirectory); err != nil {
			return err
		}
	}
	// The prefix must differ from that of every earlier run, whatever the seed.
	r.header = history.Header{Topology: file, KeyPrefix: "verify-" + strconv.FormatUint(rand.Uint64(), 36) + "-", ExternalFaults: true}
	r.header.IgnoredFields = file.RemoveSpecialFields()
	return r.recordHistory(ctx)
}

func (r *run) recordHistory(ctx context.Context) (err error) {
	r.header.Seed, r.header.PurgeDelay, r.header.StartTime = r.options.Seed, r.options.PurgeDelay, time.Now()
	if r.header.Strips, err = selectStrips(newRandom(r.options.Seed, streamTopology), r.header.Topology, r.options.TileCount); err != nil {
		return err
	}
	file, err := os.Create(r.options.HistoryPath)
	if err != nil {
		return fmt.Errorf("create the history: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	output, err := history.NewWriter(file, &r.header)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, output.Close()) }()
	clients, err := workload.New(&r.header, r.options.Load, r.secrets, output)
	if err != nil {
		return err
	}
	defer clients.Close()
	if err := clients.ConnectLibrary(ctx, r.credentialsDirectory); err != nil {
		return err
	}
	startContext, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	r.consumers, err = clients.NewConsumers(startContext)
	if err != nil {
		return fmt.Errorf("start the stream of changes: %w", err)
	}
	r.options.Logger.Info("starting the load", "seed", r.options.Seed, "duration", r.options.Duration, "strips", len(r.header.Strips))
	r.load = newLoad(ctx)
	defer r.load.stop()
	r.load.startProbes(clients)
	r.load.start(clients)
	r.stopConsumers = startTask(ctx, r.consumers.Run)
	r.applyFaults(ctx, output)
	r.load.stopWriters()
	r.load.stopReaders()
	r.readFinalState(ctx, output, true)
	if r.injector != nil && !r.header.IsUnfinalized && !r.injector.hasRecoveryFailed.Load() {
		r.load.stop()
		r.checkDisagreements(ctx, output)
	}
	return nil
}

// startTask runs task in a goroutine. stop cancels its context and waits for task.
func startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	taskContext, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(taskContext)
	}()
	return func() {
		cancel()
		<-done
	}
}

// applyFaults injects the faults for the run's duration.
func (r *run) applyFaults(ctx context.Context, output *history.Writer) {
	faultContext, cancel := context.WithTimeout(ctx, r.options.Duration)
	defer cancel()
	if r.injector == nil {
		output.AppendEvent(history.Event{Skipped: &history.SkippedFault{Name: FaultsAll, Reason: "an attached cluster gets its faults from outside"}})
		<-faultContext.Done()
		return
	}
	r.injector.history, r.injector.load, r.injector.workload = output, r.load, r.load.clients
	r.injector.run(faultContext)
	endLoad := func() {
		r.load.stopReaders()
		r.injector.endWritesInPartition(ctx, r.load.stopWriters)
	}
	if r.injector.isEnabled(faultDeadMachine) && !r.injector.hasRecoveryFailed.Load() {
		r.injector.injectOrReport(ctx, newRandom(r.options.Seed, streamDeadMachine), faultType{name: faultDeadMachine,
			inject: func(i *injector, ctx context.Context, current *injection) error {
				return i.keepMachineDead(ctx, current, func() {
					endLoad()
					r.readFinalState(ctx, output, false)
				})
			}})
	} else {
		endLoad()
	}
	r.injector.recordSkippedFaults()
}

// readFinalState waits for the cluster to heal and records the reads that P1 and P2 are judged by. areAllRunning is
// false while a machine is dead.
func (r *run) readFinalState(ctx context.Context, output *history.Writer, areAllRunning bool) {
	clients := r.load.clients
	runStep := func(step func(context.Context) error) {
		stepContext, cancel := context.WithTimeout(ctx, r.options.HealTimeout+r.injector.getRemainingVerdictTime())
		defer cancel()
		if ctx.Err() != nil {
			return
		}
		if err := step(stepContext); err != nil && ctx.Err() == nil {
			output.AppendEvent(history.Event{RecoveryFailure: fmt.Sprintf("after the faults ended: %v", err)})
		}
	}
	runPhase := func(phase history.Phase, steps ...func(context.Context)) {
		runStep(func(ctx context.Context) error {
			output.AppendEvent(history.Event{Phase: phase})
			for _, step := range steps {
				step(ctx)
			}
			return nil
		})
	}
	r.options.Logger.Info("waiting for the cluster to heal", "timeout", r.options.HealTimeout)
	if r.injector != nil && areAllRunning {
		runStep(r.injector.cluster.Nodes().WaitUntilReady)
	}
	runPhase(history.PhaseResolving, clients.ResolveWrites)
	runPhase(history.PhaseConverging, clients.WaitUntilConverged, r.load.branch.ReadUntilAgreed)
	runPhase(history.PhaseFinal, clients.ReadUntilAgreed, r.load.branch.ReadUntilAgreed)
	if areAllRunning {
		// Other clients may keep an attached cluster from ever being settled.
		runStep(func(ctx context.Context) error { return clients.WaitUntilRedundant(ctx, r.injector != nil) })
	}
	r.stopConsumers()
	runStep(r.consumers.CatchUp)
	runPhase(history.PhaseComplete)
}
