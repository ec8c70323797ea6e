package topology

// The properties that change no definition of a tile. A Difference lists them too, because an empty one means that the cluster has the file.

import "slices"

// comparePlacementHints lists what only a new generation would store. In a new one it changes nothing of a running tile.
func (d *differ) comparePlacementHints() {
	if d.previous.File.Generation != d.next.File.Generation {
		return
	}
	previousBackups := make(map[string][]string, len(d.previous.File.Nodes))
	for _, node := range d.previous.File.Nodes {
		previousBackups[node.Name] = node.Backups
	}
	for _, node := range d.next.File.Nodes {
		if backups, isKept := previousBackups[node.Name]; isKept && !slices.Equal(backups, node.Backups) {
			d.addChange("node %q: backups change from %q to %q, which applies to added tiles", node.Name, backups, node.Backups)
		}
	}
	previousNodes := make(map[string]string, len(d.previous.File.Tiles))
	for _, tile := range d.previous.File.Tiles {
		previousNodes[tile.Name] = tile.Node
	}
	for _, tile := range d.next.File.Tiles {
		if node, isKept := previousNodes[tile.Name]; isKept && !tile.Pinned && node != tile.Node {
			d.addChange("tile %q: node changes from %q to %q, which moves only a pinned tile", tile.Name, node, tile.Node)
		}
	}
}

func (d *differ) compareFixedMaps(previous, next *OverlapSpec) {
	for index := range next.Strips {
		strip := &next.Strips[index]
		earlierIndex := slices.IndexFunc(previous.Strips, func(earlier StripSpec) bool { return earlier.Name == strip.Name })
		if earlierIndex < 0 {
			continue
		}
		for _, field := range d.next.Fields {
			for side, tile := range next.Tiles {
				if isFixed := strip.isMapFixed(field.Name, side); isFixed != previous.Strips[earlierIndex].isMapFixed(field.Name, side) {
					d.addChange("overlap %q, strip %q, field %q: fixed changes to %t for the map of tile %q", next.Name, strip.Name, field.Name, isFixed, tile)
				}
			}
		}
	}
}

func (s *StripSpec) isMapFixed(field string, side int) bool {
	return side < len(s.Maps[field]) && s.Maps[field][side].Fixed
}
