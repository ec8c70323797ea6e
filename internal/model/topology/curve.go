package topology

import (
	"cmp"
	"math"
	"slices"
)

// curveSide is the side of the grid that locations are rounded to: under a metre across a city.
const curveSide = 1 << 20

// OrderByLocation returns the indexes of locations (longitude, latitude) along a Hilbert curve over
// their bounding box. Any run of consecutive results covers a compact region.
func OrderByLocation(locations [][2]float64) []int {
	low, high := [2]float64{math.Inf(1), math.Inf(1)}, [2]float64{math.Inf(-1), math.Inf(-1)}
	for _, location := range locations {
		for axis, coordinate := range location {
			low[axis], high[axis] = min(low[axis], coordinate), max(high[axis], coordinate)
		}
	}
	order, distances := make([]int, len(locations)), make([]uint64, len(locations))
	for index, location := range locations {
		var point [2]uint64
		for axis, coordinate := range location {
			if high[axis] > low[axis] {
				point[axis] = uint64((coordinate - low[axis]) / (high[axis] - low[axis]) * (curveSide - 1))
			}
		}
		order[index], distances[index] = index, computeCurveDistance(point[0], point[1])
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(distances[a], distances[b]) })
	return order
}

// computeCurveDistance returns the position of a grid point along the Hilbert curve.
func computeCurveDistance(x, y uint64) uint64 {
	var distance uint64
	for half := uint64(curveSide / 2); half > 0; half /= 2 {
		right, upper := x/half, y/half
		distance += half * half * (3*right ^ upper)
		x, y = x%half, y%half
		if upper == 0 {
			if right == 1 {
				x, y = half-1-x, half-1-y
			}
			x, y = y, x
		}
	}
	return distance
}
