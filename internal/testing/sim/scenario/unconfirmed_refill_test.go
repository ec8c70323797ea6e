package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The owner has a full header and the only current log, so no voter can confirm it.
func TestUnconfirmedOwnerRefillsItsOnlyVoter(t *testing.T) {
	file := makeGroupFile(1, "abc", "first@a")
	file.Nodes = file.Nodes[:2]
	file.Nodes[0].Backups, file.Nodes[1].Backups = nil, nil
	s := startUnchecked(t, file, 1)
	for range 34 {
		s.cutAllPower()
		s.startAndSettle("ab")
	}
	s.writeValue(restoredPath, cell.NewText("kept"))
	s.GetNode("b").Machine.Wipe()
	s.RunFor(2 * settleTime)
	s.startAndSettle("b")
	s.RunFor(10 * settleTime)
	s.requireShownValue(restoredPath, "kept")
	s.writeValue(restoredPath, cell.NewText("later"))
}

func TestUnconfirmedOwnerRefillsOneOfThreeReplicas(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	s.restartReplicas(1)
	s.restartWithReplicaDown(40)
	s.writeValue(restoredPath, cell.NewText("kept"))
	s.GetNode("b").Machine.Wipe()
	s.RunFor(2 * settleTime)
	s.startAndSettle("bc")
	s.RunFor(10 * settleTime)
	s.requireShownValue(restoredPath, "kept")
	s.writeValue(restoredPath, cell.NewText("later"))
}
