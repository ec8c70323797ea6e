package definitions

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// compileLine returns the tiles t0 to t3 on one strip, each with a private strip of its name. edit may be nil.
func compileLine(t *testing.T, generation uint64, edit func(*topology.File)) *topology.Topology {
	file := &topology.File{FormatVersion: topology.FormatVersion, ClusterID: "line", Generation: generation}
	file.Fields = []topology.FieldSpec{{Name: "position", Type: "integer"}}
	for index := range 3 {
		file.Nodes = append(file.Nodes, topology.NodeSpec{
			Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index),
			PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 8000+index),
		})
	}
	for index := range 4 {
		name := fmt.Sprint("t", index)
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: "n0", PrivateStrips: []string{name}})
		if index > 0 {
			tiles := []string{fmt.Sprint("t", index-1), name}
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: tiles, Strips: []topology.StripSpec{{Name: "line"}}})
		}
	}
	// The overlaps between the two listings of the strip at t0 put those into different blocks.
	parallel := []topology.OverlapSpec{{Name: "first", Tiles: []string{"t0", "t1"}, Strips: []topology.StripSpec{{Name: "line"}}}}
	for index := range 300 {
		name := fmt.Sprint("parallel", index)
		parallel = append(parallel, topology.OverlapSpec{Name: name, Tiles: []string{"t0", "t1"}, Strips: []topology.StripSpec{{Name: name}}})
	}
	file.Overlaps = append(parallel, file.Overlaps...)
	if edit != nil {
		edit(file)
	}
	compiled, err := topology.Compile(file)
	requireNoError(t, err)
	return compiled
}

func TestEndedStripsAreFoundWithoutCompilingATile(t *testing.T) {
	changeField := func(file *topology.File) { file.Fields[0].ResidualUnit = new(10.0) }
	changeMap := func(file *topology.File) {
		file.Overlaps[len(file.Overlaps)-1].Strips[0].Maps = map[string][]topology.MapSpec{"position": {{}, {Offset: 5}}}
	}
	removePrivateStrip := func(file *topology.File) { file.Tiles[1].PrivateStrips = nil }
	removeOverlap := func(file *topology.File) { file.Overlaps = file.Overlaps[:len(file.Overlaps)-1] }
	removeParallelOverlap := func(file *topology.File) { file.Overlaps = file.Overlaps[1:] }
	for name, testCase := range map[string]struct {
		edits    []func(*topology.File)
		expected []string
	}{
		"field":                {[]func(*topology.File){changeField}, nil},
		"map":                  {[]func(*topology.File){changeMap}, nil},
		"private strip":        {[]func(*topology.File){removePrivateStrip}, []string{"t1"}},
		"membership":           {[]func(*topology.File){removeOverlap}, []string{"t3"}},
		"strip is added again": {[]func(*topology.File){removePrivateStrip, changeField}, []string{"t1"}},
		"one of two listings":  {[]func(*topology.File){removeParallelOverlap}, nil},
		"tile joins again":     {[]func(*topology.File){removeOverlap, changeField}, []string{"t3"}},
	} {
		t.Run(name, func(t *testing.T) {
			first := compileLine(t, 1, nil)
			base, err := clusterstate.Create(first, clusterstate.CreationOptions{Origin: 1})
			requireNoError(t, err)
			local, err := first.Localize("n0")
			requireNoError(t, err)
			installed, err := compileState(base, nil, local)
			requireNoError(t, err)
			installed.local.SetTiles(installed.tiles)
			state := base
			for index, edit := range testCase.edits {
				next := compileLine(t, uint64(index+2), edit)
				change, _, err := clusterstate.PrepareChange(state, next, clusterstate.Permissions{DeletesData: true}, time.Time{})
				requireNoError(t, err)
				state = state.BeginRevision()
				state.ApplyChange(change)
			}
			compiled, err := compileState(state, base, installed.local)
			requireNoError(t, err)
			var actual []string
			for strip := range compiled.endedStrips {
				actual = append(actual, strip.Tile.Name)
			}
			if !slices.Equal(actual, testCase.expected) || len(compiled.tiles) > 0 {
				t.Errorf("strips of %q have ended and %d tiles were compiled, expected %q and none", actual, len(compiled.tiles), testCase.expected)
			}
		})
	}
}
