package topology

import (
	"fmt"
	"slices"
)

// indexIneffectiveProperties returns the properties that only a first placement or a calibration reads, by their descriptions.
func (f *File) indexIneffectiveProperties() map[string]string {
	values := make(map[string]string, len(f.Nodes)+len(f.Tiles)+len(f.Overlaps))
	for _, node := range f.Nodes {
		values["backups of node "+node.Name] = fmt.Sprint(node.Backups)
	}
	for _, tile := range f.Tiles {
		values["node of tile "+tile.Name] = tile.Node
	}
	for _, overlap := range f.Overlaps {
		var fixedMaps []string
		for _, strip := range overlap.Strips {
			for field, specs := range strip.Maps {
				for side, spec := range specs {
					if spec.Fixed {
						fixedMaps = append(fixedMaps, fmt.Sprintf("%s/%s/%d", strip.Name, field, side))
					}
				}
			}
		}
		slices.Sort(fixedMaps)
		values["fixed maps of overlap "+overlap.Name] = fmt.Sprint(fixedMaps)
	}
	return values
}

func (d *differ) compareIneffectiveProperties() {
	nextValues := d.next.File.indexIneffectiveProperties()
	for property, previous := range d.previous.File.indexIneffectiveProperties() {
		if next, remains := nextValues[property]; remains && next != previous {
			d.IneffectiveChanges = append(d.IneffectiveChanges, fmt.Sprintf("%s changes from %s to %s", property, previous, next))
		}
	}
	slices.Sort(d.IneffectiveChanges)
}
