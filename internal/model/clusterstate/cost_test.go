package clusterstate

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/patch"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// makeRing returns a ring with the same surroundings for each tile at any size: 20 tiles on a node, and parallelCount overlaps
// to each neighbour.
func makeRing(tileCount, parallelCount int) *topology.File {
	file := &topology.File{FormatVersion: topology.FormatVersion, ClusterID: "ring", Generation: 1}
	file.Fields = []topology.FieldSpec{{Name: "position", Type: "integer"}}
	for index := range tileCount / 20 {
		file.Nodes = append(file.Nodes, makeNodeSpec(index))
	}
	for index := range tileCount {
		name, neighbour := fmt.Sprint("t", index), fmt.Sprint("t", (index+1)%tileCount)
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: fmt.Sprint("n", index/20), PrivateStrips: []string{"depot-" + name}})
		for track := range parallelCount {
			overlap := fmt.Sprint(name, "-", track)
			strip := topology.StripSpec{Name: overlap, Maps: map[string][]topology.MapSpec{"position": {{}, {Offset: int64(index * track)}}}}
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: overlap, Tiles: []string{name, neighbour}, Strips: []topology.StripSpec{strip}})
		}
	}
	return file
}

func makeNodeSpec(index int) topology.NodeSpec {
	return topology.NodeSpec{
		Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index),
		PeerAddress: fmt.Sprint("127.0.0.1:", 10000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 20000+index),
	}
}

func createState(t *testing.T, file *topology.File) *State {
	compiled, err := topology.Compile(file)
	requireNoError(t, err)
	state, err := Create(compiled, CreationOptions{Origin: 1})
	requireNoError(t, err)
	return state
}

func applyContent(t *testing.T, state *State, content []byte) *State {
	comparison, err := state.Document.Compare(topology.NewSource(content))
	requireNoError(t, err)
	change, difference, err := PrepareComparedChange(state, comparison, Permissions{DeletesData: true}, time.Time{})
	if requireNoError(t, err); change == nil {
		t.Fatalf("the refusals are %q", difference.Refusals)
	}
	next := state.BeginRevision()
	next.ApplyChange(change)
	return next
}

// measureAllocatedBytes returns the least of several runs, since a run may have to fill a pool. Its test must not be parallel.
func measureAllocatedBytes(operation func()) uint64 {
	leastBytes := uint64(math.MaxUint64)
	for range 3 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		operation()
		runtime.ReadMemStats(&after)
		leastBytes = min(leastBytes, after.TotalAlloc-before.TotalAlloc)
	}
	return leastBytes
}

func requireNoGrowth(t *testing.T, subject string, smallBytes, largeBytes uint64) {
	t.Helper()
	t.Logf("%s allocates %d and %d bytes", subject, smallBytes, largeBytes)
	if largeBytes > 2*smallBytes {
		t.Errorf("%s allocates %d bytes in the tenfold cluster, expected at most twice the %d of the small one", subject, largeBytes, smallBytes)
	}
}

func TestCostsOfANodeDoNotGrowWithTheTiles(t *testing.T) {
	var revisionBytes, definitionBytes [2]uint64
	for index, tileCount := range []int{400, 4000} {
		state := createState(t, makeRing(tileCount, 5))
		outline, err := state.Document.LocalizeOutline("n0")
		requireNoError(t, err)
		local, moved := state.Localize(outline, outline), state.BeginRevision()
		slices.Reverse(moved.Edit(topology.NewTileID("t200")).Replicas)
		delta := moved.AppendDelta(nil, state.Revision)
		revisionBytes[index] = measureAllocatedBytes(func() {
			next, err := state.ApplyDelta(delta)
			requireNoError(t, err)
			next.AppendDelta(nil, state.Revision)
			next.LocalizeChanges(state, local)
		})
		var names []string
		for _, route := range local.PlacedRoutes {
			names = append(names, route.Tile)
		}
		definitionBytes[index] = measureAllocatedBytes(func() {
			_, err := state.Document.DefineTiles(names)
			requireNoError(t, err)
		})
	}
	requireNoGrowth(t, "a revision", revisionBytes[0], revisionBytes[1])
	requireNoGrowth(t, "the definition of a node's tiles", definitionBytes[0], definitionBytes[1])
}

func TestCostOfAnApplyDoesNotGrowWithTheOverlaps(t *testing.T) {
	var applyBytes [2]uint64
	for index, parallelCount := range []int{2, 20} {
		file := makeRing(1000, parallelCount)
		state := createState(t, file)
		file.Generation, file.Tiles[7].PrivateStrips = 2, nil
		content := formatFile(t, file)
		applyBytes[index] = measureAllocatedBytes(func() { applyContent(t, state, content) })
	}
	requireNoGrowth(t, "an apply", applyBytes[0], applyBytes[1])
}

func TestDeltaOfASmallApplyHasKilobytes(t *testing.T) {
	const tileCount, maxDeltaBytes = 2000, 12 << 10
	// Most of the cluster comes from an apply, which gives it a long lineage and a full change history.
	file := makeRing(tileCount, 1)
	state := createState(t, file)
	file = makeRing(tileCount, 10)
	file.Generation = 2
	state = applyContent(t, state, formatFile(t, file))
	for _, edit := range []struct {
		name  string
		apply func()
	}{
		{"a private strip", func() { file.Tiles[500].PrivateStrips = append(file.Tiles[500].PrivateStrips, "added") }},
		{"a shared strip", func() {
			file.Overlaps[900].Strips = append(file.Overlaps[900].Strips, topology.StripSpec{Name: "shared"})
		}},
		{"a machine", func() { file.Nodes = append(file.Nodes, makeNodeSpec(5000)) }},
		{"a tile", func() {
			file.Tiles = append(file.Tiles, topology.TileSpec{Name: "new", Node: "n3"})
			overlap := topology.OverlapSpec{Name: "spur", Tiles: []string{"t9", "new"}, Strips: []topology.StripSpec{{Name: "spur"}}}
			file.Overlaps = slices.Insert(file.Overlaps, 100, overlap)
		}},
		{"the removal of that tile", func() { file.Tiles, file.Overlaps = file.Tiles[:tileCount], slices.Delete(file.Overlaps, 100, 101) }},
	} {
		edit.apply()
		file.Generation++
		patched := patch.Make(formatFile(t, file), state.Document.Indexed.ListBlockHashes())
		if count := bytes.Count(patched, []byte(`"strips"`)); count > len(file.Overlaps)/50 {
			t.Errorf("the patch for %s has %d of %d overlaps, expected at most 2%%", edit.name, count, len(file.Overlaps))
		}
		next := applyContent(t, state, patched)
		size := len(next.AppendDelta(nil, state.Revision))
		t.Logf("%s takes %d of %d bytes", edit.name, size, len(next.AppendDelta(nil, 0)))
		if state = next; size > maxDeltaBytes {
			t.Errorf("the delta for %s has %d bytes, expected at most %d", edit.name, size, maxDeltaBytes)
		}
	}
}
