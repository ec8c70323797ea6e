package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// cooldown separates the load from the final reads, which would delay the last writes' agreement.
	// After a fault that outlasts the load they start at once, because they time the convergence.
	cooldown = time.Second
	// finalEventTimeout bounds the wait for agreed events once all tiles hold the same cells.
	finalEventTimeout = 10 * time.Second
	// maxFloorRate rejects a rate at which the probes, which share no fsync, would be the load.
	maxFloorRate = 20_000
	// spreadSeedCount is the number of seeds that a client takes from the whole cluster. An application lists a few too.
	spreadSeedCount = 3
	// maxClientCount is one for each tile of the largest supported topology.
	maxClientCount = 20_000
)

// Options holds the settings of one shard that do not define the load.
type Options struct {
	Topology             *topology.Topology
	CredentialsDirectory string
	Shard                Shard
	// StartAt is when the warm-up begins. The zero value means as soon as the shard is prepared.
	StartAt time.Time
	// Preload writes every key once before the run.
	Preload bool
	// SettleTimeout bounds each wait for the tiles to converge, before and after the load.
	SettleTimeout time.Duration
	// RetryTimeout is the client's; 0 makes each write and read a single attempt.
	RetryTimeout time.Duration
	// The tiles' writes and reads are divided among about WriteClientCount clients of all shards, and their watches
	// among WatchClientCount others. Each shard has at least one of each kind.
	WriteClientCount, WatchClientCount int
	// StopsWhenPrepared makes Run return no result, at the time at which it would wait for StartAt.
	StopsWhenPrepared bool
	// SamplesEverySecond adds the nodes' usage to the timeline, at one status call per node and second.
	SamplesEverySecond bool
	// FloorRate is the number of floor probes per second of all shards. Unless it is 0, every machine must
	// run a responder (package floor).
	FloorRate float64
	// SiteRoundTrips, in the order of localcluster.Options, makes the floor probes use the nearest backup.
	SiteRoundTrips []time.Duration
	// Local, if set, lets the run carry out the workload's pauses, partition and faults itself.
	Local *LocalCluster
	// OnStart, if set, receives the time at which the warm-up begins. It must not block. Its caller may
	// carry out the partition itself.
	OnStart func(time.Time)
	// Progress receives a line at the start of each phase.
	Progress io.Writer
	// CPUProfile, if set, receives a profile of this process while it sends the load.
	CPUProfile io.Writer
}

// Validate returns an error for settings that cannot work together.
func (o Options) Validate(workload Workload) error {
	switch {
	case o.StartAt.IsZero() && o.Shard.Count > 1 && !o.StopsWhenPrepared:
		return errors.New("--shard needs --start-at, so that all shards send at the same time")
	case !o.StartAt.IsZero() && time.Until(o.StartAt) < 0:
		return fmt.Errorf("--start-at is %v in the past", time.Since(o.StartAt).Round(time.Second))
	case o.SettleTimeout <= 0 || o.RetryTimeout < 0:
		return fmt.Errorf("--settle-timeout is %v and --retry-timeout is %v, expected a positive and a non-negative duration", o.SettleTimeout, o.RetryTimeout)
	case min(o.WriteClientCount, o.WatchClientCount) < 0 || max(o.WriteClientCount, o.WatchClientCount) > maxClientCount:
		return fmt.Errorf("--write-clients is %d and --watch-clients is %d, expected 0 to %d", o.WriteClientCount, o.WatchClientCount, maxClientCount)
	case !(o.FloorRate >= 0 && o.FloorRate <= maxFloorRate):
		return fmt.Errorf("--floor-rate is %g, expected 0 to %d", o.FloorRate, maxFloorRate)
	default:
		return workload.Validate()
	}
}

// run is the state of one shard's run.
type run struct {
	*plan
	options Options
	pauses  *PauseSchedule
	// store preloads, samples the nodes and issues commands. gateways sends the writes and reads of the load.
	store        *client.Client
	gateways     *clientGroup
	checkedCells checkedCells
	usage        GeneratorUsage
	dialer       blockableDialer

	// Watchers read the clock before the start is known, so it counts from createdAt less startOffset.
	createdAt   time.Time
	startOffset atomic.Int64
	startAt     time.Time

	// abort ends the load with an error that invalidates the run.
	abort context.CancelCauseFunc

	errors, violations sharedFindings
	// mutex guards result, history.writes, history.predecessors and history.reads while the load runs.
	mutex   sync.Mutex
	result  *Result
	history history
}

// readClock returns the monotonic time since the start of the run. It is negative before the start.
func (r *run) readClock() time.Duration {
	return time.Since(r.createdAt) - time.Duration(r.startOffset.Load())
}

