package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/hugepage"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// benchGCPercent trades the generator's memory for fewer collections, whose pauses and assists would be
// charged to the cluster. $GOGC overrides it.
const benchGCPercent = 300

// benchReservedBytes is the address space for huge pages. It holds the heap of a saturation run.
const benchReservedBytes = 12 << 30

func init() { commandConstructors = append(commandConstructors, newBenchCommand) }

type benchFlags struct {
	benchOutputFlags
	workload                  bench.Workload
	options                   bench.Options
	local                     bench.LocalOptions
	topologyPath, profilePath string
	isDegraded                bool
}

// benchLocalFlagNames lists the flags that describe a local cluster, and so exclude --topology.
var benchLocalFlagNames = []string{
	"shape", "tiles", "overlaps", "nodes", "machines", "data-dir", "keep", "tls", "node-binary",
	"loss-percent", "cut-tiles", "cut-scattered", "cut-one-way", "sites", "pin-nodes",
}

func newBenchCommand() *cobra.Command {
	f := &benchFlags{workload: bench.NewWorkload(0), options: bench.Options{Shard: bench.Shard{Count: 1}}}
	command := &cobra.Command{
		Use:   "bench [flags] [-- NODE_FLAG...]",
		Short: "Send the city load, time it and check the answers",
		Long: "Send the city load, time it and check the answers. Without --topology, bench starts a cluster on this\n" +
			"machine and passes the arguments after -- to each node. It exits with status 1 on a wrong value.\n" +
			"On an existing cluster it writes keys named bench-N to every strip, and does not remove them.",
		Example: "  sheaf bench --tiles 100 --rate 3000\n" +
			"  sheaf bench --tiles 2000 --overlaps 40000 --nodes 16 --machines 4 --rate 60000\n" +
			"  sheaf bench --tiles 48 --fault kill:m0@5s-8s --fault stop:m1@14s-17s\n" +
			"  sheaf bench --tiles 240 --nodes 6 --machines 6 --sites 3 --fault freeze:s0@3s-6s --fault link-cut:s1,s2@14s-17s\n" +
			"  sheaf bench --topology city.json --credentials creds --shard 3/50 --start-at 1800000000 --output shard3.json",
		Args: checkNodeFlagArguments,
		RunE: f.runBenchmark,
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.registerClusterFlags(flags)
	f.registerWorkloadFlags(flags)
	f.registerRunFlags(flags)
	for _, name := range benchLocalFlagNames {
		command.MarkFlagsMutuallyExclusive("topology", name)
	}
	command.AddCommand(newBenchMergeCommand(), newBenchPauseCommand(), newBenchFloorCommand(), newBenchTrainsCommand(), newBenchRelayCommand())
	return command
}

func checkNodeFlagArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
		return fmt.Errorf("unexpected argument %q; node flags go after --", arguments[0])
	}
	return nil
}

