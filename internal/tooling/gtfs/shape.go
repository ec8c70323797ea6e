package gtfs

import (
	"math"
	"slices"
)

const (
	// maxShapeDistance is how far from a shape, in metres, a station may be and still lie on it.
	maxShapeDistance = 500
	// minMeasureTolerance, in metres, allows for the distance between a platform and its station's centre.
	minMeasureTolerance = 100
	// detourPenalty makes the shorter way win when a shape passes a station twice, as on a ring.
	detourPenalty = 0.01
	// minSegmentLength, in metres, exceeds the rounding of coordinates, so that a longer segment has a direction.
	minSegmentLength = 2
)

// shape is the path of a trip.
type shape []shapePoint

type shapePoint struct {
	point
	// measure is the shape_dist_traveled, in a unit of the feed's choice, or NaN.
	measure float64
}

// projection is the point of one segment of a shape that is nearest to a station.
type projection struct {
	point   point
	segment int
	// chainage is the distance along the shape, and offset the distance to the station.
	chainage, offset float64
}

func (s shape) project(station point, segment int, segmentChainage float64) projection {
	segmentEast, segmentNorth := s[segment].measureTo(s[segment+1].point)
	east, north := s[segment].measureTo(station)
	length, fraction := math.Hypot(segmentEast, segmentNorth), 0.0
	if length > 0 {
		fraction = min(max((east*segmentEast+north*segmentNorth)/(length*length), 0), 1)
	}
	return projection{
		point:    s[segment].interpolate(s[segment+1].point, fraction),
		segment:  segment,
		chainage: segmentChainage + fraction*length,
		offset:   math.Hypot(east-fraction*segmentEast, north-fraction*segmentNorth),
	}
}

const (
	// minPartRatio is the least length of a part, relative to the distance of its stations. A shorter one does not reach them.
	minPartRatio = 0.8
	// maxAlternativeRatio is the greatest such length of a part that replaces the best fit. It excludes the way round an open ring.
	maxAlternativeRatio = 2
	// directDetourPenalty prefers a short part to the nearer of two parallel tracks.
	directDetourPenalty = 0.5
)

// cutInEitherDirection is cutByLocation for a trip that may turn back along its shape.
func (s shape) cutInEitherDirection(from, to point) polyline {
	part, _ := s.cutByLocation(from, to)
	backward, _ := s.cutByLocation(to, from)
	slices.Reverse(backward)
	// A shape that runs out and back passes each station twice, and the nearer passes need not belong together.
	direct, _ := s.cutWithPenalty(from, to, minMeasureTolerance, directDetourPenalty)
	for _, other := range []polyline{backward, direct} {
		length := other.computeLength()
		if other != nil && length <= maxAlternativeRatio*from.computeDistance(to) && (part == nil || length < minPartRatio*part.computeLength()) {
			part = other
		}
	}
	if part == nil {
		return nil
	}
	for _, station := range []point{from, to} {
		part = s.extendStart(part, station)
		slices.Reverse(part)
	}
	return part
}

// extendStart continues a part that starts at an end of the shape in a straight line, until it is level with station.
func (s shape) extendStart(part polyline, station point) polyline {
	isDistinct := func(other point) bool { return part[0].computeDistance(other) > minSegmentLength }
	inner := slices.IndexFunc(part, isDistinct)
	if inner < 0 || isDistinct(s[0].point) && isDistinct(s[len(s)-1].point) {
		return part
	}
	segmentEast, segmentNorth := part[0].measureTo(part[inner])
	east, north := part[0].measureTo(station)
	length := math.Hypot(segmentEast, segmentNorth)
	if gap := -(east*segmentEast + north*segmentNorth) / length; gap > minSegmentLength {
		return slices.Insert(part, 0, part[0].interpolate(part[inner], -gap/length))
	}
	return part
}

// cutByLocation returns the shortest part of the shape that leads from one station to the next, or nil
// if there is none. cost is lower the better the part fits.
func (s shape) cutByLocation(from, to point) (part polyline, cost float64) {
	return s.cutWithPenalty(from, to, maxShapeDistance, detourPenalty)
}

// findBestFit minimizes the stations' offsets, each at most maxOffset, plus penalty times the length between them.
// bestCost is infinite if nothing fits.
func (s shape) findBestFit(from, to point, maxOffset, penalty float64) (bestStart, bestEnd projection, bestCost float64) {
	var start projection
	startCost, bestCost, chainage := math.Inf(1), math.Inf(1), 0.0
	for segment := range len(s) - 1 {
		if candidate := s.project(from, segment, chainage); candidate.offset <= maxOffset {
			if cost := candidate.offset - penalty*candidate.chainage; cost < startCost {
				start, startCost = candidate, cost
			}
		}
		if end := s.project(to, segment, chainage); end.offset <= maxOffset && end.chainage > start.chainage {
			if cost := startCost + end.offset + penalty*end.chainage; cost < bestCost {
				bestStart, bestEnd, bestCost = start, end, cost
			}
		}
		chainage += s[segment].computeDistance(s[segment+1].point)
	}
	return bestStart, bestEnd, bestCost
}

