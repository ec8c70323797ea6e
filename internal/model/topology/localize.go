package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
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
	local, err := t.LocalizeOutline(node)
	if err == nil {
		local.SetTiles(t.DefineTiles(func(tile cell.TileID) bool { return local.IsPlaced(tile) }, 0))
	}
	return local, err
}

// LocalizeOutline is Localize without the definitions of the tiles.
func (t *Topology) LocalizeOutline(node string) (*Local, error) {
	self := t.NodesByName[node]
	if self == nil {
		return nil, fmt.Errorf("node %q is not declared in the topology", node)
	}
	local := &Local{
		ClusterID: t.File.ClusterID, Generation: t.File.Generation, OverlapCount: len(t.File.Overlaps),
		Self: self, Nodes: t.Nodes, NodesByID: t.NodesByID, NodesByName: t.NodesByName,
		OriginNames: t.indexOriginNames(), FormerStoredIDs: t.Lineage.indexFormerStoredIDs(),
		Fields: t.Fields, FieldsByID: t.FieldsByID, FieldsByName: t.FieldsByName, Format3Names: t.Lineage.Format3Names,
	}
	local.SetRoutes(t.Routes, t.PlaceState())
	return local, nil
}

// StateTile is the ID under which the cluster state is replicated like a tile. No tile's name gives it, since
// the IDs of names are never 0.
const StateTile cell.TileID = 0

// PlaceState returns the first placement of the cluster state: the last node by name, and its backups.
func (t *Topology) PlaceState() *Route {
	node := t.Nodes[len(t.Nodes)-1]
	return &Route{ID: StateTile, Tile: "(cluster state)", Node: node, Replicas: append([]*Peer{node}, node.Backups...)}
}

// SetTiles fills in the definitions of a Local that is not yet in use.
func (l *Local) SetTiles(tiles []*LocalTile) {
	slices.SortFunc(tiles, func(a, b *LocalTile) int { return cmp.Compare(a.Name, b.Name) })
	l.Tiles, l.TilesByID, l.TilesByName = tiles, make(map[cell.TileID]*LocalTile, len(tiles)), make(map[string]*LocalTile, len(tiles))
	for _, tile := range tiles {
		l.TilesByID[tile.ID], l.TilesByName[tile.Name] = tile, tile
	}
}

// CompareTiles returns the definitions that only previous has, and those that only next has. Both are values of Local.Tiles.
func CompareTiles(previous, next []*LocalTile) (removed, added []*LocalTile) {
	for len(previous) > 0 && len(next) > 0 {
		switch {
		case previous[0] == next[0]:
			previous, next = previous[1:], next[1:]
		case previous[0].Name <= next[0].Name:
			removed, previous = append(removed, previous[0]), previous[1:]
		default:
			added, next = append(added, next[0]), next[1:]
		}
	}
	return append(removed, previous...), append(added, next...)
}

// IsPlaced reports whether the node should hold a replica of tile.
func (l *Local) IsPlaced(tile cell.TileID) bool {
	route := l.GetRoute(tile)
	return route != nil && slices.Contains(route.Replicas, l.Self)
}

// IsDrained reports whether node should own no tile.
func (l *Local) IsDrained(node *Peer) bool { return slices.Contains(l.DrainedMachines, node.Machine) }

// LacksReplica reports that tile has fewer than three replicas, although the cluster has another machine, which may be drained.
func (l *Local) LacksReplica(tile cell.TileID) bool {
	replicas := l.GetRoute(tile).Replicas
	return len(replicas) <= BackupCount && slices.ContainsFunc(l.Nodes, func(node *Peer) bool { return placement.CanPlace(node, replicas) })
}

