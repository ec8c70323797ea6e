package randomized

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const (
	positionField = "position"
	phaseField    = "phase"
	textField     = "note"
	phaseModulus  = promise.MinModulus + 7
	// wideStrip is listed by many overlaps. Every other strip belongs to one overlap or one tile.
	wideStrip = "line"
)

var fields = []topology.FieldSpec{
	{Name: positionField, Type: "integer", ResidualUnit: new(100.0)},
	{Name: phaseField, Type: "integer", Modulus: new(int64(phaseModulus))},
	{Name: "occupancy", Type: "number", Merge: "max"},
	{Name: textField, Type: "text"},
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// layout is a topology that can be edited. Each tile has a frame, which maps its coordinates to common
// ones, and each restriction map passes through the common ones, so the maps close around every loop.
type layout struct {
	random       *rand.Rand
	generation   uint64
	machineCount int
	nodes        []topology.NodeSpec
	fields       []topology.FieldSpec
	// overlapCount includes removed overlaps, so that no name is used twice.
	overlapCount int
	tiles        []tileLayout
	overlaps     []overlapLayout
}

type tileLayout struct {
	name, node     string
	frame          sheaf.Map
	isOnWideStrip  bool
	privateStrip   string
	overlapIndexes []int
}

type overlapLayout struct {
	name   string
	tiles  [2]int
	strips []string
	// frame maps the common coordinates to the overlap's.
	frame sheaf.Map
}

// drawLayout returns up to 2 more nodes than machines, and up to 3 more tiles than nodes.
func drawLayout(random *rand.Rand, machineCount int) *layout {
	l := &layout{random: random, fields: fields, machineCount: machineCount}
	for range l.machineCount + pick(random, 0, 0, 0, 1, 2) {
		l.declareNode()
	}
	for index := range l.nodes {
		l.assignBackups(index)
	}
	wideProbability := pick(random, 0, 0.7, 1)
	for index := range max(len(l.nodes)+pick(random, -1, 0, 0, 0, 1, 3), 2) {
		l.addTile(index%len(l.nodes), random.Float64() < wideProbability)
	}
	for range random.IntN(3) {
		l.addRandomOverlap()
	}
	return l
}

func (l *layout) declareNode() (index int) {
	index = len(l.nodes)
	l.nodes = append(l.nodes, topology.NodeSpec{
		Name:          fmt.Sprint("n", index),
		Machine:       fmt.Sprint("m", index%l.machineCount),
		PeerAddress:   fmt.Sprint("127.0.0.1:", 7000+index),
		ClientAddress: fmt.Sprint("127.0.0.1:", 8000+index),
	})
	return index
}

func (l *layout) assignBackups(index int) {
	spec := &l.nodes[index]
	for range min(l.machineCount-1, 2) {
		spec.Backups = append(spec.Backups, pick(l.random, l.listBackupCandidates(index, spec.Backups)...))
	}
}

// listBackupCandidates returns the nodes on machines other than those of the owner and of kept.
func (l *layout) listBackupCandidates(owner int, kept []string) (names []string) {
	usedMachines := []string{l.nodes[owner].Machine}
	for _, spec := range l.nodes {
		if slices.Contains(kept, spec.Name) {
			usedMachines = append(usedMachines, spec.Machine)
		}
	}
	for _, spec := range l.nodes {
		if !slices.Contains(usedMachines, spec.Machine) {
			names = append(names, spec.Name)
		}
	}
	return names
}

func (l *layout) drawFrame() sheaf.Map {
	return pick(l.random, sheaf.Map{}, sheaf.Map{Reversed: l.random.IntN(2) == 0, Offset: l.random.Int64N(2000) - 1000})
}

// addTile adds a tile with an overlap to an earlier one, so the graph stays connected.
func (l *layout) addTile(nodeIndex int, joinsWideStrip bool) {
	index := len(l.tiles)
	name := fmt.Sprint("t", index)
	l.tiles = append(l.tiles, tileLayout{name: name, node: l.nodes[nodeIndex].Name, frame: l.drawFrame(), isOnWideStrip: index == 0})
	if l.random.IntN(3) == 0 {
		l.tiles[index].privateStrip = name + "-depot"
	}
	if index > 0 {
		l.addOverlap(pick(l.random, index-1, l.random.IntN(index)), index, joinsWideStrip)
	}
}

func (l *layout) addRandomOverlap() {
	pair := l.random.Perm(len(l.tiles))
	l.addOverlap(pair[0], pair[1], l.random.IntN(2) == 0)
}

func (l *layout) addOverlap(first, second int, listsWideStrip bool) {
	overlap := overlapLayout{name: fmt.Sprint("o", l.overlapCount), tiles: pick(l.random, [2]int{first, second}, [2]int{second, first}), frame: l.drawFrame()}
	if listsWideStrip && l.tiles[first].isOnWideStrip {
		overlap.strips, l.tiles[second].isOnWideStrip = []string{wideStrip}, true
	}
	if len(overlap.strips) == 0 || l.random.IntN(2) == 0 {
		overlap.strips = append(overlap.strips, overlap.name+"-border")
	}
	for _, tile := range overlap.tiles {
		l.tiles[tile].overlapIndexes = append(l.tiles[tile].overlapIndexes, len(l.overlaps))
	}
	l.overlaps, l.overlapCount = append(l.overlaps, overlap), l.overlapCount+1
}

// replaceBackup changes one backup of the node with index owner, if there is a candidate.
func (l *layout) replaceBackup(owner int) {
	backups := slices.Clone(l.nodes[owner].Backups)
	slot := l.random.IntN(len(backups))
	kept := slices.Delete(slices.Clone(backups), slot, slot+1)
	candidates := slices.DeleteFunc(l.listBackupCandidates(owner, kept), func(name string) bool { return name == backups[slot] })
	if len(candidates) > 0 {
		backups[slot] = pick(l.random, candidates...)
		l.nodes[owner].Backups = backups
	}
}

// moveNode moves a node to another machine, and reports whether the result is valid.
func (l *layout) moveNode() bool {
	spec := &l.nodes[l.random.IntN(len(l.nodes))]
	previous := spec.Machine
	spec.Machine = pick(l.random, pick(l.random, l.nodes...).Machine, "spare")
	isStillUsed := slices.ContainsFunc(l.nodes, func(other topology.NodeSpec) bool { return other.Machine == previous })
	if _, err := topology.Compile(l.makeFile()); err != nil || !isStillUsed {
		spec.Machine = previous
	}
	return spec.Machine != previous
}

// removeOverlap removes the newest overlap if it lists only the wide strip and no tile depends on it.
func (l *layout) removeOverlap() {
	last := len(l.overlaps) - 1
	removed := l.overlaps[last]
	l.overlaps = l.overlaps[:last]
	compiled, err := topology.Compile(l.makeFile())
	if err != nil || !slices.Equal(removed.strips, []string{wideStrip}) || compiled.GetStrip(wideStrip) == nil ||
		len(compiled.GetStrip(wideStrip).Members) != l.countWideStripTiles() {
		l.overlaps = append(l.overlaps, removed)
		return
	}
	for _, index := range removed.tiles {
		l.tiles[index].overlapIndexes = l.tiles[index].overlapIndexes[:len(l.tiles[index].overlapIndexes)-1]
	}
}

func (l *layout) countWideStripTiles() (count int) {
	for _, tile := range l.tiles {
		if tile.isOnWideStrip {
			count++
		}
	}
	return count
}

// addField redefines every strip.
func (l *layout) addField() {
	l.fields = append(slices.Clone(l.fields), topology.FieldSpec{Name: fmt.Sprint("added", len(l.fields)), Type: "text"})
}

func (l *layout) listStrips(tile *tileLayout) (strips []string) {
	if tile.privateStrip != "" {
		strips = append(strips, tile.privateStrip)
	}
	for _, index := range tile.overlapIndexes {
		strips = append(strips, l.overlaps[index].strips...)
	}
	return strips
}

// compileGeneration returns the layout as the next generation.
func (l *layout) compileGeneration() (*topology.Topology, error) {
	l.generation++
	return topology.Compile(l.makeFile())
}

func (l *layout) makeFile() *topology.File {
	file := &topology.File{FormatVersion: topology.FormatVersion, ClusterID: "simulation", Generation: l.generation, Nodes: slices.Clone(l.nodes), Fields: l.fields}
	for _, tile := range l.tiles {
		spec := topology.TileSpec{Name: tile.name, Node: tile.node}
		if tile.privateStrip != "" {
			spec.PrivateStrips = []string{tile.privateStrip}
		}
		file.Tiles = append(file.Tiles, spec)
	}
	for _, overlap := range l.overlaps {
		spec := topology.OverlapSpec{Name: overlap.name}
		var maps []topology.MapSpec
		for _, index := range overlap.tiles {
			spec.Tiles = append(spec.Tiles, l.tiles[index].name)
			maps = append(maps, topology.NewMapSpec(l.tiles[index].frame.Then(overlap.frame, 0)))
		}
		for _, strip := range overlap.strips {
			spec.Strips = append(spec.Strips, topology.StripSpec{Name: strip, Maps: map[string][]topology.MapSpec{positionField: maps, phaseField: maps}})
		}
		file.Overlaps = append(file.Overlaps, spec)
	}
	return file
}
