package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const lossPath = "first/first/note/k"

// callForAcceptance calls each node once, and lets no time pass beyond that.
func (s uncheckedScenario) callForAcceptance(tiles ...string) (accepted, unrecorded []string) {
	for _, n := range s.Nodes {
		n.Submit(func(machine *node.Node) {
			acceptedHere, unrecordedHere := machine.AcceptDataLoss(tiles)
			accepted, unrecorded = append(accepted, acceptedHere...), append(unrecorded, unrecordedHere...)
		})
	}
	s.RunFor(time.Millisecond)
	return accepted, unrecorded
}

func (s uncheckedScenario) recordAcceptedLoss() {
	s.t.Helper()
	s.awaitOperation(s.Control(controller.Command{RecordsLoss: true, Record: &controller.AuditRecord{AfterRevision: s.State.Revision}}))
	s.RunFor(settleTime)
}

// acceptDataLoss takes the steps of 'sheaf cluster accept-data-loss'.
func (s uncheckedScenario) acceptDataLoss(tiles ...string) []string {
	accepted, unrecorded := s.callForAcceptance(tiles...)
	if len(unrecorded) > 0 {
		s.recordAcceptedLoss()
		recorded, _ := s.callForAcceptance(tiles...)
		accepted = append(accepted, recorded...)
	}
	s.RunFor(settleTime)
	slices.Sort(accepted)
	return slices.Compact(accepted)
}

func (s uncheckedScenario) wipeAndStart(letters string) {
	for _, n := range s.listNodes(letters) {
		n.Machine.Wipe()
	}
	s.startAndSettle(letters)
	s.RunFor(settleTime)
}

// requireWaitForAcceptance requires that the tile "first" takes no write, and that survivor says why.
func (s uncheckedScenario) requireWaitForAcceptance(survivor string) {
	s.t.Helper()
	for range 10 {
		s.RunFor(370 * time.Millisecond)
		detail := s.describeWait(s.GetNode(survivor), "first")
		s.require(strings.Contains(detail, "accept-data-loss"), fmt.Sprintf("%s to advise accept-data-loss, but it reports %q", survivor, detail))
	}
	s.require(!s.takeSurvey(s.GetNode(survivor)).IsRedundant, "no report of redundancy")
	for _, n := range s.listNodes("abc") {
		if n.IsRunning() {
			_, err := s.tryWriteAt(n, lossPath, cell.NewText("refused"))
			s.require(err != nil, n.Name+" to refuse a write")
		}
	}
}

// startWithLaggingReplica returns a cluster in which only a and b hold the latest write of the tile "first".
func startWithLaggingReplica(t *testing.T) uncheckedScenario {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
	s.writeValue(lossPath, cell.NewText("old"))
	s.RunFor(settleTime)
	withheld := intercept[wire.Append](s.scenario, nil, s.GetNode("c"))
	s.writeValue(lossPath, cell.NewText("new"))
	s.GetNode("a").Crash()
	s.GetNode("b").Crash()
	s.remove(withheld)
	return s
}

func TestTileWithTwoEmptyReplicasWaitsForTheOperator(t *testing.T) {
	s := startWithLaggingReplica(t)
	s.require(len(s.acceptDataLoss()) == 0, "an early acceptance to concern no tile")
	s.wipeAndStart("ab")
	s.requireWaitForAcceptance("c")
	s.cutAllPower()
	s.startAndSettle("abcxyz")
	s.requireWaitForAcceptance("c")
	s.require(len(s.acceptDataLoss("second")) == 0, "another tile's name to concern no tile")
	s.requireWaitForAcceptance("c")
	s.require(slices.Equal(s.acceptDataLoss("first"), []string{"first"}), "the acceptance to concern the tile")
	s.requireRedundancy()
	s.requireShownValue(lossPath, "old")

	s.wipeAndStart("ab")
	s.requireWaitForAcceptance("c")
}

func TestReturningDiskEndsTheWaitWithoutLoss(t *testing.T) {
	s := startWithLaggingReplica(t)
	machine := s.GetNode("b").Machine
	image := machine.TakeImage()
	s.wipeAndStart("ab")
	s.requireWaitForAcceptance("c")
	machine.RollBack(image)
	s.startAndSettle("b")
	s.requireRedundancy()
	s.requireShownValue(lossPath, "new")
	s.require(len(s.acceptDataLoss()) == 0, "no tile to wait")
}

