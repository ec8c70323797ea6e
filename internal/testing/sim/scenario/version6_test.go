package scenario

// These scenarios begin at cluster version 6, or pass through it.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// startWithReleaseOfVersion6 starts a cluster at initialVersion, in which the named nodes support at most version 6.
func startWithReleaseOfVersion6(s *scenario, initialVersion version.Cluster, outdatedNames ...string) *scenario {
	s.Options.ClusterVersion = initialVersion
	for _, n := range s.Nodes {
		n.PreviousMaxVersion, n.HasPreviousRelease = 6, slices.Contains(outdatedNames, n.Name)
	}
	s.startAll()
	s.awaitVersion(initialVersion)
	return s
}

func (s *scenario) requireFinalizationRefusal(outdatedName string) {
	s.t.Helper()
	operation := s.FinalizeUpgrade()
	s.waitUntil("the command to end", func() bool { return operation.IsDone })
	s.require(strings.Contains(fmt.Sprint(operation.Err), fmt.Sprintf("still runs on node %q", outdatedName)),
		fmt.Sprint("a refusal that names the outdated node, but the error is ", operation.Err))
	s.require(!slices.ContainsFunc(s.Nodes, (*sim.Node).IsLatched), "no latch at version.Highest")
}

func TestFounderOfVersion6LimitsTheNewCluster(t *testing.T) {
	s := newFiveNodeScenario(t)
	b := s.GetNode("b")
	b.PreviousMaxVersion, b.HasPreviousRelease = 6, true
	s.startAll()
	s.awaitVersion(6)
}

func TestFinalizationFromVersion6CutsOffThatRelease(t *testing.T) {
	s := startWithReleaseOfVersion6(newFiveNodeScenario(t), 6, "a")
	a, b, key := s.GetNode("a"), s.GetNode("b"), promise.Key{Strip: "a", Field: "note", Name: "k"}
	write := s.commit(a, key)
	s.requireFinalizationRefusal("a")

	a.Crash()
	s.RunFor(settleTime) // A datagram in flight would count as its answer.
	s.awaitOperation(s.FinalizeUpgrade())
	a.Start()
	s.RunFor(settleTime)
	s.require(a.Local.ClusterVersion == 6 && !isOwner(a, "a") && isOwner(b, "a"), "a to be cut off")

	s.restartWithRelease(a, false)
	s.awaitVersion(version.Highest)
	s.requireConvergence()
	s.requireLive(a, key, write)
	var startErr error
	s.OnFatalError = func(_ *sim.Node, err error) { startErr = err }
	s.restartWithRelease(a, true)
	s.require(errors.Is(startErr, storage.ErrUnsupportedFormat), fmt.Sprint("the release to refuse the directory, but: ", startErr))
}

func TestInterruptedFinalizationToVersion6EndsAtVersion6(t *testing.T) {
	s := startWithReleaseOfVersion6(newFiveNodeScenario(t), version.Lowest, "a")
	a := s.GetNode("a")
	a.BeginFinalization(6)
	s.awaitVersion(6)
	s.commit(a, promise.Key{Strip: "a", Field: "note", Name: "k"})
	s.requireFinalizationRefusal("a")
	s.restartWithRelease(a, false)
	s.finalizeUpgrade()
	s.requireConvergence()
}

func TestCommandContinuesAnInterruptedFinalizationToVersion6(t *testing.T) {
	s := startWithReleaseOfVersion6(newFiveNodeScenario(t), version.Lowest, "a")
	s.GetController().BeginFinalization(6)
	s.requireFinalizationRefusal("a")
	s.awaitVersion(6)

	s = startWithReleaseOfVersion6(newScenario(t, makeJunctionFile(7), 1, nil), version.Lowest)
	s.GetController().BeginFinalization(6)
	s.finalizeUpgrade()
	s.requireConvergence()
}

func TestInterruptedFinalizationFromVersion6CompletesByItself(t *testing.T) {
	s := startWithReleaseOfVersion6(newScenario(t, makeJunctionFile(7), 1, nil), 6)
	s.GetNode("a").BeginFinalization(version.Highest)
	s.awaitVersion(version.Highest)
	// K621: without this time, a controller that starts later permits a change of a claim's route at once.
	finalizationTime := controller.FindFinalizationTime(s.GetController().StateMachine().ClusterState().AuditTrail)
	s.require(!finalizationTime.IsZero(), "the audit trail to date the finalization")
}

