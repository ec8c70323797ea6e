package gtfs

import "math"

const (
	metresPerDegree = 111_195
	// maxShapeDistance is how far from a shape, in metres, a station may be and still lie on it.
	maxShapeDistance = 500
	// detourPenalty makes the shorter way win when a shape passes a station twice, as on a ring.
	detourPenalty = 0.01
)

// point is a longitude and a latitude.
type point [2]float64

// measureTo returns the east and north distances to other in metres, on a plane tangent at p.
func (p point) measureTo(other point) (east, north float64) {
	return math.Remainder(other[0]-p[0], 360) * math.Cos(p[1]*math.Pi/180) * metresPerDegree, (other[1] - p[1]) * metresPerDegree
}

func (p point) computeDistance(other point) float64 { return math.Hypot(p.measureTo(other)) }

func (p point) interpolate(other point, fraction float64) point {
	return point{math.Remainder(p[0]+fraction*math.Remainder(other[0]-p[0], 360), 360), p[1] + fraction*(other[1]-p[1])}
}

// polyline is a path of at least two points.
type polyline []point

func (line polyline) computeLength() float64 {
	length := 0.0
	for index := 1; index < len(line); index++ {
		length += line[index-1].computeDistance(line[index])
	}
	return length
}

// findPoint returns the point at the given distance from the start.
func (line polyline) findPoint(distance float64) point {
	for index := 1; index < len(line); index++ {
		length := line[index-1].computeDistance(line[index])
		if distance < length {
			return line[index-1].interpolate(line[index], distance/length)
		}
		distance -= length
	}
	return line[len(line)-1]
}

// projection is the point of one segment of a shape that is nearest to a station.
type projection struct {
	point   point
	segment int
	// chainage is the distance along the shape, and offset the distance to the station.
	chainage, offset float64
}

func project(station point, shape []point, segment int, segmentChainage float64) projection {
	segmentEast, segmentNorth := shape[segment].measureTo(shape[segment+1])
	east, north := shape[segment].measureTo(station)
	length, fraction := math.Hypot(segmentEast, segmentNorth), 0.0
	if length > 0 {
		fraction = min(max((east*segmentEast+north*segmentNorth)/(length*length), 0), 1)
	}
	return projection{
		point:    shape[segment].interpolate(shape[segment+1], fraction),
		segment:  segment,
		chainage: segmentChainage + fraction*length,
		offset:   math.Hypot(east-fraction*segmentEast, north-fraction*segmentNorth),
	}
}

// cutShape returns the part of shape that leads from one station to the next, or nil if there is none.
func cutShape(shape []point, from, to point) polyline {
	var start, bestStart, bestEnd projection
	startCost, bestCost, chainage := math.Inf(1), math.Inf(1), 0.0
	for segment := range len(shape) - 1 {
		if candidate := project(from, shape, segment, chainage); candidate.offset <= maxShapeDistance {
			if cost := candidate.offset - detourPenalty*candidate.chainage; cost < startCost {
				start, startCost = candidate, cost
			}
		}
		if end := project(to, shape, segment, chainage); end.offset <= maxShapeDistance && end.chainage > start.chainage {
			if cost := startCost + end.offset + detourPenalty*end.chainage; cost < bestCost {
				bestStart, bestEnd, bestCost = start, end, cost
			}
		}
		chainage += shape[segment].computeDistance(shape[segment+1])
	}
	if math.IsInf(bestCost, 1) {
		return nil
	}
	return append(append(polyline{bestStart.point}, shape[bestStart.segment+1:bestEnd.segment+1]...), bestEnd.point)
}
