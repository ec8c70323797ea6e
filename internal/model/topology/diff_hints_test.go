package topology

import (
	"strings"
	"testing"
)

// Apply takes a file of the present generation without changes for a repeated command.
func TestDiffOfOneGenerationListsEveryEdit(t *testing.T) {
	for expected, edit := range map[string]func(*File){
		`fixed changes to true for the map of tile "central"`: func(f *File) { f.Overlaps[0].Strips[0].Maps["position"][1].Fixed = true },
		`field "occupancy": fixed changes to true`:            func(f *File) { f.Overlaps[0].Strips[0].Maps["occupancy"] = []MapSpec{{Fixed: true}, {}} },
		`node "n0": backups change`:                           func(f *File) { f.Nodes[0].Backups = []string{"n3", "n4"} },
		`tile "east": node changes from "n2" to "n3"`:         func(f *File) { f.Tiles[2].Node = "n3" },
	} {
		next := newSevenNodeFile(t)
		edit(next)
		difference := Diff(mustCompile(t, newSevenNodeFile(t)), mustCompile(t, next), false)
		if len(difference.Changes) != 1 || !strings.Contains(difference.Changes[0], expected) {
			t.Errorf("the changes are %q, expected one with %s", difference.Changes, expected)
		}
	}
}