// Run sends one shard of workload to a running cluster. Wrong answers are reported by Result.Err; an
// error means that there is no result.
func Run(ctx context.Context, workload Workload, options Options) (*Result, error) {
	if err := options.Validate(workload); err != nil {
		return nil, err
	}
	if workload.HealAt != 0 && !options.Local.hasCut() && options.OnStart == nil && options.StartAt.IsZero() {
		return nil, errors.New("--heal-at needs --cut-tiles, or --start-at for a partition that something else makes")
	}
	hasExternalFault := slices.ContainsFunc(workload.Faults, Fault.needsInjector)
	if hasExternalFault && options.Local == nil && options.StartAt.IsZero() {
		return nil, errors.New("--fault on an existing cluster needs --start-at, shared with whatever injects the faults")
	}
	options.SamplesEverySecond = options.SamplesEverySecond || workload.HealAt != 0 || len(workload.Faults) > 0
	if workload.Pauses && options.Local == nil && options.StartAt.IsZero() {
		return nil, errors.New("pauses on an existing cluster need --start-at, shared with 'sheaf bench pause' on each machine")
	}
	if len(listWritableFields(options.Topology)) == 0 || len(options.Topology.Routes) == 0 {
		return nil, errors.New("the topology has no field or no tile to write to")
	}
	createdAt := time.Now()
	p, err := newPlan(newModel(options.Topology), workload, options.Shard)
	if err != nil {
		return nil, err
	}
	p.releaseForeignParts()
	r := &run{plan: p, options: options, createdAt: createdAt, result: newResult(workload), checkedCells: newCheckedCells(p.getKeyCount())}
	r.startOffset.Store(int64(never))
	if workload.Pauses {
		r.pauses = &PauseSchedule{Seed: workload.Seed}
	}
	if r.store, err = r.connect(ctx, options.SettleTimeout, nil); err != nil {
		return nil, err
	}
	defer r.store.Close()
	if err := r.recordHistory(ctx); err != nil || r.options.StopsWhenPrepared {
		return nil, err
	}

	r.reportProgress("analysing the history")
	r.completeResult()
	return r.result, nil
}

func (r *run) completeResult() {
	shard := r.options.Shard
	r.result.Cluster, r.result.StartAt = r.model.cluster, r.startAt.UTC()
	if !r.options.StartAt.IsZero() {
		r.result.StartAt = r.options.StartAt.UTC()
	}
	r.result.ShardCount, r.result.ShardIndexes = shard.Count, []int{shard.Index}
	r.result.Errors, r.result.Violations = r.errors.findings, r.violations.findings
	analyzeHistory(r.plan, &r.history, r.pauses, r.result)
	r.usage.ShardIndex, r.usage.CoreCount, r.usage.WatchCount = shard.Index, runtime.NumCPU(), len(r.watchers)
	r.usage.SendDelay.merge(r.result.Latencies[SendDelay])
	_, r.usage.PeakResidentBytes = readProcessUsage()
	r.result.Generators = []GeneratorUsage{r.usage}
}

