package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The owner has a full header and the only current log, so no voter can confirm it.
func TestUnconfirmedOwnerRefillsItsOnlyVoter(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		file := makeGroupFile(1, "abc", "first@a")
		file.Nodes = file.Nodes[:2]
		file.Nodes[0].Backups, file.Nodes[1].Backups = nil, nil
		s := startAtVersion(t, file, 1, clusterVersion)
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
	})
}

func TestUnconfirmedOwnerRefillsOneOfThreeReplicas(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, clusterVersion version.Cluster) {
		s := startAtVersion(t, makeGroupFile(1, "abc", "first@a"), 1, clusterVersion)
		s.restartReplicas(1)
		s.restartWithReplicaDown(40)
		s.writeValue(restoredPath, cell.NewText("kept"))
		s.GetNode("b").Machine.Wipe()
		s.RunFor(2 * settleTime)
		s.startAndSettle("bc")
		s.RunFor(10 * settleTime)
		s.requireShownValue(restoredPath, "kept")
		s.writeValue(restoredPath, cell.NewText("later"))
	})
}
