// Command peerbench measures replicated durable writes on Sheafstore, etcd, NATS JetStream KV and Valkey.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/affinity"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/faultydisk"
)

// maxReplicaCount is the most servers that a peer starts.
const maxReplicaCount = 3

type options struct {
	peerName, serverBinary, dataDirectory, scenarios, networkNamespace string
	serverEnvironment, nodeFlags, profilePath                          string
	workerCount, connectionCount, batchSize, runCount, ioThreadCount   int
	duration, preloadTimeout, getackInterval                           time.Duration
}

// peer is one replicated system whose server processes peerbench owns.
type peer interface {
	startCluster(servers *serverGroup) error
	// findLeader returns the index in serverGroup of the replica that orders writes.
	findLeader() (int, error)
	// connectWriters opens the write connections to replicaIndex; ctx cancellation closes them.
	connectWriters(ctx context.Context, replicaIndex int) (writeFunc, error)
	// startWatcher reports writes seen on replicaIndex to run until ctx is cancelled.
	startWatcher(ctx context.Context, replicaIndex int, run *runState) error
	// listReplicationMatches returns nftables expressions that select only inter-replica packets.
	listReplicationMatches() ([]string, error)
}

// writeFunc returns nil once every record in batch is acknowledged as durable.
type writeFunc func(workerIndex int, batch []record) error

func main() {
	var opts options
	flag.StringVar(&opts.peerName, "peer", "", "sheafstore, etcd, nats or valkey")
	flag.StringVar(&opts.serverBinary, "server", "", "path of the server executable")
	flag.StringVar(&opts.dataDirectory, "data", "", "parent of the temporary data directories")
	flag.StringVar(&opts.scenarios, "scenarios", "5000,60000,saturation", "comma-separated list of (RATE|saturation)[:pause-leader|:pause-follower|:kill-leader|:freeze-leader|:slow-leader|:loss][@WORKERS]")
	flag.StringVar(&opts.networkNamespace, "netns", "", "named network namespace that peerbench runs in; required by :loss")
	flag.IntVar(&opts.workerCount, "workers", 1024, "maximum number of batches in flight")
	flag.IntVar(&opts.connectionCount, "connections", 4, "write connections for sheafstore, etcd and nats; valkey uses one per worker")
	flag.IntVar(&opts.batchSize, "batch", 1, "maximum writes per request (sheafstore), WAITAOF (valkey) or Txn (etcd)")
	flag.IntVar(&opts.runCount, "runs", 3, "runs per scenario")
	flag.IntVar(&opts.ioThreadCount, "io-threads", 1, "valkey io-threads")
	flag.DurationVar(&opts.duration, "duration", 10*time.Second, "measurement window of one run")
	flag.DurationVar(&opts.preloadTimeout, "preload", time.Minute, "timeout for writing each key once before the scenarios; 0 disables it")
	flag.DurationVar(&opts.getackInterval, "getack-interval", 0, "valkey: interval of an extra SET and WAIT that trigger REPLCONF GETACK; 0 disables it")
	flag.StringVar(&opts.serverEnvironment, "server-env", "", "space-separated NAME=VALUE pairs added to the environment of each server")
	flag.StringVar(&opts.nodeFlags, "node-flags", "", "sheafstore and etcd: space-separated flags added to each server; {index} becomes 0, 1 or 2")
	flag.StringVar(&opts.profilePath, "cpu-profile", "", "write a CPU profile of the driver during the scenarios to this file")
	summarizes := flag.Bool("summarize", false, "print the comparison of the result files given as arguments, and run nothing")
	flag.Parse()
	var err error
	if *summarizes {
		err = printSummary(os.Stdout, flag.Args())
	} else {
		err = runBenchmark(opts)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(opts options) error {
	if opts.dataDirectory == "" {
		return fmt.Errorf("-data is required for -peer=%q", opts.peerName)
	}
	if opts.workerCount < 1 || opts.connectionCount < 1 || opts.batchSize < 1 || opts.duration <= 0 {
		return fmt.Errorf("-workers, -connections, -batch and -duration are %d, %d, %d and %v, expected positive values",
			opts.workerCount, opts.connectionCount, opts.batchSize, opts.duration)
	}
	directory, err := os.MkdirTemp(opts.dataDirectory, opts.peerName+"-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	var target peer
	switch opts.peerName {
	case "sheafstore":
		target = &sheafstorePeer{opts: opts}
	case "etcd":
		target = &etcdPeer{opts}
	case "nats":
		target = &natsPeer{opts}
	case "valkey":
		target = &valkeyPeer{opts}
	default:
		return fmt.Errorf("unknown -peer=%q", opts.peerName)
	}
	return measurePeer(opts, target, directory)
}

func measurePeer(opts options, target peer, directory string) error {
	// A Sheafstore node does this by itself. The servers inherit the affinity, so every peer gains alike.
	if err := affinity.AvoidDiskInterruptCore(); err != nil {
		log.Printf("avoid the disk's interrupt core: %v", err)
	}
	var scenarios []scenario
	for text := range strings.SplitSeq(opts.scenarios, ",") {
		parsed, err := parseScenario(text, opts.workerCount)
		if err != nil {
			return fmt.Errorf("scenario %q: %w", text, err)
		}
		scenarios = append(scenarios, parsed)
	}
	servers := &serverGroup{binary: opts.serverBinary, directory: directory, environment: strings.Fields(opts.serverEnvironment)}
	// A faulty disk adds a round trip to each sync, so the other scenarios run without one.
	for slices.ContainsFunc(scenarios, func(s scenario) bool { return s.Fault == "slow-leader" }) && len(servers.disks) < maxReplicaCount {
		disk, err := faultydisk.New()
		if err != nil {
			return err
		}
		defer disk.Close()
		servers.disks = append(servers.disks, disk)
	}
	defer servers.killServers()
	if err := prepareCluster(opts, target, servers); err != nil {
		return err
	}
	if opts.profilePath != "" {
		file, err := os.Create(opts.profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	isLeaderLost := false
	for _, s := range scenarios {
		for runIndex := range opts.runCount {
			if isLeaderLost {
				if err := prepareCluster(opts, target, servers); err != nil {
					return err
				}
			}
			isLeaderLost = s.losesLeader()
			result, err := runScenario(opts, target, servers, s)
			if err != nil {
				return fmt.Errorf("scenario %+v, run %d: %w", s, runIndex, err)
			}
			if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareCluster replaces any running servers with a new, preloaded cluster.
func prepareCluster(opts options, target peer, servers *serverGroup) error {
	servers.killServers()
	if err := errors.Join(os.RemoveAll(servers.directory), os.Mkdir(servers.directory, 0o700)); err != nil {
		return err
	}
	if err := target.startCluster(servers); err != nil {
		return fmt.Errorf("start cluster: %w", err)
	}
	if opts.preloadTimeout > 0 {
		if err := preloadKeys(opts, target); err != nil {
			return fmt.Errorf("preload: %w", err)
		}
	}
	return nil
}

// listServerFlags returns the value of -node-flags for the server at index.
func (o options) listServerFlags(index int) []string {
	return strings.Fields(strings.ReplaceAll(o.nodeFlags, "{index}", strconv.Itoa(index)))
}

// retryUntil calls operation every 100 ms until it returns nil or timeout expires.
func retryUntil(timeout time.Duration, operation func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := operation()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