// measureAsFormat1 returns the length that the release with stored format 1 found between two locations, or 0.
func (s shape) measureAsFormat1(from, to point) float64 {
	start, end, cost := s.findBestFit(from, to, maxShapeDistance, detourPenalty)
	if math.IsInf(cost, 1) {
		return 0
	}
	return s.extractPart(start, end).computeLength()
}

// cutWithPenalty returns the part that findBestFit selects, unless that is too short to reach the stations.
func (s shape) cutWithPenalty(from, to point, maxOffset, penalty float64) (part polyline, cost float64) {
	bestStart, bestEnd, bestCost := s.findBestFit(from, to, maxOffset, penalty)
	if math.IsInf(bestCost, 1) || bestEnd.chainage-bestStart.chainage < minPartRatio*from.computeDistance(to) {
		return nil, 2*maxShapeDistance + from.computeDistance(to)
	}
	return s.extractPart(s.followToNearest(from, bestStart, -1), s.followToNearest(to, bestEnd, 1)), bestCost
}

// followToNearest moves an end of a part outwards, by step segments at a time, while that brings it nearer to its
// station. The penalty on the length has pulled it inwards, by less than its offset. The result has no chainage.
func (s shape) followToNearest(station point, end projection, step int) projection {
	origin := end
	for segment := end.segment + step; 0 <= segment && segment < len(s)-1; segment += step {
		next := s.project(station, segment, 0)
		if next.offset > end.offset || (polyline{origin.point, s[segment+(1-step)/2].point, next.point}).computeLength() > origin.offset {
			break
		}
		end = next
	}
	return end
}

// alignWithTrip returns the shape for cutByLocation: reversed if that fits visits better, and with two laps if it is
// a ring, so that a track can cross its start.
func (s shape) alignWithTrip(visits []visit) shape {
	if len(s) > 2 && s[0].computeDistance(s[len(s)-1].point) <= minMeasureTolerance {
		s = slices.Repeat(s, 2)
	}
	reversed, saving := slices.Clone(s), 0.0
	slices.Reverse(reversed)
	for index := 1; index < len(visits); index++ {
		from, to := *visits[index-1].station.location, *visits[index].station.location
		_, forwardCost := s.cutByLocation(from, to)
		_, reversedCost := reversed.cutByLocation(from, to)
		saving += forwardCost - reversedCost
	}
	if saving > maxLocationError {
		return reversed
	}
	return s
}

// cutByMeasure returns the part of the shape between the measures of two visits. It returns nil if a
// measure is missing or does not lead to its station, as when two files use different units.
func (s shape) cutByMeasure(from, to visit) polyline {
	// A measure that leads halfway to the other station is wrong, however close the two are.
	tolerance := min(max(from.station.location.computeDistance(*to.station.location)/2, minMeasureTolerance), maxShapeDistance)
	start, hasStart := s.locateVisit(from, tolerance)
	end, hasEnd := s.locateVisit(to, tolerance)
	if !hasStart || !hasEnd || from.measure >= to.measure || start.segment > end.segment {
		return nil
	}
	return s.extractPart(start, end)
}

// locateVisit sets only the point and the segment of its result. A measure beyond the last one, which
// rounding causes, is the end of the shape.
func (s shape) locateVisit(target visit, tolerance float64) (result projection, isFound bool) {
	if len(s) < 2 || math.IsNaN(target.measure) {
		return result, false
	}
	if result.segment = slices.IndexFunc(s[1:], func(next shapePoint) bool { return next.measure >= target.measure }); result.segment < 0 {
		result.segment = len(s) - 2
	}
	first, second := s[result.segment], s[result.segment+1]
	fraction := 1.0
	if span := second.measure - first.measure; span > 0 {
		fraction = min(max((target.measure-first.measure)/span, 0), 1)
	} else if math.IsNaN(span) && second.measure != target.measure {
		return result, false
	}
	result.point = first.interpolate(second.point, fraction)
	return result, result.point.computeDistance(*target.station.location) <= tolerance
}

func (s shape) extractPart(start, end projection) polyline {
	part := polyline{start.point}
	for _, inner := range s[start.segment+1 : end.segment+1] {
		part = append(part, inner.point)
	}
	return append(part, end.point)
}
