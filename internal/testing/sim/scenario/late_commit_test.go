package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// K264: the TTL of a write began with its commit, which a pause had delayed.
func TestWriteThatCommitsAfterAPauseIsNotAgreedBeyondItsTTL(t *testing.T) {
	s, a, _, c := startFieldLine(t, sensorField, nil)
	s.requireConvergence()
	s.reserveElection("a", a)
	request := makeRequest(a, sensorKey)
	attempt, overdueAt := s.checker.SubmitWrite(request, nil), s.getExpiryDeadline()
	s.RunFor(100 * time.Microsecond)
	a.Pause()
	s.RunFor(sensorTTL / 2)
	a.Resume()
	s.requireOutcome(attempt, promise.OutcomeAcknowledged)
	s.RunFor(time.Second)
	s.requireLive(c, sensorKey, request.Writes[0])
	s.RunFor(overdueAt + 2*time.Second - s.Now())
	s.require(!s.isOverlapAgreed("a", "a-b") && !s.isOverlapAgreed("c", "b-c"), "unsettled overlaps")
}
