package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// All disks are equally slow, so no node is unhealthy, and a commit takes longer than a handover waits for its successor.
func TestPlannedHandoverWaitsForSlowCommits(t *testing.T) {
	for name, beginChange := range map[string]func(replicaSet) *sim.Operation{
		"move": func(s replicaSet) *sim.Operation { return s.beginMove(s.b) },
		"new definition": func(s replicaSet) *sim.Operation {
			file := makePlacementFile(2, "abc")
			file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "yard")
			return s.beginApply(file)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startReplicaSet(t)
			s.Options.DiskLatency = sim.Latency{Min: 80 * time.Millisecond, Max: 90 * time.Millisecond}
			var attempts []*promise.Attempt
			writeFor := func(duration time.Duration) {
				for end := s.Now() + duration; s.Now() < end && s.Err() == nil; s.RunFor(10 * time.Millisecond) {
					attempts = append(attempts, s.submitAt(s.a))
				}
			}
			writeFor(3 * time.Second)
			ownerEpoch, operation := s.checker.GetLatestOwnerEpoch(soleTile), beginChange(s)
			writeFor(5 * time.Second)
			s.awaitOperation(operation)
			s.require(s.checker.GetLatestOwnerEpoch(soleTile) > ownerEpoch, "a handover")
			for _, attempt := range attempts {
				s.requireOutcome(attempt, promise.OutcomeAcknowledged, promise.OutcomeRefused)
			}
		})
	}
}
