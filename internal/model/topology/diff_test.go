package topology

import (
	"fmt"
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
	const safe, unsafe = true, false
	for _, test := range []struct {
		isSafe   bool
		expected string
		edit     func(*File)
	}{
		{safe, `tile "north" is added on node "n3"`, func(f *File) { f.Tiles = append(f.Tiles, TileSpec{Name: "north", Node: "n3"}) }},
		{safe, `overlap "new" is added`, func(f *File) {
			f.Overlaps = append(f.Overlaps, OverlapSpec{"new", []string{"east", "west"}, []StripSpec{{Name: "new"}}})
		}},
		{safe, `the map of tile "central" changes from -x+52000 to -x+7`, func(f *File) { f.Overlaps[0].Strips[0].Maps["position"][1].Offset = 7 }},
		{safe, `node "n0" moves from machine "m0" to "m9"`, func(f *File) { f.Nodes[0].Machine = "m9" }},
		{safe, `backups change from ["n1" "n2"] to ["n1" "n3"]`, func(f *File) { f.Nodes[0].Backups[1] = "n3" }},
		{safe, `tile "west": labels change from map[] to map["name":"Westkreuz"]`, func(f *File) { f.Tiles[0].Labels = map[string]string{"name": "Westkreuz"} }},
		{safe, `node "n6" is removed`, func(f *File) { f.Nodes = f.Nodes[:6] }},
		{safe, `field "speed" is added`, func(f *File) { f.Fields = append(f.Fields, FieldSpec{Name: "speed", Type: "number"}) }},
		{safe, `field "occupancy": merge changes`, func(f *File) { f.Fields[2].Merge = "min" }},
		{unsafe, `cluster_id changes`, func(f *File) { f.ClusterID = "other" }},
		{unsafe, `generation is 1, expected more than 1`, func(f *File) { f.Generation = 1 }},
		{unsafe, `tile "east" moves from node "n2" to "n3"`, func(f *File) { f.Tiles[2].Node = "n3" }},
		{unsafe, `tile "east" is removed`, func(f *File) { f.Tiles, f.Overlaps = f.Tiles[:2], f.Overlaps[:1] }},
		{unsafe, `node "n2" is removed`, func(f *File) {
			f.Nodes[2].Name, f.Tiles[2].Node, f.Nodes[0].Backups[1], f.Nodes[1].Backups[0] = "x", "x", "x", "x"
		}},
		{unsafe, `field "note" is removed`, func(f *File) { f.Fields = f.Fields[:3] }},
		{unsafe, `field "note": type changes`, func(f *File) { f.Fields[3].Type = "number" }},
		{unsafe, `modulus changes from 90000 to 0`, func(f *File) { f.Fields[1].Modulus = nil }},
		{unsafe, `tile "west" loses strip "west-depot"`, func(f *File) { f.Tiles[0].PrivateStrips = nil }},
		{unsafe, `tile "east" loses strip "line-a"`, func(f *File) { f.Overlaps[1].Strips = f.Overlaps[1].Strips[:1] }},
		{unsafe, `overlap "central-east": tiles change`, func(f *File) { f.Overlaps[1].Tiles = []string{"east", "central"} }},
		{unsafe, `only one backup of a node`, func(f *File) { f.Nodes[0].Backups = []string{"n3", "n4"} }},
		{unsafe, `while the node or its other backup moves`, func(f *File) { f.Nodes[0].Backups[1], f.Nodes[1].Machine = "n3", "m9" }},
		{unsafe, `while the node or its other backup moves`, func(f *File) { f.Nodes[0].Backups[1], f.Nodes[0].Machine = "n3", "m9" }},
		{unsafe, `nodes move off machines ["m5" "m6"]`, func(f *File) { f.Nodes[5].Machine, f.Nodes[6].Machine = "m8", "m9" }},
		{unsafe, `to ["n1"], which loses redundancy`, func(f *File) {
			f.Nodes, f.Nodes[2].Machine = f.Nodes[:3], "m1"
			f.Nodes[0].Backups, f.Nodes[1].Backups, f.Nodes[2].Backups = []string{"n1"}, []string{"n0"}, []string{"n0"}
		}},
	} {
		next := newSevenNodeFile(t)
		next.Generation++
		test.edit(next)
		difference := Diff(mustCompile(t, newSevenNodeFile(t)), mustCompile(t, next))
		lines := difference.Refusals
		if test.isSafe {
			lines = difference.Changes
		}
		if test.isSafe != (len(difference.Refusals) == 0) || !strings.Contains(strings.Join(lines, "\n"), test.expected) {
			t.Errorf("difference is %+v, expected %s (safe: %t)", difference, test.expected, test.isSafe)
		}
	}
}

func TestDiffCountsOverlapsThatAWideStripRedefines(t *testing.T) {
	next := parseExample(t, `"generation": 1`, `"generation": 2`, "15000", "16000")
	if difference := Diff(mustCompile(t, parseExample(t)), mustCompile(t, next)); difference.RedefinedOverlapCount != 2 || len(difference.Changes) != 1 {
		t.Errorf("difference is %+v, expected one change that redefines both overlaps", difference)
	}
}
