package model

import (
	"fmt"
	"slices"
)

// Model indexes a File.
type Model struct {
	File     *File
	Nodes    map[string]*Node
	Fields   map[string]*Field
	Tiles    map[string]*Tile
	Overlaps map[string]*Overlap
	Strips   map[string]*Strip
}

// Tile is a vertex of the sheaf.
type Tile struct {
	Name string
	// Replicas is the first placement as far as the file gives it, the preferred owner first.
	Replicas []string
	Strips   []*Strip
	Overlaps []*Overlap
}

// Overlap is an edge of the sheaf.
type Overlap struct {
	Name   string
	Tiles  [2]*Tile
	Strips []*Strip
	maps   map[*Strip]map[string][2]Map
}

// Strip is a named piece of the map. A private strip has one tile and no overlap.
type Strip struct {
	Name     string
	Tiles    []*Tile
	Overlaps []*Overlap
	// toRoot maps each tile's coordinates, for each field, to those of Tiles[0].
	toRoot map[string]map[*Tile]Map
}

// New indexes file. It returns an error if file names a tile that it does not declare.
func New(file *File) (*Model, error) {
	m := &Model{
		File: file, Nodes: map[string]*Node{}, Fields: map[string]*Field{},
		Tiles: map[string]*Tile{}, Overlaps: map[string]*Overlap{}, Strips: map[string]*Strip{},
	}
	for index, node := range file.Nodes {
		m.Nodes[node.Name] = &file.Nodes[index]
	}
	for index, field := range file.Fields {
		m.Fields[field.Name] = &file.Fields[index]
	}
	tileCounts, ranks := map[string]int{}, map[string]int{}
	for _, declared := range file.Tiles {
		tileCounts[declared.Node]++
	}
	for _, declared := range file.Tiles {
		if m.Nodes[declared.Node] == nil {
			return nil, fmt.Errorf("tile %q: unknown node %q", declared.Name, declared.Node)
		}
		tile := &Tile{Name: declared.Name, Replicas: append([]string{declared.Node}, m.Nodes[declared.Node].Backups...)}
		// A node's tiles are divided into equal runs, one for each of its backups after the first.
		if len(tile.Replicas) > 3 {
			tile.Replicas = append(tile.Replicas[:2], tile.Replicas[2+ranks[declared.Node]*(len(tile.Replicas)-2)/tileCounts[declared.Node]])
		}
		ranks[declared.Node]++
		m.Tiles[tile.Name] = tile
		for _, name := range declared.PrivateStrips {
			m.addStrip(name, tile)
		}
	}
	for _, declared := range file.Overlaps {
		overlap := &Overlap{Name: declared.Name, maps: map[*Strip]map[string][2]Map{}}
		m.Overlaps[overlap.Name] = overlap
		for side, name := range declared.Tiles {
			tile := m.Tiles[name]
			if tile == nil {
				return nil, fmt.Errorf("overlap %q: unknown tile %q", declared.Name, name)
			}
			overlap.Tiles[side] = tile
			tile.Overlaps = append(tile.Overlaps, overlap)
		}
		for _, listed := range declared.Strips {
			m.addStrip(listed.Name, overlap.Tiles[0])
			strip := m.addStrip(listed.Name, overlap.Tiles[1])
			strip.Overlaps = append(strip.Overlaps, overlap)
			overlap.Strips = append(overlap.Strips, strip)
			overlap.maps[strip] = listed.Maps
		}
	}
	return m, nil
}

func (m *Model) addStrip(name string, tile *Tile) *Strip {
	strip := m.Strips[name]
	if strip == nil {
		strip = &Strip{Name: name, toRoot: map[string]map[*Tile]Map{}}
		m.Strips[name] = strip
	}
	if !slices.Contains(tile.Strips, strip) {
		tile.Strips = append(tile.Strips, strip)
		strip.Tiles = append(strip.Tiles, tile)
	}
	return strip
}

// FindNeighbour returns the overlap's other tile.
func (o *Overlap) FindNeighbour(tile *Tile) *Tile {
	if o.Tiles[0] == tile {
		return o.Tiles[1]
	}
	return o.Tiles[0]
}

// FindRestriction returns the map from tile's coordinates to the overlap's.
func (o *Overlap) FindRestriction(tile *Tile, strip *Strip, field string) Map {
	return o.maps[strip][field][slices.Index(o.Tiles[:], tile)]
}

// ComposeMaps returns, for each tile of the strip, the map from its coordinates for field to those of the
// strip's first tile. It caches its result and is not safe for concurrent use.
func (s *Strip) ComposeMaps(field string) map[*Tile]Map {
	if cached := s.toRoot[field]; cached != nil {
		return cached
	}
	toRoot := map[*Tile]Map{s.Tiles[0]: {}}
	for queue := []*Tile{s.Tiles[0]}; len(queue) > 0; queue = queue[1:] {
		tile := queue[0]
		for _, overlap := range tile.Overlaps {
			neighbour := overlap.FindNeighbour(tile)
			if _, visited := toRoot[neighbour]; visited || !slices.Contains(overlap.Strips, s) {
				continue
			}
			toTile := overlap.FindRestriction(neighbour, s, field).Then(overlap.FindRestriction(tile, s, field).Invert())
			toRoot[neighbour] = toTile.Then(toRoot[tile])
			queue = append(queue, neighbour)
		}
	}
	s.toRoot[field] = toRoot
	return toRoot
}

// ResolveStrips returns the strips with the given names, or an error for an unknown name.
func (m *Model) ResolveStrips(names []string) ([]*Strip, error) {
	strips := make([]*Strip, len(names))
	for index, name := range names {
		if strips[index] = m.Strips[name]; strips[index] == nil {
			return nil, fmt.Errorf("unknown strip %q", name)
		}
	}
	return strips, nil
}
