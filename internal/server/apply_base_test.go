package server

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// fileModel describes a topology file by a value for each path. An absent entry or a default value has no key.
type fileModel map[string]int

// buildFile returns the file, and the number of possible values of each path whose parent exists.
func (m fileModel) buildFile() (*topology.File, map[string]int) {
	file, valueCounts := &topology.File{FormatVersion: 1, ClusterID: "model"}, map[string]int{}
	getValue := func(path string, valueCount int) int {
		valueCounts[path] = valueCount
		return m[path]
	}
	for index := range 4 {
		if name := fmt.Sprint("n", index); index < 3 || getValue(name, 2) != 0 {
			node := topology.NodeSpec{Name: name, Machine: name, PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 8000+index)}
			if index < 3 {
				node.PeerAddress = fmt.Sprintf("127.0.0.%d:%d", 1+getValue(name+"/peer", 3), 7000+index)
				node.ClientAddress = fmt.Sprintf("127.0.0.%d:%d", 1+getValue(name+"/client", 3), 8000+index)
			}
			if value := getValue(name+"/backups", 3); value != 0 {
				node.Backups = []string{fmt.Sprint("n", (index+value)%3)}
			}
			file.Nodes = append(file.Nodes, node)
		}
	}
	for _, name := range []string{"f0", "f1"} {
		if getValue(name, 2) != 0 {
			file.Fields = append(file.Fields, topology.FieldSpec{
				Name: name, Type: "integer", Merge: []string{"latest", "min", "max"}[getValue(name+"/merge", 3)], ResidualUnit: new(float64(1 + getValue(name+"/unit", 3))),
			})
		}
	}
	for index := range 5 {
		name, neighbour, overlapName := fmt.Sprint("t", index), fmt.Sprint("t", index-1), fmt.Sprint("o", index)
		if index > 0 && getValue(name, 2) == 0 {
			continue
		}
		tile := topology.TileSpec{Name: name, Node: "n0", Pinned: getValue(name+"/pinned", 2) != 0, PrivateStrips: []string{name}, Labels: map[string]string{}}
		if index == 0 {
			tile.Node = fmt.Sprint("n", getValue(name+"/node", 3))
		}
		if value := getValue(name+"/location", 3); value != 0 {
			tile.Location = []float64{float64(value), 0}
		}
		if getValue(name+"/yard", 2) != 0 {
			tile.PrivateStrips = append(tile.PrivateStrips, name+"-yard")
		}
		for _, label := range []string{"zone", "station"} {
			if value := getValue(name+"/"+label, 3); value != 0 {
				tile.Labels[label] = fmt.Sprint(value)
			}
		}
		file.Tiles = append(file.Tiles, tile)
		if (index == 1 || m[neighbour] != 0) && getValue(overlapName, 2) != 0 {
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: overlapName, Tiles: []string{neighbour, name}, Strips: buildModelStrips(overlapName, file.Fields, getValue)})
		}
	}
	return file, valueCounts
}

func buildModelStrips(overlap string, fields []topology.FieldSpec, getValue func(path string, valueCount int) int) []topology.StripSpec {
	border := topology.StripSpec{Name: overlap, Maps: map[string][]topology.MapSpec{}}
	for _, field := range fields {
		for side := range 2 {
			path := fmt.Sprint(overlap, "/", field.Name, "/", side)
			spec := []topology.MapSpec{{}, {Offset: 5}, {Scale: new(-1)}}[getValue(path, 3)]
			spec.Fixed = getValue(path+"/fixed", 2) != 0
			border.Maps[field.Name] = append(border.Maps[field.Name], spec)
		}
	}
	if getValue(overlap+"/line", 2) != 0 {
		return []topology.StripSpec{border, {Name: "line"}}
	}
	return []topology.StripSpec{border}
}

