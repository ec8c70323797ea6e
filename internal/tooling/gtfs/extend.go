package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// maxListedMismatchCount keeps the error short when every ID of a feed has changed.
const maxListedMismatchCount = 50

// followTopology names, merges and subdivides the tiles as current does, and returns the lines under their deployed names.
func (t *tiling) followTopology(current *topology.Topology, isOriginalFeed bool) ([]*line, error) {
	mismatches, err := t.followStations(current.File, isOriginalFeed)
	if err != nil {
		return nil, err
	}
	if len(mismatches) > 0 {
		return nil, newMismatchError("stop IDs do not match the deployed stations", mismatches,
			"Restore the IDs in the feed, or correct the stop_ids label, name label and location of these tiles")
	}
	t.followTracks(current)
	lines := t.listLines()
	if mismatches := t.followLines(lines, current.File); len(mismatches) > 0 {
		return nil, newMismatchError("route IDs do not match the deployed lines", mismatches,
			"Restore the IDs in routes.txt and trips.txt, or remove the strips of the lines that have been replaced")
	}
	return lines, nil
}

func newMismatchError(summary string, mismatches []string, advice string) error {
	listed := mismatches
	if len(listed) > maxListedMismatchCount {
		listed = append(listed[:maxListedMismatchCount], fmt.Sprintf("and %d more", len(mismatches)-maxListedMismatchCount))
	}
	return fmt.Errorf("the feed's %s (mismatches: %d):\n  %s\n%s", summary, len(mismatches), strings.Join(listed, "\n  "), advice)
}

func indexOverlaps(file *topology.File) map[string]int {
	indexes := make(map[string]int, len(file.Overlaps))
	for index, overlap := range file.Overlaps {
		indexes[overlap.Name] = index
	}
	return indexes
}

// extension adds the entries of an imported topology to the current one.
type extension struct {
	current, imported *topology.Topology
	layouts           map[*topology.Strip]*lineLayout
}

// extendTopology returns the next generation of current: all of its entries unchanged, and those of imported that
// it lacks. Without any of those, it returns the same generation.
func extendTopology(current *topology.Topology, imported *topology.File, knownLabels map[string]map[string]string) (*topology.File, error) {
	compiled, err := topology.Compile(imported)
	if err != nil {
		return nil, err
	}
	e := extension{current: current, imported: compiled, layouts: map[*topology.Strip]*lineLayout{}}
	next, hasAdditions := *current.File, false
	next.Tiles, next.Overlaps = slices.Clone(next.Tiles), slices.Clone(next.Overlaps)
	for _, spec := range imported.Tiles {
		if current.RoutesByTile[spec.Name] == nil {
			spec.Node = slices.MinFunc(current.File.Tiles, func(a, b topology.TileSpec) int {
				return cmp.Compare(measureDistance(spec.Location, a.Location), measureDistance(spec.Location, b.Location))
			}).Node
			next.Tiles, hasAdditions = append(next.Tiles, spec), true
		}
	}
	for index, spec := range next.Tiles {
		// Without labels, the stations that were merged into a tile cannot be found in another feed.
		if labels := knownLabels[spec.Name]; labels != nil && spec.Labels[stopIDLabel] == "" {
			maps.Copy(labels, spec.Labels)
			next.Tiles[index].Labels, hasAdditions = labels, true
		}
	}
	indexes := indexOverlaps(current.File)
	for _, spec := range imported.Overlaps {
		index, exists := indexes[spec.Name]
		if !exists {
			index, next.Overlaps = len(next.Overlaps), append(next.Overlaps, topology.OverlapSpec{Name: spec.Name, Tiles: spec.Tiles})
		}
		overlap := &next.Overlaps[index]
		for _, strip := range spec.Strips {
			if !slices.ContainsFunc(overlap.Strips, func(other topology.StripSpec) bool { return other.Name == strip.Name }) {
				overlap.Strips, hasAdditions = append(slices.Clip(overlap.Strips), e.adaptStrip(strip, overlap.Tiles)), true
			}
		}
	}
	if hasAdditions {
		next.Generation++
	}
	if _, err := topology.Compile(&next); err != nil {
		return nil, fmt.Errorf("the feed does not fit the current topology: %w", err)
	}
	return &next, nil
}

