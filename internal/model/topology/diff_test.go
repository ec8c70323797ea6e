package topology

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

// newSevenNodeFile returns the example with the spare nodes n3 to n6, on machines m3 to m6.
func newSevenNodeFile(t *testing.T) *File {
	file := parseExample(t)
	for index := 3; index <= 6; index++ {
		file.Nodes = append(file.Nodes, NodeSpec{
			Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index), Backups: []string{"n0", "n1"},
			PeerAddress: fmt.Sprint("127.0.0.1:700", index), ClientAddress: fmt.Sprint("127.0.0.1:800", index),
		})
	}
	return file
}

func TestDiffClassifiesChanges(t *testing.T) {
	// A deletion is safe only if it is allowed.
	const safe, deletion, unsafe = 0, 1, 2
	for _, test := range []struct {
		class    int
		expected string
		edit     func(*File)
	}{
		{safe, `tile "north" is added on node "n3"`, func(f *File) { f.Tiles = append(f.Tiles, TileSpec{Name: "north", Node: "n3"}) }},
		{safe, `overlap "new" is added`, func(f *File) {
			f.Overlaps = append(f.Overlaps, OverlapSpec{"new", []string{"east", "west"}, []StripSpec{{Name: "new"}}})
		}},
		{safe, `the map of tile "central" changes from -x+52000 to -x+7`, func(f *File) { f.Overlaps[0].Strips[0].Maps["position"][1].Offset = 7 }},
		{unsafe, `node "n0" moves from machine "m0" to "m9"`, func(f *File) { f.Nodes[0].Machine = "m9" }},
		{safe, `node "n0": peer_address changes`, func(f *File) { f.Nodes[0].PeerAddress = "127.0.0.1:7100" }},
		{safe, `tile "east" is pinned to node "n3"`, func(f *File) { f.Tiles[2].Node, f.Tiles[2].Pinned = "n3", true }},
		{safe, `tile "west": labels change from map[] to map["name":"Westkreuz"]`, func(f *File) { f.Tiles[0].Labels = map[string]string{"name": "Westkreuz"} }},
		{safe, `node "n6" is removed`, func(f *File) { f.Nodes = f.Nodes[:6] }},
		{safe, `field "speed" is added`, func(f *File) { f.Fields = append(f.Fields, FieldSpec{Name: "speed", Type: "number"}) }},
		{safe, `field "occupancy": merge changes`, func(f *File) { f.Fields[2].Merge = "min" }},
		{safe, `node "n2" is removed`, func(f *File) { f.Nodes = slices.Delete(f.Nodes, 2, 3) }},
		{unsafe, `tile "north" is added on node "n9", which is not declared`, func(f *File) { f.Tiles = append(f.Tiles, TileSpec{Name: "north", Node: "n9"}) }},
		{unsafe, `generation is 18446744073709551615, expected at most 4611686018427387904`, func(f *File) { f.Generation = math.MaxUint64 }},
		{unsafe, `cluster_id changes`, func(f *File) { f.ClusterID = "other" }},
		{unsafe, `generation is 1, expected more than 1`, func(f *File) { f.Generation = 1 }},
		{deletion, `tile "east" is removed`, func(f *File) { f.Tiles, f.Overlaps = f.Tiles[:2], f.Overlaps[:1] }},
		{safe, `node "n2" is removed`, func(f *File) {
			f.Nodes[2].Name, f.Tiles[2].Node, f.Nodes[0].Backups[1], f.Nodes[1].Backups[0] = "x", "x", "x", "x"
		}},
		{deletion, `field "note" is removed`, func(f *File) { f.Fields = f.Fields[:3] }},
		{unsafe, `field "note": type changes`, func(f *File) { f.Fields[3].Type = "number" }},
		{unsafe, `modulus changes from 90000 to 0`, func(f *File) { f.Fields[1].Modulus = nil }},
		{deletion, `tile "west" loses strip "west-depot"`, func(f *File) { f.Tiles[0].PrivateStrips = nil }},
		{deletion, `tile "east" loses strip "line-a"`, func(f *File) { f.Overlaps[1].Strips = f.Overlaps[1].Strips[:1] }},
		{unsafe, `overlap "central-east": tiles change`, func(f *File) { f.Overlaps[1].Tiles = []string{"east", "central"} }},
	} {
		next := newSevenNodeFile(t)
		next.Generation++
		test.edit(next)
		for _, allowsDataLoss := range []bool{false, true} {
			difference := Diff(mustCompile(t, newSevenNodeFile(t)), mustCompile(t, next), allowsDataLoss)
			lines, isSafe := difference.Refusals, test.class == safe || test.class == deletion && allowsDataLoss
			if isSafe {
				lines = difference.Changes
			}
			if isSafe != (len(difference.Refusals) == 0) || difference.DeletesData != (test.class == deletion) || !strings.Contains(strings.Join(lines, "\n"), test.expected) {
				t.Errorf("with allowsDataLoss %t the difference is %+v, expected %s (safe: %t)", allowsDataLoss, difference, test.expected, isSafe)
			}
		}
	}
}

