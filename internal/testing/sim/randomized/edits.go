package randomized

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// An edit may leave the layout invalid, for example with a strip in two parts. The caller then draws another.

// fixedFieldCount is the number of leading fields that the maps and the large writes need.
const fixedFieldCount = 3

func (l *layout) editRandomly() {
	pick(l.random, l.addRandomTile, l.addRandomTile, l.addRandomOverlap, l.addRandomNode, l.addMachines, l.addField, l.addStrip, l.extendStrip,
		l.recalibrate, l.changePin, l.changeMergeRule,
		l.removeNode, l.removeMachine, l.removeTile, l.removeOverlap, l.removeStrip, l.removeField,
		l.insertTile, l.leaveStrip, l.leaveStrip, l.renameOverlap)()
}

func pickEntry[T any](l *layout, entries []T) *T { return &entries[l.random.IntN(len(entries))] }

func (l *layout) addRandomTile() { l.addTile(pickEntry(l, l.nodes).Name, l.random.IntN(2) == 0) }

func (l *layout) addRandomNode() {
	name := l.makeName("n")
	if l.addNode(name, pickEntry(l, l.nodes).Machine); l.random.IntN(2) == 0 {
		l.addTile(name, l.random.IntN(2) == 0)
	}
}

// addMachines may add three that back each other up, and so could bootstrap a tile or a cluster state by themselves.
func (l *layout) addMachines() {
	start := len(l.nodes)
	for range pick(l.random, 1, 1, 3) {
		l.addNode(l.makeName("n"), l.makeName("m"))
	}
	candidates := pick(l.random, l.nodes, l.nodes[start:])
	for index := start; index < len(l.nodes); index++ {
		if l.assignBackups(&l.nodes[index], candidates); l.random.IntN(2) == 0 {
			l.addTile(l.nodes[index].Name, l.random.IntN(2) == 0)
		}
	}
}

func (l *layout) addField() {
	l.fields = append(l.fields, topology.FieldSpec{Name: l.makeName("added"), Type: pick(l.random, "text", "integer")})
}

func (l *layout) addStrip() {
	if overlap, tile := pickEntry(l, l.overlaps), pickEntry(l, l.tiles); l.random.IntN(2) == 0 {
		overlap.strips = append(slices.Clone(overlap.strips), l.makeName("border"))
	} else {
		tile.PrivateStrips = append(slices.Clone(tile.PrivateStrips), l.makeName("depot"))
	}
}

// extendStrip lets an overlap carry a private strip of one of its tiles, or a strip of another overlap.
func (l *layout) extendStrip() {
	overlap := pickEntry(l, l.overlaps)
	strip := pick(l.random, pickEntry(l, l.overlaps).strips...)
	for index := range l.tiles {
		if tile := &l.tiles[index]; tile.Name == overlap.tiles[0] && len(tile.PrivateStrips) > 0 {
			strip, tile.PrivateStrips = tile.PrivateStrips[0], tile.PrivateStrips[1:]
		}
	}
	overlap.strips = append(slices.Clone(overlap.strips), strip)
}

func (l *layout) renameOverlap() { pickEntry(l, l.overlaps).name = l.makeName("o") }

func (l *layout) recalibrate() { pickEntry(l, l.tiles).frame = l.drawFrame() }

func (l *layout) changePin() {
	tile := pickEntry(l, l.tiles)
	tile.Node, tile.Pinned = pickEntry(l, l.nodes).Name, l.random.IntN(3) != 0
}

func (l *layout) changeMergeRule() { l.fields[0].Merge = pick(l.random, "latest", "min", "max") }

func (l *layout) removeNode() {
	name := pickEntry(l, l.nodes).Name
	l.removeNodes(func(spec topology.NodeSpec) bool { return spec.Name == name })
}

func (l *layout) removeMachine() { l.removeNodesOf(pickEntry(l, l.nodes).Machine) }

func (l *layout) removeNodesOf(machine string) {
	l.removeNodes(func(spec topology.NodeSpec) bool { return spec.Machine == machine })
}

// removeNodes keeps at least one node, and leaves all backups to the default.
func (l *layout) removeNodes(isRemoved func(topology.NodeSpec) bool) {
	remaining := slices.DeleteFunc(slices.Clone(l.nodes), isRemoved)
	if len(remaining) == 0 {
		return
	}
	l.nodes = remaining
	for index := range l.nodes {
		l.nodes[index].Backups = nil
	}
	l.reassignTiles()
}

