package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
)

// maxPlausibleLength is the length of track, in metres, from which a station's location is more likely
// wrong than right: latitude and longitude are swapped, or one is 0 or has lost its sign.
const maxPlausibleLength = 200_000

// track joins two stations that a trip visits one after the other.
type track struct {
	// ends is in order of stop_id, and path leads from the first to the second.
	ends   [2]*stop
	path   polyline
	length float64
	routes map[*route]bool
	// hasMeasures is set if a trip gives shape_dist_traveled at both ends, and isMeasured if path follows it.
	hasMeasures, isMeasured bool
	// isStraightLine is set if no shape gives path.
	isStraightLine bool
	// isSeparate is set if the feed shows that the track does not follow the shorter ones beside it.
	isSeparate bool
	// travelledDistance is the first positive difference of shape_dist_traveled between the ends, in the feed's unit, or 0.
	travelledDistance float64
	// triedShapes holds the IDs of the shapes that have been searched for both ends.
	triedShapes map[string]bool
	// format1Length is the length by which the release with stored format 1 chose the stations to merge.
	format1Length float64
}

// addPath takes the path from one more trip, unless an earlier trip gave one as reliable. Measures are
// more reliable than locations, which are ambiguous where a shape passes a station twice.
func (t *track) addPath(shapeID string, tripShape shape, getAlignedShape func() shape, from, to visit) {
	if t.isMeasured {
		return
	}
	t.hasMeasures = t.hasMeasures || !math.IsNaN(from.measure+to.measure)
	if t.travelledDistance == 0 && to.measure > from.measure {
		t.travelledDistance = to.measure - from.measure
	}
	path := tripShape.cutByMeasure(from, to)
	if t.isMeasured = path != nil; !t.isMeasured && !t.triedShapes[shapeID] {
		t.triedShapes[shapeID] = true
		if t.path == nil {
			path = getAlignedShape().cutInEitherDirection(*from.station.location, *to.station.location)
		}
		if t.format1Length == 0 {
			t.format1Length = tripShape.measureAsFormat1(*from.station.location, *to.station.location)
		}
	}
	if path == nil {
		return
	}
	if t.path = path; from.station != t.ends[0] {
		slices.Reverse(t.path)
	}
}

func (t *track) getOpposite(station *stop) *stop {
	if t.ends[0] == station {
		return t.ends[1]
	}
	return t.ends[0]
}

// listTracks returns the tracks of the imported trips, shortest first.
func (f *feed) listTracks() []*track {
	tracksByEnds := map[[2]*stop]*track{}
	var tracks []*track
	for _, id := range slices.Sorted(maps.Keys(f.trips)) {
		entry := f.trips[id]
		if entry == nil {
			continue
		}
		visits := sortBySequence(entry.visits)
		getAlignedShape := sync.OnceValue(func() shape { return f.shapes[entry.shapeID].alignWithTrip(visits) })
		for index := 1; index < len(visits); index++ {
			from, to := visits[index-1], visits[index]
			ends := [2]*stop{from.station, to.station}
			if ends[0] == ends[1] {
				continue
			}
			slices.SortFunc(ends[:], compareStops)
			current := tracksByEnds[ends]
			if current == nil {
				current = &track{ends: ends, routes: map[*route]bool{}, triedShapes: map[string]bool{}}
				tracksByEnds[ends], tracks = current, append(tracks, current)
			}
			current.routes[entry.route] = true
			current.addPath(entry.shapeID, f.shapes[entry.shapeID], getAlignedShape, from, to)
		}
	}
	f.measureTracks(tracks)
	slices.SortFunc(tracks, func(a, b *track) int {
		return cmp.Or(cmp.Compare(a.length, b.length), compareStops(a.ends[0], b.ends[0]), compareStops(a.ends[1], b.ends[1]))
	})
	return tracks
}

func compareStops(a, b *stop) int { return compareIDs(a.id, b.id) }

// measureTracks sets each track's length, and adds notes on those that are estimates or implausible.
func (f *feed) measureTracks(tracks []*track) {
	straightCount, unmeasuredCount := 0, 0
	for _, current := range tracks {
		if current.path == nil {
			current.path = polyline{*current.ends[0].location, *current.ends[1].location}
			current.isStraightLine = true
			straightCount++
		}
		if current.hasMeasures && !current.isMeasured {
			unmeasuredCount++
		}
		if current.length = current.path.computeLength(); current.length > maxPlausibleLength {
			f.notes = append(f.notes, fmt.Sprintf("the track between stops %.80q and %.80q is %.0f km long; check their stop_lat and stop_lon",
				current.ends[0].id, current.ends[1].id, current.length/1000))
		}
		if current.isMeasured {
			current.format1Length = current.length
		} else if current.format1Length == 0 {
			current.format1Length = current.ends[0].location.computeDistance(*current.ends[1].location)
		}
	}
	f.addNote(straightCount, "station pairs joined by a straight line because no shape passes both")
	f.addNote(unmeasuredCount, "station pairs whose shape_dist_traveled is ignored because that of shapes.txt is missing or does not match")
}
