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
	// wideStrip is listed by many overlaps. Every other strip begins on one overlap or one tile.
	wideStrip = "line"
)

var fields = []topology.FieldSpec{
	{Name: positionField, Type: "integer", ResidualUnit: new(100.0)},
	{Name: phaseField, Type: "integer", Modulus: new(int64(phaseModulus))},
	{Name: textField, Type: "text"},
	{Name: "occupancy", Type: "number", Merge: "max"},
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// layout is a topology that can be edited. Each tile has a frame, which maps its coordinates to common
// ones, and each restriction map passes through the common ones, so the maps close around every loop.
// An edit replaces the slices within an entry, since clones share them.
type layout struct {
	siteLayout
	random *rand.Rand
	// nameCounts is shared by all generations of a run, applied or not, so that only revertTo uses a name again.
	nameCounts map[string]int
	generation uint64
	nodes      []topology.NodeSpec
	fields     []topology.FieldSpec
	tiles      []tileLayout
	overlaps   []overlapLayout
	// controllerNodes lists the nodes that at first hold nothing but the cluster state, if there are any.
	controllerNodes []string
}

type tileLayout struct {
	topology.TileSpec
	frame sheaf.Map
}

type overlapLayout struct {
	name   string
	tiles  [2]string
	strips []string
	// frame maps the common coordinates to the overlap's.
	frame sheaf.Map
}

// drawLayout returns up to 2 more nodes than machines, and up to 3 more tiles than nodes.
func drawLayout(random *rand.Rand, machineCount int, hasControllerMachines bool) *layout {
	l := &layout{random: random, nameCounts: map[string]int{"m": machineCount}, generation: 1, fields: fields}
	for index := range machineCount + pick(random, 0, 0, 0, 1, 2) {
		l.addNode(l.makeName("n"), fmt.Sprint("m", index%machineCount))
	}
	for index := range l.nodes {
		l.assignBackups(&l.nodes[index], l.nodes)
	}
	wideProbability := pick(random, 0, 0.7, 1)
	for index := range max(len(l.nodes)+pick(random, -1, 0, 0, 0, 1, 3), 2) {
		l.addTile(l.nodes[index%len(l.nodes)].Name, random.Float64() < wideProbability)
	}
	for range random.IntN(3) {
		l.addRandomOverlap()
	}
	if hasControllerMachines {
		// The cluster state begins on the last node by name.
		l.controllerNodes = []string{"x", "y", "z"}
		for _, name := range l.controllerNodes {
			l.addNode(name, name)
		}
		l.nodes[len(l.nodes)-1].Backups = l.controllerNodes[:2]
	}
	return l
}

// cloneAsNext returns a copy with the next generation.
func (l *layout) cloneAsNext() *layout {
	next := *l
	next.generation++
	next.nodes, next.fields, next.tiles, next.overlaps = slices.Clone(l.nodes), slices.Clone(l.fields), slices.Clone(l.tiles), slices.Clone(l.overlaps)
	return &next
}

func (l *layout) makeName(prefix string) string {
	l.nameCounts[prefix]++
	return fmt.Sprint(prefix, l.nameCounts[prefix]-1)
}

func (l *layout) addNode(name, machine string) {
	port := l.makeName("")
	l.nodes = append(l.nodes, topology.NodeSpec{Name: name, Machine: machine, PeerAddress: "127.0.0.1:7" + port, ClientAddress: "127.0.0.2:8" + port})
}

// assignBackups chooses among candidates, on as many other machines as those permit.
func (l *layout) assignBackups(spec *topology.NodeSpec, candidates []topology.NodeSpec) {
	machines := []string{spec.Machine}
	for _, index := range l.random.Perm(len(candidates)) {
		if backup := candidates[index]; len(spec.Backups) < topology.BackupCount && !slices.Contains(machines, backup.Machine) {
			spec.Backups, machines = append(spec.Backups, backup.Name), append(machines, backup.Machine)
		}
	}
}

func (l *layout) drawFrame() sheaf.Map {
	return pick(l.random, sheaf.Map{}, sheaf.Map{Reversed: l.random.IntN(2) == 0, Offset: l.random.Int64N(2000) - 1000})
}

// addTile adds a tile with an overlap to an earlier one.
func (l *layout) addTile(node string, joinsWideStrip bool) {
	index := len(l.tiles)
	tile := tileLayout{topology.TileSpec{Name: l.makeName("t"), Node: node, Pinned: l.random.IntN(8) == 0}, l.drawFrame()}
	if l.random.IntN(3) == 0 {
		tile.PrivateStrips = []string{l.makeName("depot")}
	}
	if l.tiles = append(l.tiles, tile); index > 0 {
		l.addOverlap(l.tiles[pick(l.random, index-1, l.random.IntN(index))].Name, tile.Name, joinsWideStrip)
	}
}

func (l *layout) addRandomOverlap() {
	pair := l.random.Perm(len(l.tiles))
	l.addOverlap(l.tiles[pair[0]].Name, l.tiles[pair[1]].Name, l.random.IntN(2) == 0)
}

func (l *layout) addOverlap(first, second string, listsWideStrip bool) {
	overlap := overlapLayout{name: l.makeName("o"), tiles: pick(l.random, [2]string{first, second}, [2]string{second, first}), frame: l.drawFrame()}
	isOnWideStrip := first == l.tiles[0].Name || slices.ContainsFunc(l.overlaps, func(other overlapLayout) bool {
		return slices.Contains(other.tiles[:], first) && slices.Contains(other.strips, wideStrip)
	})
	if listsWideStrip && isOnWideStrip {
		overlap.strips = []string{wideStrip}
	}
	if len(overlap.strips) == 0 || l.random.IntN(2) == 0 {
		overlap.strips = append(overlap.strips, overlap.name+"-border")
	}
	l.overlaps = append(l.overlaps, overlap)
}

func (l *layout) makeFile() *topology.File {
	file := &topology.File{FormatVersion: topology.FormatVersion, ClusterID: "simulation", Generation: l.generation, Nodes: slices.Clone(l.nodes), Fields: l.fields}
	frames := map[string]sheaf.Map{}
	for _, tile := range l.tiles {
		file.Tiles, frames[tile.Name] = append(file.Tiles, tile.TileSpec), tile.frame
	}
	for _, overlap := range l.overlaps {
		spec := topology.OverlapSpec{Name: overlap.name, Tiles: overlap.tiles[:]}
		var maps []topology.MapSpec
		for _, tile := range overlap.tiles {
			maps = append(maps, topology.NewMapSpec(frames[tile].Then(overlap.frame, 0)))
		}
		for _, strip := range overlap.strips {
			spec.Strips = append(spec.Strips, topology.StripSpec{Name: strip, Maps: map[string][]topology.MapSpec{positionField: maps, phaseField: maps}})
		}
		file.Overlaps = append(file.Overlaps, spec)
	}
	l.declareSites(file)
	return file
}
