package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func (s uncheckedScenario) crashNodesOf(letters string) {
	for _, n := range s.listNodes(letters) {
		n.Crash()
	}
	s.RunFor(settleTime)
}

// The tile centre waits for the tile lost on the strip north, and for the running tile leaving on the strip south.
func TestLostTileExcusesOnlyTheDepartureOfItsOwnStrips(t *testing.T) {
	const groups = "abc def ghi xyz"
	first := makeGroupFile(1, groups, "lost@a", "centre@d", "leaving@g")
	s := startUnchecked(t, addOverlaps(addOverlaps(first, "north", "centre-lost"), "south", "centre-leaving"), 1)
	s.crashNodesOf("abc")
	partition := s.cutGossip("dg")
	s.writeValue("leaving/south/note/k", cell.NewText("kept"))
	s.declareUnreachableMachinesLost()
	second := makeGroupFile(2, groups, "centre@d")
	second.Tiles[0].PrivateStrips = []string{"centre", "north", "south"}
	removal := s.beginAbandonment(second)
	s.RunFor(time.Minute)
	s.requireWait(removal, `["centre"], which are not lost`)
	s.requireRefusedWrite("leaving/south/note/late")
	s.remove(partition)
	s.awaitOperation(removal)
	s.RunFor(settleTime)
	s.requireShownValue("centre/south/note/k", "kept")
}

func TestStripThatReplacesAnAbandonedOneBlocksClaims(t *testing.T) {
	makeClaimFile := func(generation uint64, tiles ...string) *topology.File {
		return addClaimField(makeGroupFile(generation, "abc def xyz", append(tiles, "west@a", "north@b")...))
	}
	for name, generations := range map[string][]*topology.File{
		"tile is added again": {makeClaimFile(2), addOverlaps(makeClaimFile(3, "east@b"), "border", "west-east")},
		"lost tile remains":   {makeClaimFile(2, "east@d"), addOverlaps(makeClaimFile(3, "east@d"), "border", "west-north")},
		"strip is renamed":    {addOverlaps(makeClaimFile(2), "renamed", "west-north")},
	} {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, addOverlaps(makeClaimFile(1, "east@d"), "border", "west-east"), 1)
			s.requireGrant(claim{tile: "east", strip: "border", key: "k"})
			s.crashNodesOf("def")
			s.applyAbandoning(generations[0])
			if len(generations) > 1 {
				for _, n := range s.listNodes("def") {
					n.Start()
				}
				s.RunFor(5 * settleTime)
				s.applyFile(generations[1])
			}
			s.RunFor(5 * settleTime)
			s.requireGrant(claim{tile: "west", strip: "west", key: "k"})
			overlap := generations[len(generations)-1].Overlaps[0]
			s.requireGrantOnlyAfterReset(claim{tile: min(overlap.Tiles[0], overlap.Tiles[1]), strip: overlap.Strips[0].Name, key: "k"})
		})
	}
}
