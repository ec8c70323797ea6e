package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// K284. The second reading agrees with a slow clock, and must not supersede the first.
func TestOneSlowClockNeitherRefusesNorReordersObservations(t *testing.T) {
	const lag = time.Hour
	for index := range 3 {
		s, a, _, _ := startFieldLine(t, readingField, nil)
		s.Nodes[index].Machine.SetWallClock(-lag, false)
		s.RunFor(2 * time.Second)
		now := s.Now() - sim.ConvertTimestamp(0)
		s.requireOutcome(s.submitObserved(a, readingKey, uint64(now.Milliseconds())), promise.OutcomeAcknowledged)
		s.requireOutcome(s.submitObserved(a, readingKey, uint64((now-lag).Milliseconds())), promise.OutcomeRefused)
	}
}
