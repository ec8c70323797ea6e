package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// The checker fails any of these tests in which a value expires early.

const sensorTTL = 20 * time.Second

var (
	sensorField = topology.FieldSpec{Name: "sensor", Type: "integer", Supersedes: topology.SupersedesOwn, TTLMs: new(sensorTTL.Milliseconds())}
	sensorKey   = promise.Key{Strip: "line", Field: "sensor", Name: "block"}
	// privateSensorKey has no other tile that could expire it.
	privateSensorKey = promise.Key{Strip: "a", Field: "sensor", Name: "block"}
)

func (s *scenario) isExpiredAt(n *sim.Node, write *promise.Write) bool {
	cells, _ := s.checker.Inspect(n.Name, write.Strip)
	for entry := range cells[write.Key].Entries() {
		if entry.Version == write.Version {
			return entry.IsExpired
		}
	}
	return false
}

// requireExpiredBy runs until deadline, and requires that the tiles of nodes then list write as expired.
func (s *scenario) requireExpiredBy(deadline time.Duration, write *promise.Write, nodes ...*sim.Node) {
	s.t.Helper()
	s.RunFor(deadline - s.Now())
	for _, n := range nodes {
		s.require(s.isExpiredAt(n, write), fmt.Sprintf("tile %s to list %v as expired", n, write))
	}
}

func (s *scenario) getExpiryDeadline() time.Duration {
	return s.Now() + sensorTTL + promise.MaxExpiryDelay
}

func TestSilentReadingExpiresBesideARefreshedOneUnderWrongClocks(t *testing.T) {
	s, a, b, c := startFieldLine(t, sensorField, nil)
	a.Machine.SetWallClock(-time.Hour, false)
	b.Machine.SetClockRate(1 + sim.MaxSlew)
	silent, deadline := s.commit(a, sensorKey), s.getExpiryDeadline()
	s.RunFor(sensorTTL / 2)
	for _, machine := range s.Machines {
		machine.SetWallClock(time.Hour, false)
	}
	refreshed := s.commit(c, sensorKey)
	s.requireExpiredBy(deadline, silent, a, b, c)
	s.require(!s.isExpiredAt(a, refreshed), "the other tile's reading to be fresh")
	s.requireConvergence()
}

func TestSlewOfBothClocksMakesAnExpiryNeitherEarlyNorLate(t *testing.T) {
	for _, slewedCount := range []int{1, 3, 5} {
		for _, rate := range []float64{1.01, 1 + sim.MaxSlew} {
			field := sensorField
			field.TTLMs = new((6 * sensorTTL).Milliseconds())
			s, a, b, c := startFieldLine(t, field, nil)
			for _, n := range s.Nodes[:slewedCount] {
				n.Machine.SlewClocks(rate)
			}
			write, deadline := s.commit(a, sensorKey), s.getExpiryDeadline()+5*sensorTTL
			s.requireExpiredBy(deadline, write, a, b, c)
		}
	}
}

// K450. The backups of each tile are d and e.
func TestWrongOscillatorOfOneReplicaMakesAnExpiryNeitherEarlyNorLate(t *testing.T) {
	for _, name := range []string{"a", "d"} {
		for _, rate := range []float64{1.01, 1 + sim.MaxSlew, 1 - sim.MaxSlew} {
			if name == "a" && rate < 1 {
				continue // A slow owner is late by its error.
			}
			field := sensorField
			field.TTLMs = new((3 * sensorTTL).Milliseconds())
			s, a, _, _ := startFieldLine(t, field, nil)
			s.GetNode(name).Machine.SetOscillatorRate(rate)
			s.RunFor(time.Minute)
			write, deadline := s.commit(a, privateSensorKey), s.getExpiryDeadline()+2*sensorTTL
			s.requireExpiredBy(deadline, write, a)
		}
	}
}

func TestWallClockThatKeepsJumpingDoesNotHideAFastMonotonicClock(t *testing.T) {
	s, a, b, c := startFieldLine(t, sensorField, nil)
	// The backups' clocks must not show the error.
	for _, name := range []string{"a", "d", "e"} {
		s.GetNode(name).Machine.SetClockRate(1 + sim.MaxSlew)
	}
	write, deadline := s.commit(a, sensorKey), s.getExpiryDeadline()
	for count := range sensorTTL / (100 * time.Millisecond) {
		a.Machine.SetWallClock(count*time.Second, false)
		s.RunFor(100 * time.Millisecond)
	}
	s.requireExpiredBy(deadline, write, a, b, c)
}

func TestReadingOfACutOffTileExpiresAtTheOthers(t *testing.T) {
	s, a, b, c := startFieldLine(t, sensorField, nil)
	write, deadline := s.commit(a, sensorKey), s.getExpiryDeadline()
	s.RunFor(time.Second)
	s.reserveElection("a", a)
	s.isolate(a)
	s.requireExpiredBy(deadline, write, b, c)
	s.require(!s.isExpiredAt(a, write), "an owner without a backup to expire nothing")
	read := s.awaitRead(s.checker.ReadOverlap(promise.OverlapQuery{Tile: "c", Overlap: "b-c", Timeout: time.Second}, nil))
	s.require(read.Status == node.StatusAgreed, "the other overlap to be agreed")
	s.requireConvergence()
}

