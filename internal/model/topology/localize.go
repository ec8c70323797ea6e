package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// LoadLocal reads and validates the topology file at path, and returns the named node's part.
func LoadLocal(path, node string) (*Local, error) {
	compiled, err := LoadTopology(path)
	if err != nil {
		return nil, err
	}
	local, err := compiled.Localize(node)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return local, nil
}

// Localize returns the named node's part of the topology. The result refers to neither t nor t.File.
func (t *Topology) Localize(node string) (*Local, error) {
	self := t.NodesByName[node]
	if self == nil {
		return nil, fmt.Errorf("node %q is not declared in the topology", node)
	}
	local := &Local{
		ClusterID:    t.File.ClusterID,
		Generation:   t.File.Generation,
		Self:         self,
		Nodes:        t.Nodes,
		NodesByID:    t.NodesByID,
		NodesByName:  t.NodesByName,
		Routes:       t.Routes,
		RoutesByTile: t.RoutesByTile,
		RoutesByID:   t.RoutesByID,
		OverlapCount: len(t.File.Overlaps),
		Fields:       t.Fields,
		FieldsByID:   t.FieldsByID,
		FieldsByName: t.FieldsByName,
		TilesByID:    map[cell.TileID]*LocalTile{},
		TilesByName:  map[string]*LocalTile{},
	}
	hosted := make([]*LocalTile, len(t.File.Tiles))
	for index := range t.Routes {
		route := &t.Routes[index]
		if !slices.Contains(route.Replicas, self) {
			continue
		}
		if route.Node == self {
			local.PreferredTileCount++
		}
		tile := &LocalTile{
			ID:             route.ID,
			Route:          route,
			Name:           route.Tile,
			Index:          len(local.Tiles),
			StripsByName:   map[string]*LocalStrip{},
			OverlapsByName: map[string]*LocalOverlap{},
		}
		tileIndex, _ := t.tileIndexes.find(tile.Name)
		for _, name := range t.File.Tiles[tileIndex].PrivateStrips {
			tile.addStrip(t.GetStrip(name))
		}
		local.Tiles = append(local.Tiles, tile)
		hosted[tileIndex], local.TilesByID[tile.ID], local.TilesByName[tile.Name] = tile, tile, tile
	}
	for index, tileIndexes := range t.overlapTiles {
		for side, tileIndex := range tileIndexes {
			if tile := hosted[tileIndex]; tile != nil {
				t.addOverlap(tile, &t.File.Overlaps[index], side)
			}
		}
	}
	for _, tile := range local.Tiles {
		tile.buildLists()
		tile.Definition = hashTile(tile)
	}
	return local, nil
}

// addStrip returns the tile's view of strip, which it creates at the first call.
func (t *LocalTile) addStrip(strip *Strip) *LocalStrip {
	if t.StripsByName[strip.Name] == nil {
		t.StripsByName[strip.Name] = &LocalStrip{Strip: strip, Tile: t, MemberIndex: strip.MemberIndexes[t.ID]}
	}
	return t.StripsByName[strip.Name]
}

func (t *Topology) addOverlap(tile *LocalTile, spec *OverlapSpec, side int) {
	strips := t.listSharedStrips(spec)
	neighbour := t.RoutesByTile[spec.Tiles[1-side]]
	overlap := &LocalOverlap{
		ID:             NewOverlapID(spec.Name),
		Name:           spec.Name,
		Tile:           tile,
		IsCoordinator:  side == 0,
		Neighbour:      neighbour.Tile,
		NeighbourRoute: neighbour,
		Definition:     hashOverlap(spec.Tiles, strips, t.Fields),
	}
	for _, strip := range strips {
		overlap.Strips = append(overlap.Strips, tile.addStrip(strip.Strip))
		overlap.ToOverlap = append(overlap.ToOverlap, strip.toOverlap[side])
	}
	tile.OverlapsByName[overlap.Name] = overlap
}

// listSharedStrips returns the strips of an overlap in name order.
func (t *Topology) listSharedStrips(spec *OverlapSpec) []sharedStrip {
	strips := make([]sharedStrip, len(spec.Strips))
	for index := range spec.Strips {
		strips[index].Strip = t.GetStrip(spec.Strips[index].Name)
		for _, field := range t.Fields {
			for side, restriction := range spec.Strips[index].GetRestriction(field) {
				t.setFieldMap(&strips[index].toOverlap[side], field, restriction)
			}
		}
	}
	slices.SortFunc(strips, func(a, b sharedStrip) int { return cmp.Compare(a.Name, b.Name) })
	return strips
}

// buildLists derives the tile's ordered lists, and their indexes, from its maps.
func (t *LocalTile) buildLists() {
	for index, name := range slices.Sorted(maps.Keys(t.StripsByName)) {
		t.Strips = append(t.Strips, t.StripsByName[name])
		t.Strips[index].Index = index
	}
	for index, name := range slices.Sorted(maps.Keys(t.OverlapsByName)) {
		overlap := t.OverlapsByName[name]
		overlap.Index = index
		t.Overlaps = append(t.Overlaps, overlap)
		for _, strip := range overlap.Strips {
			strip.Overlaps = append(strip.Overlaps, overlap)
		}
	}
}