func (f *benchFlags) registerClusterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.topologyPath, "topology", "", "drive the running cluster of this `file` instead of starting one")
	flags.StringVar((*string)(&f.local.Generate.Shape), "shape", string(generate.ShapeCity), "local cluster: city, corridor or ring")
	flags.IntVar(&f.local.Generate.TileCount, "tiles", 100, "local cluster: number of tiles")
	flags.IntVar(&f.local.Generate.OverlapCount, "overlaps", 0, "local cluster: number of overlaps (default 20 for each tile of a city)")
	flags.IntVar(&f.local.Generate.NodeCount, "nodes", 0, "local cluster: number of node processes (default one for each tile)")
	flags.IntVar(&f.local.Generate.MachineCount, "machines", 0, "local cluster: number of failure domains (default one for every 4 nodes, and at least 3)")
	flags.IntVar(&f.local.Generate.SiteCount, "sites", 0, "local cluster: number of sites (default none)")
	registerSiteRoundTripsFlag(flags, &f.local.SiteRoundTrips)
	flags.Lookup(siteRoundTripsFlagName).Usage += "; with --topology, it only tells the floor probes which backup is the nearest"
	flags.BoolVar(&f.local.PinsNodes, "pin-nodes", false, "local cluster: give each node a core of its own, and send the load from the others")
	flags.StringVar(&f.local.ParentDirectory, "data-dir", "", "local cluster: parent `directory` of its data, on the disk under test (default $TMPDIR)")
	flags.BoolVar(&f.local.KeepsDirectory, "keep", false, "local cluster: keep its data and logs")
	flags.BoolVar(&f.local.UsesTLS, "tls", true, "local cluster: create credentials, so that clients use TLS and tokens")
	flags.StringVar(&f.local.BinaryPath, "node-binary", "", "local cluster: sheaf executable `file` of the nodes (default this one)")
	flags.Float64Var(&f.local.LossPercent, "loss-percent", 0, "local cluster: percentage of peer datagrams to drop")
	flags.IntVar(&f.local.Cut.TileCount, "cut-tiles", 0, "local cluster: cut off a district of whole machines with this many tiles, from --cut-at to --heal-at")
	flags.BoolVar(&f.local.Cut.IsScattered, "cut-scattered", false, "local cluster: cut off random machines instead of a district")
	flags.BoolVar(&f.local.Cut.IsOneWay, "cut-one-way", false, "local cluster: drop only what the cut-off machines send")
}

func (f *benchFlags) registerWorkloadFlags(flags *pflag.FlagSet) {
	w := &f.workload
	registerScheduleFlags(flags, w, &f.options.StartAt)
	flags.Float64Var(&w.WriteRate, "rate", 0, "writes per second (default 30 for each tile)")
	flags.Float64Var(&w.BusiestRate, "busiest-rate", 0, "writes per second to the busiest overlap, on top of --rate (default its Zipf share of --rate)")
	flags.DurationSliceVar(&w.ShiftTimes, "shift-at", nil, "`times` in the measured interval at which the busiest overlap's load moves to another border")
	flags.Float64Var(&w.WideRate, "wide-rate", w.WideRate, "writes per second, of --rate, to strips of more than 8 tiles")
	flags.Float64Var(&w.JunctionShare, "junction-share", w.JunctionShare, "share of --rate that goes to strips of 3 to 8 tiles")
	flags.Float64Var(&w.PrivateShare, "private-share", w.PrivateShare, "share of --rate that goes to private strips")
	flags.Float64Var(&w.RaceShare, "race-share", w.RaceShare, "share of shared writes that race with a write to the same key at another tile")
	flags.Float64Var(&w.ZipfExponent, "zipf", w.ZipfExponent, "Zipf exponent over overlaps and over each strip's keys; 0 is uniform")
	flags.IntVar(&w.KeysPerStrip, "keys-per-strip", w.KeysPerStrip, "number of keys of each strip")
	flags.IntVar(&w.BatchSize, "batch", w.BatchSize, "most writes in one request")
	flags.BoolVar(&w.Saturate, "saturate", false, "write in a closed loop, as fast as the cluster acknowledges")
	flags.IntVar(&w.InFlight, "in-flight", w.InFlight, "with --saturate: outstanding writes of each shard")
	flags.Float64Var(&w.OverlapReadRate, "overlap-read-rate", 0, "overlap reads per second (default 5 for each tile)")
	flags.Float64Var(&w.TileReadRate, "tile-read-rate", 0, "tile reads per second (default 0.25 for each tile)")
	flags.StringVar((*string)(&w.Watch), "watch", string(w.Watch), "sides of each overlap that are watched: one, both or none")
	flags.BoolVar(&w.Pauses, "pauses", false, "pause each node for 500 ms in every 20 s; with --topology, 'sheaf bench pause' must do it")
	flags.DurationVar(&w.CutAt, "cut-at", 0, "time in the measured interval at which a partition begins")
	flags.DurationVar(&w.HealAt, "heal-at", 0, "time in the measured interval at which it heals; with --topology, you make the partition")
	flags.BoolVar(&w.HasRushHour, "rush-hour", false, "send 40% of --rate to a district of 2% of the tiles, which moves by its size in 10 s")
	flags.Func("surge", "multiply all rates for a time: `FACTOR@START-END`", func(text string) (err error) {
		w.Surge, err = bench.ParseSurge(text)
		return err
	})
	faultUsage := fmt.Sprintf("time the outage of `KIND:TARGET@START-END`, where KIND is one of %v, and TARGET a machine or a site, "+
		"two for a link, or 'clients' for a disconnect; repeatable; with --topology, you inject all but a drain and a disconnect", bench.FaultKinds)
	flags.Func("fault", faultUsage, func(text string) error {
		fault, err := bench.ParseFault(text)
		w.Faults = append(w.Faults, fault)
		return err
	})
	flags.BoolVar(&f.isDegraded, "degraded", false, "--pauses, and on a local cluster --loss-percent 2")
}

