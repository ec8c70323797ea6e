package clusterstate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/indexed"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// findNamesWithOneKey returns two tile names that the index cannot tell apart.
func findNamesWithOneKey() []string {
	names := map[uint32]string{}
	for index := 0; ; index++ {
		name := fmt.Sprint("similar", index)
		key := uint32(topology.NewTileID(name))
		if other, exists := names[key]; exists {
			return []string{other, name}
		}
		names[key] = name
	}
}

func TestLinksAndSearchesTellTilesWithOneKeyApart(t *testing.T) {
	const tileCount, parallelCount = 60, 3
	file, similar := makeRing(tileCount, parallelCount), findNamesWithOneKey()
	var expected []indexed.Link
	for index := range uint32(tileCount) {
		expected = append(expected, indexed.Link{Coordinator: index, Follower: (index + 1) % tileCount, OverlapCount: parallelCount})
	}
	for index, name := range similar {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: "n0"})
		spur := topology.OverlapSpec{Name: "to-" + name, Tiles: []string{"t0", name}, Strips: []topology.StripSpec{{Name: "on-" + name}}}
		file.Overlaps = append(file.Overlaps, spur)
		expected = append(expected, indexed.Link{Follower: uint32(tileCount + index), OverlapCount: 1})
	}
	stored := createState(t, file).Document.Indexed
	actual, err := stored.ListLinks(listTileNames(file))
	if requireNoError(t, err); !slices.Equal(actual, expected) {
		t.Errorf("the links are %v, expected %v", actual, expected)
	}
	for _, name := range []string{similar[0], "to-" + similar[0], "on-" + similar[0]} {
		overlaps, err := stored.FindOverlaps(name)
		if requireNoError(t, err); len(overlaps) != 1 || overlaps[0].Name != "to-"+similar[0] {
			t.Errorf("%q finds the overlaps %v, expected that of tile %q", name, overlaps, similar[0])
		}
	}
	for strip, expected := range map[string]string{"depot-t7": "t7", "t7-0": ""} {
		if actual, err := stored.FindPrivateStripTile(strip); actual != expected || err != nil {
			t.Errorf("strip %q is private to %q with error %v, expected %q", strip, actual, err, expected)
		}
	}
}

func TestLinksAllocateNothingForParallelOverlaps(t *testing.T) {
	var byteCounts []uint64
	for _, parallelCount := range []int{1, 20} {
		file := makeRing(400, parallelCount)
		stored, names := createState(t, file).Document.Indexed, listTileNames(file)
		byteCounts = append(byteCounts, measureAllocatedBytes(func() {
			_, err := stored.ListLinks(names)
			requireNoError(t, err)
		}))
	}
	if byteCounts[1] > 2*byteCounts[0] {
		t.Errorf("the links take %d bytes with 20 times the overlaps, expected at most twice %d", byteCounts[1], byteCounts[0])
	}
}
