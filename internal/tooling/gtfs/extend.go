package gtfs

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// followTiles merges the stations and subdivides the tracks as current does. A new track gets pieces no longer
// than the longest existing one.
func (t *tiling) followTiles(current *topology.Topology) {
	t.followStations(current)
	countsByPrefix := map[string]int{}
	for _, spec := range current.File.Tiles {
		if index := strings.LastIndex(spec.Name, ".1of"); index >= 0 {
			countsByPrefix[spec.Name[:index]], _ = strconv.Atoi(spec.Name[index+len(".1of"):])
		}
	}
	existing := indexOverlaps(current.File)
	pieceCounts, maxPieceLength := make([]int, len(t.links)), 0.0
	for index, whole := range t.links {
		pieceCounts[index] = countsByPrefix[t.getPiecePrefix(whole)]
		if _, isUndivided := existing[t.getOverlapName(whole)]; isUndivided {
			pieceCounts[index] = 1
		}
		if pieceCounts[index] > 0 && len(countsByPrefix) > 0 {
			maxPieceLength = max(maxPieceLength, whole.length/float64(pieceCounts[index]))
		}
	}
	for index, whole := range t.links {
		if pieceCounts[index] <= 0 && maxPieceLength > 0 {
			pieceCounts[index] = int(min(math.Ceil(whole.length/maxPieceLength), generate.MaxTileCount))
		}
		pieceCounts[index] = max(pieceCounts[index], 1)
	}
	t.splitLinks(pieceCounts)
}

// followStations gives each station the tile whose stop_ids label lists it, even if the feed has renamed it.
func (t *tiling) followStations(current *topology.Topology) {
	namesByStop := map[string]string{}
	for _, spec := range current.File.Tiles {
		for id := range strings.SplitSeq(spec.Labels["stop_ids"], ",") {
			namesByStop[id] = spec.Name
		}
	}
	indexesByName, absorbers := map[string]int{}, map[int]int{}
	for index, station := range t.tiles {
		indexesByName[station.name] = index
	}
	for index := range t.tiles {
		station, name := &t.tiles[index], ""
		for _, id := range station.stations[0].memberIDs {
			name = cmp.Or(name, namesByStop[id])
		}
		if name == "" || current.RoutesByTile[station.name] != nil {
			continue
		}
		if absorber, exists := indexesByName[name]; exists {
			absorbers[index] = absorber
		} else {
			station.name, indexesByName[name] = name, index
		}
	}
	if len(absorbers) > 0 {
		t.mergeTiles(absorbers)
	}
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
}

// extendTopology returns the next generation of current: all of its entries unchanged, and those of imported that
// it lacks. Without any of those, it returns the same generation.
func extendTopology(current *topology.Topology, imported *topology.File) (*topology.File, error) {
	compiled, err := topology.Compile(imported)
	if err != nil {
		return nil, err
	}
	e := extension{current: current, imported: compiled}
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
	adapted := topology.StripSpec{Name: spec.Name, Maps: map[string][]topology.MapSpec{}}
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

// getFrame returns the maps from a tile to coordinates common to an existing strip. A tile that joins the strip
// gets those of the nearest member, shifted by the distance along the track.
func (e *extension) getFrame(existing *topology.Strip, tile string) topology.FieldMaps {
	frame, isMember := findFrame(existing, tile)
	imported := e.imported.GetStrip(existing.Name)
	var members []string
	for _, member := range imported.Members {
		if _, isCommon := existing.MemberIndexes[member.Tile]; isCommon {
			members = append(members, member.Name)
		}
	}
	if isMember || len(members) == 0 {
		return frame
	}
	location := e.imported.RoutesByTile[tile].Location
	slices.SortFunc(members, func(a, b string) int {
		return cmp.Compare(measureDistance(location, e.imported.RoutesByTile[a].Location), measureDistance(location, e.imported.RoutesByTile[b].Location))
	})
	anchor, position := members[0], e.imported.FieldsByName[generate.FieldPosition]
	getOffset := func(strip *topology.Strip, tile string) int64 {
		from, _ := findFrame(strip, tile)
		to, _ := findFrame(strip, anchor)
		return from.Get(position).Then(to.Get(position).Invert(0), 0).Offset
	}
	shift := sheaf.Map{Offset: getOffset(imported, tile)}
	// The new import may walk a line from its other end.
	if len(members) > 1 && strings.HasPrefix(existing.Name, routeStripPrefix) && (getOffset(imported, members[1]) < 0) != (getOffset(existing, members[1]) < 0) {
		shift.Offset = -shift.Offset
	}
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
