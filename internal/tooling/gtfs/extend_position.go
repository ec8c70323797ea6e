package gtfs

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// linePosition locates a tile along the track from anchor, a deployed member of its line.
type linePosition struct {
	anchor string
	// firstTile follows anchor on the way to the tile. It is empty for anchor itself.
	firstTile string
	// distance is in centimetres.
	distance int64
}

// lineLayout locates the tiles that join a deployed line. The imported chainages cannot do that, because another
// import may walk the line's branches in another order and direction.
type lineLayout struct {
	current, imported *topology.Topology
	existing          *topology.Strip
	position          *topology.Field
	// trackLengths holds the imported line's tracks, by each of their tiles and the other.
	trackLengths map[string]map[string]int64
	positions    map[string]linePosition
}

func newLineLayout(existing *topology.Strip, current, imported *topology.Topology) *lineLayout {
	l := &lineLayout{
		current: current, imported: imported, existing: existing, position: imported.FieldsByName[generate.FieldPosition],
		trackLengths: map[string]map[string]int64{}, positions: map[string]linePosition{},
	}
	candidates := map[string]linePosition{}
	for _, overlap := range imported.File.Overlaps {
		if !slices.ContainsFunc(overlap.Strips, func(strip topology.StripSpec) bool { return strip.Name == existing.Name }) {
			continue
		}
		length := getOffset(imported.GetStrip(borderStripPrefix+overlap.Name), l.position, overlap.Tiles[0], overlap.Tiles[1])
		for side, tile := range overlap.Tiles {
			if l.trackLengths[tile] == nil {
				l.trackLengths[tile] = map[string]int64{}
			}
			l.trackLengths[tile][overlap.Tiles[1-side]] = length
			if _, isMember := findFrame(existing, tile); isMember {
				l.positions[tile] = linePosition{anchor: tile}
			}
		}
	}
	// Dijkstra's algorithm, from all deployed members at once.
	addCandidates := func(tile string) {
		from := l.positions[tile]
		for neighbour, length := range l.trackLengths[tile] {
			_, isLocated := l.positions[neighbour]
			if previous, exists := candidates[neighbour]; !isLocated && (!exists || from.distance+length < previous.distance) {
				candidates[neighbour] = linePosition{from.anchor, cmp.Or(from.firstTile, neighbour), from.distance + length}
			}
		}
	}
	for _, member := range slices.Sorted(maps.Keys(l.positions)) {
		addCandidates(member)
	}
	for len(candidates) > 0 {
		nearest := slices.MinFunc(slices.Collect(maps.Keys(candidates)), func(a, b string) int {
			return cmp.Or(cmp.Compare(candidates[a].distance, candidates[b].distance), cmp.Compare(a, b))
		})
		l.positions[nearest] = candidates[nearest]
		delete(candidates, nearest)
		addCandidates(nearest)
	}
	return l
}

// getOffset returns the location of tile in the position coordinates of anchor. Both are members of strip.
func getOffset(strip *topology.Strip, position *topology.Field, tile, anchor string) int64 {
	from, _ := findFrame(strip, tile)
	to, _ := findFrame(strip, anchor)
	return from.Get(position).Then(to.Get(position).Invert(0), 0).Offset
}

// locateTile returns the nearest deployed member along the track, or "", and the location of tile in its coordinates.
func (l *lineLayout) locateTile(tile string) (anchor string, offset int64) {
	located := l.positions[tile]
	if located.anchor != "" && l.isDescending(located) {
		return located.anchor, -located.distance
	}
	return located.anchor, located.distance
}

// isDescending reports whether the anchor's coordinate falls along the track to located.firstTile.
func (l *lineLayout) isDescending(located linePosition) bool {
	if farMember, length := l.findFarMember(located); farMember != "" {
		// The distances differ if the deployed chainage jumps between the two members, as it does once on a ring.
		if offset := getOffset(l.existing, l.position, farMember, located.anchor); max(offset, -offset) <= length+length/2 {
			return offset < 0
		}
	}
	// The track leads away from the anchor's nearest deployed neighbour. On a ring, another may lie beyond the jump.
	var nearestOffset int64
	for _, neighbour := range slices.Sorted(maps.Keys(l.trackLengths[located.anchor])) {
		if neighbour == located.firstTile {
			continue
		}
		member := l.positions[neighbour].anchor
		if member == located.anchor {
			member, _ = l.findFarMember(l.positions[neighbour])
		}
		if member == "" {
			continue
		}
		if offset := getOffset(l.existing, l.position, member, located.anchor); nearestOffset == 0 || max(offset, -offset) < max(nearestOffset, -nearestOffset) {
			nearestOffset = offset
		}
	}
	if nearestOffset == 0 {
		return l.isDescendingByBearing(located)
	}
	return nearestOffset > 0
}

// isDescendingByBearing is isDescending for an anchor whose imported tracks reach no other deployed member. The track with the
// closest bearing leads towards the nearest such member, unless it is the only one and points away. All others lead the opposite way.
func (l *lineLayout) isDescendingByBearing(located linePosition) bool {
	reference, referenceOffset := located.anchor, int64(0)
	for _, member := range l.existing.Members {
		offset := getOffset(l.existing, l.position, member.Name, located.anchor)
		if offset != 0 && (referenceOffset == 0 || max(offset, -offset) < max(referenceOffset, -referenceOffset)) {
			reference, referenceOffset = member.Name, offset
		}
	}
	origin := point(l.imported.RoutesByTile[located.anchor].Location)
	computeCosine := func(tile string) float64 {
		target := l.current.RoutesByTile[reference].Location
		if len(target) == 0 {
			return 0
		}
		return math.Cos(math.Atan2(origin.measureTo(point(target))) - math.Atan2(origin.measureTo(point(l.imported.RoutesByTile[tile].Location))))
	}
	neighbours := slices.Sorted(maps.Keys(l.trackLengths[located.anchor]))
	closest := slices.MaxFunc(neighbours, func(a, b string) int { return cmp.Compare(computeCosine(a), computeCosine(b)) })
	leadsToReference := located.firstTile == closest && (len(neighbours) > 1 || computeCosine(closest) > 0)
	return leadsToReference == (referenceOffset < 0)
}

// findFarMember returns the nearest other member that the anchor reaches through located.firstTile, or "", and the track's length.
func (l *lineLayout) findFarMember(located linePosition) (member string, length int64) {
	for tile, near := range l.positions {
		if near.firstTile != located.firstTile {
			continue
		}
		for neighbour, trackLength := range l.trackLengths[tile] {
			far := l.positions[neighbour]
			total := near.distance + trackLength + far.distance
			if far.anchor != located.anchor && (member == "" || cmp.Or(cmp.Compare(total, length), cmp.Compare(far.anchor, member)) < 0) {
				member, length = far.anchor, total
			}
		}
	}
	return member, length
}
