package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// tiling is a graph of tiles along the tracks.
type tiling struct {
	tiles []tile
	links []link
	// notes lists the guesses about which trips share a track.
	notes []string
}

type tile struct {
	name     string
	location point
	// stations is empty for a tile that subdivide added. Otherwise the first one names the tile.
	stations []*stop
}

// buildLabels returns nil for a tile with no station.
func (t *tile) buildLabels() map[string]string {
	if len(t.stations) == 0 {
		return nil
	}
	var names, stopIDs []string
	for _, station := range t.stations {
		if name := cmp.Or(station.name, station.id); !slices.Contains(names, name) {
			names = append(names, name)
		}
		stopIDs = append(stopIDs, station.memberIDs...)
	}
	if len(names) == 1 && len(t.stations) > 1 {
		names = append(names, names[0]) // Only the separator shows that the tile has several stations.
	}
	return map[string]string{
		nameLabel:   strings.ToValidUTF8(strings.Join(names, nameSeparator), "\uFFFD"),
		stopIDLabel: strings.ToValidUTF8(strings.Join(stopIDs, stopIDSeparator), "\uFFFD"),
	}
}

// buildKnownLabels returns the labels of each tile whose stations are known. Only the original feed shows that a tile
// has a single one.
func (t *tiling) buildKnownLabels(isOriginalFeed bool) map[string]map[string]string {
	labels := map[string]map[string]string{}
	for _, current := range t.tiles {
		if len(current.stations) > 1 || isOriginalFeed {
			labels[current.name] = current.buildLabels()
		}
	}
	return labels
}

// link joins two tiles. It becomes an overlap.
type link struct {
	sheaf.Edge
	path   polyline
	length float64
	routes map[*route]bool
	// format1Length is that of the track, until tiles are merged or added.
	format1Length float64
	// source is the track of the feed, or nil once tiles are merged or added.
	source *track
}

// newTiling returns one tile for each station and one link for each track.
func newTiling(tracks []*track) *tiling {
	var stations []*stop
	for _, current := range tracks {
		stations = append(stations, current.ends[:]...)
	}
	slices.SortFunc(stations, compareStops)
	result, indexes := &tiling{}, map[*stop]int{}
	for index, station := range slices.Compact(stations) {
		indexes[station] = index
		result.tiles = append(result.tiles, tile{makeName(station.name, station.id), *station.location, []*stop{station}})
	}
	for _, current := range tracks {
		edge := sheaf.Edge{Tail: indexes[current.ends[0]], Head: indexes[current.ends[1]]}
		result.links = append(result.links, link{edge, current.path, current.length, current.routes, current.format1Length, current})
	}
	return result
}

// subdivide adds tiles along the links until there are tileCount, keeping the longest piece shortest.
func (t *tiling) subdivide(tileCount int) {
	pieceCounts := slices.Repeat([]int{1}, len(t.links))
	for range tileCount - len(t.tiles) {
		longest := 0
		for index := range t.links {
			if t.links[index].length*float64(pieceCounts[longest]) > t.links[longest].length*float64(pieceCounts[index]) {
				longest = index
			}
		}
		pieceCounts[longest]++
	}
	innerNames := make([][]string, len(t.links))
	for index, whole := range t.links {
		innerNames[index] = listInnerNames(t.getPiecePrefix(whole), pieceCounts[index])
	}
	t.splitLinks(innerNames)
}

// listInnerNames names the tiles that divide a link. pieceCount is part of each name, so that another tile count
// cannot move a name along the track.
func listInnerNames(prefix string, pieceCount int) (names []string) {
	for number := 1; number < pieceCount; number++ {
		names = append(names, fmt.Sprintf("%s.%dof%d", prefix, number, pieceCount))
	}
	return names
}

// getPiecePrefix returns how the names of the tiles that subdivide whole begin.
func (t *tiling) getPiecePrefix(whole link) string {
	return t.tiles[whole.Tail].name + "." + makeKey(t.tiles[whole.Head].stations[0].id)
}

func (t *tiling) getOverlapName(current link) string {
	return t.tiles[current.Tail].name + "--" + t.tiles[current.Head].name
}

// splitLinks divides each link into equal pieces, with a tile for each of its innerNames, which is parallel to the links.
func (t *tiling) splitLinks(innerNames [][]string) {
	var pieces []link
	for index, whole := range t.links {
		piece := link{Edge: whole.Edge, length: whole.length / float64(len(innerNames[index])+1), routes: whole.routes}
		for position, name := range innerNames[index] {
			piece.Head = len(t.tiles)
			t.tiles = append(t.tiles, tile{name: name, location: whole.path.findPoint(float64(position+1) * piece.length)})
			pieces = append(pieces, piece)
			piece.Tail = piece.Head
		}
		piece.Head = whole.Head
		pieces = append(pieces, piece)
	}
	t.links = pieces
}

// coarsen merges neighbouring tiles until there are tileCount. In each round a tile merges at most once,
// over the shortest links first, which keeps the tiles similar in size.
func (t *tiling) coarsen(tileCount int) error {
	for len(t.tiles) > tileCount {
		if len(t.links) == 0 {
			return fmt.Errorf("tile count is %d, expected at least %d: the network has that many separate parts", tileCount, len(t.tiles))
		}
		slices.SortStableFunc(t.links, func(a, b link) int { return cmp.Compare(a.length, b.length) })
		absorbers, isMerged := map[int]int{}, map[int]bool{}
		for _, current := range t.links {
			if len(t.tiles)-len(absorbers) > tileCount && !isMerged[current.Tail] && !isMerged[current.Head] {
				absorbers[current.Head], isMerged[current.Tail], isMerged[current.Head] = current.Tail, true, true
			}
		}
		t.mergeTiles(absorbers)
	}
	return nil
}

// mergeTiles removes each tile that is a key of absorbers, and attaches its links to the key's value.
func (t *tiling) mergeTiles(absorbers map[int]int) {
	var merged tiling
	indexes := make([]int, len(t.tiles))
	for index, current := range t.tiles {
		if _, isAbsorbed := absorbers[index]; !isAbsorbed {
			indexes[index], merged.tiles = len(merged.tiles), append(merged.tiles, current)
		}
	}
	for _, absorbed := range slices.Sorted(maps.Keys(absorbers)) {
		absorber := absorbers[absorbed]
		indexes[absorbed] = indexes[absorber]
		merged.tiles[indexes[absorber]].stations = slices.Concat(merged.tiles[indexes[absorber]].stations, t.tiles[absorbed].stations)
	}
	routesByEdge := map[sheaf.Edge]map[*route]bool{}
	for _, current := range t.links {
		edge := sheaf.Edge{Tail: indexes[current.Tail], Head: indexes[current.Head]}.SortEnds()
		if routes := routesByEdge[edge]; routes != nil {
			maps.Copy(routes, current.routes)
		} else if edge.Tail != edge.Head {
			routesByEdge[edge] = current.routes
			path := polyline{merged.tiles[edge.Tail].location, merged.tiles[edge.Head].location}
			merged.links = append(merged.links, link{Edge: edge, path: path, length: max(current.length, path.computeLength()), routes: current.routes})
		}
	}
	merged.notes = t.notes
	*t = merged
}
