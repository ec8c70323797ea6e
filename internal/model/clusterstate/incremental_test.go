package clusterstate

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/indexed"
	"github.com/sarnhold-transit/sheafstore/internal/model/patch"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

var editSeedCount = flag.Uint64("edit-seed-count", 12, "the number of random sequences of topology edits")

// editRun applies random files both incrementally and, as its reference, to the whole topology.
type editRun struct {
	t      *testing.T
	random *rand.Rand
	// states holds every revision, and whole the reference's topology.
	states []*State
	whole  *topology.Topology
	// files holds the text of each generation, and patches the reverse patches, both the latest first.
	files, patches [][]byte
}

func (r *editRun) getState() *State { return r.states[len(r.states)-1] }

func (r *editRun) requireEqual(subject string, expected, actual any) {
	r.t.Helper()
	if reflect.DeepEqual(expected, actual) {
		return
	}
	if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty(), cmp.Exporter(func(reflect.Type) bool { return true })); difference != "" {
		r.t.Fatalf("generation %d: %s (-expected +actual):\n%s", r.whole.File.Generation+1, subject, difference)
	}
}

func TestIncrementalApplyEqualsThatOfTheWholeFile(t *testing.T) {
	for seed := range *editSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newEditRun(t, seed)
			const stepCount = 60
			for step := range stepCount {
				next := r.getState().BeginRevision()
				if step == stepCount/4 {
					next.ClusterVersion = version.Highest
				}
				slices.Reverse(next.Edit(next.Placements.At(r.random.IntN(next.Placements.Len())).Tile).Replicas)
				r.states = append(r.states, next)
				r.applyRandomFile()
			}
			if count := len(r.files) - 1; count < stepCount/6 || count > stepCount*5/6 {
				t.Errorf("%d of %d files were applied, expected both many valid and many invalid ones", count, stepCount)
			}
		})
	}
}

func newEditRun(t *testing.T, seed uint64) *editRun {
	file, err := generate.Generate(generate.Options{TileCount: 40, OverlapCount: 250, Seed: seed, Deployment: generate.Deployment{NodeCount: 8}})
	requireNoError(t, err)
	r := &editRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), files: [][]byte{formatFile(t, file)}}
	r.whole, err = topology.Compile(file)
	requireNoError(t, err)
	state, err := Create(r.whole, CreationOptions{Origin: 1, ClusterVersion: version.Lowest + version.Cluster(seed%2)})
	requireNoError(t, err)
	r.states = []*State{state}
	return r
}

func (r *editRun) makeRandomFile() []byte {
	file, err := topology.Parse(r.files[0])
	requireNoError(r.t, err)
	file.Generation++
	file.BaseGeneration = 1 + r.random.Uint64N(file.Generation)
	fileEditor{file, r.random}.editRandomly()
	content := formatFile(r.t, file)
	if r.random.IntN(4) > 0 {
		return content
	}
	// This orders all properties by name, and puts each on its own line.
	var tree any
	requireNoError(r.t, json.Unmarshal(content, &tree))
	content, err = json.MarshalIndent(tree, "", " ")
	requireNoError(r.t, err)
	return content
}

func (r *editRun) applyRandomFile() {
	state, content := r.getState(), r.makeRandomFile()
	var change *Change
	var difference *topology.Difference
	comparison, err := state.Document.Compare(topology.NewSource(patch.Make(content, state.Document.Indexed.ListBlockHashes())))
	if _, isInvalid := errors.AsType[indexed.InvalidFileError](err); isInvalid {
		if comparison, err = state.Document.Compare(topology.NewSource(content)); err == nil {
			r.t.Fatal("a patch was refused, but not its file")
		}
	}
	if err == nil {
		change, difference, err = PrepareComparedChange(state, comparison, Permissions{DeletesData: true}, time.UnixMilli(1))
	}
	next, expectedErr := topology.ParseTopology(content)
	if expectedErr != nil {
		r.requireSameProblems(content, expectedErr, err, difference)
		return
	}
	requireNoError(r.t, err)
	succession := topology.Succession{Revision: state.Document.Revision + 1, OwnerEpochOffset: state.Document.OwnerEpochOffset + 1, Time: 1}
	succession.KeepsTTLStarts = state.ClusterVersion.Supports(version.TTLStarts)
	succession.KeepsClaimHolders = state.ClusterVersion.Supports(version.ClaimHolders)
	succession.KeepsStoredIDs = state.ClusterVersion.Supports(version.FormerStoredIDs)
	next, departure, err := r.whole.DeriveSuccessor(next, succession)
	requireNoError(r.t, err)
	r.requireEqual("the difference", topology.Diff(r.whole, next, true), difference)
	expectedConflicts, _ := r.whole.ListBaseConflicts(next.File)
	actualConflicts, _ := comparison.Previous.ListBaseConflicts(comparison.Next.File)
	r.requireEqual("the conflicts with the base", expectedConflicts, actualConflicts)
	if change == nil || change.CheckRemoval(state, r.localize(state)) != nil {
		return
	}
	r.requireEqual("the departure", departure, change.Departure)
	r.requireEqual("the removed offsets", findRemovedOffsets(r.whole, next), change.RemovedOffsets)
	expected, err := newWholeChange(next, change.Document.FieldVersion, false)
	requireNoError(r.t, err)
	r.requireEqual("the definitions and first placements", expected.Placements, change.Placements)

	applied := state.BeginRevision()
	applied.ApplyChange(change)
	for placement := range applied.Placements.Values() {
		if slices.ContainsFunc(placement.Replicas, func(node topology.NodeID) bool { return !change.Nodes[node] }) {
			applied.Edit(placement.Tile).Replicas = listNodeIDs(next.PlaceState().Replicas)
		}
	}
	r.checkDocument(applied.Document, next, change.ReversePatch)
	r.checkDeltas(applied)
	r.checkOutline(applied, next)
	r.states, r.whole = append(r.states, applied), next
}

