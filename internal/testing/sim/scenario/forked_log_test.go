package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// forkLog leaves c stopped on a copy of a discarded history, in which the tile's replicas a, b and c have restarted restartCount times
// without a controller. The nodes in restored run the present history.
func forkLog(t *testing.T, clusterVersion version.Cluster, restartCount int, restored, presentValue string) uncheckedScenario {
	t.Helper()
	s := startAtVersion(t, makeGroupFile(1, "abc xyz", "first@a"), uint64(restartCount), clusterVersion)
	c, images := s.GetNode("c"), s.takeImages()
	for range restartCount {
		s.cutAllPower()
		s.startAndSettle("abc")
		s.writeValue(restoredPath, cell.NewText("discarded"))
		s.RunFor(settleTime)
	}
	laterImage := c.Machine.TakeImage()
	s.restoreImages(images)
	if s.startAndSettle(restored); presentValue != "absent" {
		s.writeValue(restoredPath, cell.NewText(presentValue))
	}
	c.Machine.RollBack(laterImage)
	return s
}

func (s uncheckedScenario) requireRefusedHistory(name string) {
	s.t.Helper()
	_, detail := s.GetNode(name).StateMachine().State()
	s.require(strings.Contains(detail, "another history"), fmt.Sprintf("%s to report another history, but it reports %q", name, detail))
	s.require(strings.Contains(detail, "an empty one if no other machine is refused"), fmt.Sprintf("%s to advise at most one wipe, but it reports %q", name, detail))
	s.require(strings.Contains(detail, "stop that node first"), fmt.Sprintf("%s to advise stopping a node that ran through a restore, but it reports %q", name, detail))
}

func (s uncheckedScenario) requireWaitForFork() {
	s.t.Helper()
	detail := s.describeWait(s.GetNode("a"), "first")
	s.require(!s.hasOwner("first") && strings.Contains(detail, "another history"), fmt.Sprintf("the tile to wait, but it reports %q", detail))
}

func (s uncheckedScenario) requireRecoveryAfterWipe(name, expected string) {
	s.t.Helper()
	s.GetNode(name).Machine.Wipe()
	s.StartAll()
	s.requireRedundancy()
	s.requireShownValue(restoredPath, expected)
}

// After one restart, both histories have the same epoch number.
func TestForkedLogYieldsToTheServingOne(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		for _, restartCount := range []int{1, 3, 40} {
			for _, restored := range []string{"abcxyz", "abc"} {
				for _, value := range []string{"kept", "absent"} {
					t.Run(fmt.Sprintf("%d restarts, %s restored, value %s", restartCount, restored, value), func(t *testing.T) {
						s := forkLog(t, clusterVersion, restartCount, restored, value)
						s.startAndSettle("c")
						s.requireShownValue(restoredPath, value)
						s.requireRefusedHistory("c")
						s.writeValue(restoredPath, cell.NewText("later"))
						s.requireRecoveryAfterWipe("c", "later")
					})
				}
			}
		}
	})
}

func TestForkedLogsThatStartTogetherElectNobody(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		for _, restartCount := range []int{1, 3, 40} {
			s := forkLog(t, clusterVersion, restartCount, "abcxyz", "kept")
			s.cutAllPower()
			s.startAndSettle("abcxyz")
			s.requireWaitForFork()
			// The wait for a later copy would let --trust-local-disk discard the value.
			detail := s.describeWait(s.GetNode("a"), "first")
			s.require(strings.Contains(detail, "is of another history"), fmt.Sprintf("a proven fork, but the tile reports %q", detail))
			s.requireRecoveryAfterWipe("c", "kept")
		}
	})
}

func TestCopyFromBeforeManyRestartsRejoins(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		s := startAtVersion(t, makeGroupFile(1, "abc", "first@a"), 1, clusterVersion)
		c := s.GetNode("c")
		var images []sim.DiskImage
		for range 40 {
			s.cutAllPower()
			s.startAndSettle("abc")
			images = append(images, c.Machine.TakeImage())
		}
		s.writeValue(restoredPath, cell.NewText("kept"))
		// The copy at index 8 has only the oldest of the 32 listed branches.
		for _, index := range []int{8, 20} {
			c.Machine.RollBack(images[index])
			c.Start()
			s.requireRedundancy()
			s.requireShownValue(restoredPath, "kept")
			c.Machine.RollBack(images[index])
			s.cutAllPower()
			s.StartAll()
			s.requireRedundancy()
			s.requireShownValue(restoredPath, "kept")
		}
	})
}

