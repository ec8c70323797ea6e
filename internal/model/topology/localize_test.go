package topology

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestExampleTransportsValues(t *testing.T) {
	for _, test := range []struct {
		node, tile, strip, field string
		written, expected        int64
	}{
		{"n0", "west", "west-tunnel", "position", 2000, 2000},
		{"n1", "central", "west-tunnel", "position", 2000, 50000},
		{"n1", "central", "line-a", "signal-offset", 1000, 76000},
		{"n2", "east", "line-a", "signal-offset", 1000, 76000},
	} {
		local, err := LoadLocal(examplePath, test.node)
		if err != nil {
			t.Fatal(err)
		}
		var register cell.Register
		register, _ = register.Write(NewTileID("west"), 1, cell.NewInteger(test.written))
		siblings := local.TilesByName[test.tile].StripsByName[test.strip].AppendSiblings(nil, local.FieldsByName[test.field], register)
		if actual := siblings[0].Value.Integer(); actual != test.expected {
			t.Errorf("%s at %s is %d, expected %d", test.field, test.tile, actual, test.expected)
		}
	}
}

// A shift and a reversal do not commute, so the order of their composition shows between two tiles that are not the root.
func TestTransportComposesMapsInOrder(t *testing.T) {
	// x at t0 reads x + 100 at t1, and 900 - x at t2.
	local, err := mustCompile(t, newRing(t, "position", newShift(100), newReversal(1000), newReversal(900))).Localize("n0")
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]int64{"t0": 7, "t1": 107, "t2": 893}
	for source, written := range values {
		var register cell.Register
		register, _ = register.Write(NewTileID(source), 1, cell.NewInteger(written))
		for target, expected := range values {
			siblings := local.TilesByName[target].StripsByName["ring"].AppendSiblings(nil, local.FieldsByName["position"], register)
			if actual := siblings[0].Value.Integer(); actual != expected {
				t.Errorf("%d at %s reads %d at %s, expected %d", written, source, actual, target, expected)
			}
		}
	}
}

// Logs store the IDs, and nodes of different builds compare the definitions.
func TestIDsAndDefinitionsAreStable(t *testing.T) {
	local, err := LoadLocal(examplePath, "n0")
	if err != nil {
		t.Fatal(err)
	}
	tile := local.TilesByName["west"]
	overlap := tile.Overlaps[0]
	actual := []uint64{uint64(tile.ID), uint64(local.Fields[0].ID), overlap.Strips[0].Definition, overlap.Definition}
	if expected := []uint64{0x8e88fd8404c52e34, 0x4d6a048e, 0x9fbfea79b86cfda3, 0x29cd87ef264efecc}; !slices.Equal(actual, expected) {
		t.Errorf("hashes are %#v, expected %#v", actual, expected)
	}
}

func TestDefinitionChangesOnlyWithMeaning(t *testing.T) {
	computeDefinition := func(node, tile string, replacements ...string) uint64 {
		local, err := mustCompile(t, parseExample(t, replacements...)).Localize(node)
		if err != nil {
			t.Fatal(err)
		}
		return local.TilesByName[tile].OverlapsByName["west-central"].Definition
	}
	original := computeDefinition("n0", "west")
	for _, test := range []struct {
		old, replacement string
		isEqual          bool
	}{
		{`"generation": 1`, `"generation": 2`, true},
		{`"east", "node": "n2"`, `"east", "node": "n0"`, true},
		{`"residual_unit": 100`, `"residual_unit": 5`, true},
		{`{"offset": 15000}`, `{"scale": 1, "offset": -75000, "fixed": true}`, true},
		{`{"offset": 15000}`, `{"offset": 15001}`, false},
		{`[{}, {"offset": 15000}]`, `[{"offset": 1}, {"offset": 15001}]`, false},
		{`, {"name": "line-a"}`, ``, false},
		{`"fields": [`, `"fields": [{"name": "acceleration", "type": "integer"}, `, true},
		{`["west", "central"]`, `["central", "west"]`, false},
	} {
		if isEqual := computeDefinition("n1", "central", test.old, test.replacement) == original; isEqual != test.isEqual {
			t.Errorf("after replacing %s with %s, the definitions being equal is %t", test.old, test.replacement, isEqual)
		}
	}
}

func TestLocalDoesNotKeepTheFileReachable(t *testing.T) {
	file := parseExample(t)
	overlaps, tiles := weak.Make(&file.Overlaps[0]), weak.Make(&file.Tiles[0])
	local, err := mustCompile(t, file).Localize("n1")
	if err != nil {
		t.Fatal(err)
	}
	runtime.GC()
	if overlaps.Value() != nil || tiles.Value() != nil {
		t.Error("the file's lists are reachable from Local")
	}
	runtime.KeepAlive(local)
}

func TestLoadLocalNamesAnUnknownNode(t *testing.T) {
	_, err := LoadLocal(examplePath, "n9")
	assertErrorContains(t, err, `node "n9" is not declared`)
}