func TestValueBelowTheWatermarkExpiresAndStays(t *testing.T) {
	s, a, b, c := startFieldLine(t, sensorField, func(config *node.Config) { config.PurgeDelay = time.Second })
	write, deadline := s.commit(a, sensorKey), s.getExpiryDeadline()
	withdrawal := makeRequest(c, sensorKey)
	withdrawal.Writes[0].IsDelete = true
	s.requireOutcome(s.checker.SubmitWrite(withdrawal, nil), promise.OutcomeAcknowledged)
	s.RunFor(sensorTTL / 2)
	s.require(s.readCell(b, sensorKey).GetFloor() > write.Version.Timestamp, "a floor above the value")
	s.requireExpiredBy(deadline, write, a, b, c)
	s.requireConvergence()
}

func TestRepeatedFailoversDelayAnExpiryOnlyByTheirOutages(t *testing.T) {
	s, a, _, _ := startFieldLine(t, sensorField, nil)
	write, start, failoverCount := s.commit(a, privateSensorKey), s.Now(), 0
	for ; !s.isExpiredAt(a, write) && s.Now() < start+sensorTTL*3/2; failoverCount++ {
		owner := s.GetOwner("a")
		owner.Crash()
		s.waitUntil("a failover", func() bool { return s.GetOwner("a") != owner && isOwner(s.GetOwner("a"), "a") })
		owner.Start()
		s.RunFor(2 * time.Second)
	}
	s.require(s.isExpiredAt(a, write) && failoverCount >= 8, fmt.Sprintf("an expiry after at least 8 failovers, of which there were %d", failoverCount))
}

func TestHandoverAfterLogRewritesKeepsTheAge(t *testing.T) {
	field := sensorField
	field.TTLMs = new((6 * sensorTTL).Milliseconds())
	s, a, _, _ := startFieldLine(t, field, func(config *node.Config) { config.MinRewriteBytes = 1 })
	write, deadline := s.commit(a, privateSensorKey), s.getExpiryDeadline()+5*sensorTTL
	for range 300 {
		s.commit(a, promise.Key{Strip: "a", Field: "note", Name: "busy"})
		s.RunFor(100 * time.Millisecond)
	}
	// Each handover comes long after a periodic checkpoint.
	for range 4 {
		s.RunFor(14 * time.Second)
		owner := s.GetOwner("a")
		owner.Leave(owner.Start)
		s.waitUntil("a handover", func() bool { return s.GetOwner("a") != owner })
	}
	s.requireExpiredBy(deadline, write, a)
}

func (s *scenario) submitObserved(n *sim.Node, key promise.Key, observedAtMs ...uint64) *promise.Attempt {
	request := &promise.Request{Tile: n.Name}
	for _, time := range observedAtMs {
		request.Writes = append(request.Writes, &promise.Write{Key: key, ObservedAtMs: time})
	}
	return s.checker.SubmitWrite(request, nil)
}

func TestWriteThatWasObservedEarlierIsRefused(t *testing.T) {
	s, a, b, _ := startFieldLine(t, readingField, nil)
	noteKey := promise.Key{Strip: "line", Field: "note", Name: "train"}
	for _, key := range []promise.Key{readingKey, noteKey} {
		pending, queued := s.submitObserved(a, key, 200), s.submitObserved(a, key, 199)
		s.requireOutcome(pending, promise.OutcomeAcknowledged)
		s.requireOutcome(queued, promise.OutcomeRefused)
		s.requireOutcome(s.submitObserved(a, key, 300, 250), promise.OutcomeRefused)
		s.requireOutcome(s.submitObserved(a, key, 200), promise.OutcomeAcknowledged)
	}
	s.requireConvergence()
	s.requireOutcome(s.submitObserved(b, noteKey, 100), promise.OutcomeRefused)
	s.requireOutcome(s.submitObserved(b, readingKey, 100), promise.OutcomeAcknowledged)

	a.Crash()
	s.waitUntil("a failover", func() bool { return s.GetOwner("a") != a && isOwner(s.GetOwner("a"), "a") })
	refused := s.submitObserved(a, readingKey, 199)
	s.requireOutcome(refused, promise.OutcomeRefused)
	s.require(refused.Err.Code == node.CodeFailedPrecondition, fmt.Sprint("failed_precondition, but the error is ", refused.Err))
	s.commit(a, readingKey)
}

func TestObservationTimeIsRefusedBeforeTheFinalization(t *testing.T) {
	s := newScenario(t, makeFieldLineFile(), 1, nil)
	s.Options.ClusterVersion = version.Lowest
	s.startAll()
	key := promise.Key{Strip: "line", Field: "note", Name: "train"}
	refused := s.submitObserved(s.Nodes[0], key, 1)
	s.requireOutcome(refused, promise.OutcomeRefused)
	s.require(strings.Contains(refused.Err.Message, "sheaf cluster finalize-upgrade"), "the command in "+refused.Err.Message)
	s.finalizeUpgrade()
	s.requireOutcome(s.submitObserved(s.Nodes[0], key, 1), promise.OutcomeAcknowledged)
}
