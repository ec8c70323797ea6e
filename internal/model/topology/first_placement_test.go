package topology

import (
	"strings"
	"testing"
)

func TestOnlyALaterGenerationMayNameAnUndeclaredNode(t *testing.T) {
	file := parseExample(t)
	file.Nodes = file.Nodes[:2]
	_, err := Compile(file)
	assertErrorContains(t, err, `node "n2" is not declared`, `backup "n2" is not a declared node`)

	file.Generation = 2
	compiled := mustCompile(t, file)
	if replicas := compiled.RoutesByTile["east"].Replicas; len(replicas) != 2 || replicas[0] == replicas[1] || file.Tiles[2].Node != "n2" {
		t.Errorf("east has the replicas %v and the file names %q, expected both nodes and an unchanged file", replicas, file.Tiles[2].Node)
	}
	warnings := Diff(mustCompile(t, parseExample(t)), compiled, false).Warnings
	if len(warnings) != 2 || !strings.Contains(warnings[0], "with 2 machines no tile can fail over") || !strings.Contains(warnings[1], `["n2"]`) {
		t.Errorf("warnings are %q, expected one for the machine count and one for n2", warnings)
	}

	file.Tiles[2].Pinned = true
	_, err = Compile(file)
	assertErrorContains(t, err, `tile "east": node "n2" is not declared`)
}
