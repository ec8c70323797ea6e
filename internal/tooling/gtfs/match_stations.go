package gtfs

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The labels of a tile with stations, and the separators of their lists.
const (
	nameLabel, nameSeparator     = "name", " / "
	stopIDLabel, stopIDSeparator = "stop_ids", ","
)

const (
	// maxStationShift is how far, in metres, a newer feed may move a station that keeps its name. A renamed one may
	// move by maxPlatformDistance.
	maxStationShift = 1000
	// maxLocationError is the distance, in metres, up to which two locations count as the same.
	maxLocationError = 10
)

// deployedTile is a tile of the topology that is being extended.
type deployedTile struct {
	*topology.TileSpec
	neighbours []*deployedTile
	// stations are those of the feed that belong to the tile.
	stations []*stop
}

func listDeployedTiles(file *topology.File) (tiles []*deployedTile, byName map[string]*deployedTile) {
	byName = map[string]*deployedTile{}
	for index := range file.Tiles {
		deployed := &deployedTile{TileSpec: &file.Tiles[index]}
		tiles, byName[deployed.Name] = append(tiles, deployed), deployed
	}
	for _, overlap := range file.Overlaps {
		first, second := byName[overlap.Tiles[0]], byName[overlap.Tiles[1]]
		first.neighbours, second.neighbours = append(first.neighbours, second), append(second.neighbours, first)
	}
	return tiles, byName
}

func (d *deployedTile) hasStopIDs() bool { return d.Labels[stopIDLabel] != "" }

// measureDistance is 0 for a tile with no location, which contradicts no station.
func (d *deployedTile) measureDistance(station *stop) float64 {
	if len(d.Location) == 0 {
		return 0
	}
	return station.location.computeDistance(point(d.Location))
}

func (d *deployedTile) listsName(station *stop) bool {
	enclose := func(names string) string { return strings.ToLower(nameSeparator + names + nameSeparator) }
	return strings.Contains(enclose(d.Labels[nameLabel]), enclose(cmp.Or(station.name, station.id)))
}

// mayBeMerged reports that the tile may stand for further stations than the one at its location.
func (d *deployedTile) mayBeMerged() bool {
	return len(d.stations) > 1 || strings.Contains(d.Labels[nameLabel], nameSeparator)
}

// hasVacantLocation reports that none of the tile's stations is at its location.
func (d *deployedTile) hasVacantLocation() bool {
	return len(d.Location) > 0 && !slices.ContainsFunc(d.stations, func(own *stop) bool { return d.measureDistance(own) <= maxLocationError })
}

// hasLostSameNameStation reports that the tile had a station with the name of station, possibly nearby, that its IDs no longer select.
func (d *deployedTile) hasLostSameNameStation(station *stop) bool {
	if d.measureDistance(station) > maxStationShift && !d.mayBeMerged() || !d.listsName(station) {
		return false
	}
	// The label of a merged tile lists a name once, even if several of its stations have it.
	hasSameName, idCount := false, 0
	for _, own := range d.stations {
		hasSameName, idCount = hasSameName || strings.EqualFold(own.name, station.name), idCount+len(own.memberIDs)
	}
	return !hasSameName || d.mayBeMerged() && idCount < len(strings.Split(d.Labels[stopIDLabel], stopIDSeparator))
}

// stationMatcher assigns the stations of a feed to the deployed tiles.
type stationMatcher struct {
	// plan has one tile for each station.
	plan           *tiling
	tiles          []*deployedTile
	tilesByName    map[string]*deployedTile
	tilesByStation map[*stop]*deployedTile
	neighbours     map[*stop][]*stop
}

// followStations gives each station the name of its deployed tile, and merges the stations that share one. It returns
// a description of each station whose ID contradicts its name and location, and then changes nothing.
func (t *tiling) followStations(current *topology.File, isOriginalFeed bool) (mismatches []string, err error) {
	m := &stationMatcher{plan: t, tilesByStation: map[*stop]*deployedTile{}, neighbours: map[*stop][]*stop{}}
	m.tiles, m.tilesByName = listDeployedTiles(current)
	for _, current := range t.links {
		tail, head := t.tiles[current.Tail].stations[0], t.tiles[current.Head].stations[0]
		m.neighbours[tail], m.neighbours[head] = append(m.neighbours[tail], head), append(m.neighbours[head], tail)
	}
	m.matchStopIDs()
	if mismatches, err = m.matchUnlabelledTiles(isOriginalFeed); err != nil {
		return nil, err
	}
	for _, planned := range t.tiles {
		if mismatch := m.describeMismatch(planned); mismatch != "" {
			mismatches = append(mismatches, fmt.Sprintf("stop %.80q (%.80s) %s", planned.stations[0].id, planned.stations[0].name, mismatch))
		}
	}
	if len(mismatches) == 0 {
		m.renameTiles()
	}
	return mismatches, nil
}