// Before the finalization, the copy shares no branch with the other replicas, so their logs could be those of a discarded history.
func TestCopyFromBeforeAllListedBranchesNeedsAWipe(t *testing.T) {
	for _, restartsAll := range []bool{false, true} {
		s := startAtVersion(t, makeGroupFile(1, "abc", "first@a"), 1, version.Lowest)
		c := s.GetNode("c")
		s.restartReplicas(1)
		image := c.Machine.TakeImage()
		s.restartReplicas(39)
		s.writeValue(restoredPath, cell.NewText("kept"))
		if c.Machine.RollBack(image); restartsAll {
			s.restartReplicas(1)
			s.requireWaitForFork()
			detail := s.describeWait(s.GetNode("a"), "first")
			for _, advice := range []string{"keep both directories", "the old copy if one machine was restored"} {
				s.require(strings.Contains(detail, advice), fmt.Sprintf("the advice %q, but the tile reports %q", advice, detail))
			}
		} else {
			s.startAndSettle("c")
			s.requireRefusedHistory("c")
			s.requireShownValue(restoredPath, "kept")
		}
		s.requireRecoveryAfterWipe("c", "kept")
	}
}

func (s uncheckedScenario) restartReplicas(restartCount int) {
	for range restartCount {
		s.cutAllPower()
		s.startAndSettle("abc")
	}
}

func TestOwnerOfADiscardedHistoryReplacesNoLog(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		checkOwnerOfDiscardedHistory(t, clusterVersion, "")
	})
}

func TestOwnerOfADiscardedHistoryReplacesNoExcludedLog(t *testing.T) {
	for _, excluded := range []string{"a", "b"} {
		t.Run(excluded, func(t *testing.T) {
			runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
				checkOwnerOfDiscardedHistory(t, clusterVersion, excluded)
			})
		})
	}
}

// The backup has the voters a and b. c owns the tile later, excludes the nodes in excluded, and is cut off and keeps running during the restore.
func checkOwnerOfDiscardedHistory(t *testing.T, clusterVersion version.Cluster, excluded string) {
	for name, fault := range map[string]func(uncheckedScenario){
		"no fault":     func(uncheckedScenario) {},
		"one restart":  func(s uncheckedScenario) { s.GetNode("a").Crash() },
		"two restarts": func(s uncheckedScenario) { s.GetNode("a").Crash(); s.GetNode("b").Crash() },
		"one wipe":     func(s uncheckedScenario) { s.GetNode("a").Machine.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startAtVersion(t, makeGroupFile(1, "abc xyz", "first@c"), 1, clusterVersion)
			a, c := s.GetNode("a"), s.GetNode("c")
			c.Crash()
			s.RunFor(2 * settleTime)
			images := s.takeImages()
			s.restartReplicas(40)
			s.waitUntil("c to own the tile", func() bool { return isOwner(c, "first") })
			for _, n := range s.listNodes(excluded) {
				n.Crash()
				s.RunFor(2 * settleTime)
			}
			s.writeValue(restoredPath, cell.NewText("discarded"))
			s.RunFor(settleTime)
			s.Network.Isolate(c)
			for _, n := range s.listNodes("abxyz") {
				n.Machine.RollBack(images[n])
			}
			s.startAndSettle("ab")
			owner := a
			if !isOwner(a, "first") {
				owner = s.GetNode("b")
			}
			s.writeValueAt(owner, restoredPath, cell.NewText("kept"))
			s.RunFor(settleTime)
			fault(s)
			s.Network.Heal()
			s.startAndSettle("ab")
			s.RunFor(4 * settleTime)
			if s.cutAllPower(); name == "one wipe" {
				// The empty replica may have taken the log of c.
				a.Machine.Wipe()
			}
			s.requireRecoveryAfterWipe("c", "kept")
		})
	}
}

// The present history has no branch, as after a restore under stored format 3. Only c has the one of an abandoned upgrade.
func TestSingleBranchDoesNotOverwriteLogsWithoutBranches(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
	c, backupImages := s.GetNode("c"), s.takeImages()
	s.restartInTurn("a")
	s.writeValue(restoredPath, cell.NewText("kept"))
	s.RunFor(settleTime)
	presentImages := s.takeImages()
	s.restoreImages(backupImages)
	s.startAndSettle("abc")
	presentImages[c] = c.Machine.TakeImage()
	s.restoreImages(presentImages)
	s.startAndSettle("abcxyz")
	s.requireWaitForFork()
	s.requireRecoveryAfterWipe("c", "kept")
}

