package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const (
	// With scarceBytesPerSecond, a message holds about 20 cells, and a request of partedKeyCount takes several.
	scarceBytesPerSecond = 20_000
	partedKeyCount       = 200
)

// junction has the tiles t1 to t4 on the groups of nodes abc, def, ghi and jkl, so that a tile can be cut off with all of its
// replicas. The promise.Checker sees its requests.
type junction struct{ uncheckedScenario }

// useScarceBudgets leaves a request of partedKeyCount to the overlaps, in parts that exceed a stage.
func useScarceBudgets(config *node.Config) {
	config.MaxStagedBytes = 0
	config.GossipBytesPerSecond, config.AgreementBytesPerSecond, config.DisableShortcuts = scarceBytesPerSecond, scarceBytesPerSecond, true
}

func startJunction(t *testing.T, file *topology.File, clusterVersion version.Cluster, configure func(*node.Config)) junction {
	t.Helper()
	s := newScenario(t, file, 1, configure)
	s.Options.ClusterVersion = clusterVersion
	s.startAll()
	s.RunFor(time.Second)
	return junction{uncheckedScenario{s}}
}

// commitKeys writes count keys of strip in one request, whose names begin with prefix.
func (s junction) commitKeys(tile, strip, prefix string, count int) {
	s.t.Helper()
	request := &promise.Request{Tile: tile}
	for index := range count {
		request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: strip, Field: "peak", Name: fmt.Sprint(prefix, index)}})
	}
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
}

func (s junction) countCells(tile string) int {
	cells, _ := s.checker.Inspect(tile, "line")
	return len(cells)
}

// cutOffFirstTile isolates t1 once t2 holds a part of the request that it has just committed.
func (s junction) cutOffFirstTile() {
	s.t.Helper()
	heldCount := s.countCells("t2")
	s.commitKeys("t1", "line", "part", partedKeyCount)
	s.waitUntil("t2 to learn a part of the request", func() bool { return s.countCells("t2") > heldCount })
	s.isolate(s.listNodes("abc")...)
	s.RunFor(settleTime)
	s.require(s.countCells("t2") < heldCount+partedKeyCount, "t2 to lack a part of the request")
}

func (s junction) read(tile, overlap string) *promise.Read {
	s.t.Helper()
	return s.awaitRead(s.checker.ReadOverlap(promise.OverlapQuery{Tile: tile, Overlap: overlap, Timeout: 500 * time.Millisecond}, nil))
}

// requireGap requires that both sides of t2-t3 are unsettled because of t1's writes.
func (s junction) requireGap() {
	s.t.Helper()
	for _, tile := range []string{"t2", "t3"} {
		read := s.read(tile, "t2-t3")
		s.require(read.Err == nil && read.Reason == agreement.ReasonBacklog,
			fmt.Sprintf("%s to be unsettled with ReasonBacklog, but its read has status %v, reason %v and error %v", tile, read.Status, read.Reason, read.Err))
	}
}

// requireAgreedCount requires that both sides of t2-t3 agree on cellCount cells.
func (s junction) requireAgreedCount(cellCount int) {
	s.t.Helper()
	for _, tile := range []string{"t2", "t3"} {
		read := s.read(tile, "t2-t3")
		s.require(read.Status == node.StatusAgreed && len(read.Cells) == cellCount,
			fmt.Sprintf("%s to agree on %d cells, but its read has status %v, reason %v and %d", tile, cellCount, read.Status, read.Reason, len(read.Cells)))
	}
}

// healAndRequireAgreedCount ends every rule and partition first.
func (s junction) healAndRequireAgreedCount(cellCount int) {
	s.t.Helper()
	s.requireConvergence()
	s.RunFor(time.Second)
	s.requireAgreedCount(cellCount)
}

// failOver crashes the owners of t2 and t3, and starts them again.
func (s junction) failOver() {
	owners := []*sim.Node{s.GetOwner("t2"), s.GetOwner("t3")}
	for _, owner := range owners {
		owner.Machine.LosePower()
	}
	s.RunFor(settleTime)
	for _, owner := range owners {
		owner.Start()
	}
	s.RunFor(settleTime)
}

func isBroadcastOfWrites(m *wire.Broadcast) bool { return len(m.Cells) > 0 }
