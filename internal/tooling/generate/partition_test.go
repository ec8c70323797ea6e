package generate

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// placement is the result of a Deployment.
type placement struct {
	NodesByTile      map[string]string
	TileCountsByNode map[string]int
	// CutCount counts the overlaps that join two nodes, and PairCount the pairs of nodes that they join.
	CutCount, PairCount int
}

func generatePlacement(t *testing.T, options Options, groupsNeighbours bool) placement {
	t.Helper()
	options.GroupsNeighbours = groupsNeighbours
	file, err := Generate(options)
	if err != nil {
		t.Fatal(err)
	}
	result, pairs := placement{NodesByTile: map[string]string{}, TileCountsByNode: map[string]int{}}, map[[2]string]bool{}
	for _, tile := range file.Tiles {
		result.NodesByTile[tile.Name] = tile.Node
		result.TileCountsByNode[tile.Node]++
	}
	for _, overlap := range file.Overlaps {
		if first, second := result.NodesByTile[overlap.Tiles[0]], result.NodesByTile[overlap.Tiles[1]]; first != second {
			pairs[[2]string{min(first, second), max(first, second)}] = true
			result.CutCount++
		}
	}
	result.PairCount = len(pairs)
	return result
}

func TestGroupingKeepsMoreOverlapsInsideNodes(t *testing.T) {
	options := Options{TileCount: 403, Seed: 1, Deployment: Deployment{NodeCount: 10}}
	plain, grouped := generatePlacement(t, options, false), generatePlacement(t, options, true)
	if grouped.CutCount > plain.CutCount*3/4 || grouped.PairCount > plain.PairCount*5/4 {
		t.Errorf("%d overlaps join %d pairs of nodes, expected far fewer than %d overlaps and about %d pairs", grouped.CutCount, grouped.PairCount, plain.CutCount, plain.PairCount)
	}
	if difference := cmp.Diff(plain.TileCountsByNode, grouped.TileCountsByNode); difference != "" {
		t.Errorf("the tile counts of the nodes have changed:\n%s", difference)
	}
	if difference := cmp.Diff(grouped, generatePlacement(t, options, true)); difference != "" {
		t.Errorf("equal options gave different placements:\n%s", difference)
	}
}

func TestGroupingKeepsAnOptimalPlacement(t *testing.T) {
	options := Options{Shape: ShapeCorridor, TileCount: 24, Deployment: Deployment{NodeCount: 4}}
	if difference := cmp.Diff(generatePlacement(t, options, false), generatePlacement(t, options, true)); difference != "" {
		t.Errorf("the placement of a corridor has changed:\n%s", difference)
	}
}

func TestGroupingAcceptsTilesWithoutOverlaps(t *testing.T) {
	file := NewFile("islands")
	file.Tiles = []topology.TileSpec{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	if err := (Deployment{NodeCount: 2, GroupsNeighbours: true}).Deploy(file); err != nil {
		t.Fatal(err)
	}
}
