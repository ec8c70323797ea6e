package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// a answers a query at once, but could answer a fence only once its disk works again.
func TestCandidateThatFencedOnlyTheStalledOwnerBeginsAgain(t *testing.T) {
	s := newReplicaSet(t, "abcxyz", 1, nil)
	s.startAll()
	s.a.StallDisk(time.Hour)
	s.checker.SubmitWrite(makeRequest(s.a, privateKey), nil)
	lateAnswers := []*rule{intercept[wire.Answer](s.scenario, s.b, s.c), intercept[wire.Answer](s.scenario, s.c, s.b)}
	s.waitUntil("a candidate to fence a", observe(s.scenario, nil, s.a, func(m *wire.Query) bool { return m.Number != 0 }).hasMatched)
	s.remove(lateAnswers...)
	s.require(s.RunUntil(300*time.Millisecond, func() bool { return isOwner(s.b, soleTile) || isOwner(s.c, soleTile) }), "a new owner within 300 ms")
}
