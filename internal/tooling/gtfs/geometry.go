package gtfs

import "math"

const metresPerDegree = 111_195

// point is a longitude and a latitude.
type point [2]float64

// unknownLocation is what exporters write for a missing location. It lies in the Atlantic.
var unknownLocation = point{}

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

// computeOffset returns the distance from target to the nearest point of the line.
func (line polyline) computeOffset(target point) float64 {
	offset := math.Inf(1)
	for index := 1; index < len(line); index++ {
		offset = min(offset, shape{{point: line[index-1]}, {point: line[index]}}.project(target, 0, 0).offset)
	}
	return offset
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
