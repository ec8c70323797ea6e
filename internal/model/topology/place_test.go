package topology

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// newFileOfNodes returns a topology without tiles or backups that has nodeCounts[i] nodes on machine i.
func newFileOfNodes(nodeCounts []int) *File {
	file := &File{FormatVersion: FormatVersion, ClusterID: "test", Generation: 1}
	for machine, nodeCount := range nodeCounts {
		for index := range nodeCount {
			file.Nodes = append(file.Nodes, NodeSpec{
				Name: fmt.Sprint("n", len(file.Nodes)), Machine: fmt.Sprint("m", machine),
				PeerAddress: fmt.Sprintf("host%d:%d", machine, 7000+index), ClientAddress: fmt.Sprintf("host%d:%d", machine, 7001+nodeCount+index),
			})
		}
	}
	return file
}

func TestPlaceCompletesAnyLayoutAndKeepsListedBackups(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		file := newFileOfNodes(rapid.SliceOfN(rapid.IntRange(1, 6), 2, 9).Draw(t, "nodeCounts"))
		kept := file.Nodes[len(file.Nodes)-1].Name
		file.Nodes[0].Backups = []string{kept}
		if err := Place(file); err != nil || file.Nodes[0].Backups[0] != kept {
			t.Fatalf("error is %v and backups are %v, expected %s first", err, file.Nodes[0].Backups, kept)
		}
	})
}

func TestOrderByLocationVisitsAGridInUnitSteps(t *testing.T) {
	var locations [][2]float64
	for index := range 64 {
		locations = append(locations, [2]float64{float64(index % 8), float64(index / 8)})
	}
	order := OrderByLocation(locations)
	for position := 1; position < len(locations); position++ {
		if !slices.Contains([]int{-8, -1, 1, 8}, order[position]-order[position-1]) {
			t.Fatalf("order %v jumps at position %d", order, position)
		}
	}
}

func TestPlaceSpreadsTheSecondBackupsOfANodeWithManyTiles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCounts, tileCount := rapid.SliceOfN(rapid.IntRange(1, 3), 3, 9).Draw(t, "nodeCounts"), 3*rapid.IntRange(1, 10).Draw(t, "runLength")
		file, expected := newFileOfNodes(nodeCounts), 1
		if len(nodeCounts) > maxNodeBackupCount && tileCount >= minSpreadTileCount {
			expected = maxNodeBackupCount - 1
		}
		for index := range tileCount * len(file.Nodes) {
			file.Tiles = append(file.Tiles, TileSpec{Name: fmt.Sprint("t", index), Node: file.Nodes[index%len(file.Nodes)].Name})
		}
		if err := Place(file); err != nil {
			t.Fatal(err)
		}
		compiled, _ := Compile(file) // Place has compiled it.
		counts := map[[BackupCount + 1]*Peer]int{}
		for _, route := range compiled.Routes {
			counts[[BackupCount + 1]*Peer(route.Replicas)]++
		}
		for replicas, count := range counts {
			if count != tileCount/expected || replicas[1] != replicas[0].Backups[0] || CountMachines(replicas[:]) != len(replicas) {
				t.Fatalf("%d tiles of node %s have the backups %s and %s, expected %d with its first backup and three machines",
					count, replicas[0].Name, replicas[1].Name, replicas[2].Name, tileCount/expected)
			}
		}
	})
}
