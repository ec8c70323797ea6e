package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func makeDepotFile() *topology.File {
	return makeGroupFile(1, "abc def xyz", "other@a", "depot@d")
}

func (s uncheckedScenario) requireStoppedNodes(letters string) {
	s.t.Helper()
	for _, n := range s.listNodes(letters) {
		s.require(!n.IsRunning(), fmt.Sprintf("the removed node %s to have stopped", n))
	}
}

func TestNodesThatMayServeRemovedTileAreNotRemoved(t *testing.T) {
	for _, isOneGeneration := range []bool{false, true} {
		t.Run(fmt.Sprint("one generation: ", isOneGeneration), func(t *testing.T) {
			s := startUnchecked(t, makeDepotFile(), 1)
			s.isolate(s.listNodes("def")...)
			if !isOneGeneration {
				s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
			}
			removal := s.beginApply(makeGroupFile(3, "abc xyz", "other@a"))
			s.RunFor(stallTimeout)
			s.requireWait(removal, "--abandon-writes")
			s.Network.Heal()
			s.awaitOperation(removal)
			s.RunFor(settleTime)
			s.requireStoppedNodes("def")
			s.applyFile(makeGroupFile(4, "abc xyz", "other@a", "depot@b"))
		})
	}
}

// f has been removed without learning of it, and has a quorum together with e.
func TestRemovedNodeStillCountsAsHolderOfRemovedTile(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	s.isolate(s.listNodes("ef")...)
	s.RunFor(settleTime)
	s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
	s.applyFile(makeGroupFile(3, "abcde xyz", "other@a"))
	addition := s.beginApply(makeGroupFile(4, "abcde xyz", "other@a", "depot@b"))
	s.RunFor(stallTimeout)
	s.requireWait(addition, "may still serve the removed tile")
	s.isolate(s.GetNode("f"))
	s.RunFor(stallTimeout)
	// e and f have excluded d, so f still has a quorum with an old copy of e's disk.
	s.requireWait(addition, "a removed node may still serve")
	addition.Cancel()
	s.applyAbandoning(makeGroupFile(4, "abcde xyz", "other@a", "depot@b"))
}

func TestAbandonedNodesStopAtTheirFirstContact(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	s.isolate(s.listNodes("def")...)
	s.applyAbandoning(makeGroupFile(2, "abc xyz", "other@a"))
	s.applyFile(makeGroupFile(3, "abc xyz", "other@a", "depot@b"))
	s.Network.Heal()
	s.RunFor(15 * time.Second)
	for _, n := range s.listNodes("def") {
		s.requireFenced(n)
	}
	returned := s.takeSurvey(s.GetController()).ReturnedNodes
	s.require(slices.Equal(returned, []string{"d", "e", "f"}), fmt.Sprint("the controller's node to list d, e and f, but it lists ", returned))
}

// A lease from the controller would fence an abandoned tile, and break P8.
func TestTileIsWrittenLongAfterTheControllerIsLost(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	for _, n := range s.listNodes("xy") {
		n.Crash()
	}
	s.RunFor(10 * time.Minute)
	s.writeValue("depot/depot/note/k", cell.NewText("kept"))
}

// The simulator has no handshakes, so the test delivers the notices.
func TestAbandonedNodesServeNothingAfterALateNotice(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	s.isolate(s.listNodes("def")...)
	s.applyAbandoning(makeGroupFile(2, "abc xyz", "other@a"))
	s.RunFor(topology.RemovalGracePeriod)
	s.Network.Heal()
	for _, n := range s.listNodes("def") {
		n.Submit(func(machine *node.Node) { machine.HandleRemovalNotice(2, nil) })
	}
	_, err := s.tryWriteAt(s.GetNode("d"), "depot/depot/note/k", cell.NewText("lost"))
	s.require(err != nil, "the write to the removed tile to fail")
	s.applyFile(makeGroupFile(3, "abc def xyz", "other@a", "yard@d"))
	s.RunFor(settleTime)
	s.writeValueAt(s.GetNode("d"), "yard/yard/note/k", cell.NewText("kept"))
}

// The notices arrive before the restored cluster has a controller, whose gap then contains their revision.
func TestRestoredNodesServeAgainAfterTheNoticeOfADiscardedHistory(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	s.restoreImages(s.takeImages())
	for _, n := range s.listNodes("def") {
		n.Start()
	}
	s.RunFor(settleTime)
	for _, n := range s.listNodes("def") {
		n.Submit(func(machine *node.Node) {
			machine.HandleRemovalNotice(2, &clusterstate.State{Revision: machine.ClusterState().Revision + 100})
		})
	}
	_, err := s.tryWriteAt(s.GetNode("d"), "depot/depot/note/k", cell.NewText("refused"))
	s.require(err != nil, "the write to fail while no controller has confirmed the nodes")
	s.startAndSettle("abcxyz")
	s.RunFor(15 * time.Second)
	s.writeValue("depot/depot/note/k", cell.NewText("kept"))
}

func TestNodeThatExitsAsRemovedIsNoHolderOfRemovedTile(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	s.GetNode("f").Crash()
	s.applyFile(makeGroupFile(2, "abcef xyz", "other@a"))
	s.requireStoppedNodes("d")
	s.applyFile(makeGroupFile(3, "abcef xyz", "other@a", "depot@b"))
}

// The owner and the outgoing voter are a quorum, and the new controller has no report of the tile.
func TestOutgoingVoterIsAHolderAfterTheControllerRestarts(t *testing.T) {
	for _, removesNodes := range []bool{false, true} {
		t.Run(fmt.Sprint("removes nodes: ", removesNodes), func(t *testing.T) {
			s := startUnchecked(t, makeDepotFile(), 1)
			remaining, appends := s.beginStalledMove(s.GetNode("b"))
			s.isolate(slices.DeleteFunc(s.listNodes("def"), func(n *sim.Node) bool { return n == remaining })...)
			s.restartInTurn(s.GetController().Name)
			file, expectedDetail := makeGroupFile(2, "abc"+remaining.Name+" xyz", "other@a"), "--abandon-writes"
			if !removesNodes {
				s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
				file, expectedDetail = makeGroupFile(3, "abc def xyz", "other@a", "depot@a"), "may still serve the removed tile"
			}
			change := s.beginApply(file)
			s.RunFor(stallTimeout)
			s.requireWait(change, expectedDetail)
			s.remove(appends)
			s.Network.Heal()
			s.awaitOperation(change)
		})
	}
}
