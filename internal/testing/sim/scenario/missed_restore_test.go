package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// restoreBehindPartition restores all nodes but d, e and f, which hold the tile east and run on. It then heals the network.
func (s uncheckedScenario) restoreBehindPartition(images map[*sim.Node]sim.DiskImage) {
	s.isolate(s.listNodes("def")...)
	s.restoreCopies(images, "abcxyz")
	s.startAndSettle("abcxyz")
	s.writeValueAt(s.GetNode("d"), eastLinePath, cell.NewText("cut off"))
	s.Network.Heal()
}

// K252: both sides were confirmed, so the replicas acknowledged writes after the heal, which the restored cluster never got.
func TestReplicasThatHaveRunOnThroughARestoreStopAfterTheHeal(t *testing.T) {
	// The seed decides which history has the higher revision.
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := startUnchecked(t, makeEastFile(1), seed)
			s.OnFatalError = func(n *sim.Node, err error) {
				s.require(strings.Contains(err.Error(), "while this node ran on"), fmt.Sprintf("%s to stop for the restore, but the cause is: %v", n, err))
			}
			images := s.takeImages()
			s.cutAllPower()
			s.startAndSettle("abcdefxyz")
			s.RunFor(settleTime)
			s.restoreBehindPartition(images)
			_, lastDelay := s.writeUntilStopped(eastLinePath, 8*time.Second)
			s.require(lastDelay < time.Second, fmt.Sprint("the tile to stop at its first contact, but it acknowledged a write after ", lastDelay))
			isRefused := func(n *sim.Node) bool {
				return !n.IsRunning() || strings.Contains(n.StateMachine().DescribeRefusal(), "another history")
			}
			s.require(!slices.ContainsFunc(s.listNodes("abcxyz"), isRefused), "the restored nodes to go on")

			s.restoreCopies(images, "def")
			s.startAndSettle("def")
			s.requireRedundancy()
			s.writeValue(eastLinePath, cell.NewText("restored"))
		})
	}
}

// K442: the wall clocks ordered two restores, so a node that had run on from the first stopped the cluster of the second.
func TestNodeThatHasRunOnFromAnEarlierRestoreStopsNoOther(t *testing.T) {
	for seed := range uint64(8) {
		isRecorded := seed%2 == 0
		t.Run(fmt.Sprintf("seed %d, recorded %t", seed, isRecorded), func(t *testing.T) {
			s := startUnchecked(t, makeEastFile(1), seed)
			images := s.takeImages()
			s.restoreCopies(images, "abcdefxyz")
			s.startAndSettle("abcdefxyz")
			s.isolate(s.GetNode("f"))
			for _, n := range s.listNodes("abcdexyz") {
				if n.Machine.RollBack(images[n]); isRecorded {
					n.Machine.RestoreCopy(images[n])
				}
				n.Machine.SetWallClock(-2*time.Minute, false)
			}
			s.startAndSettle("abcdexyz")
			s.Network.Heal()
			s.RunFor(15 * time.Second)
			isRefused := func(n *sim.Node) bool { return !n.IsRunning() || n.StateMachine().DescribeRefusal() != "" }
			s.require(s.Err() == nil && !slices.ContainsFunc(s.listNodes("abcdexyz"), isRefused), "the restored nodes to go on")
		})
	}
}

// A drill leaves directories with a later restore than the cluster's. No controller confirms the node that starts on one.
func TestDirectoryOfALaterRestoreStopsNoRunningNode(t *testing.T) {
	for seed := range uint64(4) {
		s := startUnchecked(t, makeEastFile(1), seed)
		backup := s.takeImages()
		s.cutAllPower()
		s.startAndSettle("abcdefxyz")
		current := s.takeImages()
		s.restoreCopies(backup, "abcdefxyz")
		s.startAndSettle("abcdefxyz")
		drill := s.takeImages()
		s.restoreImages(current)
		s.startAndSettle("abcdefxyz")
		s.restoreCopies(drill, "f")
		s.startAndSettle("f")
		s.RunFor(15 * time.Second)
		isRefused := func(n *sim.Node) bool { return !n.IsRunning() || n.StateMachine().DescribeRefusal() != "" }
		s.require(isRefused(s.GetNode("f")) && !slices.ContainsFunc(s.listNodes("abcdexyz"), isRefused), "only f to be refused")
		s.writeValue(eastLinePath, cell.NewText("served"))
	}
}
