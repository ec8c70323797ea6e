package verify

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/check"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

func newTestOptions(t *testing.T) Options {
	options := NewOptions()
	options.Seed, options.Duration = 1, 2*time.Second
	options.TileCount, options.NodeCount, options.MachineCount = 5, 4, 3
	options.Load.WritesPerSecond, options.Load.ReadsPerSecond = 200, 200
	options.HistoryPath = filepath.Join(t.TempDir(), "history")
	return options
}

func runWithoutViolation(t *testing.T, options Options) *check.Report {
	t.Helper()
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	if report.CountViolations() > 0 {
		var text strings.Builder
		t.Fatalf("expected no violation (report error: %v):\n%s", report.WriteText(&text), &text)
	}
	return report
}

func TestLocalClusterKeepsPromisesUnderFaults(t *testing.T) {
	options := newTestOptions(t)
	options.BinaryPath, options.Duration = clustertest.BuildBinary(t), 6*time.Second
	options.Faults = []string{"kill", "wipe", "rollback", "partition"}
	report := runWithoutViolation(t, options)
	if len(report.Faults) < 2 {
		t.Errorf("injected %v, expected a partition and a process fault", report.Faults)
	}
	if report.AgreedLibraryEvents == 0 {
		t.Error("the Go client delivered no agreed watch event")
	}
	if report.LibraryCalls == 0 {
		t.Error("no call through the Go client succeeded, expected some")
	}
	rechecked, err := CheckHistory(options.HistoryPath)
	if err != nil {
		t.Fatal(err)
	}
	if rechecked.Reads != report.Reads || rechecked.CountViolations() != 0 {
		t.Errorf("the saved history has %d reads and %d violations, expected %d and 0", rechecked.Reads, rechecked.CountViolations(), report.Reads)
	}
}

func TestTilesKeepPromisesAtOtherOwners(t *testing.T) {
	options := newTestOptions(t)
	options.BinaryPath, options.Duration = clustertest.BuildBinary(t), 6*time.Second
	options.Faults = []string{"depose", "duel", faultFrozenClock, faultDeadMachine}
	// The tiles of the dead machine answer the final reads, whichever other faults had time.
	if report := runWithoutViolation(t, options); report.OwnerChanges == 0 {
		t.Errorf("no tile changed its owner under %v, expected those of the dead machine to", report.Faults)
	}
}

func TestUnhealthyMachinesCountAsFailed(t *testing.T) {
	for _, kind := range localcluster.FaultKinds {
		if err := kind.CheckSupport(); err != nil {
			t.Skipf("this host does not permit the fault %s: %v", kind, err)
		}
	}
	runEachFault(t, "slow-disk", "stalling-disk", "full-disk", "packet-loss", "client-port", "cut", "slow-backup")
}

func TestControllerKeepsPromises(t *testing.T) {
	runEachFault(t,
		"topology-change", "move-tile", "drain", "destroy", "late-return", "dead-controller",
		"failed-move", "failed-change", "remove-writer", "reuse-names", "stray-bootstrap", faultForeignDirectory)
}

func runEachFault(t *testing.T, faults ...string) { runEachFaultInSites(t, 0, faults...) }

func runEachFaultInSites(t *testing.T, siteCount int, faults ...string) {
	// A run's nodes, clients and relay need up to 1.6 cores, and its load does not slow down without them. Other packages' tests share the cores.
	slots := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/8))
	for _, fault := range faults {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			options := newTestOptions(t)
			options.BinaryPath, options.Faults = clustertest.BuildBinary(t), []string{fault}
			options.MachineCount, options.RepairDelay = 4, time.Second
			if count := siteCount * MinMachinesPerSite; count > 0 {
				options.SiteCount, options.MachineCount, options.NodeCount, options.TileCount = siteCount, count, count, count
				options.Duration = 6 * time.Second
			}
			if report := runWithoutViolation(t, options); report.Faults[fault] == 0 {
				t.Errorf("injected %v, expected %s", report.Faults, fault)
			}
		})
	}
}

// startAttachedCluster starts a cluster and returns the options of a run that attaches to it.
func startAttachedCluster(t *testing.T) (*localcluster.Cluster, Options) {
	options := newTestOptions(t)
	var ports localcluster.PortAllocator
	defer ports.Release()
	builder, err := generateTopology(newRandom(options.Seed, streamTopology), &options, &ports)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := json.Marshal(builder.file)
	if err != nil {
		t.Fatal(err)
	}
	cluster := clustertest.Start(t, encoded, localcluster.Options{})
	options.TopologyPath, options.PurgeDelay = cluster.TopologyPath(), 0
	return cluster, options
}

func TestAttachedClusterMayHoldEarlierData(t *testing.T) {
	_, options := startAttachedCluster(t)
	// The second run, with the same seed, finds the first one's keys in every strip.
	for range 2 {
		runWithoutViolation(t, options)
	}
}

// waitForWrites returns when node has committed enough writes to have overwritten its hot keys, or ctx has ended.
func waitForWrites(ctx context.Context, node *localcluster.Node) {
	const writeCount = 100
	client := sheafv1connect.NewSheafServiceClient(clustertest.HTTPClient, node.URL())
	for workload.Sleep(ctx, 20*time.Millisecond) {
		if status, err := client.GetNodeStatus(ctx, &sheafv1.GetNodeStatusRequest{}); err == nil && status.GetCommittedWriteCount() >= writeCount {
			return
		}
	}
}

// Wiping every machine at once is outside the fault model, so real nodes lose real writes.
func TestLostWritesAreDetected(t *testing.T) {
	cluster, options := startAttachedCluster(t)
	options.Duration = time.Minute
	ctx, cancel := context.WithCancel(t.Context())
	stop := startTask(ctx, func(ctx context.Context) {
		defer cancel()
		nodes := cluster.Nodes()
		waitForWrites(ctx, nodes[0])
		// The hosts lose their records too, since --bootstrap would otherwise create no second cluster.
		stateDirectory := filepath.Join(nodes[0].DataDirectory(), "..", "..", "state")
		if err := errors.Join(nodes.Wipe(), os.RemoveAll(stateDirectory), nodes.Start(ctx, "--bootstrap")); err != nil {
			t.Error(err)
			return
		}
		waitForWrites(ctx, nodes[0])
	})
	defer stop()
	// A run with a violation keeps its directory.
	t.Setenv("TMPDIR", t.TempDir())
	report, err := Run(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range []check.Rule{check.RuleNeverLost, check.RuleReadYourWrites, check.RuleFresh} {
		if report.Rules[rule].Violations == 0 {
			t.Errorf("rule %q has no violation in %d cases, expected some", rule, report.Rules[rule].Judged)
		}
	}
}

func TestInvalidOptionsAreRefusedByName(t *testing.T) {
	for flag, change := range map[string]func(*Options){
		"--faults":    func(o *Options) { o.Faults = []string{"flood"} },
		"--machines":  func(o *Options) { o.MachineCount = 1 },
		"--duration":  func(o *Options) { o.Duration = 0 },
		"--read-rate": func(o *Options) { o.Load.ReadsPerSecond = 0 },
		"--keys":      func(o *Options) { o.Load.KeysPerStrip = maxKeysPerStrip + 1 },
	} {
		options := NewOptions()
		change(&options)
		if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("the error is %v, expected one that names %s", err, flag)
		}
	}
}

func TestSitesKeepPromises(t *testing.T) {
	runEachFaultInSites(t, minSiteCount, "site-failure", "site-wipe", "site-outage", "site-link", "flapping-link")
}