// reassignTiles gives another node to each tile whose node is gone.
func (l *layout) reassignTiles() {
	for index := range l.tiles {
		if tile := &l.tiles[index]; !l.hasNode(tile.Node) {
			tile.Node = pickEntry(l, l.nodes).Name
		}
	}
}

func (l *layout) hasNode(name string) bool {
	return slices.ContainsFunc(l.nodes, func(spec topology.NodeSpec) bool { return spec.Name == name })
}

func (l *layout) removeTile() {
	name := pickEntry(l, l.tiles).Name
	l.tiles = slices.DeleteFunc(l.tiles, func(tile tileLayout) bool { return tile.Name == name })
	l.overlaps = slices.DeleteFunc(l.overlaps, func(overlap overlapLayout) bool { return slices.Contains(overlap.tiles[:], name) })
}

func (l *layout) removeOverlap() {
	index := l.random.IntN(len(l.overlaps))
	l.overlaps = slices.Delete(l.overlaps, index, index+1)
}

func (l *layout) removeStrip() {
	if overlap, tile := pickEntry(l, l.overlaps), pickEntry(l, l.tiles); len(tile.PrivateStrips) > 0 {
		tile.PrivateStrips = tile.PrivateStrips[1:]
	} else if len(overlap.strips) > 1 {
		overlap.strips = pick(l.random, overlap.strips[1:], overlap.strips[:len(overlap.strips)-1])
	}
}

// insertTile replaces an overlap with two that carry its strips through a new tile.
func (l *layout) insertTile() {
	first := pickEntry(l, l.overlaps)
	tile, second := tileLayout{topology.TileSpec{Name: l.makeName("t"), Node: pickEntry(l, l.nodes).Name}, l.drawFrame()}, *first
	first.name, first.tiles[1], second.name, second.tiles[0] = l.makeName("o"), tile.Name, l.makeName("o"), tile.Name
	l.tiles, l.overlaps = append(l.tiles, tile), append(l.overlaps, second)
}

// leaveStrip takes a tile off a strip. If one tile remains, the strip becomes private to it.
func (l *layout) leaveStrip() {
	chosen, side := *pickEntry(l, l.overlaps), l.random.IntN(2)
	strip, isShared := pick(l.random, chosen.strips...), false
	for index := range l.overlaps {
		overlap := &l.overlaps[index]
		if position := slices.Index(overlap.strips, strip); position >= 0 && slices.Contains(overlap.tiles[:], chosen.tiles[side]) {
			overlap.strips = slices.Replace(slices.Clone(overlap.strips), position, position+1, l.makeName("border"))
		}
		isShared = isShared || slices.Contains(overlap.strips, strip)
	}
	if tile := l.findTile(chosen.tiles[1-side]); !isShared {
		tile.PrivateStrips = append(slices.Clone(tile.PrivateStrips), strip)
	}
}

func (l *layout) findTile(name string) *tileLayout {
	if index := slices.IndexFunc(l.tiles, func(tile tileLayout) bool { return tile.Name == name }); index >= 0 {
		return &l.tiles[index]
	}
	return nil
}

// revertTo takes the tiles, overlaps and fields of earlier, which uses again the names that have been removed since.
// An overlap that returns may get the other coordinator.
func (l *layout) revertTo(earlier *layout) {
	present := l.overlaps
	l.fields, l.tiles, l.overlaps = slices.Clone(earlier.fields), slices.Clone(earlier.tiles), slices.Clone(earlier.overlaps)
	for index := range l.overlaps {
		overlap := &l.overlaps[index]
		if position := slices.IndexFunc(present, func(other overlapLayout) bool { return other.name == overlap.name }); position >= 0 {
			overlap.tiles = present[position].tiles
		} else if l.random.IntN(2) == 0 {
			slices.Reverse(overlap.tiles[:])
		}
	}
	l.reassignTiles()
}

func (l *layout) removeField() { l.fields = l.fields[:max(len(l.fields)-1, fixedFieldCount)] }

// compile returns nil unless the layout is valid, has an overlap, and gives the clients of each tile a strip.
func (l *layout) compile() *topology.Topology {
	compiled, err := topology.Compile(l.makeFile())
	if err != nil || len(l.overlaps) == 0 || slices.ContainsFunc(defineTiles(compiled), func(tile *topology.LocalTile) bool { return len(tile.Strips) == 0 }) {
		return nil
	}
	return compiled
}