func TestDeclarationBesideAnEmptyReplicaIsNoAcceptance(t *testing.T) {
	s := startWithLaggingReplica(t)
	s.wipeAndStart("a")
	s.declareLost("b")
	s.RunFor(settleTime)
	s.requireWaitForAcceptance("c")
	s.acceptDataLoss()
	s.requireShownValue(lossPath, "old")
}

// The owner sees two backups fall silent and return empty, whether or not they have replaced it in between.
func TestOwnerThatStillRunsMayLackTheWritesOfASuccessor(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
	s.writeValue(lossPath, cell.NewText("old"))
	s.isolate(s.GetNode("a"))
	s.electFor("first", s.GetNode("b"))
	s.writeValueAt(s.GetNode("b"), lossPath, cell.NewText("new"))
	s.GetNode("b").Crash()
	s.GetNode("c").Crash()
	s.RunFor(settleTime)
	s.Network.Heal()
	s.wipeAndStart("bc")
	s.require(isOwner(s.GetNode("a"), "first"), "a to know of no successor")
	s.requireWaitForAcceptance("a")
	s.acceptDataLoss("first")
	s.requireRedundancy()
}

func TestOneEmptyDiskOfTwoVotersNeedsNoOperator(t *testing.T) {
	for _, wiped := range []string{"ac", "bc"} {
		s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
		s.GetNode("c").Crash()
		s.RunFor(2 * settleTime)
		s.writeValue(lossPath, cell.NewText("kept"))
		s.wipeAndStart(wiped)
		s.requireRedundancy()
		s.requireShownValue(lossPath, "kept")
	}
}

func TestClusterStateWithTwoEmptyReplicasWaitsForTheOperator(t *testing.T) {
	for _, test := range []struct{ groups, wiped, survivor string }{
		{"abc", "ab", "c"}, {"abc", "bc", "a"}, {"abc xyz", "xy", "z"}, {"abc def xyz", "xy", "z"}, {"abc def xyz", "yz", "x"},
	} {
		t.Run(test.groups+" "+test.wiped, func(t *testing.T) {
			s := startUnchecked(t, makeGroupFile(1, test.groups, "first@a"), 1)
			s.writeValue(lossPath, cell.NewText("kept"))
			s.RunFor(settleTime)
			s.wipeAndStart(test.wiped)
			for range 10 {
				s.RunFor(370 * time.Millisecond)
				_, detail := s.GetNode(test.survivor).StateMachine().State()
				s.require(strings.Contains(detail, "accept-data-loss"), fmt.Sprintf("advice to accept the loss, but the survivor reports %q", detail))
			}
			s.require(slices.Contains(s.acceptDataLoss(), s.GetNode("a").Local.StateRoute.Tile), "the acceptance to concern the cluster state")
			s.requireRedundancy()
			s.requireShownValue(lossPath, "kept")
		})
	}
}

// K416: the status claimed that the replicas had moved out of reach, and named no step.
func TestCopyFromBeforeAMoveNamesTheRecreation(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a"), 1)
	s.writeValue(lossPath, cell.NewText("old"))
	images := s.takeImages()
	s.awaitOperation(s.beginTileMove("first", "d"))
	s.RunFor(settleTime)
	replicas := s.ListReplicas("first")
	for _, n := range replicas {
		n.Machine.Wipe()
	}
	replicas[1].Machine.RestoreCopy(images[replicas[1]])
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.RecreateLostLogs = true })
	s.StartAll()
	s.RunFor(settleTime)
	expected := fmt.Sprintf("start their nodes on empty ones, and start node %q with --recreate-lost-logs", replicas[0].Name)
	s.waitUntil("the advice "+expected, func() bool { return strings.Contains(s.describeWait(replicas[0], "first"), expected) })
	s.wipeAndStart(replicas[1].Name)
	s.requireRedundancy()
	s.writeValue(lossPath, cell.NewText("new"))
}