// editRandomly returns a copy with up to two edits. The removal of an entry removes what depends on it.
func (m fileModel) editRandomly(random *rand.Rand) fileModel {
	edited := maps.Clone(m)
	for range random.IntN(3) {
		_, valueCounts := edited.buildFile()
		paths := slices.Sorted(maps.Keys(valueCounts))
		if random.IntN(4) == 0 {
			paths = slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(path, "/") && !strings.HasSuffix(path, "/line") })
		}
		path := paths[random.IntN(len(paths))]
		edited[path] = (edited[path] + 1 + random.IntN(valueCounts[path]-1)) % valueCounts[path]
		if strings.HasSuffix(path, "/line") && random.IntN(2) == 0 {
			for index := range 5 {
				edited[fmt.Sprint("o", index, "/line")] = edited[path]
			}
		}
		_, valueCounts = edited.buildFile()
		maps.DeleteFunc(edited, func(path string, value int) bool { return value == 0 || valueCounts[path] == 0 })
	}
	return edited
}

// hasThreeWayConflict reports whether file lacks a change from base to current.
func hasThreeWayConflict(base, current, file fileModel) bool {
	paths := slices.AppendSeq(slices.Collect(maps.Keys(base)), maps.Keys(current))
	return slices.ContainsFunc(paths, func(path string) bool { return current[path] != base[path] && file[path] != current[path] })
}

func TestOldBaseIsRefusedExactlyOnAThreeWayConflict(t *testing.T) {
	t.Parallel()
	oldBaseCounts := map[bool]int{}
	for seed := range uint64(60) {
		checkConcurrentEdits(t, seed, oldBaseCounts)
	}
	if oldBaseCounts[true] < 200 || oldBaseCounts[false] < 200 {
		t.Errorf("%d files with an old base were refused and %d accepted, expected at least 200 of each", oldBaseCounts[true], oldBaseCounts[false])
	}
}

// checkConcurrentEdits lets three operators edit and apply their own files. oldBaseCounts counts those with an old base by whether they are refused.
func checkConcurrentEdits(t *testing.T, seed uint64, oldBaseCounts map[bool]int) {
	random := rand.New(rand.NewPCG(seed, 0))
	first := fileModel{"f0": 1, "t1": 1, "t2": 1, "t3": 1, "o1": 1, "o2": 1, "o3": 1}
	file, _ := first.buildFile()
	file.Generation = 1
	compiled, err := topology.Compile(file)
	requireNoError(t, err)
	state, err := clusterstate.Create(compiled, clusterstate.CreationOptions{})
	requireNoError(t, err)
	generations, models, bases := []fileModel{first}, []fileModel{first, first, first}, []int{1, 1, 1}
	for step := range 40 {
		operator, current := random.IntN(len(models)), generations[len(generations)-1]
		switch random.IntN(5) {
		case 0: // The operator runs "topology get".
			models[operator], bases[operator] = current, len(generations)
		case 1: // The operator has made the same edits as the others, up to some generation.
			models[operator] = generations[max(len(generations)-random.IntN(3), bases[operator])-1]
		}
		model := models[operator].editRandomly(random)
		file, _ := model.buildFile()
		file.Generation, file.BaseGeneration = uint64(len(generations)+1), uint64(bases[operator])
		if bases[operator] == 1 && step%2 == 0 {
			file.BaseGeneration = 0
		}
		next, err := topology.Compile(file)
		if err != nil {
			continue
		}
		var content bytes.Buffer
		requireNoError(t, next.File.WriteWithBase(&content))
		comparison, err := state.Document.Compare(topology.NewSource(content.Bytes()))
		requireNoError(t, err)
		change, difference, err := clusterstate.PrepareComparedChange(state, comparison, clusterstate.Permissions{DeletesData: true}, time.Now())
		if requireNoError(t, err); change == nil {
			continue
		}
		isConfirmed := random.IntN(10) == 0
		checkBase(comparison.Previous, comparison.Next.File, isConfirmed, difference)
		// Comparing with each later generation also finds a change that restored the value of the base.
		expected := !isConfirmed && slices.ContainsFunc(generations[bases[operator]-1:], func(base fileModel) bool { return hasThreeWayConflict(base, current, model) })
		if actual := len(difference.Refusals) > 0; actual != expected {
			t.Fatalf("seed %d, step %d: the refusals are %q, expected any: %t\nfile: %v\ngenerations from its base on: %v", seed, step, difference.Refusals, expected, model, generations[bases[operator]-1:])
		}
		if bases[operator] < len(generations) && !isConfirmed {
			oldBaseCounts[expected]++
		}
		if !expected {
			state = state.BeginRevision()
			state.ApplyChange(change)
			generations, models[operator] = append(generations, model), model
		}
	}
}
