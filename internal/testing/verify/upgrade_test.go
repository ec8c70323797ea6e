package verify

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestMixedReleasesKeepPromisesUnderFaults(t *testing.T) {
	options := newTestOptions(t)
	options.BinaryPath, options.Duration = clustertest.BuildBinary(t), 8*time.Second
	options.PreviousBinaryPath = clustertest.BuildRelease(t, clustertest.PreviousReleaseCommit)
	options.Faults = []string{"kill", "wipe", "topology-change", "move-tile", "partition"}
	report := runWithoutViolation(t, options)
	if report.Faults[faultChangeRelease] != 2 || report.Faults[faultFinalization] != 1 {
		t.Errorf("injected %v, expected two changes of a release and the finalization", report.Faults)
	}
}
