package topology

import "testing"

func TestTileNamesAStripThatItHasJoinedAndLeft(t *testing.T) {
	var current *Topology
	var storedIDs []StripID
	for generation, sharesLine := range []bool{true, false, true, false} {
		file, err := Load("../../../test/testdata/topology.json")
		if err != nil {
			t.Fatal(err)
		}
		if !sharesLine {
			file.Overlaps[1].Strips = file.Overlaps[1].Strips[:1]
		}
		next, err := Compile(file)
		if err == nil && current != nil {
			next, _, err = current.DeriveSuccessor(next, Succession{Revision: uint64(10 + generation), KeepsStoredIDs: true})
		}
		if err != nil {
			t.Fatal(err)
		}
		current = next
		if strip := current.DefineNamedTiles([]string{"east"}, 0)[0].StripsByName["line-a"]; strip != nil {
			storedIDs = append(storedIDs, strip.GetMember().StoredID)
		}
	}
	names := current.DefineNamedTiles([]string{"east"}, 0)[0].FormerStripNames
	if len(names) != 2 || names[storedIDs[0]] != "line-a" || names[storedIDs[1]] != "line-a" {
		t.Errorf("FormerStripNames is %v, expected line-a for each of %v", names, storedIDs)
	}
}
