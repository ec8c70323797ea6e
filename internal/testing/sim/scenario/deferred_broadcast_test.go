package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// startLineWithDeferredWrite returns a write of the third tile that c and f have received, and have not committed.
func startLineWithDeferredWrite(t *testing.T) (line, *promise.Write) {
	t.Helper()
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, nil))
	s.startAll()
	// The start reads every tile. The writes postpone the next heartbeats.
	s.RunFor(2 * s.c.Config.ProbeInterval)
	s.commit(s.c, borderKey)
	s.commit(s.f, borderKey)
	s.RunFor(20 * time.Millisecond)
	deferred := s.commit(s.third, lineKey)
	s.RunFor(10 * time.Millisecond)
	for _, tile := range []string{"c", "f"} {
		cells, _ := s.checker.Inspect(tile, lineKey.Strip)
		s.require(cells[lineKey] == "", "an unread tile to defer the broadcast")
	}
	return s, deferred
}

func TestFirstReadWaitsForDeferredBroadcasts(t *testing.T) {
	s, deferred := startLineWithDeferredWrite(t)
	s.c.StallDisk(20 * time.Millisecond)
	s.requireAgreed(s.beginRead(s.c, 100*time.Millisecond), deferred)
	s.requireConvergence()
}

func TestWriteSupersedesDeferredBroadcast(t *testing.T) {
	s, deferred := startLineWithDeferredWrite(t)
	s.require(slices.Contains(s.commit(s.c, lineKey).Supersedes, deferred.Version), "the write to supersede the deferred one")
	s.requireConvergence()
}

func TestDeferredBroadcastIsShownWithinAHeartbeatInterval(t *testing.T) {
	s, deferred := startLineWithDeferredWrite(t)
	s.RunFor(s.c.Config.HeartbeatInterval - 100*time.Millisecond)
	s.require(s.isShown(s.c, deferred), "c to show the write")
}

// A broadcast carries the whole register, but the tile's record holds only the entries that the tile lacks.
func TestBroadcastOfALargeRegisterWithASmallChangeIsDeferred(t *testing.T) {
	field := topology.FieldSpec{Name: "report", Type: "text", Supersedes: topology.SupersedesOwn}
	key := promise.Key{Strip: "line", Field: field.Name, Name: "train"}
	s, a, b, c := startFieldLine(t, field, nil)
	large := makeRequest(a, key)
	large.Writes[0].TextSize = 8 << 10
	s.requireOutcome(s.checker.SubmitWrite(large, nil), promise.OutcomeAcknowledged)
	s.RunFor(2 * a.Config.ProbeInterval)
	// The write postpones the next heartbeat.
	s.commit(b, promise.Key{Strip: "b", Field: "note", Name: "k"})
	s.RunFor(20 * time.Millisecond)
	deferred := s.commit(c, key)
	s.RunFor(10 * time.Millisecond)
	cells, _ := s.checker.Inspect("b", key.Strip)
	versions := listLiveVersions(cells[key])
	s.require(len(versions) == 1 && versions[0] != deferred.Version, "b to hold the large write, and to defer the small one")
	s.requireConvergence()
}

func TestWriteSupersedesTwoConcurrentDeferredBroadcasts(t *testing.T) {
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, nil))
	s.startAll()
	s.RunFor(15 * time.Second)
	for _, writer := range []*sim.Node{s.c, s.third} {
		s.checker.SubmitWrite(makeRequest(writer, lineKey), nil)
	}
	s.RunFor(30 * time.Millisecond)
	s.require(len(s.commit(s.f, lineKey).Supersedes) == 2, "the write to supersede both broadcasts")
	s.requireConvergence()
}

// The successor's first exchange precedes f's commit, and so does not bring the write.
func TestSuccessorRecoversDeferredBroadcast(t *testing.T) {
	s, deferred := startLineWithDeferredWrite(t)
	s.c.Crash()
	s.c.Start()
	s.RunFor(500 * time.Millisecond)
	s.require(s.isShown(s.c, deferred), "c's next owner to show the write within 600 ms")
}

func TestAbortedBroadcastIsSentAgain(t *testing.T) {
	s, deferred := startLineWithDeferredWrite(t)
	appends := intercept(s.scenario, s.c, nil, hasData)
	s.RunFor(1400 * time.Millisecond)
	s.require(!s.isShown(s.c, deferred), "c not to show the write after the abort of its record")
	s.remove(appends)
	s.RunFor(500 * time.Millisecond)
	s.require(s.isShown(s.c, deferred), "c to show the write within 600 ms")
}
