package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// manyRestartsCount exceeds the 32 restarts that the previous release lists. longHistoryCount makes a header exceed a datagram.
const (
	manyRestartsCount = 40
	longHistoryCount  = 150
)

// runAtEachVersion runs test with the histories of the previous release, which are truncated, and with complete ones.
func runAtEachVersion(t *testing.T, test func(*testing.T, version.Cluster)) {
	for _, clusterVersion := range []version.Cluster{version.Lowest, version.Highest} {
		t.Run(fmt.Sprint("version ", clusterVersion), func(t *testing.T) { test(t, clusterVersion) })
	}
}

func startAtVersion(t *testing.T, file *topology.File, seed uint64, clusterVersion version.Cluster) uncheckedScenario {
	t.Helper()
	s := uncheckedScenario{newScenario(t, file, seed, nil)}
	s.Hooks, s.Options.Trace, s.Options.ClusterVersion = sim.Hooks{}, nil, clusterVersion
	s.StartAll()
	s.RunFor(settleTime)
	s.require(s.State != nil, "a cluster state")
	return s
}

func TestCopyFromBeforeALongHistoryRejoins(t *testing.T) {
	for _, restartsAll := range []bool{false, true} {
		s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
		c := s.GetNode("c")
		s.restartReplicas(1)
		image := c.Machine.TakeImage()
		s.restartReplicas(longHistoryCount)
		s.writeValue(restoredPath, cell.NewText("kept"))
		c.Machine.RollBack(image)
		if restartsAll {
			s.cutAllPower()
		}
		s.StartAll()
		s.requireRedundancy()
		s.requireShownValue(restoredPath, "kept")
		s.GetNode("a").Crash()
		s.RunFor(settleTime)
		s.writeValue(restoredPath, cell.NewText("after a failover"))
	}
}

// The list has been truncated before the finalization, and grows from there.
func TestCopyFromAfterTheFinalizationRejoins(t *testing.T) {
	s := startAtVersion(t, makeGroupFile(1, "abc", "first@a"), 1, version.Lowest)
	s.restartReplicas(manyRestartsCount)
	s.finalizeUpgrade()
	image := s.GetNode("c").Machine.TakeImage()
	s.restartReplicas(manyRestartsCount)
	s.writeValue(restoredPath, cell.NewText("kept"))
	s.GetNode("c").Machine.RollBack(image)
	s.restartReplicas(1)
	s.requireRedundancy()
	s.requireShownValue(restoredPath, "kept")
}

// c is cut off and keeps running during the restore. It has excluded a, and later refills the empty b with its log.
func TestOwnerOfALongDiscardedHistoryLosesNoWriteThroughAnEmptyVoter(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@c"), 1)
	a, b, c := s.GetNode("a"), s.GetNode("b"), s.GetNode("c")
	c.Crash()
	s.RunFor(2 * settleTime)
	images := s.takeImages()
	s.restartReplicas(manyRestartsCount)
	s.waitUntil("c to own the tile", func() bool { return isOwner(c, "first") })
	a.Crash()
	s.RunFor(2 * settleTime)
	s.writeValue(restoredPath, cell.NewText("discarded"))
	s.RunFor(settleTime)

	s.Network.Isolate(c)
	for _, n := range s.listNodes("abxyz") {
		n.Machine.RollBack(images[n])
	}
	s.startAndSettle("ab")
	restoredOwner := a
	if !isOwner(a, "first") {
		restoredOwner = b
	}
	s.writeValueAt(restoredOwner, restoredPath, cell.NewText("kept"))
	s.RunFor(settleTime)
	s.Network.Heal()
	s.RunFor(settleTime)
	b.Machine.Wipe()
	s.startAndSettle("b")
	s.RunFor(2 * settleTime)

	// b holds the discarded log, so it is refused when it restarts.
	c.Machine.Wipe()
	b.Crash()
	s.startAndSettle("bcxyz")
	s.RunFor(2 * settleTime)
	s.requireRefusedHistory("b")
	s.requireRecoveryAfterWipe("b", "kept")
}

// The owner's only voter is down, so nobody confirms it.
func TestReplicaThatMissedManyRestartsIsShownAsReachable(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	s.restartReplicas(1)
	s.restartWithReplicaDown(manyRestartsCount)
	owner := s.GetNode("a")
	s.waitUntil("a to own the tile", func() bool { return isOwner(owner, "first") })
	s.GetNode("b").Crash()
	s.RunFor(settleTime)
	s.startAndSettle("c")
	s.RunFor(2 * settleTime)

	var tiles []node.TileState
	request := &node.SurveyRequest{Timeout: time.Second, Done: func(survey node.Survey) { tiles = survey.Tiles }}
	owner.Submit(func(machine *node.Node) { machine.Survey(request) })
	s.waitUntil("a survey with the tile", func() bool { return len(tiles) > 0 })
	isReachable := slices.ContainsFunc(tiles[0].Replicas, func(replica node.BackupState) bool { return replica.Node.Name == "c" && replica.IsReachable })
	s.require(isReachable, "a to report the running replica c as reachable")
}

// The discarded history has removed the tile, and has had a controller after each restart. d has no replica, so only its state differs.
func TestStateOfALongDiscardedHistoryDoesNotSpread(t *testing.T) {
	for _, name := range []string{"d", "x"} {
		s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a", "second@a"), 1)
		images := s.takeImages()
		s.applyFile(makeGroupFile(2, "abc def xyz", "second@a"))
		for range manyRestartsCount {
			s.cutAllPower()
			s.startAndSettle("abcdefxyz")
		}
		later := s.GetNode(name)
		laterImage := later.Machine.TakeImage()
		s.restoreImages(images)
		s.startAndSettle("abcdefxyz")
		s.writeValue(restoredPath, cell.NewText("kept"))
		later.Machine.RollBack(laterImage)
		s.startAndSettle(name)
		s.RunFor(4 * settleTime)
		s.require(s.GetNode("a").Local.Generation == 1, "the restored generation")
		s.requireShownValue(restoredPath, "kept")
		s.requireRefusedHistory(name)
	}
}
