package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// startWithFullLastBackup leaves the yard with z, which has missed 30 s of writes and is down, and y, which is out of memory.
func startWithFullLastBackup(t *testing.T) uncheckedScenario {
	s := startTwoRegions(t, false)
	s.GetNode("z").Crash()
	for batch := range 30 {
		s.commitTexts(textBatch{"yard", "line", 20 * batch, 20, 10_000})
		s.RunFor(time.Second)
	}
	s.fillRegion("y")
	// The owner learns of that from an acknowledgement.
	s.writeValue("yard/line/note/absent", cell.Deleted)
	s.RunFor(settleTime)
	_, err := s.tryWriteAt(s.GetNode("x"), "yard/line/note/new", cell.NewText("refused"))
	s.require(err != nil, "the yard to refuse a write")
	return s
}

// K361: the growth that a change of owner permits went to the full backup, while the other was still catching up.
func TestNewOwnerOfANeighbourSparesAFullBackup(t *testing.T) {
	s := startWithFullLastBackup(t)
	s.commitTexts(textBatch{"depot", "line", 1000, 60, 10_000})
	s.RunFor(settleTime)
	s.require(!s.isDepotAgreed(), "the yard to lack the depot's keys")
	full := s.GetNode("y").StateMachine()
	previousBytes := full.Summarize().LogBytes
	s.GetNode("z").Start()
	s.GetNode("a").Crash()
	s.RunFor(time.Minute)
	addedBytes := int64(full.Summarize().LogBytes) - int64(previousBytes)
	s.require(addedBytes < 10_000, fmt.Sprintf("the full backup to get none of the depot's values, but its logs gained %d bytes", addedBytes))
	s.require(s.isDepotAgreed(), "the overlap to be agreed")
}

// K362: the tile refused writes for as long as the outage had lasted.
func TestCatchUpIsNotPacedWhileTheOtherBackupIsFull(t *testing.T) {
	s := startWithFullLastBackup(t)
	s.GetNode("z").Start()
	s.RunFor(10 * time.Second)
	s.writeValue("yard/line/note/new", cell.NewText("written"))
}
