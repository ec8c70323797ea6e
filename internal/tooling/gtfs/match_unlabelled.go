package gtfs

// The release with stored format 1 wrote no IDs. It named a station "central" or, if that was taken, "central_2", a
// tile between two stations "central.east.1", and a line "line-red". Its stations are found by name and location.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// minMergedCount is the number of stations without a tile from which maxBypassedShare applies.
	minMergedCount = 5
	// maxBypassedShare is the share of the overlaps between unlabelled stations that new stations may plausibly split.
	maxBypassedShare = 0.25
)

// isNumberedName reports whether name is slug, or slug with the number that told it from an equal one.
func isNumberedName(name, slug string) bool {
	prefix, number, _ := strings.Cut(name, "_")
	return prefix == slug && strings.Trim(number, "0123456789") == ""
}

func (d *deployedTile) isUnlabelledStation() bool {
	return !d.hasStopIDs() && !strings.Contains(d.Name, ".")
}

func (d *deployedTile) hasDepotStrip() bool {
	return slices.Contains(d.PrivateStrips, depotStripPrefix+d.Name)
}

func (d *deployedTile) isNamedAfter(station *stop) bool {
	return d.Name == makeName(station.name, station.id) || isNumberedName(d.Name, cmp.Or(makeSlug(station.name), makeSlug(station.id), "station"))
}

func (m *stationMatcher) listUnassignedStations() (stations []*stop) {
	for _, planned := range m.plan.tiles {
		if m.tilesByStation[planned.stations[0]] == nil {
			stations = append(stations, planned.stations[0])
		}
	}
	return stations
}

// matchUnlabelledTiles assigns the remaining stations to the tiles without stop IDs, and describes what prevents that.
// It returns an error if it cannot tell new stations from merged ones.
func (m *stationMatcher) matchUnlabelledTiles(isOriginalFeed bool) (mismatches []string, err error) {
	tiles := slices.DeleteFunc(slices.Clone(m.tiles), func(deployed *deployedTile) bool { return !deployed.isUnlabelledStation() })
	m.matchLocations(tiles)
	stations := m.listUnassignedStations()
	possibleMerges := m.listPossibleMerges()
	if len(possibleMerges) == 0 && len(stations) >= minMergedCount && m.measureBypassedShare(tiles) > maxBypassedShare {
		return []string{fmt.Sprintf("%d stations, among them stop %.80q (%.80s), appear to have been merged into tiles that have no stop_ids label",
			len(stations), stations[0].id, stations[0].name)}, nil
	}
	for _, deployed := range tiles {
		if len(deployed.stations) > 0 {
			continue
		}
		if index := slices.IndexFunc(stations, deployed.isNamedAfter); index >= 0 {
			station := stations[index]
			mismatches = append(mismatches, fmt.Sprintf("stop %.80q (%.80s) is %.0f m from tile %q, which has its name and no other station",
				station.id, station.name, deployed.measureDistance(station), deployed.Name))
		}
	}
	const labelAdvice = "give each listed tile a stop_ids label with the IDs of all of its stations"
	switch {
	case len(possibleMerges) == 0 || len(mismatches) > 0:
		return mismatches, nil
	case !isOriginalFeed:
		return nil, newMismatchError("stations without a tile may be new, or merged by --tiles into tiles without stop_ids", possibleMerges,
			"First extend the file with the feed of its first import and --original-feed, which adds the labels. "+
				"Without that feed, "+labelAdvice)
	case !m.matchMergedStations():
		return nil, newMismatchError("stations do not merge into the deployed tiles, although --original-feed is set", possibleMerges,
			"Use the feed and the --route-types of the first import, or "+labelAdvice)
	}
	return nil, nil
}

// matchLocations gives each of tiles the nearest station of its name, or else the nearest that remains.
func (m *stationMatcher) matchLocations(tiles []*deployedTile) {
	type pair struct {
		station  *stop
		deployed *deployedTile
		cost     float64
	}
	var pairs []pair
	for _, station := range m.listUnassignedStations() {
		for _, deployed := range tiles {
			switch distance := math.Round(deployed.measureDistance(station)); {
			case distance <= maxStationShift && deployed.isNamedAfter(station):
				pairs = append(pairs, pair{station, deployed, distance})
			case distance <= maxPlatformDistance && len(deployed.Location) > 0 && deployed.hasDepotStrip():
				// A tile that was added by hand has no such strip, and is not a renamed station.
				pairs = append(pairs, pair{station, deployed, 2*maxStationShift + distance})
			}
		}
	}
	// Stations with one name and location differ in their neighbours, and were numbered in this order of their IDs.
	slices.SortFunc(pairs, func(a, b pair) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), m.countCommonNeighbours(b.station, b.deployed)-m.countCommonNeighbours(a.station, a.deployed),
			strings.Compare(a.station.id, b.station.id), compareIDs(a.deployed.Name, b.deployed.Name))
	})
	for _, current := range pairs {
		if m.tilesByStation[current.station] == nil && len(current.deployed.stations) == 0 {
			m.assignStation(current.station, current.deployed)
		}
	}
}

func (m *stationMatcher) countCommonNeighbours(station *stop, deployed *deployedTile) (count int) {
	for _, neighbour := range m.neighbours[station] {
		if slices.ContainsFunc(deployed.neighbours, func(other *deployedTile) bool { return other.measureDistance(neighbour) <= maxLocationError }) {
			count++
		}
	}
	return count
}

