package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// checkMemoryLimit requires that the tile "first" accepts only deletes of existing keys between two calls of setExhausted.
func checkMemoryLimit(t *testing.T, setExhausted func(s uncheckedScenario, isExhausted bool)) {
	const existingPath, newPath = "first/first/note/existing", "first/first/note/new"
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	owner := s.GetNode("a")
	s.writeValue(existingPath, cell.NewText("kept"))
	setExhausted(s, true)
	for path, value := range map[string]cell.Value{existingPath: cell.NewText("refused"), newPath: cell.Deleted} {
		_, err := s.tryWriteAt(owner, path, value)
		failure, isFailure := errors.AsType[*node.Error](err)
		s.require(isFailure && failure.IsRefused && failure.Code == node.CodeResourceExhausted, fmt.Sprint("a refusal of ", path, ", but the write returned ", err))
	}
	s.requireShownValue(existingPath, "kept")
	s.writeValue(existingPath, cell.Deleted)
	setExhausted(s, false)
	s.writeValue(newPath, cell.NewText("written"))
}

func TestNodeAtItsMemoryLimitAcceptsOnlyDeletesOfExistingKeys(t *testing.T) {
	checkMemoryLimit(t, func(s uncheckedScenario, isExhausted bool) { s.setMemoryExhausted("abc", isExhausted) })
}

// setOutOfMemory uses up the replica share of the nodes too.
func (s uncheckedScenario) setOutOfMemory(letters string) {
	for _, n := range s.listNodes(letters) {
		n.SetMemoryLimit(n.StateMachine().CountMemory())
	}
	s.RunFor(settleTime)
}

func TestLastBackupAtItsMemoryLimitMakesTheOwnerRefuseWrites(t *testing.T) {
	for name, stopped := range map[string]string{"both are full": "", "the other is stopped": "c"} {
		t.Run(name, func(t *testing.T) {
			checkMemoryLimit(t, func(s uncheckedScenario, isExhausted bool) {
				if !isExhausted {
					s.setMemoryExhausted("b", false)
					return
				}
				s.setOutOfMemory("bc")
				for _, n := range s.listNodes(stopped) {
					n.Crash()
				}
				// Only an acknowledgement tells the owner.
				_, _ = s.tryWriteAt(s.GetNode("a"), "first/first/note/notice", cell.NewText("any"))
				s.RunFor(settleTime)
			})
		})
	}
}

// growDepot adds batchCount times 100 kB of new keys, and requires that limited stays within its limit meanwhile.
func (s uncheckedScenario) growDepot(batchCount int, limited *sim.Node) {
	s.t.Helper()
	for batch := range batchCount {
		s.commitTexts(textBatch{"depot", "depot", 10 * batch, 10, 10_000})
		for range 10 {
			s.RunFor(20 * time.Millisecond)
			usedBytes := int64(limited.StateMachine().EstimateMemory())
			s.require(usedBytes < limited.MemoryLimitBytes*9/10, fmt.Sprintf("%s to stay within %d bytes, but it has %d", limited, limited.MemoryLimitBytes, usedBytes))
		}
	}
}

func TestBackupWithoutMemoryIsSuspendedUntilItsLogFits(t *testing.T) {
	for _, name := range []string{"b", "c"} {
		s := startWithMemory(t, makeGroupFile(1, "abc", "depot@a"))
		backup := s.GetNode(name)
		backup.SetMemoryLimit(4 << 20)
		s.growDepot(80, backup)
		s.require(!s.takeSurvey(s.GetNode("a")).IsRedundant, "no report of redundancy")
		s.RunFor(time.Minute)
		s.requireActivity("out of memory")
		for key := 50; key < 800; key++ {
			s.writeValue(fmt.Sprint("depot/depot/note/", key), cell.Deleted)
		}
		s.RunFor(2 * time.Minute)
		s.requireRedundancy()
	}
}

func TestBackupWithoutMemoryIsRepairedOnANodeWhereItsLogFits(t *testing.T) {
	s := startWithMemory(t, makeGroupFile(1, "abc xyz", "depot@a"))
	for _, n := range s.listNodes("bxy") {
		n.SetMemoryLimit(4 << 20)
	}
	s.growDepot(50, s.GetNode("b"))
	s.RunFor(time.Minute + stepTimeout)
	s.require(slices.Equal(s.ListReplicas("depot"), s.listNodes("acz")), fmt.Sprint("replicas on a, c and z, but they are ", s.ListReplicas("depot")))
	revision := s.State.Revision
	s.RunFor(2 * time.Minute)
	s.require(s.State.Revision == revision, "no return to the node that is too small")
	s.requireRedundancy()
}

func TestFailoverNeedsNoMemoryAtASuspendedBackup(t *testing.T) {
	s := startWithMemory(t, makeGroupFile(1, "abc", "depot@a"))
	s.GetNode("b").SetMemoryLimit(4 << 20)
	s.growDepot(30, s.GetNode("b"))
	s.GetNode("a").Crash()
	s.waitUntil("c to own the tile", func() bool { return isOwner(s.GetNode("c"), "depot") })
	s.writeValue("depot/depot/note/0", cell.Deleted)
}

