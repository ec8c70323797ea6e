package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

// removeDepotAndPairedVoter removes the tile together with d, while its only other voter, f, is down.
func removeDepotAndPairedVoter(t *testing.T) uncheckedScenario {
	t.Helper()
	s := startUnchecked(t, makeDepotFile(), 1)
	s.GetNode("e").Pause()
	s.RunFor(2 * settleTime)
	s.GetNode("f").Crash()
	s.applyFile(makeGroupFile(2, "abcef xyz", "other@a"))
	s.GetNode("e").Resume()
	s.RunFor(settleTime)
	s.requireStoppedNodes("d")
	return s
}

// removeDepotWithVoterDown removes the tile while its voters are d and f, and f is down.
func removeDepotWithVoterDown(t *testing.T) uncheckedScenario {
	t.Helper()
	s := startUnchecked(t, makeDepotFile(), 1)
	s.GetNode("e").Crash()
	s.RunFor(2 * settleTime)
	s.GetNode("f").Crash()
	s.startAndSettle("e")
	s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
	return s
}

func TestNameIsReusedOnlyOnceHoldersHaveStoredTheRemoval(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	for _, n := range s.listNodes("def") {
		n.StallDisk(time.Minute)
	}
	s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
	addition := s.beginApply(makeGroupFile(3, "abc def xyz", "other@a", "depot@b"))
	s.RunFor(30 * time.Second)
	s.requireWait(addition, "may still serve the removed tile")
	s.RunFor(30 * time.Second)
	s.awaitOperation(addition)
}

// f is down, and d is removed together with the tile or after it.
func TestNodeThatExitsWithAStalledDiskRemainsAHolder(t *testing.T) {
	for _, groups := range []string{"abcef xyz", "abc def xyz"} {
		t.Run(groups, func(t *testing.T) {
			s := startUnchecked(t, makeDepotFile(), 1)
			s.GetNode("f").Crash()
			s.GetNode("d").StallDisk(time.Hour)
			s.applyFile(makeGroupFile(2, groups, "other@a"))
			s.applyFile(makeGroupFile(3, "abcef xyz", "other@a"))
			addition := s.beginApply(makeGroupFile(4, "abcef xyz", "other@a", "depot@b"))
			s.RunFor(stallTimeout)
			s.requireStoppedNodes("d")
			s.requireWait(addition, "may still serve the removed tile")
		})
	}
}

// The voters are d and f, of which f misses the removal. d returns on its disk, as a node that is added again does.
func TestExitedHolderGivesARemovedTileNoQuorum(t *testing.T) {
	s := removeDepotAndPairedVoter(t)
	s.isolate(s.listNodes("df")...)
	s.GetNode("d").IsRemoved = false
	s.startAndSettle("df")
	for _, n := range s.listNodes("df") {
		_, err := s.tryWriteAt(n, "depot/depot/note/k", cell.NewText("lost"))
		s.require(err != nil, "the write to the removed tile to fail")
	}
}

// The voters are d and f, so f would have a quorum with an old copy of d's disk.
func TestNameIsReusedOnlyOnceBothOfTwoVotersHaveStoredTheRemoval(t *testing.T) {
	for _, removesVoter := range []bool{false, true} {
		t.Run(fmt.Sprint("removes the voter: ", removesVoter), func(t *testing.T) {
			s := removeDepotWithVoterDown(t)
			addition := s.beginApply(makeGroupFile(3, "abc def xyz", "other@a", "depot@b"))
			for _, restarted := range []string{"", "d", s.GetController().Name} {
				s.restartInTurn(restarted)
				s.RunFor(stallTimeout)
				s.requireWait(addition, `["f"] may still serve the removed tile`)
			}
			if removesVoter {
				addition.Cancel()
				s.applyFile(makeGroupFile(3, "abcde xyz", "other@a"))
				file := makeGroupFile(4, "abcde xyz", "other@a", "depot@b")
				addition = s.beginApply(file)
				s.RunFor(stallTimeout)
				s.requireWait(addition, "--abandon-writes")
				addition.Cancel()
				s.applyAbandoning(file)
				s.applyFile(makeGroupFile(5, "abcde xyz", "other@a", "depot@b", "yard@c"))
				return
			}
			s.GetNode("f").Start()
			s.awaitOperation(addition)
		})
	}
}

func TestNameIsReusedWhileAnExcludedReplicaIsDown(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	s.GetNode("e").Crash()
	s.RunFor(2 * settleTime)
	s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
	s.applyFile(makeGroupFile(3, "abc def xyz", "other@a", "depot@b"))
	s.writeValue("depot/depot/note/k", cell.NewText("kept"))
}

// The voters are d and f, but d learns of the removal on a disk that has no header, or one with three voters.
func TestNameStaysReservedIfAVoterLosesItsHeaderBeforeTheRemoval(t *testing.T) {
	for _, usesOldCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("uses an old copy: ", usesOldCopy), func(t *testing.T) {
			s := startUnchecked(t, makeDepotFile(), 1)
			voter, disk := s.GetNode("d"), memdisk.New()
			if usesOldCopy {
				disk = voter.Disk.Clone()
			}
			s.GetNode("e").Crash()
			s.RunFor(2 * settleTime)
			s.GetNode("f").Crash()
			voter.Crash()
			voter.ReplaceDisk(disk)
			s.startAndSettle("de")
			s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
			addition := s.beginApply(makeGroupFile(3, "abc def xyz", "other@a", "depot@b"))
			s.RunFor(stallTimeout)
			s.requireWait(addition, `["f"] may still serve the removed tile`)
			s.GetNode("f").Start()
			s.awaitOperation(addition)
		})
	}
}

// The voters are e and f. The appends of the deposed owner d do not confirm the header on e's replaced disk.
func TestNameStaysReservedIfADeposedOwnerReachesAReplacedDisk(t *testing.T) {
	for _, usesOldCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("uses an old copy: ", usesOldCopy), func(t *testing.T) {
			s := startUnchecked(t, makeDepotFile(), 1)
			voter, disk := s.GetNode("e"), memdisk.New()
			if usesOldCopy {
				disk = voter.Disk.Clone()
			}
			s.Network.Isolate(s.GetNode("d"))
			s.RunFor(2 * settleTime)
			s.GetNode("f").Crash()
			voter.Crash()
			voter.ReplaceDisk(disk)
			s.Network.Heal()
			s.startAndSettle("e")
			s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
			addition := s.beginApply(makeGroupFile(3, "abc def xyz", "other@a", "depot@b"))
			s.RunFor(stallTimeout)
			s.requireWait(addition, `["f"] may still serve the removed tile`)
			s.GetNode("f").Start()
			s.awaitOperation(addition)
		})
	}
}
