package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// newFiveNodeScenario places tile a on a, b and c, and the cluster state on e, d and c.
func newFiveNodeScenario(t *testing.T) *scenario {
	return newScenario(t, makeFile([]topology.NodeSpec{
		makeNode("a", "ma", "b", "c"), makeNode("b", "mb", "c", "d"), makeNode("c", "mc", "d", "e"),
		makeNode("d", "md", "e", "c"), makeNode("e", "me", "d", "c"),
	}), 1, nil)
}

// startBeforeFinalization starts a cluster at version.Lowest, in which the named nodes run the previous release.
func startBeforeFinalization(t *testing.T, outdatedNames ...string) *scenario {
	s := newFiveNodeScenario(t)
	s.Options.ClusterVersion = version.Lowest
	for _, name := range outdatedNames {
		s.GetNode(name).HasPreviousRelease = true
	}
	s.startAll()
	s.awaitVersion(version.Lowest)
	return s
}

func (s *scenario) awaitVersion(expected version.Cluster) {
	s.t.Helper()
	s.waitUntil(fmt.Sprint("every node to have cluster version ", expected), func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Local.ClusterVersion != expected })
	})
}

// finalizeUpgrade returns once every node has installed the finalization.
func (s *scenario) finalizeUpgrade() {
	s.t.Helper()
	s.awaitOperation(s.FinalizeUpgrade())
	s.awaitVersion(version.Highest)
}

func (s *scenario) restartWithRelease(n *sim.Node, isPrevious bool) {
	n.Crash()
	n.HasPreviousRelease = isPrevious
	n.Start()
}

func (s *scenario) requireNoLatch() {
	s.t.Helper()
	isRaised := func(n *sim.Node) bool { return n.GetLatchVersion() > s.Options.ClusterVersion }
	s.require(!slices.ContainsFunc(s.Nodes, isRaised), "no latch above the first version")
}

func TestNewClusterStartsAtTheHighestVersionOfAllFounders(t *testing.T) {
	for hasOutdatedFounder, expected := range map[bool]version.Cluster{false: version.Highest, true: version.Lowest} {
		s := newFiveNodeScenario(t)
		s.GetNode("b").HasPreviousRelease = hasOutdatedFounder
		s.startAll()
		s.awaitVersion(expected)
	}
}

func TestFinalizationReachesEveryNodeAndSurvivesRestarts(t *testing.T) {
	s := startBeforeFinalization(t)
	s.awaitOperation(s.FinalizeUpgrade())
	for _, n := range s.Nodes {
		s.require(n.Local.ClusterVersion == version.Highest, n.Name+" to have the version when the command ends")
	}
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.startAll()
	s.awaitVersion(version.Highest)
}

func TestFinalizationIsRefusedWhileAnOutdatedNodeAnswers(t *testing.T) {
	s := startBeforeFinalization(t)
	a := s.GetNode("a")
	// The controller has a report of the upgraded process, and none yet of the downgraded one.
	reports := intercept[wire.Report](s, a, nil)
	s.restartWithRelease(a, true)
	operation := s.FinalizeUpgrade()
	s.RunFor(settleTime)
	s.require(!operation.IsDone && strings.Contains(operation.Progress.Detail, `report from node "a"`), "the command to wait for a")
	s.remove(reports)
	s.waitUntil("the command to end", func() bool { return operation.IsDone })
	refusal, _ := errors.AsType[*node.Error](operation.Err)
	s.require(refusal != nil && refusal.Code == node.CodeFailedPrecondition && strings.Contains(refusal.Message, `node "a" of machine "ma"`),
		fmt.Sprint("a refusal that names a, but the error is ", operation.Err))
	s.requireNoLatch()

	s.restartWithRelease(a, false)
	s.finalizeUpgrade()
}

func TestDeadOutdatedNodeDoesNotDelayTheFinalizationAndReturnsOnlyUpgraded(t *testing.T) {
	s := startBeforeFinalization(t, "a")
	a, b, key := s.GetNode("a"), s.GetNode("b"), promise.Key{Strip: "a", Field: "note", Name: "k"}
	s.commit(a, key)
	a.Crash()
	startTime := s.Now()
	s.awaitOperation(s.FinalizeUpgrade())
	s.require(s.Now()-startTime < 3*time.Second, "the command to wait for no more than its probe")

	a.Start()
	s.RunFor(settleTime)
	s.require(a.Local.ClusterVersion == version.Lowest && !isOwner(a, "a") && isOwner(b, "b"), "a to be cut off")
	s.requireOutcome(s.checker.SubmitWrite(makeRequest(a, key), nil), promise.OutcomeAcknowledged)
	s.restartWithRelease(a, false)
	s.awaitVersion(version.Highest)
	s.requireConvergence()
}