func (f *benchFlags) registerRunFlags(flags *pflag.FlagSet) {
	flags.Func("shard", "send only shard `INDEX/COUNT` of the load, from 0/COUNT; needs --start-at", func(text string) (err error) {
		f.options.Shard, err = bench.ParseShard(text)
		return err
	})
	flags.IntVar(&f.options.WriteClientCount, "write-clients", 0, "number of clients that write and read, of all shards (default one each)")
	flags.IntVar(&f.options.WatchClientCount, "watch-clients", 0, "number of clients that watch, of all shards (default one each)")
	flags.BoolVar(&f.options.StopsWhenPrepared, "prepare-only", false, "preload, connect and start the watches, and exit without a load")
	flags.BoolVar(&f.options.Preload, "preload", true, "write every key once before the run")
	flags.DurationVar(&f.options.SettleTimeout, "settle-timeout", time.Minute, "longest wait for all tiles to converge, before and after the load")
	flags.DurationVar(&f.options.RetryTimeout, "retry-timeout", 10*time.Second, "how long a failed call is retried; 0 disables retries")
	flags.Float64Var(&f.options.FloorRate, "floor-rate", 0, "probes per second that time the network and disk floor; with --topology, each machine runs 'sheaf bench floor'")
	flags.StringVar(&f.profilePath, "cpu-profile", "", "write a CPU profile of the generator under load to this `file`")
	f.register(flags)
}

// registerScheduleFlags declares the flags that must be equal for bench and bench pause.
func registerScheduleFlags(flags *pflag.FlagSet, workload *bench.Workload, startAt *time.Time) {
	flags.Uint64Var(&workload.Seed, "seed", workload.Seed, "seed of the load, of the pauses and of a generated topology")
	flags.DurationVar(&workload.Duration, "duration", workload.Duration, "length of the measured interval, in whole seconds")
	flags.DurationVar(&workload.Warmup, "warmup", workload.Warmup, "length of the load before the measured interval")
	flags.Func("start-at", "`time` at which the warm-up begins, in Unix seconds or RFC 3339", func(text string) (err error) {
		if seconds, parseError := strconv.ParseInt(text, 10, 64); parseError == nil {
			*startAt = time.Unix(seconds, 0)
		} else {
			*startAt, err = time.Parse(time.RFC3339, text)
		}
		return err
	})
}

// scaleDefaults gives the rates that no flag sets their value for tileCount tiles.
func (f *benchFlags) scaleDefaults(flags *pflag.FlagSet, tileCount int) {
	scaled := bench.NewWorkload(tileCount)
	if !flags.Changed("rate") {
		f.workload.WriteRate = scaled.WriteRate
	}
	if !flags.Changed("overlap-read-rate") {
		f.workload.OverlapReadRate = scaled.OverlapReadRate
	}
	if !flags.Changed("tile-read-rate") {
		f.workload.TileReadRate = scaled.TileReadRate
	}
}