// DefineTiles returns the definitions of the selected tiles. fieldVersion must change whenever an existing
// field does, so that two tiles that would show different values do not agree.
func (t *Topology) DefineTiles(isSelected func(cell.TileID) bool, fieldVersion uint64) []*LocalTile {
	tiles := make([]*LocalTile, len(t.File.Tiles))
	for index, spec := range t.File.Tiles {
		if route := t.RoutesByTile[spec.Name]; isSelected(route.ID) {
			tiles[index] = &LocalTile{
				ID: route.ID, Name: spec.Name, IdentityRevision: route.IdentityRevision, FieldVersion: fieldVersion,
				StripsByName: map[string]*LocalStrip{}, OverlapsByName: map[string]*LocalOverlap{},
			}
			tiles[index].ReuseTime, tiles[index].IsReuseUncertain = t.Lineage.getReuseTime(spec.Name)
			for _, name := range spec.PrivateStrips {
				tiles[index].addStrip(t.GetStrip(name))
			}
		}
	}
	for index, tileIndexes := range t.overlapTiles {
		for side, tileIndex := range tileIndexes {
			if tile := tiles[tileIndex]; tile != nil {
				t.addOverlap(tile, &t.File.Overlaps[index], side).Definition += fieldVersion
			}
		}
	}
	t.addFormerStripNames(tiles)
	tiles = slices.Clone(slices.DeleteFunc(tiles, func(tile *LocalTile) bool { return tile == nil }))
	for _, tile := range tiles {
		tile.buildLists()
		tile.Definition = hashTile(tile, fieldVersion)
	}
	return tiles
}

// addStrip returns the tile's view of strip, which it creates at the first call.
func (t *LocalTile) addStrip(strip *Strip) *LocalStrip {
	if t.StripsByName[strip.Name] == nil {
		t.StripsByName[strip.Name] = &LocalStrip{Strip: strip, Tile: t, MemberIndex: strip.MemberIndexes[t.ID]}
	}
	return t.StripsByName[strip.Name]
}

func (t *Topology) addOverlap(tile *LocalTile, spec *OverlapSpec, side int) *LocalOverlap {
	strips := t.listSharedStrips(spec)
	neighbour, ownerEpochOffset := t.RoutesByTile[spec.Tiles[1-side]], t.Lineage.GetOwnerEpochOffset(spec.Name)
	overlap := &LocalOverlap{
		ID:               deriveID(NewOverlapID(spec.Name), ownerEpochOffset),
		OwnerEpochOffset: ownerEpochOffset,
		Name:             spec.Name,
		Tile:             tile,
		IsCoordinator:    side == 0,
		Neighbour:        neighbour.Tile,
		NeighbourID:      neighbour.ID,
		Definition:       hashOverlap(spec.Tiles, strips),
	}
	for _, strip := range strips {
		overlap.Strips = append(overlap.Strips, tile.addStrip(strip.Strip))
		overlap.ToOverlap = append(overlap.ToOverlap, strip.toOverlap[side])
	}
	tile.OverlapsByName[overlap.Name] = overlap
	return overlap
}

// listSharedStrips returns the strips of an overlap in name order.
func (t *Topology) listSharedStrips(spec *OverlapSpec) []sharedStrip {
	return t.collectSharedStrips(spec, t.GetStrip)
}

func (t *Topology) collectSharedStrips(spec *OverlapSpec, getStrip func(name string) *Strip) []sharedStrip {
	strips := make([]sharedStrip, 0, len(spec.Strips))
	for index := range spec.Strips {
		strip := sharedStrip{Strip: getStrip(spec.Strips[index].Name)}
		if strip.Strip == nil {
			continue // t is a part that ignores it.
		}
		for _, field := range t.Fields {
			for side, restriction := range spec.Strips[index].GetRestriction(field) {
				strip.toOverlap[side] = strip.toOverlap[side].Add(field, restriction)
			}
		}
		strips = append(strips, strip)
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

// DefineNamedTiles is DefineTiles for the tiles with names, which t must have.
func (t *Topology) DefineNamedTiles(names []string, fieldVersion uint64) []*LocalTile {
	isSelected := make(map[cell.TileID]bool, len(names))
	for _, name := range names {
		isSelected[t.RoutesByTile[name].ID] = true
	}
	return t.DefineTiles(func(tile cell.TileID) bool { return isSelected[tile] }, fieldVersion)
}
