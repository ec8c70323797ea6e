package verify

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestMixedReleasesKeepPromisesUnderFaults(t *testing.T) {
	checkMixedReleases(t, clustertest.Format5Commit)
}

func TestMixedReleasesAtVersion6KeepPromisesUnderFaults(t *testing.T) {
	checkMixedReleases(t, clustertest.Format6Commit)
}

func checkMixedReleases(t *testing.T, commit string) {
	options := newTestOptions(t)
	options.BinaryPath, options.Duration = clustertest.BuildBinary(t), 8*time.Second
	options.PreviousBinaryPath = clustertest.BuildRelease(t, commit)
	options.Faults = []string{"kill", "wipe", "topology-change", "move-tile", "partition"}
	report := runWithoutViolation(t, options)
	if report.Faults[faultChangeRelease] != 2 || report.Faults[faultFinalization] != 1 {
		t.Errorf("injected %v, expected two changes of a release and the finalization", report.Faults)
	}
}
