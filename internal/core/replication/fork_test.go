package replication

import (
	"math"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// restartLog returns history after restartCount restarts of all voters, each with one record. Its replica is no member.
func restartLog(history logHistory, restartCount int, nonce uint64, clusterVersion version.Cluster) logHistory {
	for range restartCount {
		history.Header.Epoch.Number += 256
		added := stored.Branch{Number: history.Header.Epoch.Number, Nonce: nonce, BaseLength: history.End}
		history.Header.Branches = appendBranch(history.Header.Branches, added, clusterVersion)
		history.End++
	}
	return history
}

func makeRootHistory() logHistory {
	header := stored.Header{Epoch: stored.Epoch{Number: 1}, Branches: []stored.Branch{{Number: 1, BaseLength: math.MaxUint64}}}
	return logHistory{LogState: wire.LogState{Header: header}, node: 9}
}

func TestForkIsJudgedExactlyUpToTheLimitAndRefusedBeyondIt(t *testing.T) {
	backup := restartLog(makeRootHistory(), 2, 1, version.Highest)
	restored := restartLog(backup, 1, 2, version.Highest)
	for _, restartCount := range []int{1, 29, 30, 31, 1000, maxBranchCount - 1, maxBranchCount} {
		later := restartLog(backup, restartCount, 1, version.Highest)
		if !haveForked(later, restored) {
			t.Errorf("after %d restarts, the discarded history passes for a descendant of the restored one", restartCount)
		}
		if actual := haveForked(later, backup); actual != (restartCount == maxBranchCount) {
			t.Errorf("after %d restarts, the log has forked from its own copy: %t", restartCount, actual)
		}
		if size := len(stored.AppendHeader(nil, &later.Header)); size > 60_000 {
			t.Errorf("after %d restarts, the header has %d bytes, expected at most 60,000", restartCount, size)
		}
	}
}

func TestOnlyTheFinalizationExtendsTheListOfBranches(t *testing.T) {
	history := restartLog(makeRootHistory(), 40, 1, version.Lowest)
	// The third step is that of a node which has missed the finalization.
	for index, clusterVersion := range []version.Cluster{version.Lowest, version.Highest, version.Lowest} {
		history = restartLog(history, 1, 1, clusterVersion)
		if actual := len(history.Header.Branches); actual != previousMaxBranchCount+index {
			t.Errorf("step %d: the header lists %d branches, expected %d", index, actual, previousMaxBranchCount+index)
		}
	}
}
