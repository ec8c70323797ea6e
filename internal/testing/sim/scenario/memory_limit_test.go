package scenario

import (
	"errors"
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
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
	checkMemoryLimit(t, func(s uncheckedScenario, isExhausted bool) {
		s.GetNode("a").Submit(func(machine *node.Node) { machine.SetMemoryExhausted(isExhausted) })
	})
}

func TestBackupAtItsMemoryLimitMakesTheOwnerRefuseWrites(t *testing.T) {
	for _, backup := range []string{"b", "c"} {
		for _, isStopped := range []bool{false, true} {
			checkMemoryLimit(t, func(s uncheckedScenario, isExhausted bool) {
				if isStopped && !isExhausted {
					s.GetNode(backup).Crash()
				} else {
					s.GetNode(backup).Submit(func(machine *node.Node) { machine.SetReplicaMemoryExhausted(isExhausted) })
				}
				s.RunFor(settleTime)
			})
		}
	}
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
	s.GetNode("a").Submit(func(machine *node.Node) { machine.SetMemoryExhausted(true) })
	for key := range keyCount * 2 / 5 {
		s.writeValue(fmt.Sprint("depot/depot/note/", key), cell.Deleted)
	}
	s.RunFor(stepTimeout)
	s.require(s.getDepotLogBytes() < initialBytes*2/3, fmt.Sprintf("less than two thirds of %d bytes of log, but it has %d", initialBytes, s.getDepotLogBytes()))
}