// The writes of a cluster at version 6 are ordered already, so its tiles prove nothing.
func TestFinalizationFromVersion6DoesNotWaitForAStoppedTile(t *testing.T) {
	s := startWithReleaseOfVersion6(newScenario(t, makeJunctionFile(7), 1, nil), 6)
	absent := s.GetNode("c")
	absent.Crash()
	s.restartWithRelease(s.GetNode("d"), false)
	s.awaitOperation(s.FinalizeUpgrade())
	absent.Start()
	s.awaitVersion(version.Highest)
	s.requireConvergence()
}

// K179, without the mark in the log.
func TestRestoredTileWaitsAtVersion6InItsFirstProcess(t *testing.T) {
	s := startSplitScenario(t, true, 6)
	s.restoreAroundRequest(cell.NewText("new"), settleTime)
	s.restoreCopies(s.takeImages(), "abcxyz")
	partition := s.cutGossip("ax")
	s.cutAllPower()
	s.StartAll()
	s.RunFor(2 * settleTime)
	_, err := s.tryReadAt(s.GetOwner("p"), splitPrivatePath)
	s.require(strings.Contains(fmt.Sprint(err), "waits for every other tile"), fmt.Sprintf("p to wait for its neighbours, but got %v", err))
	s.remove(partition)
	s.RunFor(time.Minute)
	s.require(slices.Equal(s.acceptDataLoss("p"), []string{"p"}), "p to have found the lost write")
	s.requireServiceAfterAcceptance("new")
}

func TestRestoreOfDirectoriesAtVersion6StoresNoMark(t *testing.T) {
	s := startSplitScenario(t, true, 6)
	s.restoreCopies(s.takeImages(), "abcxyz")
	s.OnDurable = func(n *sim.Node, block []byte) {
		for _, timestamp := range []uint64{1, 2} {
			mark := codec.AppendBytes(nil, (&stored.Record{Type: stored.RecordLossAccepted, Time: timestamp}).Append(nil))
			s.require(!bytes.Contains(block, mark), fmt.Sprintf("%s to store no mark with time %d", n, timestamp))
		}
	}
	s.startAndSettle("abcxyz")
	s.RunFor(settleTime)
	s.writeValue(splitPrivatePath, cell.NewText("new"))
}

func TestSnapshotNeedsItsClusterVersion(t *testing.T) {
	source := startWithReleaseOfVersion6(newScenario(t, makeOffsetLineFile(1, "p", "q"), 1, nil), 6)
	source.commitRequests(makeTileRequest("p/line/peak/key"))
	source.requireConvergence()
	earlier := source.saveCluster()
	source.finalizeUpgrade()
	later := source.saveCluster()
	startTargetAt := func(clusterVersion version.Cluster, saved savedCluster) *scenario {
		s := newScenario(t, saved.makeTargetFile(), 2, nil)
		s.checker.ExpectRestore(saved.source, saved.checker)
		return startWithReleaseOfVersion6(s, clusterVersion)
	}
	startTargetAt(6, earlier).requireRestore(earlier)
	startTargetAt(version.Highest, earlier).requireRestore(earlier)

	s := startTargetAt(6, later)
	err := s.restoreWithHook(later, nil)
	s.require(strings.Contains(fmt.Sprint(err), "cluster version 7 is required") && s.State.Restore.Attempt == 0, fmt.Sprint("a refusal, but: ", err))
	s.finalizeUpgrade()
	s.requireRestore(later)
}

// K341.
func TestRestoreAddsATTLOnlyAfterTheFinalization(t *testing.T) {
	source := startWithReleaseOfVersion6(newScenario(t, makeOffsetLineFile(1, "p", "q"), 1, nil), 6)
	saved := source.saveCluster()
	file := saved.makeTargetFile()
	file.Fields[0].TTLMs = new(time.Hour.Milliseconds())
	s := newScenario(t, file, 2, nil)
	s.checker.ExpectRestore(saved.source, saved.checker)
	err := startWithReleaseOfVersion6(s, 6).restoreWithHook(saved, nil)
	s.require(strings.Contains(fmt.Sprint(err), "gains ttl_ms") && s.State.Restore.Attempt == 0, fmt.Sprint("a refusal, but: ", err))
	s.finalizeUpgrade()
	s.requireRestore(saved)
}
