package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// Tile c has joined a strip, so a write to it is held until a neighbour answers. That must not delay a later refusal.
func TestHeldWriteDoesNotDelayTheRefusalOfAnIsolatedOwner(t *testing.T) {
	nodes := []topology.NodeSpec{makeNode("a", "a", "b", "c"), makeNode("b", "b", "c", "a"), makeNode("c", "c", "a", "b")}
	line := []topology.StripSpec{{Name: "line"}}
	overlaps := []topology.OverlapSpec{{Name: "a--b", Tiles: []string{"a", "b"}, Strips: line}, {Name: "b--c", Tiles: []string{"b", "c"}, Strips: line}}
	s := newScenario(t, makeFile(nodes, overlaps[0]), 1, nil)
	s.startAll()
	c := s.GetNode("c")
	intercept[wire.Exchange](s, nil, c)
	extended := makeFile(nodes, overlaps...)
	extended.Generation = 2
	s.awaitOperation(s.beginApply(extended))
	s.RunFor(time.Second)

	s.isolate(c)
	submit := func(strip string) *promise.Attempt {
		request := makeRequest(c, promise.Key{Strip: strip, Field: "note", Name: "k"})
		request.Node = c
		return s.checker.SubmitWrite(request, nil)
	}
	s.RunFor(600 * time.Millisecond)
	first := submit("line")
	s.RunFor(410 * time.Millisecond)
	second := submit("c")
	s.RunFor(100 * time.Millisecond)
	s.require(first.Outcome == promise.OutcomeRefused && second.Outcome == promise.OutcomeRefused,
		fmt.Sprintf("two refused writes, but they are %v and %v", first.Outcome, second.Outcome))
	s.requireConvergence()
}

// The new owner of c cannot reach f, so a write to the border waits. Only its producer's later requests wait with it, briefly.
func TestHeldWriteDoesNotDelayOtherStrips(t *testing.T) {
	for producer, maxLatency := range map[string]time.Duration{"": 10 * time.Millisecond, "gateway": 60 * time.Millisecond} {
		s := startLine(t, "m-f", noLogRewrites)
		_, cut := s.showUnloggedWrite()
		s.c.Crash()
		s.electFor("c", s.b1)
		toBorder, toPrivate := makeRequest(s.c, borderKey), makeRequest(s.c, promise.Key{Strip: "c", Field: "note", Name: "k"})
		if producer != "" {
			toBorder.Producer, toBorder.Sequence, toPrivate.Producer, toPrivate.Sequence = producer, 1, producer, 2
		}
		held, other := s.checker.SubmitWrite(toBorder, nil), s.checker.SubmitWrite(toPrivate, nil)
		s.RunFor(maxLatency)
		s.require(other.Outcome == promise.OutcomeAcknowledged, fmt.Sprintf("the write to the private strip to commit within %v", maxLatency))
		s.requireOutcome(held, promise.OutcomeRefused)
		s.remove(cut)
		s.requireConvergence()
	}
}