func (r *run) reportProgress(format string, arguments ...any) {
	fmt.Fprintf(r.options.Progress, "%6.1fs %s\n", time.Since(r.createdAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// connect returns a client. A nil codec selects the default. It asks firstSeeds for its routes before any other node.
func (r *run) connect(ctx context.Context, retryTimeout time.Duration, codec connect.Codec, firstSeeds ...*node) (*client.Client, error) {
	config := client.Config{
		CredentialsDirectory: r.options.CredentialsDirectory,
		RetryTimeout:         retryTimeout, DisableRetries: retryTimeout == 0, Codec: codec, DialContext: r.getDialFunction(),
	}
	// A node of the shard comes first, so that the shards do not all ask one node for the topology.
	seeds := slices.Concat(firstSeeds, r.nodes[:min(len(r.nodes), 1)])
	for index := range min(len(r.model.nodes), spreadSeedCount) {
		seeds = append(seeds, r.model.nodes[index*len(r.model.nodes)/min(len(r.model.nodes), spreadSeedCount)])
	}
	for _, n := range seeds {
		config.Seeds = append(config.Seeds, n.address)
	}
	return client.Connect(ctx, config)
}

func (r *run) recordHistory(ctx context.Context) (err error) {
	tasks := []func(context.Context){
		r.sendWrites, r.sendOutageProbes, r.sendOverlapReads, r.sendTileReads, r.sampleUsage, r.applyPauses, r.applyPartition, r.applyFaults,
	}
	if r.options.FloorRate > 0 {
		r.reportProgress("contacting the floor responders")
		var probes *floorProbes
		if probes, err = r.connectProber(ctx); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, probes.closeProber()) }()
		tasks = append(tasks, probes.sendProbes)
	}
	r.options.Topology = nil // It is far larger than the plan.
	if err := r.prepareKeys(ctx); err != nil {
		return err
	}
	// Watches have clients of their own: they always reconnect, and a large read cannot delay an event.
	gatewayTiles := r.divideTiles(r.listWrittenAndReadTiles(), r.options.WriteClientCount)
	dispatcherTiles := r.divideTiles(r.listWatchedTiles(), r.options.WatchClientCount)
	r.usage.ClientCount = len(gatewayTiles) + len(dispatcherTiles)
	r.reportProgress("connecting %d clients", r.usage.ClientCount)
	if r.gateways, err = r.connectGroup(ctx, gatewayTiles, r.options.RetryTimeout, packingCodec{}); err != nil {
		return err
	}
	defer r.gateways.closeClients()
	dispatchers, err := r.connectGroup(ctx, dispatcherTiles, r.options.SettleTimeout, nil)
	if err != nil {
		return err
	}
	defer dispatchers.closeClients()
	r.reportProgress("starting %d watchers", len(r.watchers))
	watches := r.startWatches(ctx, dispatchers)
	defer watches.stop()
	if err := watches.waitUntilAgreed(1, r.options.SettleTimeout); err != nil {
		return err
	}
	prepareHeap(r.routeSampler.getTotal())
	r.reportProgress("prepared")
	if r.options.StopsWhenPrepared {
		return nil
	}
	if err := r.sendLoad(watches.ctx, tasks); err != nil {
		return err
	}

	r.reportProgress("reading the final cells of every tile")
	var divergent []*stripState
	if r.history.final, divergent, err = r.readState(ctx, func() { r.recordConvergence(r.readClock()) }); err != nil {
		return err
	}
	r.history.divergentStrips = map[*strip]bool{}
	for _, state := range divergent {
		r.history.divergentStrips[state.strip] = true
		r.recordConvergence(never)
		r.violations.addf("%v after the load: %v", r.options.SettleTimeout, state.checkConverged())
	}
	// The second agreed event comes from a read that began after the first, and so after convergence.
	if err := watches.waitUntilAgreed(2, finalEventTimeout); err != nil {
		r.errors.addf("after the load: %v", err)
	}
	watches.stop()
	for _, watch := range watches.watches {
		r.history.events = append(r.history.events, &watch.events)
		r.result.Reads.WatchEvents.merge(watch.counts)
		for index, gap := range watch.longestGaps {
			r.result.Faults[index].merge(FaultResult{WatchGap: gap})
		}
	}
	for _, w := range watches.watchers {
		if w.heal.wasUnsettled {
			r.result.Latencies[HealToAgreed].Record(w.heal.latency)
		}
	}
	return ctx.Err()
}

// recordConvergence counts a strip that was found identical at all its tiles, if a fault outlasted the load.
func (r *run) recordConvergence(identicalAt time.Duration) {
	if end := r.getLastFaultEnd(); end >= r.Duration {
		r.result.Latencies[FaultEndToIdentical].Record(subtractTime(identicalAt, r.Warmup+end))
	}
}

// readState uses a client of its own, so that its connections to all tiles of the wide strips are closed
// during the load.
func (r *run) readState(ctx context.Context, onConverged func()) ([]observation, []*stripState, error) {
	store, err := r.connect(ctx, 0, nil)
	if err != nil {
		return nil, nil, err
	}
	defer store.Close()
	return r.readConvergedState(ctx, store, r.options.SettleTimeout, onConverged)
}

// prepareKeys preloads in any case if a key is deleted, because its purge would look like a lost write.
func (r *run) prepareKeys(ctx context.Context) (err error) {
	if r.options.Preload {
		r.reportProgress("writing %d keys once", r.getKeyCount())
		if err := r.preloadKeys(ctx, r.store); err != nil {
			return err
		}
	}
	r.reportProgress("reading the initial cells of every tile")
	var divergent []*stripState
	if r.history.initial, divergent, err = r.readState(ctx, func() {}); err != nil {
		return err
	}
	if len(divergent) > 0 {
		return fmt.Errorf("%d strips did not converge within %v before the load; the first: %w", len(divergent), r.options.SettleTimeout, divergent[0].checkConverged())
	}
	if !r.options.Preload && slices.ContainsFunc(r.history.initial, func(sibling observation) bool { return sibling.value == deletedFingerprint }) {
		r.options.Preload = true
		return r.prepareKeys(ctx)
	}
	return nil
}

// sendLoad runs tasks from the start time, and returns when every operation has its outcome.
func (r *run) sendLoad(ctx context.Context, tasks []func(context.Context)) error {
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	r.startAt = time.Now()
	if !r.options.StartAt.IsZero() {
		delay := r.options.StartAt.Sub(r.startAt)
		if delay < 0 {
			return fmt.Errorf("the shard was prepared %v after --start-at; choose a later time", -delay.Round(time.Millisecond))
		}
		r.reportProgress("waiting %v for --start-at", delay.Round(time.Second))
		r.startAt = r.startAt.Add(delay)
	}
	r.startOffset.Store(int64(r.startAt.Sub(r.createdAt)))
	if r.options.OnStart != nil {
		r.options.OnStart(r.startAt)
	}
	if sleepUntil(ctx, r.startAt) != nil {
		return context.Cause(ctx)
	}

	r.reportProgress("sending the load for %v after %v of warm-up", r.Duration, r.Warmup)
	if r.options.CPUProfile != nil {
		if err := pprof.StartCPUProfile(r.options.CPUProfile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
	if r.getLastFaultEnd() < r.Duration {
		_ = sleepUntil(ctx, time.Now().Add(cooldown)) // The cause is returned below.
	}
	return context.Cause(ctx)
}
