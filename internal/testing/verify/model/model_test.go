package model

import "testing"

func TestComposeMapsFollowsEveryOverlap(t *testing.T) {
	const modulus = 90000
	file := &File{
		Nodes: []Node{{Name: "n"}},
		Tiles: []FileTile{{Name: "a", Node: "n"}, {Name: "b", Node: "n"}, {Name: "c", Node: "n"}},
		Overlaps: []FileOverlap{
			{Name: "ab", Tiles: [2]string{"a", "b"}, Strips: []FileStrip{{Name: "line", Maps: map[string][2]Map{"offset": {{}, {Offset: 15000}}}}}},
			{Name: "cb", Tiles: [2]string{"c", "b"}, Strips: []FileStrip{{Name: "line", Maps: map[string][2]Map{"offset": {{Scale: -1, Offset: 7}, {Offset: 2}}}}}},
		},
	}
	indexed, err := New(file)
	if err != nil {
		t.Fatal(err)
	}
	toRoot := indexed.Strips["line"].ComposeMaps("offset")
	// b + 15000 = 1000, and 7 - c = b + 2, modulo 90000.
	for tile, expected := range map[string]int64{"a": 1000, "b": 76000, "c": 14005} {
		if actual := toRoot[indexed.Tiles[tile]].Invert().Apply(1000, modulus); actual != expected {
			t.Errorf("1000 written at a reads %d at %s, expected %d", actual, tile, expected)
		}
	}
}
