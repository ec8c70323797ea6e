package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func makeRenamedBorderFile(generation uint64) *topology.File {
	file := makeBorderFile(generation)
	file.Overlaps[0].Name = "renamed"
	return file
}

func (s uncheckedScenario) requireAgreedBorder(overlap string) {
	s.t.Helper()
	for _, tile := range []string{"west", "east"} {
		s.require(s.GetOwner(tile).Local.TilesByName[tile].OverlapsByName[overlap] != nil, tile+" to have the overlap "+overlap)
		s.require(s.readOverlap(tile, overlap).Status == node.StatusAgreed, tile+" to agree on "+overlap)
	}
}

func TestRenamedOverlapIsServed(t *testing.T) {
	s := startUnchecked(t, makeBorderFile(1), 1)
	s.applyFile(makeRenamedBorderFile(2))
	s.requireAgreedBorder("renamed")
}

func TestRestartedNodeTakesNoDefinitionFromItsFile(t *testing.T) {
	s := startUnchecked(t, makeBorderFile(1), 1)
	for _, n := range s.listNodes("def") {
		n.Crash()
		n.Machine.Topology = s.compile(makeRenamedBorderFile(2))
		n.Start()
	}
	s.RunFor(settleTime)
	s.requireAgreedBorder("west-east")
}
