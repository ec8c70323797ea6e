package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func (s uncheckedScenario) restartWithTrustedDisk(name string) {
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.TrustLocalDisk = true })
	s.GetNode(name).Crash()
	s.startAndSettle(name)
}

// restoreExcept starts all nodes on images, except that the named one keeps its directory.
func (s uncheckedScenario) restoreExcept(name string, images map[*sim.Node]sim.DiskImage) {
	s.RunFor(settleTime)
	machine := s.GetNode(name).Machine
	laterImage := machine.TakeImage()
	s.restoreImages(images)
	machine.RollBack(laterImage)
	s.StartAll()
	s.RunFor(4 * settleTime)
}

// resolveLaterCopy either trusts or restores the named node, and requires the value of that history.
func (s uncheckedScenario) resolveLaterCopy(name string, images map[*sim.Node]sim.DiskImage, isTrusted bool) {
	s.t.Helper()
	if n := s.GetNode(name); isTrusted {
		s.restartWithTrustedDisk(name)
		s.RunFor(settleTime)
	} else {
		n.Machine.RollBack(images[n])
		n.Start()
	}
	s.requireRedundancy()
	s.requireShownValue(restoredPath, map[bool]string{false: "restored", true: "later"}[isTrusted])
}

// checkRestoreWithLaterLog takes a backup, writes again and restores all but c. The tile must wait until resolveLaterCopy.
func (s uncheckedScenario) checkRestoreWithLaterLog(isTrusted bool) {
	s.t.Helper()
	images := s.takeImages()
	s.cutAllPower()
	s.startAndSettle("abc")
	s.requireRedundancy()
	s.writeValue(restoredPath, cell.NewText("later"))
	s.restoreExcept("c", images)
	s.requireWaitForFork()
	s.resolveLaterCopy("c", images, isTrusted)
}

func TestLaterLogDoesNotUndoTheRestoreOfAStoppedCluster(t *testing.T) {
	for _, stoppedFirst := range []string{"", "a", "b"} {
		for _, isTrusted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%q stopped first, trusted %t", stoppedFirst, isTrusted), func(t *testing.T) {
				s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
				s.writeValue(restoredPath, cell.NewText("restored"))
				for _, n := range s.listNodes(stoppedFirst) {
					n.Crash()
				}
				s.RunFor(2 * settleTime)
				s.checkRestoreWithLaterLog(isTrusted)
			})
		}
	}
}

// The copy of a lists an earlier process of b than the copy of b does.
func TestLaterLogDoesNotUndoTheRestoreOfAReplicaThatMissedARestart(t *testing.T) {
	for _, isTrusted := range []bool{false, true} {
		s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
		s.writeValue(restoredPath, cell.NewText("restored"))
		s.GetNode("a").Crash()
		s.RunFor(2 * settleTime)
		s.restartInTurn("b")
		s.checkRestoreWithLaterLog(isTrusted)
	}
}

// The cluster state is on x, y and z.
func TestLaterReplicaOfTheClusterStateKeepsItsTopologyToItself(t *testing.T) {
	for _, isTrusted := range []bool{false, true} {
		s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@x", "removed@a"), 1)
		s.writeValue(restoredPath, cell.NewText("restored"))
		images := s.takeImages()
		s.cutAllPower()
		s.startAndSettle("abcxyz")
		s.applyFile(makeGroupFile(2, "abc xyz", "first@x"))
		s.writeValue(restoredPath, cell.NewText("later"))
		s.restoreExcept("z", images)
		_, detail := s.GetNode("z").StateMachine().State()
		s.require(strings.Contains(detail, "restore this machine"), fmt.Sprintf("z to refuse its directory, but it reports %q", detail))
		for _, n := range s.listNodes("abcxy") {
			s.require(n.Local.Generation == 1, n.Name+" to keep generation 1")
		}
		s.resolveLaterCopy("z", images, isTrusted)
	}
}

func TestLastCopyOfARollingBackupIsAdopted(t *testing.T) {
	for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		// The whole cluster restarts after this many copies.
		for restartIndex := range 4 {
			t.Run(fmt.Sprint(order, restartIndex), func(t *testing.T) {
				s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
				images := map[*sim.Node]sim.DiskImage{}
				for index, name := range strings.Split(order, "") {
					if index == restartIndex {
						s.cutAllPower()
						s.startAndSettle("abc")
					}
					s.writeValue(restoredPath, cell.NewText(name))
					s.RunFor(settleTime)
					n := s.GetNode(name)
					images[n] = n.Machine.TakeImage()
					s.restartInTurn(name)
				}
				s.restoreImages(images)
				s.StartAll()
				s.requireRedundancy()
				s.requireShownValue(restoredPath, order[2:])
			})
		}
	}
}

func TestRollingBackupWithOverlappingStopsIsAdopted(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	images := s.takeImages()
	s.GetNode("a").Crash()
	s.GetNode("b").Crash()
	s.startAndSettle("ab")
	s.writeValue(restoredPath, cell.NewText("kept"))
	s.restoreExcept("c", images)
	s.requireRedundancy()
	s.requireShownValue(restoredPath, "kept")
}

// a, b, c and x have the same disks as after a restore that has left x out.
func TestMissedRemovalSpreadsWithoutAController(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a", "other@x"), 1)
	s.cutAllPower()
	s.startAndSettle("defxyz")
	s.applyAbandoning(makeGroupFile(2, "abc def xyz", "other@x"))
	s.cutAllPower()
	s.startAndSettle("abc")
	s.require(s.hasOwner("first"), "the tile to be served without a controller")
	s.startAndSettle("x")
	s.RunFor(4 * settleTime)
	for _, n := range s.listNodes("abc") {
		s.require(n.Local.GetRoute(topology.NewTileID("first")) == nil, n.Name+" to have learned of the removal")
	}
}

// a, b and c have the same disks as after a restore that has left c out.
func TestOldCopyBesideAnExcludedReplicaIsNoRestore(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	images := s.takeImages()
	s.GetNode("a").Crash()
	s.RunFor(2 * settleTime)
	s.cutAllPower()
	s.startAndSettle("bc")
	s.writeValue(restoredPath, cell.NewText("kept"))
	s.cutAllPower()
	b := s.GetNode("b")
	b.Machine.RollBack(images[b])
	s.StartAll()
	s.requireRedundancy()
	s.requireShownValue(restoredPath, "kept")
}