// The headers are full, so each restart that c misses drops a branch which it lists.
func TestMissedRestartsAreNoFork(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		for _, missedCount := range []int{1, 40} {
			for _, keepsRunning := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d missed, running %t", missedCount, keepsRunning), func(t *testing.T) {
					s := startAtVersion(t, makeGroupFile(1, "abc", "first@a"), 1, clusterVersion)
					for range 33 {
						s.cutAllPower()
						s.startAndSettle("abc")
					}
					s.Network.Isolate(s.GetNode("c"))
					s.RunFor(2 * settleTime)
					crashVoters := func() {
						s.GetNode("a").Crash()
						s.GetNode("b").Crash()
					}
					for range missedCount {
						crashVoters()
						s.startAndSettle("ab")
					}
					s.writeValue(restoredPath, cell.NewText("kept"))
					if crashVoters(); !keepsRunning {
						s.cutAllPower()
						s.startAndSettle("c")
					}
					s.Network.Heal()
					s.startAndSettle("a")
					s.startAndSettle("b")
					s.requireRedundancy()
					s.requireShownValue(restoredPath, "kept")
				})
			}
		}
	})
}

// No client makes the owner ask for the confirmation that c needs.
func TestReplicaThatMissedAllListedBranchesRejoinsAnIdleOwner(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		s := startAtVersion(t, makeGroupFile(1, "abc", "first@a"), 1, clusterVersion)
		s.restartReplicas(1)
		s.restartWithReplicaDown(40)
		s.writeValue(restoredPath, cell.NewText("kept"))
		s.RunFor(20 * settleTime)
		s.startAndSettle("c")
		s.requireRedundancy()
		s.requireShownValue(restoredPath, "kept")
	})
}

// Two machines have no third replica to confirm the later log.
func TestVoterThatIsOneBranchBehindIsNoFork(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		file := makeGroupFile(1, "abc", "first@a")
		file.Nodes = file.Nodes[:2]
		file.Nodes[0].Backups, file.Nodes[1].Backups = nil, nil
		s := startAtVersion(t, file, 1, clusterVersion)
		var image sim.DiskImage
		for range 34 {
			image = s.GetNode("b").Machine.TakeImage()
			s.cutAllPower()
			s.startAndSettle("ab")
		}
		s.writeValue(restoredPath, cell.NewText("kept"))
		s.cutAllPower()
		s.GetNode("b").Machine.RollBack(image)
		s.startAndSettle("ab")
		s.requireShownValue(restoredPath, "kept")
	})
}

// The declaration makes c a voter before it has received the log, whose header lists none of its branches.
func TestInterruptedReturnIsNoFork(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		for _, hasBranch := range []bool{false, true} {
			for _, restarted := range []string{"a", "ac"} {
				t.Run(fmt.Sprintf("branch %t, restart of %s", hasBranch, restarted), func(t *testing.T) {
					s := startAtVersion(t, makeGroupFile(1, "abc", "first@a"), 1, clusterVersion)
					if hasBranch {
						s.cutAllPower()
						s.startAndSettle("abc")
					}
					s.restartWithReplicaDown(33)
					s.writeValue(restoredPath, cell.NewText("kept"))
					s.cutAllPower()
					appends, fetches := intercept[wire.Append](s.scenario, nil, nil), intercept[wire.Fetch](s.scenario, nil, nil)
					s.startAndSettle("ac")
					s.declareLost("b")
					s.RunFor(settleTime)
					for _, n := range s.listNodes(restarted) {
						n.Crash()
					}
					s.remove(appends, fetches)
					s.startAndSettle(restarted)
					s.declareLost("b")
					s.RunFor(settleTime)
					s.requireShownValue(restoredPath, "kept")
				})
			}
		}
	})
}

// restartWithReplicaDown crashes c, and after its exclusion restarts a and b together restartCount times.
func (s uncheckedScenario) restartWithReplicaDown(restartCount int) {
	s.GetNode("c").Crash()
	s.RunFor(2 * settleTime)
	for range restartCount {
		s.cutAllPower()
		s.startAndSettle("ab")
	}
}