func (r *editRun) localize(state *State) *topology.Local {
	outline, err := state.Document.LocalizeOutline(r.whole.Nodes[0].Name)
	requireNoError(r.t, err)
	return state.Localize(outline, outline)
}

// checkOutline updates the view of a node that has missed any number of generations.
func (r *editRun) checkOutline(target *State, compiled *topology.Topology) {
	base := *pickElement(r.random, r.states)
	outline, err := base.Document.LocalizeOutline(compiled.Nodes[0].Name)
	if errors.Is(err, ErrRemoved) {
		return
	}
	requireNoError(r.t, err)
	baseLocal := base.Localize(outline, outline)
	actual, err := target.UpdateOutline(base, baseLocal)
	requireNoError(r.t, err)
	expected, err := compiled.LocalizeOutline(baseLocal.Self.Name)
	requireNoError(r.t, err)
	describe := func(outline *topology.Local) []any {
		for _, node := range outline.Nodes {
			node.Backups = nil
		}
		local := target.Localize(outline, outline)
		return []any{local.Nodes, local.Fields, local.OriginNames, local.ListAllRoutes(), local.PlacedRoutes, local.Generation}
	}
	// describe changes the nodes, which expected shares with compiled.
	expected.Nodes, expected.NodesByID, expected.Self = cloneNodes(expected)
	r.requireEqual("the outline", describe(expected), describe(actual))
}

func cloneNodes(local *topology.Local) (nodes []*topology.Peer, nodesByID map[topology.NodeID]*topology.Peer, self *topology.Peer) {
	nodesByID = map[topology.NodeID]*topology.Peer{}
	for _, node := range local.Nodes {
		nodesByID[node.ID] = new(*node)
		nodes = append(nodes, nodesByID[node.ID])
	}
	return nodes, nodesByID, nodesByID[local.Self.ID]
}

// requireSameProblems allows a subset if a field has changed, since the tiles are then checked one batch after another.
func (r *editRun) requireSameProblems(content []byte, expectedErr, actualErr error, difference *topology.Difference) {
	file, err := topology.Parse(content)
	requireNoError(r.t, err)
	hasSameFields := reflect.DeepEqual(file.Fields, r.whole.File.Fields)
	if actualErr == nil && !hasSameFields && len(difference.Refusals) > 0 {
		return
	}
	expected, _ := errors.AsType[*topology.ValidationError](expectedErr)
	actual, isInvalid := errors.AsType[*topology.ValidationError](actualErr)
	if _, isOfFile := errors.AsType[indexed.InvalidFileError](actualErr); !isInvalid || !isOfFile {
		r.t.Fatalf("the error is %v, expected %v", actualErr, expectedErr)
	}
	if !hasSameFields {
		expected.Problems = slices.DeleteFunc(expected.Problems, func(p topology.Problem) bool { return !slices.Contains(actual.Problems, p) })
	}
	r.requireEqual("the problems", expected.Problems, actual.Problems)
}

func (r *editRun) checkDocument(document *Document, expected *topology.Topology, reversePatch []byte) {
	compiled, err := document.Compile()
	requireNoError(r.t, err)
	expectedLineage := expected.Lineage
	if document.Indexed != nil {
		expectedLineage.Strips = maps.Clone(expectedLineage.Strips)
		maps.DeleteFunc(expectedLineage.Strips, func(_ topology.StripID, strip topology.StripLineage) bool {
			return strip.Revision+strip.FoundersRevision == 0 && len(strip.Joins)+len(strip.FormerMembers) == 0
		})
		r.patches = slices.Insert(r.patches, 0, reversePatch)
	}
	r.requireEqual("the lineage", expectedLineage, compiled.Lineage)

	file := *expected.File
	file.BaseGeneration = 0
	r.files = slices.Insert(r.files, 0, formatFile(r.t, &file))
	for _, age := range []int{0, len(r.patches)} {
		var text bytes.Buffer
		requireNoError(r.t, document.WriteEarlierFile(&text, r.patches[:age]...))
		r.requireEqual(fmt.Sprintf("the file of %d generations before", age), string(r.files[age]), text.String())
	}

	route := pickElement(r.random, expected.Routes)
	tiles, err := document.DefineTiles([]string{route.Tile})
	requireNoError(r.t, err)
	if !reflect.DeepEqual(expected.DefineTiles(func(tile cell.TileID) bool { return tile == route.ID }, document.FieldVersion), tiles) {
		r.t.Fatalf("generation %d: the index gives tile %q another definition than the whole file", file.Generation, route.Tile)
	}
}

// checkDeltas applies deltas to states of their first revision, and of later ones.
func (r *editRun) checkDeltas(target *State) {
	for range 4 {
		index := r.random.IntN(len(r.states))
		from, base := r.states[index].Revision, *pickElement(r.random, r.states[index:])
		actual, err := base.ApplyDelta(target.AppendDelta(nil, from))
		requireNoError(r.t, err)
		if !bytes.Equal(actual.AppendDelta(nil, 0), target.AppendDelta(nil, 0)) {
			r.t.Fatalf("the delta from revision %d to %d gives another state at revision %d", from, target.Revision, base.Revision)
		}
	}
}
