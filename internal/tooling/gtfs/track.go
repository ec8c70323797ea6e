package gtfs

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// maxExpressDetour is how much longer than an express run a chain of shorter tracks may be, and still
// count as the same track. Without shapes the run is a straight line, while the chain follows the curves.
const maxExpressDetour = 1.2

// track joins two stations that a trip visits one after the other.
type track struct {
	// ends is in order of stop_id, and path leads from the first to the second.
	ends   [2]*stop
	path   polyline
	length float64
	routes map[*route]bool
	// triedShapes holds the IDs of the shapes that do not pass both ends.
	triedShapes map[string]bool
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
		stations := slices.Compact(sortBySequence(entry.visits))
		for index := 1; index < len(stations); index++ {
			from, to := stations[index-1], stations[index]
			ends := [2]*stop{from, to}
			if from.id > to.id {
				ends = [2]*stop{to, from}
			}
			current := tracksByEnds[ends]
			if current == nil {
				current = &track{ends: ends, routes: map[*route]bool{}, triedShapes: map[string]bool{}}
				tracksByEnds[ends], tracks = current, append(tracks, current)
			}
			current.routes[entry.route] = true
			if current.path == nil && !current.triedShapes[entry.shapeID] {
				current.triedShapes[entry.shapeID] = true
				if current.path = cutShape(f.shapes[entry.shapeID], *from.location, *to.location); from != ends[0] {
					slices.Reverse(current.path)
				}
			}
		}
	}
	straightCount := 0
	for _, current := range tracks {
		if current.path == nil {
			current.path = polyline{*current.ends[0].location, *current.ends[1].location}
			straightCount++
		}
		current.length = current.path.computeLength()
	}
	f.addNote(straightCount, "station pairs joined by a straight line because no shape passes both")
	slices.SortFunc(tracks, func(a, b *track) int {
		return cmp.Or(cmp.Compare(a.length, b.length), strings.Compare(a.ends[0].id, b.ends[0].id), strings.Compare(a.ends[1].id, b.ends[1].id))
	})
	return tracks
}

// foldExpressTracks removes each track that only skips the stations of shorter ones, and moves its
// routes onto those: an express train passes through the tiles of the stations that it skips.
// tracks must be sorted by length.
func foldExpressTracks(tracks []*track) []*track {
	tracksByStation := map[*stop][]*track{}
	var kept []*track
	for _, current := range tracks {
		chain := findChain(tracksByStation, current.ends[0], current.ends[1], maxExpressDetour*current.length)
		for _, local := range chain {
			maps.Copy(local.routes, current.routes)
		}
		if chain == nil {
			kept = append(kept, current)
			for _, station := range current.ends {
				tracksByStation[station] = append(tracksByStation[station], current)
			}
		}
	}
	return kept
}

// findChain returns the tracks of the shortest path between two stations, or nil if it is longer than
// maxLength. It is Dijkstra's algorithm; maxLength keeps the frontier small enough for a plain slice.
func findChain(tracksByStation map[*stop][]*track, from, to *stop, maxLength float64) []*track {
	distances, arrivals := map[*stop]float64{from: 0}, map[*stop]*track{}
	for frontier := []*stop{from}; len(frontier) > 0; {
		station := slices.MinFunc(frontier, func(a, b *stop) int { return cmp.Compare(distances[a], distances[b]) })
		frontier = slices.DeleteFunc(frontier, func(other *stop) bool { return other == station })
		if station == to {
			var chain []*track
			for ; station != from; station = arrivals[station].getOpposite(station) {
				chain = append(chain, arrivals[station])
			}
			return chain
		}
		for _, next := range tracksByStation[station] {
			neighbour, distance := next.getOpposite(station), distances[station]+next.length
			if known, isReached := distances[neighbour]; distance <= maxLength && (!isReached || distance < known) {
				distances[neighbour], arrivals[neighbour], frontier = distance, next, append(frontier, neighbour)
			}
		}
	}
	return nil
}
