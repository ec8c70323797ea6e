package scenario

// K308. In these scenarios each tile has the name of its owner's node, so the first letter on the strip decides.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const claimTileNames = "abcdefg"

func makeClaimFile(generation uint64, overlaps ...string) *topology.File {
	var tiles []string
	for _, name := range strings.Split(claimTileNames, "") {
		tiles = append(tiles, name+"@"+name)
	}
	return addClaimField(addOverlaps(makeGroupFile(generation, "abc def ghi xyz", tiles...), "line", overlaps...))
}

func TestSuccessorDoesNotWaitForATileThatHoldsNoClaims(t *testing.T) {
	for name, overlaps := range map[string][]string{
		"the successor is a neighbour": {"a-b", "b-c", "c-g"},
		"the successor is distant":     {"a-d", "d-c", "c-b", "c-g"},
		"the holder has a branch":      {"a-d", "d-b", "d-g"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeClaimFile(1, overlaps...), 1)
			s.cutGossip("g")
			c := claim{tile: "b", strip: "line", key: "k"}
			s.requireGrant(c)
			s.applyFile(makeClaimFile(2, overlaps[1:]...))
			s.requireRefusedClaim(c, node.CodeFailedPrecondition, "precondition")
			s.requireGrant(claim{tile: "b", strip: "line", key: "other"})
		})
	}
}

// Only d and e get the claim of a. Neither the departure of the first successor nor that of d may hide it from c.
func TestSuccessorWaitsForEveryClaimHolder(t *testing.T) {
	s := startUnchecked(t, makeClaimFile(1, "a-d", "d-e", "e-c", "c-b"), 1)
	partitions := []*rule{s.cutGossip("ac"), s.cutGossip("dc"), s.cutGossip("ec"), s.cutGossip("ab"), s.cutGossip("db"), s.cutGossip("eb")}
	c := claim{tile: "c", strip: "line", key: "k"}
	s.requireGrant(c)
	for index, overlaps := range [][]string{{"d-e", "e-c", "c-b"}, {"d-e", "e-c"}, {"e-c"}} {
		s.applyFile(makeClaimFile(uint64(index+2), overlaps...))
		s.requireRefusedClaim(c, node.CodeUnavailable, "has become the deciding tile")
	}
	var detail string
	s.GetOwner("c").Submit(func(machine *node.Node) { _, detail = machine.State() })
	s.RunFor(settleTime)
	s.require(strings.Contains(detail, `strip "line"`) && strings.Contains(detail, `overlap "e-c"`), "the status to name the wait, but it is: "+detail)
	for _, partition := range partitions {
		s.remove(partition)
	}
	s.RunFor(5 * settleTime)
	s.requireRefusedClaim(c, node.CodeFailedPrecondition, "precondition")
}

// drawConnectedOverlaps returns a random tree of members with one more overlap, which may close a loop.
func drawConnectedOverlaps(random *rand.Rand, members []string) (overlaps []string) {
	order := random.Perm(len(members))
	for index := 1; index <= len(order); index++ {
		last := min(index, len(order)-1)
		pair := []string{members[order[random.IntN(last)]], members[order[last]]}
		slices.Sort(pair)
		overlaps = append(overlaps, strings.Join(pair, "-"))
	}
	return slices.Compact(overlaps)
}

// Each generation has other overlaps, and takes the deciding tile and at most one more off the strip.
// Two tiles exchange cells only once one of them has been leaving, so most successors must wait.
func TestNoKeyIsGrantedTwiceAcrossRandomDepartures(t *testing.T) {
	for seed := range uint64(16) {
		random, members := rand.New(rand.NewPCG(seed, 0)), strings.Split(claimTileNames, "")
		overlaps := drawConnectedOverlaps(random, members)
		s := startUnchecked(t, makeClaimFile(1, overlaps...), seed)
		partitions, isGranted := map[string]*rule{}, map[string]bool{}
		for index, first := range members {
			for _, second := range members[:index] {
				partitions[second+"-"+first] = s.cutGossip(first + second)
			}
		}
		claimKeys := func(keyCount uint64) {
			for index := range keyCount {
				key := fmt.Sprint(index)
				if _, err := s.tryClaim(claim{tile: members[0], strip: "line", key: key}); err == nil {
					s.require(!isGranted[key], fmt.Sprintf("seed %d to grant key %s once", seed, key))
					isGranted[key] = true
				}
			}
		}
		reconnectTiles := func(names ...string) {
			for _, overlap := range overlaps {
				if partitions[overlap] != nil && strings.ContainsAny(overlap, strings.Join(names, "")) {
					s.remove(partitions[overlap])
					delete(partitions, overlap)
				}
			}
		}
		generation := uint64(1)
		for ; len(members) > 3; generation++ {
			claimKeys(generation)
			leaving := []string{members[0], members[random.IntN(len(members))]}
			reconnectTiles(leaving...)
			members = slices.DeleteFunc(members, func(name string) bool { return slices.Contains(leaving, name) })
			overlaps = drawConnectedOverlaps(random, members)
			s.applyFile(makeClaimFile(generation+1, overlaps...))
		}
		claimKeys(generation)
		reconnectTiles(members...)
		s.RunFor(5 * settleTime)
		claimKeys(generation)
		s.require(len(isGranted) == int(generation), fmt.Sprintf("seed %d to grant every key", seed))
	}
}
