package generate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/spatial/kdtree"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The proportions of a city.
const (
	// corridorShare is the share of tiles on the corridors that lead out of the core.
	corridorShare = 0.08
	corridorCount = 4
	// radiusExponent would be 0.5 for an even density. A larger one crowds the centre.
	radiusExponent = 0.6
	// tilesPerHub and tilesPerJunction are the inverse frequencies of hubs and junction strips.
	tilesPerHub, tilesPerJunction = 50, 8
	// A tile borders on its nearestCount nearest tiles, and on those that choose it: about 8 in all.
	nearestCount, hubNearestCount = 7, 18
	// A hub's borders and a corridor's borders get these multiples of the usual parallel overlaps.
	hubWeight, corridorWeight = 2, 0.25
	// maxBorderShare keeps part of a small overlap count for parallel overlaps.
	maxBorderShare = 0.75

	minJunctionSize, maxJunctionSize = 3, 8
	maxLineSize                      = 1000
)

// ringRadii gives the radius of each ring line, as a share of the core's.
var ringRadii = [...]float64{0.35, 0.75}

// buildCity plans a city with at most overlapCount borders. Tiles [0, coreCount) form the core, in
// order of distance from the centre; the others form the corridors.
func (n *network) buildCity(overlapCount int) {
	tileCount := len(n.points)
	corridorLength := int(corridorShare * float64(tileCount) / corridorCount)
	coreCount := tileCount - corridorCount*corridorLength
	coreRadius := tileSpacing * math.Sqrt(float64(coreCount)/math.Pi)

	// The core is a sunflower spiral, which has no clumps, with jitter to make it irregular.
	goldenAngle := math.Pi * (3 - math.Sqrt(5))
	for tile := range coreCount {
		n.points[tile] = convertPolar(coreRadius*math.Pow(float64(tile)/float64(coreCount), radiusExponent), goldenAngle*float64(tile))
		for axis := range n.points[tile] {
			n.points[tile][axis] += tileSpacing * (n.random.Float64() - 0.5) / 2
		}
	}
	nearest := listNearestTiles(n.points[:coreCount])

	// A spanning tree comes first, so that any valid overlap count gives a connected city.
	parents := make([]int, tileCount)
	for tile := 1; tile < coreCount; tile++ {
		parents[tile] = tile - 1
		if rank := slices.IndexFunc(nearest[tile], func(other int) bool { return other < tile }); rank >= 0 {
			parents[tile] = nearest[tile][rank]
		}
		n.addBorder(parents[tile], tile)
	}
	n.addCorridors(parents, coreCount, corridorLength)
	n.addRings(coreCount, coreRadius, overlapCount)

	isHub := make([]bool, tileCount)
	for _, tile := range n.random.Perm(coreCount)[:coreCount/tilesPerHub] {
		isHub[tile] = true
	}
	for rank := range hubNearestCount {
		for tile, others := range nearest {
			if rank < len(others) && (rank < nearestCount || isHub[tile]) && float64(len(n.borders)+1) <= maxBorderShare*float64(overlapCount) {
				n.addBorder(tile, others[rank])
			}
		}
	}
	for index := range n.borders {
		border := &n.borders[index]
		border.weight = math.Exp(n.random.NormFloat64() / 2)
		if max(border.Tail, border.Head) >= coreCount {
			border.weight *= corridorWeight
		} else if isHub[border.Tail] || isHub[border.Head] {
			border.weight *= hubWeight
		}
	}

	trunkSize := min(maxLineSize, max(tileCount/2, min(tileCount, maxJunctionSize+1)))
	n.addWindingLine("line-trunk", trunkSize, coreCount)
	if trunkSize/3 > maxJunctionSize {
		n.addWindingLine("line-branch", trunkSize/3, coreCount)
	}
	if tileCount >= minJunctionSize {
		for index, centre := range n.random.Perm(tileCount)[:max(1, tileCount/tilesPerJunction)] {
			n.addJunction(fmt.Sprintf("junction-%d", index+1), centre, minJunctionSize+n.random.IntN(maxJunctionSize-minJunctionSize+1))
		}
	}
	n.order = topology.OrderByLocation(n.points)
}

