package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	fullBackupKeyCount = 60
	fullBackupPath     = "depot/depot/note/last"
)

func (s uncheckedScenario) setReplicaMemoryExhausted(name string, isExhausted bool) {
	s.GetNode(name).Submit(func(machine *node.Node) { machine.SetReplicaMemoryExhausted(isExhausted) })
	s.RunFor(settleTime)
}

func (s uncheckedScenario) getLogBytes(name string) int {
	return int(s.GetNode(name).StateMachine().Summarize().LogBytes)
}

// requireNoLogGrowth allows for the cluster state's log, which every replica gets.
func (s uncheckedScenario) requireNoLogGrowth(name string, action func()) {
	s.t.Helper()
	maxBytes := s.getLogBytes(name) + 10_000
	action()
	s.RunFor(stepTimeout)
	s.require(s.getLogBytes(name) <= maxBytes, fmt.Sprintf("at most %d bytes of log on %s, but it has %d", maxBytes, name, s.getLogBytes(name)))
}

// startWithFullBackup writes half of the keys and fullBackupPath after backup has reached its memory limit.
func startWithFullBackup(t *testing.T, backup string) uncheckedScenario {
	s := startUnchecked(t, makeGroupFile(1, "abc", "depot@a"), 1)
	s.commitTexts(textBatch{"depot", "depot", 0, fullBackupKeyCount / 2, 20_000})
	s.RunFor(settleTime)
	s.setReplicaMemoryExhausted(backup, true)
	s.requireNoLogGrowth(backup, func() {
		for key := fullBackupKeyCount / 2; key < fullBackupKeyCount; key++ {
			s.commitTexts(textBatch{"depot", "depot", key, 1, 20_000})
		}
		s.writeValue(fullBackupPath, cell.NewText("kept"))
	})
	s.require(!s.isRedundant(s.GetNode("a")), "the owner to report reduced redundancy")
	return s
}

func TestFullBackupCountsAsFailedUntilItHasMemory(t *testing.T) {
	for _, backup := range []string{"b", "c"} {
		s := startWithFullBackup(t, backup)
		s.setReplicaMemoryExhausted(backup, false)
		s.RunFor(2 * stepTimeout)
		s.requireRedundancy()
	}
}

func TestDeletesFreeAFullBackup(t *testing.T) {
	s := startWithFullBackup(t, "c")
	initialBytes := s.getLogBytes("c")
	for key := range fullBackupKeyCount * 3 / 5 {
		s.writeValue(fmt.Sprint("depot/depot/note/", key), cell.Deleted)
	}
	s.RunFor(stepTimeout)
	s.require(s.getLogBytes("c") < initialBytes, fmt.Sprintf("less than %d bytes of log, but it has %d", initialBytes, s.getLogBytes("c")))
	s.setReplicaMemoryExhausted("c", false)
	s.requireRedundancy()
}

func TestFullBackupDoesNotGrowAfterASecondFailure(t *testing.T) {
	for _, names := range [][3]string{{"a", "b", "c"}, {"a", "c", "b"}, {"b", "a", "c"}, {"c", "a", "b"}} {
		failed, remaining, backup := names[0], names[1], names[2]
		s := startWithFullBackup(t, backup)
		s.requireNoLogGrowth(backup, s.GetNode(failed).Crash)
		detail := s.describeWait(s.GetNode(remaining), "depot")
		s.require(strings.Contains(detail, "memory limit"), "the status to name the memory limit, but it is "+detail)
		s.requireNoLogGrowth(backup, func() { s.startAndSettle(failed) })
		s.requireShownValue(fullBackupPath, "kept")
		s.writeValue(fullBackupPath, cell.NewText("written"))
	}
}

func TestExcludedFullBackupDoesNotGrowWhenItReturns(t *testing.T) {
	s := startWithFullBackup(t, "c")
	s.requireNoLogGrowth("c", s.GetNode("c").Pause)
	s.requireNoLogGrowth("c", s.GetNode("b").Crash)
	s.requireNoLogGrowth("c", s.GetNode("c").Resume)
}

func TestFullBackupIsReplacedOnlyByANodeWithMemory(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abcd", "depot@a"), 1)
	s.setMemoryExhausted("cd", true)
	s.setReplicaMemoryExhausted("c", true)
	s.writeValue(fullBackupPath, cell.NewText("kept"))
	isReplaced := func() bool { return slices.Contains(s.ListReplicas("depot"), s.GetNode("d")) }
	s.RunFor(2 * time.Minute)
	s.require(!isReplaced(), "no replica on d while it has no memory")
	s.setMemoryExhausted("d", false)
	s.RunFor(stepTimeout)
	s.require(isReplaced(), "a replica on d")
	s.requireRedundancy()
}