func TestBackupCopiesNoLogBeyondItsWholeLimit(t *testing.T) {
	s := startWithMemory(t, makeGroupFile(1, "abc", "depot@a"))
	backup := s.GetNode("b")
	backup.SetMemoryLimit(4 << 20)
	s.growDepot(60, backup)
	s.GetNode("c").Crash()
	s.RunFor(stepTimeout)
	s.require(backup.StateMachine().EstimateMemory() < 4<<20, "the backup to stay within its limit")
	detail := s.describeWait(s.GetNode("a"), "depot")
	s.require(strings.Contains(detail, `node "b" lacks the memory`), "the owner to name the cause, but it reports "+detail)
	backup.SetMemoryLimit(ampleMemoryBytes)
	s.RunFor(stepTimeout)
	s.writeValue("depot/depot/note/new", cell.NewText("written"))
}

func TestOwnerHandsItsTileOverBeforeItRefusesAWrite(t *testing.T) {
	s := startWithMemory(t, makeGroupFile(1, "abc", "depot@a"))
	owner := s.GetNode("a")
	for batch := range 10 {
		s.commitTexts(textBatch{"depot", "depot", 10 * batch, 10, 10_000})
	}
	owner.SetFreeMemory(40_000)
	s.RunFor(3 * time.Second)
	epoch := s.GetOwner("depot").GetOwnerEpoch("depot")
	s.require(!isOwner(owner, "depot"), "a backup to own the tile")
	s.RunFor(time.Minute)
	s.require(s.GetOwner("depot").GetOwnerEpoch("depot") == epoch, "the tile to stay there")
	owner.SetMemoryLimit(ampleMemoryBytes)
	s.waitUntil("the tile to return", func() bool { return isOwner(owner, "depot") })
}

func TestTileWithoutMemoryLearnsNoNewKeys(t *testing.T) {
	s := startWithMemory(t, addOverlaps(makeGroupFile(1, "abc xyz", "depot@a", "yard@x"), "line", "depot-yard"))
	for _, n := range s.listNodes("xyz") {
		n.SetMemoryLimit(2 << 20)
	}
	for batch := range 50 {
		s.commitTexts(textBatch{"depot", "line", 10 * batch, 10, 10_000})
		s.RunFor(300 * time.Millisecond)
	}
	for _, n := range s.listNodes("xyz") {
		usedBytes := n.StateMachine().EstimateMemory()
		s.require(usedBytes < 2<<20, fmt.Sprintf("%s to stay within its limit, but it has %d bytes", n, usedBytes))
	}
	s.require(s.readOverlap("depot", "depot-yard").Status != node.StatusAgreed, "the overlap to be unsettled")
	s.setMemoryExhausted("xyz", false)
	s.RunFor(stepTimeout)
	s.require(s.readOverlap("depot", "depot-yard").Status == node.StatusAgreed, "the overlap to be agreed")
}

// The node has free memory when the one message arrives, and would be beyond its limit afterwards.
func TestTileLearnsNoMessageBeyondItsWholeLimit(t *testing.T) {
	const limitBytes = 100 << 10
	s := startWithMemory(t, addOverlaps(makeGroupFile(1, "abc xyz", "depot@a", "yard@x"), "line", "depot-yard"))
	for _, n := range s.listNodes("xyz") {
		n.SetMemoryLimit(limitBytes)
	}
	s.commitTexts(textBatch{"depot", "line", 0, 1, 10})
	s.commitTexts(textBatch{"depot", "line", 1, 1, 60_000})
	exceedsLimit := func(n *sim.Node) bool { return n.StateMachine().EstimateMemory() > limitBytes }
	s.require(!s.RunUntil(stepTimeout, func() bool { return slices.ContainsFunc(s.listNodes("xyz"), exceedsLimit) }),
		"every node to stay within its limit")
	s.setMemoryExhausted("xyz", false)
	s.RunFor(stepTimeout)
	s.require(s.readOverlap("depot", "depot-yard").Status == node.StatusAgreed, "the overlap to be agreed")
}

func TestHistoryOmitsStatesThatNoViewIncludes(t *testing.T) {
	const keyCount, textBytes = 5, 60_000
	s := startUnchecked(t, makeGroupFile(1, "abc", "depot@a"), 1)
	for range 20 {
		s.commitTexts(textBatch{"depot", "depot", 0, keyCount, textBytes})
	}
	historyBytes := s.GetNode("a").StateMachine().Summarize().HistoryBytes
	s.require(historyBytes < textBytes, fmt.Sprintf("a history of less than %d bytes, but it has %d", textBytes, historyBytes))
}

func TestLogIsRewrittenEarlyAtTheMemoryLimit(t *testing.T) {
	const keyCount = 30
	s := startUnchecked(t, makeGroupFile(1, "abc", "depot@a"), 1)
	s.commitTexts(textBatch{"depot", "depot", 0, keyCount, 20_000})
	s.RunFor(stepTimeout)
	initialBytes := s.getDepotLogBytes()
	s.setMemoryExhausted("abc", true)
	for key := range keyCount * 2 / 5 {
		s.writeValue(fmt.Sprint("depot/depot/note/", key), cell.Deleted)
	}
	s.RunFor(stepTimeout)
	s.require(s.getDepotLogBytes() < initialBytes*2/3, fmt.Sprintf("less than two thirds of %d bytes of log, but it has %d", initialBytes, s.getDepotLogBytes()))
}
