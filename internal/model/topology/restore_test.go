package topology

import (
	"slices"
	"testing"
)

func compileRestoreFixture(t *testing.T, edit func(*File)) *Topology {
	t.Helper()
	file := &File{
		FormatVersion: FormatVersion, ClusterID: "test", Generation: 1,
		Nodes: []NodeSpec{
			{Name: "a", Machine: "a", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2"},
			{Name: "b", Machine: "b", PeerAddress: "127.0.0.1:3", ClientAddress: "127.0.0.1:4"},
		},
		Fields: []FieldSpec{{Name: "position", Type: "integer"}, {Name: "note", Type: "text"}},
		Tiles: []TileSpec{
			{Name: "west", Node: "a", PrivateStrips: []string{"depot"}}, {Name: "east", Node: "b"}, {Name: "island", Node: "b"},
		},
		Overlaps: []OverlapSpec{{Name: "border", Tiles: []string{"west", "east"}, Strips: []StripSpec{
			{Name: "line", Maps: map[string][]MapSpec{"position": {{Offset: 5}, {}}}}, {Name: "siding"},
		}}},
	}
	edit(file)
	compiled, err := Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func listMemberships(t *testing.T, compiled *Topology) *Memberships {
	memberships, err := compiled.ListMemberships(func(visit func([]OverlapSpec) error) error { return visit(compiled.File.Overlaps) })
	if err != nil {
		t.Fatal(err)
	}
	return memberships
}

func TestListMissingDefinitions(t *testing.T) {
	source := compileRestoreFixture(t, func(*File) {})
	for name, test := range map[string]struct {
		edit     func(*File)
		expected []string
	}{
		"other cluster, placement and labels": {edit: func(f *File) {
			f.ClusterID, f.Generation, f.Tiles[0].Node, f.Tiles[1].Labels = "other", 7, "b", map[string]string{"name": "East"}
		}},
		"more of everything": {edit: func(f *File) {
			f.Fields = append(f.Fields, FieldSpec{Name: "speed", Type: "number"})
			f.Tiles[0].PrivateStrips = nil
			f.Overlaps = append(f.Overlaps,
				OverlapSpec{Name: "bridge", Tiles: []string{"west", "island"}, Strips: []StripSpec{{Name: "depot"}}})
		}},
		"no field": {func(f *File) { f.Fields = f.Fields[:1] }, []string{`field "note" is missing`}},
		"type":     {func(f *File) { f.Fields[1].Type = "number" }, []string{`field "note" has another type`}},
		"modulus":  {func(f *File) { f.Fields[0].Modulus = new(int64(9)) }, []string{`field "position" has modulus 9, expected 0`}},
		"merge":    {func(f *File) { f.Fields[0].Merge = "max" }, []string{`field "position" has another merge rule`}},
		"no tile":  {func(f *File) { f.Tiles = f.Tiles[:2] }, []string{`tile "island" is missing`}},
		"no private strip": {func(f *File) { f.Tiles[0].PrivateStrips, f.Tiles[1].PrivateStrips = nil, []string{"depot"} },
			[]string{`tile "west" lacks strip "depot"`}},
		"no overlap": {func(f *File) { f.Overlaps[0].Name = "renamed" }, []string{`overlap "border" is missing`}},
		"no strip": {func(f *File) { f.Overlaps[0].Strips = f.Overlaps[0].Strips[:1] },
			[]string{`overlap "border" lacks strip "siding"`}},
		"tiles": {
			func(f *File) { f.Overlaps[0].Tiles[1] = "island" },
			[]string{`overlap "border" joins the tiles ["west" "island"], expected ["west" "east"]`},
		},
		"map": {
			func(f *File) { f.Overlaps[0].Strips[0].Maps = nil },
			[]string{`overlap "border" has the maps x+0 and x+0 for field "position" of strip "line", expected x+5 and x+0`},
		},
	} {
		target := compileRestoreFixture(t, test.edit)
		actual := slices.Concat(target.ListMissingDefinitions(source, listMemberships(t, target)),
			ListMissingOverlaps(source.File.Overlaps, target.File.Overlaps, source.Fields))
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the problems are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestCheckRestoredLineageRefusesWhatNoRestoreDerives(t *testing.T) {
	compiled := compileRestoreFixture(t, func(*File) {})
	for name, edit := range map[string]func(*Lineage){
		"":                      func(*Lineage) {},
		"a tile keeps its ID":   func(l *Lineage) { delete(l.Tiles, NewTileID("west")) },
		"a field gets a new ID": func(l *Lineage) { l.Fields = map[FieldID]uint64{NewFieldID("note"): 3} },
		"an anchor is no member": func(l *Lineage) {
			l.Strips[NewStripID("line")] = StripLineage{FormerMembers: []FormerMember{{Origin: 1, Name: "gone", Anchor: "island"}}}
		},
	} {
		memberships := listMemberships(t, compiled)
		lineage := compiled.DeriveRestoredLineage(compiled, RestoreMemberships{memberships, memberships}, Succession{Revision: 2, OwnerEpochOffset: 9}, 100)
		edit(&lineage)
		if err := compiled.CheckRestoredLineage(lineage, 2, memberships); (err == nil) != (name == "") {
			t.Errorf("case %q: the error is %v", name, err)
		}
	}
}