func (m *stationMatcher) assignStation(station *stop, deployed *deployedTile) {
	m.tilesByStation[station], deployed.stations = deployed, append(deployed.stations, station)
}

func (m *stationMatcher) matchStopIDs() {
	tilesByStopID := map[string]*deployedTile{}
	for _, deployed := range m.tiles {
		for id := range strings.SplitSeq(deployed.Labels[stopIDLabel], stopIDSeparator) {
			tilesByStopID[strings.TrimSpace(id)] = deployed
		}
	}
	for _, planned := range m.plan.tiles {
		station := planned.stations[0]
		deployed := tilesByStopID[station.id]
		// The name identifies a station whose ID the label cannot hold, because it contains the separator.
		if sameNameTile := m.tilesByName[planned.name]; deployed == nil && sameNameTile != nil && sameNameTile.hasStopIDs() {
			deployed = sameNameTile
		}
		for _, id := range station.memberIDs {
			deployed = cmp.Or(deployed, tilesByStopID[id])
		}
		if deployed != nil {
			m.assignStation(station, deployed)
		}
	}
}

// describeMismatch returns "" if the station of planned is new, or is plausibly that of its deployed tile.
func (m *stationMatcher) describeMismatch(planned tile) string {
	station := planned.stations[0]
	own := m.tilesByStation[station]
	if own != nil && (!own.hasStopIDs() || own.listsName(station) && own.measureDistance(station) <= maxLocationError) {
		return ""
	}
	switch former := m.findFormerTile(station, own); {
	case former != nil:
		return fmt.Sprintf("appears to be the station of tile %q, whose stop_ids are %.200q", former.Name, former.Labels[stopIDLabel])
	case own == nil && m.tilesByName[planned.name] != nil:
		return fmt.Sprintf("would get the name of tile %q, which is %.0f m away", planned.name, m.tilesByName[planned.name].measureDistance(station))
	case own != nil && !m.isPlausible(station, own):
		return fmt.Sprintf("is %.0f m from tile %q, whose stop_ids list it", own.measureDistance(station), own.Name)
	}
	return ""
}

// findFormerTile returns the nearest tile, other than own, that has lost a station with the name or the location of station.
func (m *stationMatcher) findFormerTile(station *stop, own *deployedTile) (former *deployedTile) {
	minDistance := math.Inf(1)
	for _, deployed := range m.tiles {
		distance := deployed.measureDistance(station)
		if deployed == own || !deployed.hasStopIDs() || distance >= minDistance {
			continue
		}
		if deployed.hasLostSameNameStation(station) && (own == nil || !own.listsName(station)) || distance <= maxLocationError && deployed.hasVacantLocation() {
			former, minDistance = deployed, distance
		}
	}
	return former
}

// isPlausible reports whether station can be the one that had its ID when deployed was imported.
func (m *stationMatcher) isPlausible(station *stop, deployed *deployedTile) bool {
	if distance := deployed.measureDistance(station); distance <= maxPlatformDistance || distance <= maxStationShift && deployed.listsName(station) {
		return true
	}
	if _, key := splitName(deployed.Name); !deployed.mayBeMerged() || key == makeKey(station.id) {
		return false
	}
	// The topology lacks the location of a station that was merged into another, so its tracks decide.
	return slices.ContainsFunc(m.neighbours[station], func(neighbour *stop) bool {
		other := m.tilesByStation[neighbour]
		return other == nil || other == deployed || slices.Contains(deployed.neighbours, other)
	})
}

func (m *stationMatcher) renameTiles() {
	indexes, absorbers := map[*stop]int{}, map[int]int{}
	for index, planned := range m.plan.tiles {
		indexes[planned.stations[0]] = index
	}
	for _, deployed := range m.tiles {
		slices.SortStableFunc(deployed.stations, func(a, b *stop) int { return cmp.Compare(deployed.measureDistance(a), deployed.measureDistance(b)) })
		for position, station := range deployed.stations {
			if m.plan.tiles[indexes[station]].name = deployed.Name; position > 0 {
				absorbers[indexes[station]] = indexes[deployed.stations[0]]
			}
		}
	}
	if len(absorbers) > 0 {
		m.plan.mergeTiles(absorbers)
	}
}