func TestFinalizationWaitsForOneOfTwoAbsentReplicas(t *testing.T) {
	s := startBeforeFinalization(t, "a", "b")
	a, b := s.GetNode("a"), s.GetNode("b")
	s.isolate(a, b)
	operation := s.FinalizeUpgrade()
	s.RunFor(2 * settleTime)
	s.require(!operation.IsDone && strings.Contains(operation.Progress.Detail, `could serve tile "a"`),
		fmt.Sprintf("the command to wait for a replica of tile a, but it is %+v", *operation))
	s.requireNoLatch()
	s.commit(a, promise.Key{Strip: "a", Field: "note", Name: "k"})

	s.restartWithRelease(b, false)
	s.isolate(a)
	s.awaitOperation(operation)
	s.restartWithRelease(a, false)
	s.requireConvergence()
	s.awaitVersion(version.Highest)
}

func TestTwoReplicasThatAreDowngradedDuringTheFinalizationLoseNoWrite(t *testing.T) {
	s := startBeforeFinalization(t)
	a, b, key := s.GetNode("a"), s.GetNode("b"), promise.Key{Strip: "a", Field: "note", Name: "k"}
	write := s.commit(a, key)
	operation := s.FinalizeUpgrade()
	s.waitUntil("the controller to be latched", s.GetController().IsLatched)
	s.restartWithRelease(a, true)
	s.restartWithRelease(b, true)
	s.awaitOperation(operation)
	s.RunFor(settleTime)
	// Two voters that have restarted elect only together with the third.
	s.require(a.Local.ClusterVersion == version.Lowest && !isOwner(a, "a") && !isOwner(b, "a"), "a and b to be cut off")

	s.restartWithRelease(a, false)
	s.restartWithRelease(b, false)
	s.requireConvergence()
	s.requireLive(a, key, write)
}

func TestBackupIsMarkedBeforeItHasInstalledTheFinalization(t *testing.T) {
	s := startBeforeFinalization(t)
	c := s.GetNode("c")
	s.withholdState(c)
	s.awaitOperation(s.FinalizeUpgrade())
	s.require(c.Local.ClusterVersion == version.Lowest, "c to hold the revision only in its replica of the cluster state")

	var startErr error
	s.OnFatalError = func(_ *sim.Node, err error) { startErr = err }
	s.restartWithRelease(c, true)
	s.require(errors.Is(startErr, storage.ErrUnsupportedFormat), fmt.Sprint("the previous release to refuse the directory, but: ", startErr))
	s.restartWithRelease(c, false)
	s.require(c.IsLatched(), "the directory to set the latch")
	s.requireConvergence()
}

func TestInterruptedFinalizationCompletesByItself(t *testing.T) {
	s := startBeforeFinalization(t)
	controller := s.GetController()
	operation := s.FinalizeUpgrade()
	s.waitUntil("the controller to be latched", controller.IsLatched)
	s.isolate(controller)
	operation.Cancel()
	s.RunFor(settleTime)
	s.require(s.State.ClusterVersion == version.Lowest && s.GetController() != controller, "another controller that lacks the revision")
	s.Network.Heal()
	s.awaitVersion(version.Highest)
}

func TestFinalizationWaitsForAStoppedTileOfAWideStrip(t *testing.T) {
	s := newScenario(t, makeJunctionFile(7), 1, nil)
	s.Options.ClusterVersion = version.Lowest
	s.startAll()
	s.awaitVersion(version.Lowest)
	absent, restarted := s.GetNode("c"), s.GetNode("d")
	absent.Crash()
	s.restartWithRelease(restarted, false)
	operation := s.FinalizeUpgrade()
	s.RunFor(2 * settleTime)
	s.require(!operation.IsDone && strings.Contains(operation.Progress.Detail, `is not served while node "c"`),
		fmt.Sprintf("the command to wait for node c, but it is %+v", *operation))
	s.requireNoLatch()

	absent.Start()
	s.awaitOperation(operation)
	s.requireConvergence()
}
