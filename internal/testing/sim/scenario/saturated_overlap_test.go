package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startNearBorder returns the tiles west and east with an open strip "border", on round trips of 2 ms.
func startNearBorder(t *testing.T, configure func(*node.Config)) uncheckedScenario {
	s := startUncheckedWithConfig(t, addOverlaps(makeGroupFile(1, "abc def", "west@a", "east@d"), "border", "west-east"), 1, configure)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: time.Millisecond}
	for range 50 {
		s.commitTexts(textBatch{"east", "border", 0, 1, 10})
		s.RunFor(20 * time.Millisecond)
	}
	return s
}

// The writes take half of the agreement budget, and five times the gossip budget. A round holds 100 kB, and a burst exceeds that.
func TestBusyOverlapIsAgreedAgainAfterItsBacklogHasExceededARound(t *testing.T) {
	s := startNearBorder(t, func(config *node.Config) {
		config.AgreementBytesPerSecond, config.DefaultBudgets.AgreementBytes = 2_000_000, false
		config.GossipBytesPerSecond, config.DefaultBudgets.GossipBytes = 200_000, false
	})
	s.startOverwriting(textBatch{"east", "border", 0, 10, 1000}, 100_000, 10*time.Millisecond)
	s.commitTexts(textBatch{"east", "border", 100_000, 500, 1000})
	for deadline := s.Now() + 2*time.Second; s.readOverlap("west", "west-east").Status != node.StatusAgreed; {
		s.require(s.Now() < deadline, "an agreed read within 2 s of the burst")
	}
}