// listNearestTiles returns up to hubNearestCount other points for each point, nearest first.
func listNearestTiles(points [][2]float64) [][]int {
	tiles := make(map[[2]float64]int, len(points))
	treePoints := make(kdtree.Points, len(points))
	for tile := range points {
		tiles[points[tile]], treePoints[tile] = tile, points[tile][:]
	}
	tree := kdtree.New(treePoints, false)
	nearest := make([][]int, len(points))
	for tile := range points {
		found := kdtree.NewNKeeper(min(hubNearestCount+1, len(points)))
		tree.NearestSet(found, kdtree.Point(points[tile][:]))
		// NearestSet sorts by distance, so the tile itself is first.
		for _, other := range found.Heap[1:] {
			nearest[tile] = append(nearest[tile], tiles[[2]float64(other.Comparable.(kdtree.Point))])
		}
	}
	return nearest
}

// addCorridors adds chains of tiles that lead outwards from the rim of the core, and a line from the
// end of each to the centre.
func (n *network) addCorridors(parents []int, coreCount, length int) {
	if length == 0 {
		return
	}
	for corridor := range corridorCount {
		// Consecutive tiles of the spiral are 137 degrees apart.
		last := coreCount - 1 - corridor
		angle := math.Atan2(n.points[last][1], n.points[last][0])
		for step := range length {
			tile := coreCount + corridor*length + step
			angle += n.random.NormFloat64() / 20
			stride := convertPolar(tileSpacing/2, angle)
			n.points[tile] = [2]float64{n.points[last][0] + stride[0], n.points[last][1] + stride[1]}
			parents[tile], last = last, tile
		}
		path := []int{last}
		for last != 0 && len(path) < maxLineSize {
			last = parents[last]
			path = append(path, last)
		}
		n.addLine(fmt.Sprintf("line-radial-%d", corridor+1), path)
	}
}

// addRings adds closed lines through the tiles near circles around the centre, if the overlap count allows.
func (n *network) addRings(coreCount int, coreRadius float64, overlapCount int) {
	computeAngle := func(tile int) float64 { return math.Atan2(n.points[tile][1], n.points[tile][0]) }
	for index, share := range ringRadii {
		var ring []int
		for tile, point := range n.points[:coreCount] {
			if math.Abs(math.Hypot(point[0], point[1])-share*coreRadius) < tileSpacing/2 {
				ring = append(ring, tile)
			}
		}
		if len(ring) > maxJunctionSize && len(n.borders)+len(ring) <= overlapCount {
			slices.SortFunc(ring, func(a, b int) int { return cmp.Compare(computeAngle(a), computeAngle(b)) })
			n.addLine(fmt.Sprintf("line-ring-%d", index+1), append(ring, ring[0]))
		}
	}
}

// addWindingLine adds a strip of size tiles along existing borders: a random walk from the core that
// never crosses itself, and branches off from an earlier tile at a dead end.
func (n *network) addWindingLine(name string, size, coreCount int) {
	line := wideStrip{name: name}
	path := []int{n.random.IntN(coreCount)}
	isMember := map[int]bool{path[0]: true}
	for len(isMember) < size {
		tile := path[len(path)-1]
		exits := slices.DeleteFunc(slices.Clone(n.bordersByTile[tile]), func(border int) bool {
			return isMember[n.borders[border].GetOpposite(tile)]
		})
		if len(exits) == 0 {
			path = path[:len(path)-1]
			continue
		}
		border := exits[n.random.IntN(len(exits))]
		next := n.borders[border].GetOpposite(tile)
		line.borders, path, isMember[next] = append(line.borders, border), append(path, next), true
	}
	n.wideStrips = append(n.wideStrips, line)
}

// addJunction adds a strip on up to size tiles around centre, and on every border among them.
func (n *network) addJunction(name string, centre, size int) {
	junction := wideStrip{name: name}
	members := []int{centre}
	for next := 0; next < len(members); next++ {
		for _, border := range n.bordersByTile[members[next]] {
			neighbour := n.borders[border].GetOpposite(members[next])
			if len(members) < size && !slices.Contains(members, neighbour) {
				members = append(members, neighbour)
			}
			if slices.Index(members, neighbour) > next {
				junction.borders = append(junction.borders, border)
			}
		}
	}
	n.wideStrips = append(n.wideStrips, junction)
}
