package gtfs

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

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
