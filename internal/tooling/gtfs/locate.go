package gtfs

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

const (
	// minCorridorMetres is how far a vehicle may be from the straight segment between two tiles. A track curves, so a long
	// segment allows half of its length.
	minCorridorMetres = 300
	// maxTrackErrorMetres allows for the error of coordinates and the width of a line.
	maxTrackErrorMetres = 50
	// maxPositionErrorMetres is how much farther from its tile a vehicle may be than its position says, where the tiles'
	// locations do not describe the track: beyond a terminus, and beside merged stations.
	maxPositionErrorMetres = 150
)

// The reasons for which Locate places no vehicle.
var (
	ErrUnknownRoute    = errors.New("route_id has no line strip")
	ErrNoLocation      = errors.New("neither coordinates nor stop_id")
	ErrUnknownStop     = errors.New("unknown stop_id")
	ErrStopOffLine     = errors.New("stop_id is not on the route's line")
	ErrMergedStop      = errors.New("stop_id is one of several stations of a tile; --schedule has its location")
	ErrFarFromLine     = errors.New("coordinates are far from the route's line")
	ErrAmbiguousBranch = errors.New("coordinates fit several branches of the route's line")
)

// Vehicle is what a realtime feed says of one. The coordinates 0,0 and empty IDs count as absent.
type Vehicle struct {
	RouteID, TripID, StopID string
	Longitude, Latitude     float64
}

// HasCoordinates is false for NaN and for values out of range.
func (v Vehicle) HasCoordinates() bool {
	return point{v.Longitude, v.Latitude} != unknownLocation && math.Abs(v.Longitude) <= 180 && math.Abs(v.Latitude) <= 90
}

func (n *Network) findRoute(routeID string) *deployedRoute {
	return cmp.Or(n.routesByID[routeID], n.routesByKey[makeKey(routeID)])
}

// HasRoute reports whether routeID has a line strip.
func (n *Network) HasRoute(routeID string) bool { return n.findRoute(routeID) != nil }

// Locate places a vehicle by its coordinates, or else at its stop.
func (n *Network) Locate(vehicle Vehicle, schedule Schedule) (Placement, error) {
	served := n.findRoute(vehicle.RouteID)
	if served == nil {
		return Placement{}, ErrUnknownRoute
	}
	tile := n.tilesByStopID[vehicle.StopID]
	switch {
	case vehicle.HasCoordinates() && len(served.segments) > 0:
		return served.projectLocation(point{vehicle.Longitude, vehicle.Latitude}, tile, n.listTripSections(served, schedule.getTrip(vehicle.TripID)))
	case vehicle.StopID == "":
		return Placement{}, ErrNoLocation
	case tile == "":
		return Placement{}, ErrUnknownStop
	case served.stripsByTile[tile] == "":
		return Placement{}, ErrStopOffLine
	}
	// The tile has the name and the location of its first station. Earlier imports hide a merge of stations with one name.
	location, spec := schedule.findLocation(vehicle.StopID), n.tiles[tile]
	isElsewhere := location != nil && len(spec.Location) > 0 && location.computeDistance(point(spec.Location)) > maxPlatformDistance
	if _, key := splitName(tile); key == makeKey(vehicle.StopID) || !hasMergedStations(spec) && !isElsewhere {
		return Placement{Tile: tile, Strip: served.stripsByTile[tile], IsAtStop: true}, nil
	}
	if location == nil {
		return Placement{}, ErrMergedStop
	}
	placement, err := served.projectLocation(*location, tile, nil)
	placement.IsAtStop = err == nil
	return placement, err
}

// candidate is a location's projection on a segment whose corridor contains it.
type candidate struct {
	*lineSegment
	// side is the index of the nearer tile. distance is along the segment from that tile, and negative beyond the tile.
	side     int
	distance float64
	// offset is the distance to the segment, and tileDistance that to the nearer tile. All are in metres.
	offset, tileDistance float64
	// isReachable is set if the track is long enough to pass the location.
	isReachable bool
}

func (c candidate) getTile() string { return c.tiles[c.side] }

func (c candidate) computePosition() int64 {
	return int64(math.Round(c.distance / max(c.measureChord(), math.SmallestNonzeroFloat64) * float64(c.extents[c.side])))
}

// isEquivalent reports whether the two have one tile, and about one position unless either lies at or beyond that tile.
func (c candidate) isEquivalent(other candidate) bool {
	isClose := math.Abs(float64(c.computePosition()-other.computePosition())) <= minCorridorMetres*centimetresPerMetre
	return c.getTile() == other.getTile() && (isClose || min(c.distance, other.distance) < minSegmentLength)
}

func (s *lineSegment) measureChord() float64 { return s.ends[0].computeDistance(s.ends[1].point) }

// listCandidates returns the nearest first.
func (r *deployedRoute) listCandidates(location point) (candidates []candidate) {
	for index := range r.segments {
		segment := &r.segments[index]
		projected, length := segment.ends.project(location, 0, 0), segment.measureChord()
		if projected.offset > max(minCorridorMetres, length/2) {
			continue
		}
		c := candidate{lineSegment: segment, distance: projected.chainage, offset: projected.offset}
		if c.distance > length/2 {
			c.side, c.distance = 1, length-c.distance
		}
		near, far := segment.ends[c.side], segment.ends[1-c.side]
		c.tileDistance = near.computeDistance(location)
		c.isReachable = c.tileDistance+far.computeDistance(location) <= segment.trackLength+maxTrackErrorMetres
		if c.distance < minSegmentLength && length > 0 {
			segmentEast, segmentNorth := near.measureTo(far.point)
			east, north := near.measureTo(location)
			c.distance = (east*segmentEast + north*segmentNorth) / length
		}
		candidates = append(candidates, c)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.offset, b.offset) })
	return candidates
}

