package test

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

var conflictMetricPattern = regexp.MustCompile(`\nsheaf_conflicted_cells (\d+)\n`)

func (f *fixture) sumConflictMetrics() (sum int) {
	for _, node := range f.Nodes() {
		response, err := clustertest.HTTPClient.Get(node.URL() + "/metrics")
		checkNoError(f.t, err)
		metrics := must(io.ReadAll(response.Body))(f.t)
		checkNoError(f.t, response.Body.Close())
		match := conflictMetricPattern.FindSubmatch(metrics)
		if match == nil {
			f.t.Fatalf("the metrics of %s lack sheaf_conflicted_cells", node.URL())
		}
		sum += must(strconv.Atoi(string(match[1])))(f.t)
	}
	return sum
}

// waitForConflictCount polls, because a tile that is changing its owner is in no node's status or metrics.
func (f *fixture) waitForConflictCount(expected uint32) {
	f.t.Helper()
	checkEqual(f.t, expected, f.readAgreed("west", "west-central").ConflictCount)
	clustertest.WaitUntil(f.t, fmt.Sprintf("the status and the metrics count %d conflicts", expected), func() bool {
		status, err := f.getService("n0").GetClusterStatus(f.ctx, &sheafv1.GetClusterStatusRequest{IncludeOverlaps: true})
		var actual uint32
		for _, overlap := range status.GetOverlaps() {
			actual += overlap.ConflictCount
		}
		return err == nil && status.Settled && actual == expected && f.sumConflictMetrics() == 2*int(expected)
	})
}

func TestStatusAndMetricsCountConflicts(t *testing.T) {
	f := startFixture(t, localcluster.Options{RelayNetwork: true})
	f.writeConflict("train-7")
	f.writeConflict("train-8")
	f.waitForConflictCount(2)
	f.restart("n0", "n1", "n2")
	f.waitForConflictCount(2)
	f.write("west", newPositionWrite("west-tunnel", "train-7", 1500))
	f.waitForConflictCount(1)
	f.write("central", client.Delete("west-tunnel", "position", "train-8"))
	f.waitForConflictCount(0)
}
