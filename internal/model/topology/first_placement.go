package topology

import (
	"maps"
	"slices"
)

// replaceUndeclaredNodes lets a later generation remove a node without editing the first placements that name
// it, which have no effect on existing tiles. It replaces File by a copy in which such a backup is omitted, and
// such a tile has another node. A pinned tile is left to checkTiles, and Diff refuses the same for a new tile.
func (v *validator) replaceUndeclaredNodes() {
	if v.File.Generation <= 1 || len(v.File.Nodes) == 0 {
		return
	}
	isDeclared := make(map[string]bool, len(v.File.Nodes))
	for _, node := range v.File.Nodes {
		isDeclared[node.Name] = true
	}
	names, file := slices.Sorted(maps.Keys(isDeclared)), *v.File
	file.Nodes, file.Tiles = slices.Clone(file.Nodes), slices.Clone(file.Tiles)
	v.File, v.undeclaredNodes, v.undeclaredNodesByTile = &file, map[string]bool{}, map[string]string{}
	for index, node := range file.Nodes {
		file.Nodes[index].Backups = slices.DeleteFunc(slices.Clone(node.Backups), func(name string) bool {
			if !isDeclared[name] {
				v.undeclaredNodes[name] = true
			}
			return !isDeclared[name]
		})
	}
	for index, tile := range file.Tiles {
		if !isDeclared[tile.Node] && tile.Node != "" && !tile.Pinned {
			v.undeclaredNodes[tile.Node], v.undeclaredNodesByTile[tile.Name] = true, tile.Node
			file.Tiles[index].Node = names[uint64(NewTileID(tile.Name))%uint64(len(names))]
		}
	}
}
