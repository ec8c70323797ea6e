package clusterstate

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func compileCity(t testing.TB, generation uint64, edit func(*topology.File)) *topology.Topology {
	t.Helper()
	file, err := topology.Load("../../../test/testdata/topology.json")
	if err != nil {
		t.Fatal(err)
	}
	if file.Generation = generation; edit != nil {
		edit(file)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func addField(file *topology.File) {
	file.Fields = append(file.Fields, topology.FieldSpec{Name: "added", Type: "text"})
}

// makeHistory returns revision 1, then one that moves a tile, one that adds a field, and one that drains a machine.
func makeHistory(t testing.TB) []*State {
	t.Helper()
	first, err := Create(compileCity(t, 1, nil), CreationOptions{Origin: 7, HasOldData: true})
	if err != nil {
		t.Fatal(err)
	}
	moved := first.BeginRevision()
	placement := moved.Edit(moved.Placements.At(1).Tile)
	slices.Reverse(placement.Replicas)
	change, _, err := PrepareChange(moved, compileCity(t, 2, addField), Permissions{}, time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	applied := moved.BeginRevision()
	applied.ApplyChange(change)
	drained := applied.BeginRevision()
	drained.Drained = []string{"m"}
	return []*State{first, moved, applied, drained}
}

func TestDeltaLeadsFromEveryRevisionToEveryLaterOne(t *testing.T) {
	history := makeHistory(t)
	for index, target := range history {
		for _, base := range append([]*State{nil}, history[:index]...) {
			actual, err := base.ApplyDelta(target.AppendDelta(nil, base.GetRevision()))
			if err != nil || !reflect.DeepEqual(actual, target) {
				t.Errorf("revision %d to %d gives %+v and error %v, expected %+v", base.GetRevision(), target.Revision, actual, err, target)
			}
		}
	}
}

func TestDeltaThatDoesNotFitChangesNothing(t *testing.T) {
	history := makeHistory(t)
	first, last := history[0], history[3]
	if actual, err := first.ApplyDelta(last.AppendDelta(nil, 3)); actual != first || !errors.Is(err, ErrGap) {
		t.Errorf("a delta after a gap returned %v, expected ErrGap", err)
	}
	if actual, err := last.ApplyDelta(first.AppendDelta(nil, 0)); actual != last || err != nil {
		t.Errorf("an old delta returned revision %d and error %v, expected no change", actual.Revision, err)
	}
	foreign := *last
	foreign.Origin++
	if actual, err := first.ApplyDelta(foreign.AppendDelta(nil, 0)); actual != first || err == nil {
		t.Error("a delta of another origin was accepted")
	}
	delta := last.AppendDelta(nil, 0)
	for size := range delta {
		if actual, err := first.ApplyDelta(delta[:size]); actual != first || err == nil {
			t.Fatalf("a delta cut to %d of %d bytes was accepted", size, len(delta))
		}
	}
}

func TestChangeKeepsPlacementsAndAnAddedFieldKeepsDefinitions(t *testing.T) {
	history := makeHistory(t)
	if !reflect.DeepEqual(history[1].Placements, history[2].Placements) {
		t.Errorf("placements are %+v after a field was added, expected %+v", history[2].Placements, history[1].Placements)
	}
}

func TestPresentGenerationCanBeAppliedAgainOnlyWithEqualContent(t *testing.T) {
	state := makeHistory(t)[3]
	change, difference, err := PrepareChange(state, compileCity(t, 2, addField), Permissions{}, time.Time{})
	if err != nil || change == nil || len(difference.Changes) > 0 || !change.Document.HasContentOf(state.Document) {
		t.Errorf("an equal file gives change %+v, difference %+v and error %v, expected an empty change", change, difference, err)
	}
	if change, _, _ = PrepareChange(state, compileCity(t, 2, nil), Permissions{DeletesData: true}, time.Time{}); change != nil {
		t.Error("another file of the same generation was accepted")
	}
}

func TestDocumentReturnsItsFile(t *testing.T) {
	var expected, actual bytes.Buffer
	file, err := makeHistory(t)[2].Document.ReadFile()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.Write(&actual), compileCity(t, 2, addField).File.Write(&expected)); err != nil || actual.String() != expected.String() {
		t.Errorf("the file is\n%s\nwith error %v, expected\n%s", &actual, err, &expected)
	}
}

func TestDeltaKeepsRemovedTilesAndNames(t *testing.T) {
	state := makeHistory(t)[0]
	state.RemovedTiles = []RemovedTile{{Name: "tile", Revision: 3, Holders: []topology.NodeID{1, 2}, PairedHolders: []topology.NodeID{2}}}
	state.RemovedNames = []RemovedNames{{Tile: topology.AllTiles, Revision: 3, Hashes: []uint64{4}}, {Tile: "tile", Revision: 3, Hashes: []uint64{5, 6}}}
	actual, err := (*State)(nil).ApplyDelta(state.AppendDelta(nil, 0))
	if err != nil || !reflect.DeepEqual(actual, state) {
		t.Errorf("the delta gives %+v and the error %v, expected %+v", actual, err, state)
	}
}

func TestDeltaKeepsTheReplicasRemovedSinceTheLastRelease(t *testing.T) {
	for name, test := range map[string]struct {
		removalRevision  uint64
		former, expected []topology.NodeID
	}{
		"released":              {0, []topology.NodeID{1}, []topology.NodeID{2}},
		"unreleased":            {1, []topology.NodeID{1}, []topology.NodeID{1, 2}},
		"earlier stored format": {1, nil, nil},
	} {
		state := makeHistory(t)[0]
		placement := state.Placements.At(1)
		placement.Revision, placement.RemovalRevision, placement.FormerReplicas = 2, test.removalRevision, test.former
		placement.RecordReplicaRemoval(2)
		decoded, err := (*State)(nil).ApplyDelta(state.AppendDelta(nil, 0))
		if err != nil {
			t.Fatal(err)
		}
		if actual := decoded.Placements.At(1); !reflect.DeepEqual(actual.FormerReplicas, test.expected) || actual.HasUnknownFormerReplicas() != (test.expected == nil) {
			t.Errorf("%s: the placement is %+v, expected the former replicas %v", name, actual, test.expected)
		}
	}
}