// projectLocation returns the position on the vehicle's branch, at the nearer tile of the nearest segment. stopTile and
// tripSections are empty if the vehicle's stop or trip is unknown.
func (r *deployedRoute) projectLocation(location point, stopTile string, tripSections []int) (Placement, error) {
	candidates := r.listCandidates(location)
	if len(candidates) == 0 {
		return Placement{}, ErrFarFromLine
	}
	chosen, err := chooseBranch(candidates, r.sectionsByTile[stopTile], tripSections)
	if err != nil {
		return Placement{}, err
	}
	isBeyondTile := chosen.distance < 0
	isBeyondTerminus := isBeyondTile && len(r.segmentsByTile[chosen.getTile()]) == 1
	if isBeyondTile && (!isBeyondTerminus || chosen.isReachable || chosen.tileDistance <= maxPositionErrorMetres) {
		chosen.distance = 0
	}
	if (chosen.hasMergedTile || isBeyondTerminus && !chosen.isReachable) && chosen.tileDistance-math.Abs(chosen.distance) > maxPositionErrorMetres {
		return Placement{}, ErrFarFromLine
	}
	return Placement{Tile: chosen.getTile(), Strip: chosen.strip, Position: chosen.computePosition()}, nil
}

// listTripSections returns the sections on which trip runs.
func (n *Network) listTripSections(served *deployedRoute, trip *scheduledTrip) (sections []int) {
	for index := 1; index < len(trip.visits); index++ {
		ends := [2]string{n.tilesByStopID[trip.visits[index-1].value.id], n.tilesByStopID[trip.visits[index].value.id]}
		if _, isKnown := served.pathsByEnds[ends]; !isKnown {
			served.pathsByEnds[ends] = served.findPath(ends[0], ends[1])
		}
		sections = append(sections, served.pathsByEnds[ends]...)
	}
	return sections
}

// findPath returns the section that joins two tiles, or else those of the shortest path, or nil.
func (r *deployedRoute) findPath(from, to string) (sections []int) {
	if index := slices.IndexFunc(r.sectionsByTile[from], func(section int) bool { return slices.Contains(r.sectionsByTile[to], section) }); index >= 0 && from != to {
		return r.sectionsByTile[from][index : index+1]
	}
	distances, arrivals, previousTiles := map[string]float64{from: 0}, map[string]int{}, map[string]string{}
	for pending := []string{from}; len(pending) > 0; pending = pending[1:] {
		for _, index := range r.segmentsByTile[pending[0]] {
			distance := distances[pending[0]] + r.segments[index].trackLength
			for _, tile := range r.segments[index].tiles {
				if known, isReached := distances[tile]; !isReached || distance < known {
					distances[tile], arrivals[tile], previousTiles[tile], pending = distance, r.segments[index].section, pending[0], append(pending, tile)
				}
			}
		}
	}
	for tile := to; previousTiles[tile] != ""; tile = previousTiles[tile] {
		sections = append(sections, arrivals[tile])
	}
	return slices.Compact(sections)
}

// chooseBranch returns the nearest of candidates that is on the vehicle's branch. The topology has no shapes, so a curved
// track may be nearer to the segment of another branch than to its own.
func chooseBranch(candidates []candidate, stopSections, tripSections []int) (candidate, error) {
	// Each section counts with its nearest segment, if the location is beside that.
	branches, seenSections := candidates[:1:1], []int{candidates[0].section}
	for _, other := range candidates[1:] {
		if !slices.Contains(seenSections, other.section) && (other.distance > 0 || other.isReachable) {
			branches, seenSections = append(branches, other), append(seenSections, other.section)
		}
	}
	for _, sections := range [][]int{tripSections, stopSections} {
		matches := slices.DeleteFunc(slices.Clone(branches), func(c candidate) bool { return !slices.Contains(sections, c.section) })
		if len(matches) == 0 {
			continue
		}
		// A vehicle may be diverted, have an outdated stop_id, or pass through another section without a stop.
		if nearest, match := branches[0], matches[0]; nearest.offset <= maxTrackErrorMetres && match.offset > maxTrackErrorMetres && !match.isReachable {
			if !nearest.isEquivalent(match) {
				return candidate{}, ErrAmbiguousBranch
			}
			return nearest, nil
		}
		branches = matches
	}
	nearest := branches[0]
	for _, other := range branches[1:] {
		// A track that is long enough to pass the location may do so, however near the segment of another is.
		isClearlyNearest := nearest.offset <= maxTrackErrorMetres && other.offset > nearest.offset+maxTrackErrorMetres
		if (other.isReachable || !nearest.isReachable && !isClearlyNearest) && !nearest.isEquivalent(other) {
			return candidate{}, ErrAmbiguousBranch
		}
	}
	return nearest, nil
}
