package gtfs

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// trackMatcher finds the tiles and overlaps that an earlier import made of a track.
type trackMatcher struct {
	plan           *tiling
	current        *topology.Topology
	overlapIndexes map[string]int
	// pieceCounts has an entry for each prefix of the names of the tiles that subdivide a track.
	pieceCounts map[string]int
}

// followTracks directs and subdivides the tracks as current does. A new track gets pieces no longer than the
// longest existing one.
func (t *tiling) followTracks(current *topology.Topology) {
	m := trackMatcher{t, current, indexOverlaps(current.File), map[string]int{}}
	for _, spec := range current.File.Tiles {
		if index := strings.LastIndex(spec.Name, ".1of"); index >= 0 {
			count, _ := strconv.Atoi(spec.Name[index+len(".1of"):])
			m.pieceCounts[spec.Name[:index]] = min(count, generate.MaxTileCount)
		}
	}
	deployedPieces := m.removeExpressLinks()
	innerNames, maxPieceLength, isSubdivided := make([][]string, len(t.links)), 0.0, false
	var newLinks []int
	for index, whole := range t.links {
		names, exists := m.findInnerNames(whole)
		if !exists {
			whole.Tail, whole.Head, whole.path = whole.Head, whole.Tail, slices.Clone(whole.path)
			slices.Reverse(whole.path)
			names, exists = m.findInnerNames(whole)
		}
		if !exists {
			newLinks = append(newLinks, index)
			continue
		}
		t.links[index], innerNames[index] = whole, names
		maxPieceLength, isSubdivided = max(maxPieceLength, whole.length/float64(len(names)+1)), isSubdivided || len(names) > 0
	}
	for _, index := range newLinks {
		if whole := t.links[index]; isSubdivided && maxPieceLength > 0 {
			innerNames[index] = listInnerNames(t.getPiecePrefix(whole), int(min(math.Ceil(whole.length/maxPieceLength), generate.MaxTileCount)))
		}
	}
	t.splitLinks(innerNames)
	for _, piece := range deployedPieces {
		t.addDeployedPiece(piece)
	}
}

// findInnerNames reports whether whole is deployed in its direction, and returns the tiles that subdivide it.
func (m *trackMatcher) findInnerNames(whole link) (names []string, exists bool) {
	if _, isUndivided := m.overlapIndexes[m.plan.getOverlapName(whole)]; isUndivided {
		return nil, true
	}
	tail, head := m.plan.tiles[whole.Tail].name, m.plan.tiles[whole.Head].name
	prefixes := []string{m.plan.getPiecePrefix(whole)}
	// The name of a labelled tile keeps the ID that its station had at the import.
	if route := m.current.RoutesByTile[head]; route != nil && route.Labels[stopIDLabel] != "" {
		_, key := splitName(head)
		prefixes = slices.Insert(prefixes, 0, tail+"."+key)
	}
	for _, prefix := range prefixes {
		if count := m.pieceCounts[prefix]; count > 0 {
			return listInnerNames(prefix, count), true
		}
	}
	// These are the names of the release with stored format 1.
	for {
		name := fmt.Sprintf("%s.%s.%d", tail, head, len(names)+1)
		if m.current.RoutesByTile[name] == nil {
			return names, len(names) > 0
		}
		names = append(names, name)
	}
}

// listDeployedTracks returns a stop for each deployed tile, with the tile's name as its ID, and a track for each border.
func (m *trackMatcher) listDeployedTracks() (stops map[string]*stop, tracksByStop map[*stop][]*track) {
	stops, tracksByStop = map[string]*stop{}, map[*stop][]*track{}
	for _, spec := range m.current.File.Tiles {
		if len(spec.Location) > 0 {
			stops[spec.Name] = &stop{id: spec.Name, location: (*point)(spec.Location)}
		}
	}
	for _, overlap := range m.current.File.Overlaps {
		first, second := stops[overlap.Tiles[0]], stops[overlap.Tiles[1]]
		if length, isTrack := measureBorder(m.current, overlap); isTrack && first != nil && second != nil && overlap.Name == first.id+"--"+second.id {
			piece := &track{ends: [2]*stop{first, second}, length: length}
			tracksByStop[first], tracksByStop[second] = append(tracksByStop[first], piece), append(tracksByStop[second], piece)
		}
	}
	return stops, tracksByStop
}

// removeExpressLinks is foldExpressTracks for the stations that only the deployed topology has. It removes each new
// link that follows a chain of deployed overlaps, and returns those overlaps with the routes of the links.
func (m *trackMatcher) removeExpressLinks() (pieces []*track) {
	stops, tracksByStop := m.listDeployedTracks()
	m.plan.links = slices.DeleteFunc(m.plan.links, func(whole link) bool {
		from, to := stops[m.plan.tiles[whole.Tail].name], stops[m.plan.tiles[whole.Head].name]
		_, exists := m.findInnerNames(whole)
		whole.Tail, whole.Head = whole.Head, whole.Tail
		if _, existsReversed := m.findInnerNames(whole); exists || existsReversed || from == nil || to == nil {
			return false
		}
		if whole.source != nil && whole.source.isSeparate {
			return false
		}
		express := &track{ends: [2]*stop{from, to}, path: whole.path, length: whole.length, isStraightLine: whole.source == nil || whole.source.isStraightLine}
		chain, note := findLocalChain(tracksByStop, express)
		if note != "" {
			m.plan.notes = append(m.plan.notes, note)
		}
		for _, piece := range chain {
			if piece.routes == nil {
				piece.routes, pieces = map[*route]bool{}, append(pieces, piece)
			}
			maps.Copy(piece.routes, whole.routes)
		}
		return chain != nil
	})
	return pieces
}

// addDeployedPiece adds a result of removeExpressLinks, or only its routes if a link already stands for that overlap.
func (t *tiling) addDeployedPiece(piece *track) {
	var ends [2]int
	for side, end := range piece.ends {
		if ends[side] = slices.IndexFunc(t.tiles, func(planned tile) bool { return planned.name == end.id }); ends[side] < 0 {
			ends[side], t.tiles = len(t.tiles), append(t.tiles, tile{name: end.id, location: *end.location})
		}
	}
	edge := sheaf.Edge{Tail: ends[0], Head: ends[1]}
	if index := slices.IndexFunc(t.links, func(planned link) bool { return planned.Edge == edge }); index >= 0 {
		maps.Copy(piece.routes, t.links[index].routes) // The pieces of one track share their map.
		t.links[index].routes = piece.routes
	} else {
		t.links = append(t.links, link{Edge: edge, length: piece.length, routes: piece.routes})
	}
}
