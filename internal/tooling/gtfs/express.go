package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// A feed lists stops, not tracks. A run that skips stations either passes through them or has a track of its own, such as the
// direct leg of a wye. findLocalChain decides by the best evidence in the feed: the run's shape, else its shape_dist_traveled,
// else the length. It reports every decision that the evidence does not prove. The route_type is no evidence, since metros and trains share tracks.

const (
	// maxExpressDetour is how much longer than an express run a chain of shorter tracks may be, and still
	// count as the same track. Without shapes the run is a straight line, while the chain follows the curves.
	maxExpressDetour = 1.2
	// maxExpressOffset is how far, in metres, the shape of an express run may be from the local track at a station that it skips.
	maxExpressOffset = 150
	// maxMeasureError is the relative difference up to which two values of shape_dist_traveled count as equal.
	maxMeasureError = 0.01
)

// foldExpressTracks removes each track that only skips the stations of shorter ones, and moves its
// routes onto those: an express train passes through the tiles of the stations that it skips.
// tracks must be sorted by length.
func foldExpressTracks(tracks []*track) (kept []*track, notes []string) {
	tracksByStation := map[*stop][]*track{}
	for _, current := range tracks {
		chain, note := findLocalChain(tracksByStation, current)
		if note != "" {
			notes = append(notes, note)
		}
		for _, local := range chain {
			maps.Copy(local.routes, current.routes)
		}
		if chain == nil {
			current.isSeparate = note != ""
			kept = append(kept, current)
			for _, station := range current.ends {
				tracksByStation[station] = append(tracksByStation[station], current)
			}
		}
	}
	return kept, notes
}

// findLocalChain returns the tracks on which express runs, or nil if it has its own. note is empty unless that is a guess.
func findLocalChain(tracksByStation map[*stop][]*track, express *track) (chain []*track, note string) {
	chain = findChain(tracksByStation, express, func(*track, *stop) bool { return true })
	if chain == nil {
		return nil, ""
	}
	run := fmt.Sprintf("the run between stops %.80q and %.80q", express.ends[0].id, express.ends[1].id)
	if !express.isStraightLine {
		isNear := func(local *track, station *stop) bool {
			return express.computeOffset(local, station) <= maxExpressOffset
		}
		if nearChain := findChain(tracksByStation, express, isNear); nearChain != nil {
			return nearChain, ""
		}
		station, offset := express.findFarthestStation(chain)
		return nil, fmt.Sprintf("%s gets a track of its own, because its shape passes %.0f m from stop %.80q", run, offset, station.id)
	}
	skipped := chain[0].getOpposite(express.ends[1]).id
	travelledDistance, length := sumChain(chain)
	isMeasured := travelledDistance > 0 && express.travelledDistance > 0
	switch {
	case isMeasured && isAboutEqual(express.travelledDistance, travelledDistance):
		return chain, ""
	// Some exporters add up straight lines, which says nothing about the track.
	case isMeasured && !isAboutEqual(express.travelledDistance/express.length, travelledDistance/length):
		return nil, fmt.Sprintf("%s gets a track of its own, because its shape_dist_traveled is %g, and that via stop %.80q is %g",
			run, express.travelledDistance, skipped, travelledDistance)
	}
	return chain, fmt.Sprintf("%s has no shape, and is taken to pass through stop %.80q because that way is at most 20%% longer", run, skipped)
}

func isAboutEqual(a, b float64) bool { return math.Abs(a-b) <= maxMeasureError*max(a, b) }

// sumChain returns a travelledDistance of 0 if that of any track is unknown.
func sumChain(chain []*track) (travelledDistance, length float64) {
	for _, local := range chain {
		travelledDistance += local.travelledDistance
		length += local.length
	}
	if slices.ContainsFunc(chain, func(local *track) bool { return local.travelledDistance == 0 }) {
		return 0, length
	}
	return travelledDistance, length
}

// computeOffset returns the distance from t to where local reaches station, which the station's own location may miss.
func (t *track) computeOffset(local *track, station *stop) float64 {
	switch {
	case station == t.ends[0] || station == t.ends[1]:
		return 0
	case local.path == nil:
		return t.path.computeOffset(*station.location)
	case station == local.ends[0]:
		return t.path.computeOffset(local.path[0])
	}
	return t.path.computeOffset(local.path[len(local.path)-1])
}

func (t *track) findFarthestStation(chain []*track) (farthest *stop, maxOffset float64) {
	for _, local := range chain {
		for _, station := range local.ends {
			if offset := t.computeOffset(local, station); offset >= maxOffset {
				farthest, maxOffset = station, offset
			}
		}
	}
	return farthest, maxOffset
}

// findChain returns the tracks of the shortest path between the ends of express, the last first, or nil if maxExpressDetour excludes it.
// A track leads to a station only if isAllowed. It is Dijkstra's algorithm; the limit keeps the frontier small enough for a plain slice.
func findChain(tracksByStation map[*stop][]*track, express *track, isAllowed func(*track, *stop) bool) []*track {
	from, to, maxLength := express.ends[0], express.ends[1], maxExpressDetour*express.length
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
			known, isReached := distances[neighbour]
			if distance <= maxLength && (!isReached || distance < known) && isAllowed(next, neighbour) {
				distances[neighbour], arrivals[neighbour], frontier = distance, next, append(frontier, neighbour)
			}
		}
	}
	return nil
}
