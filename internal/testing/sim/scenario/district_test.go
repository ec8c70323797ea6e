package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func selectAllStrips(*topology.LocalStrip) bool { return true }

// With a round trip between the tiles, a source's agreed view is usually behind its tile.
func TestSourceClaimsOnlyTheCellsOfItsEvent(t *testing.T) {
	s := startReadingsScenario(t, 1)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 5 * time.Millisecond, Max: 10 * time.Millisecond}
	district := new(promise.District)
	s.checker.StartSource(district, nil, "a", "line")
	for _, tile := range []string{"a", "b", "c"} {
		s.checker.StartPart(district, nil, tile, selectAllStrips)
	}
	for index := range 600 {
		s.checker.SubmitWrite(makeRequest(s.Nodes[index%3], promise.Key{Strip: "line", Field: "note", Name: fmt.Sprint(index % 20)}), nil)
		s.RunFor(4 * time.Millisecond)
	}
	s.require(s.checker.CoverageProofCount > 100, "the sequences to prove inclusions while the line is busy")
}

// The clocks differ, so the tiles flag a value at different steps, and most agreed views join flags and writes of both sides.
func TestReportsOfAgreedViewsHoldWhileValuesExpire(t *testing.T) {
	file := makeJunctionFile(5)
	file.Fields[1].TTLMs = new(int64(300))
	s := newScenario(t, file, 1, nil)
	s.startAll()
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 2 * time.Millisecond, Max: 10 * time.Millisecond}
	district := new(promise.District)
	s.checker.StartSource(district, nil, "b", "junction")
	for index, n := range s.Nodes {
		n.Machine.SetWallClock(time.Duration(index)*130*time.Millisecond, false)
		s.checker.StartPart(district, nil, n.Name, selectAllStrips)
	}
	for index := range 500 {
		s.checker.SubmitWrite(makeRequest(s.Nodes[index%5], promise.Key{Strip: "junction", Field: "peak", Name: fmt.Sprint(index % 97)}), nil)
		s.RunFor(6 * time.Millisecond)
	}
	s.require(s.checker.CoverageProofCount > 100 && s.checker.ExpiredCount > 100, "inclusions to be proved while values expire")
}

// The source begins after both expiries, so it has never had the overlap's set of expired values.
func TestBoundsProveExpiriesThatTheSourceHadInAnotherOrder(t *testing.T) {
	s, a, b, c := startFieldLine(t, sensorField, nil)
	district := new(promise.District)
	s.requireExpiredBy(s.getExpiryDeadline(), s.commit(b, sensorKey), a, b, c)
	part := s.checker.StartPart(district, c, "c", selectAllStrips)
	s.RunFor(time.Second)
	part.Stop()
	s.requireExpiredBy(s.getExpiryDeadline(), s.commit(b, promise.Key{Strip: "line", Field: "sensor", Name: "other"}), a, b, c)
	s.checker.StartSource(district, a, "a", "line")
	s.RunFor(time.Second)
	s.require(s.checker.CoverageProofCount > 0, "the bounds to prove the inclusion")
}

// The checker fails the test if the source that has ended counts as including the second expiry.
func TestBoundsProveNoExpiryThatTheSourceLacks(t *testing.T) {
	s, a, b, c := startFieldLine(t, sensorField, nil)
	district := new(promise.District)
	source := s.checker.StartSource(district, a, "a", "line")
	s.checker.StartPart(district, c, "c", selectAllStrips)
	s.requireExpiredBy(s.getExpiryDeadline(), s.commit(b, sensorKey), a, b, c)
	second, deadline := s.commit(b, promise.Key{Strip: "line", Field: "sensor", Name: "other"}), s.getExpiryDeadline()
	s.RunFor(time.Second)
	source.Stop()
	s.requireExpiredBy(deadline+time.Second, second, a, b, c)
}

func TestPrivateStripOfADeposedOwnerIsUnsettled(t *testing.T) {
	s := startReadingsScenario(t, 1)
	a, b := s.GetNode("a"), s.GetNode("b")
	s.checker.StartPart(new(promise.District), a, "a", selectAllStrips)
	s.commit(a, promise.Key{Strip: "a", Field: "note", Name: "door"})
	s.isolate(a)
	s.electFor("a", b)
	s.RunFor(settleTime)
}