func (f *benchFlags) runBenchmark(command *cobra.Command, nodeFlags []string) (err error) {
	f.workload.Pauses = f.workload.Pauses || f.isDegraded
	f.options.SamplesEverySecond, f.options.Progress = f.table.IncludesTimeline || len(f.table.Intervals) > 0, command.ErrOrStderr()
	if err := f.options.Validate(f.workload); err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(benchGCPercent)
	}
	hugepage.ReserveHeap(benchReservedBytes, 0)
	if f.topologyPath != "" {
		return f.measureExistingCluster(command, nodeFlags)
	}

	cluster, err := f.startLocalCluster(command, nodeFlags)
	if err != nil {
		return err
	}
	f.options.Topology, f.options.CredentialsDirectory, f.options.Local = cluster.Topology, cluster.CredentialsDirectory, cluster
	return errors.Join(f.measureCluster(command), cluster.CheckRunning(), cluster.Close())
}

func (f *benchFlags) measureExistingCluster(command *cobra.Command, nodeFlags []string) (err error) {
	if len(nodeFlags) > 0 {
		return errors.New("node flags apply only to a local cluster, and --topology names an existing one")
	}
	if f.options.Topology, err = topology.LoadTopology(f.topologyPath); err != nil {
		return err
	}
	if f.options.CredentialsDirectory = credentialsDirectory; credentialsDirectory == "" && !f.options.Topology.IsLoopback() {
		return errors.New("--credentials is required, because the topology has addresses that are not loopback")
	}
	if err = f.measureCluster(command); connect.CodeOf(err) == connect.CodeUnavailable {
		return fmt.Errorf("%w\nCheck that the cluster is running, and pass --credentials if it uses TLS", err)
	}
	return err
}

func (f *benchFlags) startLocalCluster(command *cobra.Command, nodeFlags []string) (cluster *bench.LocalCluster, err error) {
	if f.options.Shard.Count > 1 {
		return nil, errors.New("--shard needs --topology, because each shard would start a cluster of its own")
	}
	if f.local.Cut.TileCount != 0 && f.workload.HealAt == 0 {
		return nil, errors.New("--cut-tiles needs --cut-at and --heal-at")
	}
	f.local.NodeFlags, f.local.Generate.Seed, f.local.Faults = nodeFlags, f.workload.Seed, f.workload.Faults
	f.local.Generate.GroupsNeighbours = true
	if f.isDegraded && !command.Flags().Changed("loss-percent") {
		f.local.LossPercent = bench.DegradedLossPercent
	}
	executablePath, err := os.Executable()
	if err != nil {
		return nil, err
	}
	f.local.BinaryPath = cmp.Or(f.local.BinaryPath, executablePath)
	f.local.RelayCommand = []string{executablePath, "bench", "relay"}
	if f.options.FloorRate > 0 {
		f.local.ResponderBinaryPath = executablePath
	}
	start := time.Now()
	if cluster, err = bench.StartLocalCluster(command.Context(), f.local); err == nil {
		command.PrintErrf("started %d nodes in %.1fs, with data in %s\n", len(cluster.Topology.Nodes), time.Since(start).Seconds(), cluster.Directory)
	}
	return cluster, err
}

func (f *benchFlags) measureCluster(command *cobra.Command) error {
	f.scaleDefaults(command.Flags(), len(f.options.Topology.Routes))
	if f.profilePath != "" {
		file, err := os.Create(f.profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		f.options.CPUProfile = file
	}
	options := f.options
	options.SiteRoundTrips = f.local.SiteRoundTrips
	f.options.Topology = nil // The run releases it before the load.
	result, err := bench.Run(command.Context(), f.workload, options)
	if err != nil || f.options.StopsWhenPrepared {
		return err
	}
	return f.printResult(command, result)
}