// repeatMerges returns the tiles of an import with tileCount tiles, or nil if the network has more separate parts.
func (m *stationMatcher) repeatMerges(tileCount int) []tile {
	// Of two tiles, the one whose ID came first as text absorbed the other.
	compareTiles := func(a, b tile) int { return strings.Compare(a.stations[0].id, b.stations[0].id) }
	merged := tiling{tiles: slices.SortedFunc(slices.Values(m.plan.tiles), compareTiles)}
	for _, current := range m.plan.links {
		tail, _ := slices.BinarySearchFunc(merged.tiles, m.plan.tiles[current.Tail], compareTiles)
		head, _ := slices.BinarySearchFunc(merged.tiles, m.plan.tiles[current.Head], compareTiles)
		current.Edge, current.routes = sheaf.Edge{Tail: tail, Head: head}.SortEnds(), maps.Clone(current.routes)
		current.length = current.format1Length
		merged.links = append(merged.links, current)
	}
	if merged.coarsen(tileCount) != nil {
		return nil
	}
	return merged.tiles
}

// listPossibleMerges describes each station without a tile that the import may have merged into an unlabelled neighbour.
// The topology is the same as if that station had opened later, so only the operator can decide.
//
// The import merged over the shortest tracks first, but lengths exclude no station, because a newer feed may change them.
// The names and labels of other tiles exclude none either, because the operator may have edited them.
func (m *stationMatcher) listPossibleMerges() (mismatches []string) {
	stations := m.listUnassignedStations()
	for _, station := range stations {
		for _, neighbour := range m.neighbours[station] {
			if deployed := m.tilesByStation[neighbour]; deployed != nil && !deployed.hasStopIDs() {
				mismatches = append(mismatches, fmt.Sprintf("stop %.80q (%.80s) may have been merged into tile %q; the tile's stop_ids label must include %q if so, and is %q if it has one station",
					station.id, station.name, deployed.Name,
					strings.Join(slices.Concat(neighbour.memberIDs, station.memberIDs), stopIDSeparator), strings.Join(neighbour.memberIDs, stopIDSeparator)))
			}
		}
	}
	for _, deployed := range m.tiles {
		// No track leads to a tile whose own station the feed lacks.
		if len(stations) > 0 && len(deployed.stations) == 0 && deployed.isUnlabelledStation() && deployed.hasDepotStrip() {
			nearest := slices.MinFunc(stations, func(a, b *stop) int { return cmp.Compare(deployed.measureDistance(a), deployed.measureDistance(b)) })
			mismatches = append(mismatches, fmt.Sprintf("stop %.80q (%.80s) or another without a tile may have been merged into tile %q, whose own station the feed lacks; "+
				"if so, the tile also needs a name label with the names of all of its stations, separated by %q", nearest.id, nearest.name, deployed.Name, nameSeparator))
		}
	}
	return mismatches
}

// matchMergedStations repeats the merges of the import. If they yield the deployed tiles, it assigns the merged stations
// to those and reports so. With any other feed than that of the import, it may also assign new stations.
func (m *stationMatcher) matchMergedStations() bool {
	isAddedLater := func(deployed *deployedTile) bool {
		return len(deployed.stations) == 0 && !isNamedWithoutID(*deployed.TileSpec)
	}
	mergedTiles := m.repeatMerges(len(slices.DeleteFunc(slices.Clone(m.tiles), isAddedLater)))
	isAssigned := func(station *stop) bool { return m.tilesByStation[station] != nil }
	if mergedTiles == nil || slices.ContainsFunc(mergedTiles, func(planned tile) bool { return !slices.ContainsFunc(planned.stations, isAssigned) }) {
		return false
	}
	for _, planned := range mergedTiles {
		deployed := m.tilesByStation[planned.stations[slices.IndexFunc(planned.stations, isAssigned)]]
		for _, station := range planned.stations {
			if !isAssigned(station) {
				m.assignStation(station, deployed)
			}
		}
	}
	return true
}

// measureBypassedShare returns the share of the overlaps of tiles whose two stations no track of the feed joins.
func (m *stationMatcher) measureBypassedShare(tiles []*deployedTile) float64 {
	var count, bypassedCount float64
	for _, deployed := range tiles {
		for _, neighbour := range deployed.neighbours {
			if len(deployed.stations) == 0 || len(neighbour.stations) != 1 {
				continue
			}
			if count++; !slices.Contains(m.neighbours[deployed.stations[0]], neighbour.stations[0]) {
				bypassedCount++
			}
		}
	}
	return bypassedCount / max(count, 1)
}

// isNamedWithoutID reports whether spec is a station whose name holds none of its stop IDs.
func isNamedWithoutID(spec topology.TileSpec) bool {
	_, key := splitName(spec.Name)
	hasKey := slices.ContainsFunc(strings.Split(spec.Labels[stopIDLabel], stopIDSeparator), func(id string) bool { return makeKey(id) == key })
	// An ID may equal the slug: makeName names the station "Central" with the ID "central" "central_central".
	stationName, _, _ := strings.Cut(spec.Labels[nameLabel], nameSeparator)
	isSlug := spec.Name != stationName && spec.Name == makeSlug(stationName)
	return !strings.Contains(spec.Name, ".") && slices.Contains(spec.PrivateStrips, depotStripPrefix+spec.Name) && (!hasKey || isSlug)
}
