// Package mixing measures how fast a write spreads over a strip that a long line of tiles shares.
// Each scenario runs unchanged in the simulator and on node processes.
package mixing

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// stripName is the strip that package generate runs through a corridor or a ring.
	stripName = "line"
	// MinTileCount leaves a tile outside the neighbourhood of any other, so that shortcuts exist.
	MinTileCount = 8
	// MinPackedNodeCount exceeds the number of tiles that one tile of generate.MaxTileCount exchanges
	// messages with, so that assignTiles always finds a node.
	MinPackedNodeCount = 48
)

// Layout describes a line and where its tiles run.
type Layout struct {
	Shape     generate.Shape
	TileCount int
	// NodeCount is 0 for one node for each tile. No overlap and no shortcut stays within a node.
	NodeCount int
	// TilesPerMachine is 0 for one machine for each node. Otherwise consecutive tiles share a machine.
	TilesPerMachine int
	Seed            uint64
}

// Validate returns an error unless the layout can be built.
func (l Layout) Validate() error {
	switch {
	case l.Shape != generate.ShapeCorridor && l.Shape != generate.ShapeRing:
		return fmt.Errorf("shape is %q, expected %q or %q", l.Shape, generate.ShapeCorridor, generate.ShapeRing)
	case l.TileCount < MinTileCount || l.TileCount > generate.MaxTileCount:
		return fmt.Errorf("tile count is %d, expected %d to %d", l.TileCount, MinTileCount, generate.MaxTileCount)
	case l.NodeCount != 0 && (l.NodeCount < MinPackedNodeCount || l.NodeCount > l.TileCount):
		return fmt.Errorf("node count is %d, expected 0, or at least %d and at most the tile count %d", l.NodeCount, MinPackedNodeCount, l.TileCount)
	case l.TilesPerMachine < 0 || l.TilesPerMachine > l.TileCount/3 || l.TilesPerMachine != 0 && l.NodeCount != 0:
		return fmt.Errorf("tiles per machine is %d, expected 0, or up to %d with one node for each tile", l.TilesPerMachine, l.TileCount/3)
	}
	return nil
}

// line is a generated corridor or ring. A tile's index is its position in file.Tiles, and overlap i
// joins tile i to its successor.
type line struct {
	file                *topology.File
	overlaps, shortcuts []sheaf.Edge
	// toFirst maps each tile's positions to those of tile 0. It is composed from the file's maps, so it
	// checks the nodes' own composition.
	toFirst []sheaf.Map
}

func newLine(layout Layout) (*line, error) {
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	deployment := generate.Deployment{NodeCount: layout.TileCount, MachineCount: layout.TileCount / max(layout.TilesPerMachine, 1)}
	if layout.NodeCount != 0 {
		deployment = generate.Deployment{NodeCount: layout.NodeCount, MachineCount: layout.NodeCount}
	}
	file, err := generate.Generate(generate.Options{Shape: layout.Shape, TileCount: layout.TileCount, Seed: layout.Seed, Deployment: deployment})
	if err != nil {
		return nil, err
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		return nil, err
	}
	l, indexes := &line{file: file, toFirst: make([]sheaf.Map, layout.TileCount)}, map[string]int{}
	for index, tile := range file.Tiles {
		indexes[tile.Name] = index
	}
	for _, overlap := range file.Overlaps {
		edge := sheaf.Edge{Tail: indexes[overlap.Tiles[0]], Head: indexes[overlap.Tiles[1]]}
		if l.overlaps = append(l.overlaps, edge); edge.Head != 0 {
			strip := overlap.Strips[slices.IndexFunc(overlap.Strips, func(strip topology.StripSpec) bool { return strip.Name == stripName })]
			maps := strip.GetRestriction(compiled.FieldsByName[generate.FieldPosition])
			l.toFirst[edge.Head] = maps[1].Then(maps[0].Invert(0), 0).Then(l.toFirst[edge.Tail], 0)
		}
	}
	members := compiled.GetStrip(stripName).Members
	for _, edge := range sheaf.ListBroadcastEdges(len(members)) {
		l.shortcuts = append(l.shortcuts, sheaf.Edge{Tail: indexes[members[edge.Tail].Name], Head: indexes[members[edge.Head].Name]})
	}
	l.shortcuts = sheaf.SelectShortcuts(l.overlaps, l.shortcuts)
	if layout.NodeCount != 0 {
		l.assignTiles()
	}
	return l, nil
}

// assignTiles gives each tile to the next node in turn that owns none of its neighbours or shortcuts.
func (l *line) assignTiles() {
	tiles, nodes := l.file.Tiles, l.file.Nodes
	earlierPeers := make([][]int, len(tiles))
	for _, edge := range slices.Concat(l.overlaps, l.shortcuts) {
		later := max(edge.Tail, edge.Head)
		earlierPeers[later] = append(earlierPeers[later], edge.GetOpposite(later))
	}
	next := 0
	for tile := range tiles {
		for slices.ContainsFunc(earlierPeers[tile], func(peer int) bool { return tiles[peer].Node == nodes[next].Name }) {
			next = (next + 1) % len(nodes)
		}
		tiles[tile].Node, next = nodes[next].Name, (next+1)%len(nodes)
	}
}

func (l *line) countTiles() int { return len(l.file.Tiles) }

func (l *line) getOwner(tile int) string { return l.file.Tiles[tile].Node }

// nodePair is the sender and the receiver of a datagram.
type nodePair [2]string

// listLinks returns the pairs of nodes that replication and the given edges use, in both directions.
func (l *line) listLinks(edges []sheaf.Edge) map[nodePair]bool {
	links := map[nodePair]bool{}
	addLink := func(a, b string) { links[nodePair{a, b}], links[nodePair{b, a}] = true, true }
	for _, n := range l.file.Nodes {
		for _, backup := range n.Backups {
			addLink(n.Name, backup)
		}
	}
	for _, edge := range edges {
		addLink(l.getOwner(edge.Tail), l.getOwner(edge.Head))
	}
	return links
}

// getWatchedOverlap returns the name of the overlap through which a tile is watched.
func (l *line) getWatchedOverlap(tile int) string {
	return l.file.Overlaps[min(tile&^1, len(l.file.Overlaps)-1)].Name
}