func TestDiffIgnoresTheFirstPlacement(t *testing.T) {
	next := newSevenNodeFile(t)
	next.Generation, next.Tiles[2].Node, next.Nodes[0].Backups, next.Nodes[1].Backups = 2, "n3", []string{"n3", "n4"}, nil
	if difference := Diff(mustCompile(t, newSevenNodeFile(t)), mustCompile(t, next), false); len(difference.Changes)+len(difference.Refusals) > 0 {
		t.Errorf("difference is %+v, expected none", difference)
	}
}

func TestAddingAFieldRedefinesNoOverlap(t *testing.T) {
	next := parseExample(t, `"generation": 1`, `"generation": 2`)
	next.Fields = append(next.Fields, FieldSpec{Name: "acceleration", Type: "integer"})
	if difference := Diff(mustCompile(t, parseExample(t)), mustCompile(t, next), false); difference.RedefinedOverlapCount != 0 || difference.ChangesFields {
		t.Errorf("difference is %+v, expected only an added field", difference)
	}
}

func TestDiffCountsOverlapsThatAWideStripRedefines(t *testing.T) {
	next := parseExample(t, `"generation": 1`, `"generation": 2`, "15000", "16000")
	if difference := Diff(mustCompile(t, parseExample(t)), mustCompile(t, next), false); difference.RedefinedOverlapCount != 2 || len(difference.Changes) != 1 {
		t.Errorf("difference is %+v, expected one change that redefines both overlaps", difference)
	}
}

func TestHighestGenerationJumpHasASuccessor(t *testing.T) {
	previous := mustCompile(t, parseExample(t))
	for generation := uint64(maxGenerationJump); generation < maxGenerationJump+2; generation++ {
		next, err := ParseTopology(editExample(t, `"generation": 1`, fmt.Sprint(`"generation": `, generation)))
		if err != nil {
			t.Fatal(err)
		}
		if refusals := Diff(previous, next, false).Refusals; len(refusals) > 0 {
			t.Errorf("generation %d is refused: %q", generation, refusals)
		}
		previous = next
	}
	_, err := ParseTopology(editExample(t, `"generation": 1`, `"generation": 18446744073709551615`))
	assertErrorContains(t, err, "expected at most 2^63")
}

func TestDiffRefusesAFileThatKeepsNoNode(t *testing.T) {
	text := string(editExample(t, `"generation": 1`, `"generation": 2`))
	next, err := ParseTopology([]byte(strings.NewReplacer(`"n0"`, `"n3"`, `"n1"`, `"n4"`, `"n2"`, `"n5"`).Replace(text)))
	if err != nil {
		t.Fatal(err)
	}
	if refusals := Diff(mustCompile(t, parseExample(t)), next, true).Refusals; len(refusals) != 1 || !strings.Contains(refusals[0], "another cluster") {
		t.Errorf("the refusals are %q, expected one that says that the file describes another cluster", refusals)
	}
}

func TestDiffRefusesARemovalThatPassesThroughTooFewMachines(t *testing.T) {
	// Each node is named by its machine and one further character.
	compileNodes := func(generation uint64, names string) *Topology {
		file := &File{FormatVersion: FormatVersion, ClusterID: "swap", Generation: generation, Fields: []FieldSpec{{Name: "note", Type: "text"}}}
		for index, name := range strings.Fields(names) {
			file.Nodes = append(file.Nodes, NodeSpec{
				Name: name, Machine: name[:1], PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 8000+index),
			})
		}
		file.Tiles = []TileSpec{{Name: "depot", Node: "a0"}}
		return mustCompile(t, file)
	}
	for _, test := range []struct {
		previous, next string
		isSafe         bool
	}{
		{"a0 b0 c0", "a0 b0 d0", false},
		{"a0 b0 c0", "a0 b0 c1", false},
		{"a0 b0 c0", "a0 d0", false},
		{"a0 b0 c0 d0", "a0 b0 e0 f0", false},
		{"a0 b0 c0 d0", "a0 b0 c0 e0", true},
		{"a0 b0 c0 c1", "a0 b0 c1 d0", true},
		{"a0 b0 c0", "a0 b0", true},
		{"a0 b0", "a0 b0 c0", true},
	} {
		if refusals := Diff(compileNodes(1, test.previous), compileNodes(2, test.next), false).Refusals; (len(refusals) == 0) != test.isSafe {
			t.Errorf("from nodes %q to %q the refusals are %q, expected safe to be %t", test.previous, test.next, refusals, test.isSafe)
		}
	}
}
