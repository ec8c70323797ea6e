package replication

import (
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// makeTestHeader returns a header with the voters A, B and C, each with nonce 1.
func makeTestHeader(number uint64) stored.Header {
	header := stored.Header{Epoch: stored.Epoch{Number: number}}
	for _, node := range "ABC" {
		header.Members = append(header.Members, stored.Member{Process: stored.Process{Node: topology.NodeID(node), Nonce: 1}, DiskID: 1, IsVoter: true})
	}
	return header
}

// makeBallot returns the answers of nodes, one for each letter, which run with nonce and hold the log of header.
func makeBallot(header stored.Header, nodes string, nonce uint64) *quorum.Ballot {
	b := new(quorum.Ballot)
	for _, node := range nodes {
		answer := &wire.Answer{Log: wire.LogState{Header: header}, DiskID: 1, CanOwn: true}
		b.SetVote(quorum.Vote{Process: stored.Process{Node: topology.NodeID(node), Nonce: nonce}, Answer: answer})
	}
	return b
}

func TestCandidatesAgreeOnTheirOrder(t *testing.T) {
	header := makeTestHeader(5)
	getScorer := func(tile cell.TileID) func(topology.NodeID, ...bool) uint64 {
		host := &Host{designatedBackups: map[cell.TileID]designation{tile: {backups: [2]topology.NodeID{0, topology.NodeID("BCD"[tile%3])}}}}
		return (&Log{host: host, tile: tile, route: &topology.Route{ID: tile}}).scoreCandidate
	}
	for tile := range cell.TileID(64) {
		if first, second := rankCandidate(makeBallot(header, "BC", 1), getScorer(tile), 0, 'A'), rankCandidate(makeBallot(header, "CB", 1), getScorer(tile), 0, 'A'); first+second != 1 {
			t.Fatalf("tile %d: ranks are %d and %d, expected 0 and 1 in either order", tile, first, second)
		}
	}
	b := makeBallot(header, "ABC", 1)
	if preferred, superseded := rankCandidate(b, getScorer(1), 0, 'A'), rankCandidate(b, getScorer(1), 'B', 'A'); preferred != 0 || superseded != 1 {
		t.Errorf("the preferred node has rank %d, and %d beside a successor; expected 0 and 1", preferred, superseded)
	}
	if b.Votes[1].Log.End, b.Votes[2].Log.End = 1<<20, 1<<20; rankCandidate(b, getScorer(1), 0, 'A') != 2 {
		t.Error("a preferred node that lags by 1 MiB does not rank last")
	}
}

func TestTilesOfANodeAreDividedEvenlyAmongItsBackups(t *testing.T) {
	for _, seconds := range []string{"C", "CD", "CDE"} {
		owner, routes := &topology.Peer{ID: 'A'}, make([]*topology.Route, 48)
		for index := range routes {
			routes[index] = &topology.Route{ID: cell.TileID(index), Node: owner, Replicas: []*topology.Peer{owner, {ID: 'B'}, {ID: topology.NodeID(seconds[index%len(seconds)])}}}
		}
		designated, counts := map[cell.TileID]designation{}, map[topology.NodeID]int{}
		designateBackups(slices.Values(routes), owner, designated)
		for _, d := range designated {
			counts[d.chooseBackup(0)]++
		}
		for _, node := range "B" + seconds {
			if actual, expected := counts[topology.NodeID(node)], len(routes)/(len(seconds)+1); actual != expected {
				t.Errorf("second backups %s: node %c takes %d tiles, expected %d", seconds, node, actual, expected)
			}
		}
	}
}

func TestTilesOfASiteAreDividedEvenlyBetweenTheOtherTwo(t *testing.T) {
	owner, routes := &topology.Peer{ID: 'A', Site: "a"}, make([]*topology.Route, 48)
	for index := range routes {
		replicas := []*topology.Peer{owner, {ID: 'B', Site: "b"}, {ID: topology.NodeID("CDE"[index%3]), Site: "c"}}
		routes[index] = &topology.Route{ID: cell.TileID(index), Node: owner, Replicas: replicas}
	}
	designated, counts := map[cell.TileID]designation{}, map[topology.NodeID]int{}
	designateBackups(slices.Values(routes), owner, designated)
	for _, d := range designated {
		counts[d.chooseBackup(0)]++
	}
	if counts['B'] != len(routes)/2 {
		t.Errorf("the only backup in site b takes %d tiles, expected %d", counts['B'], len(routes)/2)
	}
}
