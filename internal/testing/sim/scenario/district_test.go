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
	s.Network.Latency = sim.Latency{Min: 5 * time.Millisecond, Max: 10 * time.Millisecond}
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

func TestPrivateStripOfADeposedOwnerIsUnsettled(t *testing.T) {
	s := startReadingsScenario(t, 1)
	a, b := s.GetNode("a"), s.GetNode("b")
	s.checker.StartPart(new(promise.District), a, "a", selectAllStrips)
	s.commit(a, promise.Key{Strip: "a", Field: "note", Name: "door"})
	s.isolate(a)
	s.electFor("a", b)
	s.RunFor(settleTime)
}