// measureDistance is infinite for a tile with no location.
func measureDistance(from, to []float64) float64 {
	if len(to) == 0 {
		return math.Inf(1)
	}
	return point(from).computeDistance(point(to))
}

// adaptStrip derives the maps of an existing strip on a further overlap from its tiles' frames, so every loop closes.
func (e *extension) adaptStrip(spec topology.StripSpec, tiles []string) topology.StripSpec {
	existing := e.current.GetStrip(spec.Name)
	if existing == nil {
		return spec
	}
	adapted := topology.StripSpec{Name: spec.Name, RouteID: spec.RouteID, Maps: map[string][]topology.MapSpec{}}
	first, second := e.getFrame(existing, tiles[0]), e.getFrame(existing, tiles[1])
	for _, field := range e.current.Fields {
		if first.Get(field) != second.Get(field) {
			adapted.Maps[field.Name] = generate.NewMapPair(first.Get(field), second.Get(field), field.Modulus)
		}
	}
	return adapted
}

func findFrame(strip *topology.Strip, tile string) (frame topology.FieldMaps, isMember bool) {
	index, isMember := strip.MemberIndexes[topology.NewTileID(tile)]
	if !isMember {
		return nil, false
	}
	return strip.Members[index].ToRoot, true
}

// locateTile returns the nearest member of an existing strip that tile joins, or "", and the location of tile in its coordinates.
func (e *extension) locateTile(existing *topology.Strip, tile string) (anchor string, offset int64) {
	if strings.HasPrefix(existing.Name, routeStripPrefix) {
		if e.layouts[existing] == nil {
			e.layouts[existing] = newLineLayout(existing, e.current, e.imported)
		}
		return e.layouts[existing].locateTile(tile)
	}
	imported := e.imported.GetStrip(existing.Name)
	var members []string
	for _, member := range imported.Members {
		if _, isCommon := existing.MemberIndexes[member.Tile]; isCommon {
			members = append(members, member.Name)
		}
	}
	if len(members) == 0 {
		return "", 0
	}
	// The deployed track to another branch may differ in length from the imported one.
	if junction := strings.TrimPrefix(existing.Name, junctionStripPrefix); slices.Contains(members, junction) {
		members = []string{junction}
	}
	location := e.imported.RoutesByTile[tile].Location
	anchor = slices.MinFunc(members, func(a, b string) int {
		return cmp.Compare(measureDistance(location, e.imported.RoutesByTile[a].Location), measureDistance(location, e.imported.RoutesByTile[b].Location))
	})
	return anchor, getOffset(imported, e.imported.FieldsByName[generate.FieldPosition], tile, anchor)
}

// getFrame returns the maps from a tile to coordinates common to an existing strip. A tile that joins the strip
// gets those of the nearest member, shifted by the distance along the track.
func (e *extension) getFrame(existing *topology.Strip, tile string) topology.FieldMaps {
	frame, isMember := findFrame(existing, tile)
	if isMember {
		return frame
	}
	anchor, offset := e.locateTile(existing, tile)
	if anchor == "" {
		return frame
	}
	shift, position := sheaf.Map{Offset: offset}, e.imported.FieldsByName[generate.FieldPosition]
	anchorFrame, _ := findFrame(existing, anchor)
	for _, field := range e.current.Fields {
		if field.ID == position.ID {
			frame = frame.Add(field, shift.Then(anchorFrame.Get(field), field.Modulus))
		} else {
			frame = frame.Add(field, anchorFrame.Get(field))
		}
	}
	return frame
}
