package randomized

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount  = flag.Uint64("seed-count", SeedsPerPackage, "the number of seeds that TestSeeds runs, on GOMAXPROCS threads")
	sitesOnly  = flag.Bool("sites-only", false, "makes TestSeeds skip most of the seeds without sites, which are three quarters")
	traceSeed  = flag.Uint64("seed", 0, "the seed whose whole trace TestReplay prints")
	digestPath = flag.String("digest-file", "", "the file to which TestWriteTraceDigests writes a hash of each seed's trace")
)

func TestSeeds(t *testing.T) {
	totals := map[string]int{}
	CheckSeeds(t, *firstSeed, *seedCount, *sitesOnly, func(result Result) { addResult(totals, result) })
	t.Logf("totals: %v", totals)
	for name, count := range totals {
		if count == 0 && *seedCount >= 100 && !*sitesOnly {
			t.Errorf("%s is 0, so the seeds do not exercise that check", name)
		}
	}
}

func addResult(totals map[string]int, result Result) {
	for name, count := range map[string]int{
		"seeds": 1, "simulated_seconds": int(result.SimulatedTime.Round(time.Second).Seconds()), "packets": int(result.PacketCount),
		"starts": result.StartCount, "disk_losses": result.DiskLossCount, "generations": result.GenerationCount,
		"acknowledged": result.AcknowledgedCount, "refused": result.RefusedCount, "aborted": result.AbortedCount,
		"snapshots": result.SnapshotCount, "save_restarts": result.SaveRestartCount, "save_recopies": result.SaveRecopyCount,
		"claims":          result.ClaimCount,
		"expired":         result.ExpiredCount,
		"refused_retries": result.RefusedRetryCount,
		"unknown":         result.UnknownCount, "duplicates": result.DuplicateCount, "agreed": result.AgreedCount,
		"unsettled": result.UnsettledCount, "historical": result.HistoricalCount, "settled_cells": result.SettledCellCount,
		"takeovers": result.TakeoverCount, "deposed_calls": result.DeposedCallCount, "replica_reads": result.ReplicaReadCount,
		"resumed_watches": result.ResumedWatchCount, "declarations": result.DeclarationCount, "timed_faults": result.TimedFaultCount,
		"revisions": result.RevisionCount, "operations": result.OperationCount, "repairs": result.RepairCount, "removed_nodes": result.RemovedNodeCount,
		"coverage_proofs": result.CoverageProofCount, "pairs": result.PairCount,
		"changes": result.ChangeCount, "streamed_expiries": result.StreamedExpiryCount, "trimmed_cursors": result.TrimmedCursorCount,
		"restores": result.RestoreCount, "saved_retries": result.SavedRetryCount,
		"site_failures": result.SiteFailureCount, "site_disk_losses": result.SiteDiskLossCount, "two_site_writes": result.TwoSiteWriteCount,
		"double_disk_losses": result.DoubleDiskLossCount, "link_failures": result.LinkFailureCount,
		"second_failures": result.SecondFailureCount, "growths": result.GrowthCount,
		"revivals": result.RevivalCount, "move_faults": result.MoveFaultCount, "finalizations": result.FinalizationCount,
		"foreign_disks": result.ForeignDiskCount, "purge_checks": result.PurgeCheckCount, "deletions": result.DeletionCount, "balanced": result.BalancedCount, "controller_outages": result.ControllerOutageCount,
	} {
		totals[name] += count
	}
}

func TestReplay(t *testing.T) {
	if *traceSeed == 0 {
		t.Skip("needs -seed")
	}
	output := bufio.NewWriter(os.Stdout)
	_, err := Run(*traceSeed, output)
	if flushErr := output.Flush(); flushErr != nil {
		t.Error(flushErr)
	}
	if err != nil {
		t.Fatal(describeFailure(*traceSeed, err))
	}
}

// A seed is only worth printing if it replays, with or without a trace.
func TestRunsAreDeterministic(t *testing.T) {
	for seed := uint64(1); seed <= 60; seed++ {
		expected, _ := Run(seed, nil)
		firstTrace, actual := recordTrace(seed)
		if actual != expected {
			t.Fatalf("seed %d: the traced run gives %+v, expected %+v", seed, actual, expected)
		}
		if secondTrace, _ := recordTrace(seed); secondTrace != firstTrace {
			t.Fatalf("seed %d: two runs give different traces", seed)
		}
	}
}

// Two commits that write equal files behave alike, which shows that a restructuring has changed nothing.
func TestWriteTraceDigests(t *testing.T) {
	if *digestPath == "" {
		t.Skip("needs -digest-file")
	}
	lines := make([]string, *seedCount)
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := next.Add(1) - 1; index < *seedCount; index = next.Add(1) - 1 {
				seed, hasher := *firstSeed+index, xxh3.New()
				if _, err := Run(seed, hasher); err != nil {
					t.Error(describeFailure(seed, err))
				}
				lines[index] = fmt.Sprintf("%d %016x\n", seed, hasher.Sum64())
			}
		})
	}
	workers.Wait()
	if err := os.WriteFile(*digestPath, []byte(strings.Join(lines, "")), 0o644); err != nil {
		t.Fatal(err)
	}
}
