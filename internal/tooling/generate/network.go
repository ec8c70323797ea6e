package generate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// The plane is centred on this longitude and latitude, and its unit is a degree of latitude.
	centreLongitude, centreLatitude = 13.4, 52.5
	// tileSpacing is the usual distance between neighbouring tiles: about 500 m.
	tileSpacing = 0.0045

	// maxChainageOffset bounds the origin of a tile's position coordinate.
	maxChainageOffset = 100_000
	// reversedShare is the share of tiles that measure a strip's positions in the opposite direction.
	reversedShare = 0.25
)

// network is the plan of a topology: which tiles are neighbours, and which share a wide strip.
type network struct {
	random *rand.Rand
	points [][2]float64
	// order lists the tiles so that consecutive ones are near each other. It decides their names.
	order   []int
	borders []border
	// bordersByTile lists the indexes of each tile's borders.
	bordersByTile [][]int
	wideStrips    []wideStrip
}

// border is a pair of neighbouring tiles. It becomes one or more parallel overlaps.
type border struct {
	sheaf.Edge
	// weight is the border's relative share of the parallel overlaps.
	weight float64
}

type wideStrip struct {
	name    string
	borders []int
}

func newNetwork(tileCount int, random *rand.Rand) *network {
	return &network{random: random, points: make([][2]float64, tileCount), bordersByTile: make([][]int, tileCount)}
}

// addBorder returns the index of the border between two tiles, which it creates if there is none.
func (n *network) addBorder(tail, head int) int {
	for _, index := range n.bordersByTile[tail] {
		if n.borders[index].GetOpposite(tail) == head {
			return index
		}
	}
	index := len(n.borders)
	n.borders = append(n.borders, border{Edge: sheaf.Edge{Tail: tail, Head: head}, weight: 1})
	n.bordersByTile[tail] = append(n.bordersByTile[tail], index)
	n.bordersByTile[head] = append(n.bordersByTile[head], index)
	return index
}

// addLine adds a strip along consecutive tiles of path, and any borders that it needs.
func (n *network) addLine(name string, path []int) {
	line := wideStrip{name: name}
	for index := 1; index < len(path); index++ {
		line.borders = append(line.borders, n.addBorder(path[index-1], path[index]))
	}
	n.wideStrips = append(n.wideStrips, line)
}

func convertPolar(radius, angle float64) [2]float64 {
	return [2]float64{radius * math.Cos(angle), radius * math.Sin(angle)}
}

// buildCorridor lays the tiles along a circle, or along most of one, and runs one line through all.
func (n *network) buildCorridor(isRing bool) {
	arc := 2 * math.Pi
	if !isRing {
		arc *= 0.75
	}
	for tile := range n.points {
		n.points[tile] = convertPolar(tileSpacing*float64(len(n.points))/arc, arc*float64(tile)/float64(len(n.points)))
		n.order = append(n.order, tile)
	}
	path := n.order
	if isRing {
		path = slices.Concat(path, path[:1])
	}
	n.addLine("line", path)
}

// render adds the tiles, and exactly overlapCount overlaps, to file.
func (n *network) render(file *topology.File, overlapCount int) {
	names := make([]string, len(n.points))
	for number, tile := range n.order {
		names[tile] = "t" + strconv.Itoa(number)
		longitude := centreLongitude + n.points[tile][0]/math.Cos(centreLatitude*math.Pi/180)
		file.Tiles = append(file.Tiles, topology.TileSpec{
			Name:          names[tile],
			Location:      NewLocation(longitude, centreLatitude+n.points[tile][1]),
			PrivateStrips: []string{"depot-" + names[tile]},
		})
	}

	// The overlaps of border b are file.Overlaps[starts[b]:starts[b+1]].
	starts := []int{0}
	overlapEdges := make([]sheaf.Edge, 0, overlapCount)
	file.Overlaps = make([]topology.OverlapSpec, 0, overlapCount)
	for index, parallelCount := range n.drawParallelCounts(overlapCount) {
		edge := n.borders[index].Edge
		for parallel := range parallelCount {
			name := names[edge.Tail] + "-" + names[edge.Head]
			if parallel > 1 {
				name += fmt.Sprintf("-%d", parallel/2+1)
			}
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{
				Name:   name,
				Tiles:  []string{names[edge.Tail], names[edge.Head]},
				Strips: []topology.StripSpec{newStripSpec("border-"+name, n.drawFrame(), n.drawFrame())},
			})
			overlapEdges = append(overlapEdges, edge)
			// The first tile coordinates the overlap, so parallel overlaps alternate.
			edge.Tail, edge.Head = edge.Head, edge.Tail
		}
		starts = append(starts, len(file.Overlaps))
	}

	for _, strip := range n.wideStrips {
		frames := map[int]frame{}
		for _, border := range strip.borders {
			index := starts[border] + n.random.IntN(starts[border+1]-starts[border])
			edge := overlapEdges[index]
			for _, tile := range [2]int{edge.Tail, edge.Head} {
				if _, exists := frames[tile]; !exists {
					frames[tile] = n.drawFrame()
				}
			}
			file.Overlaps[index].Strips = append(file.Overlaps[index].Strips, newStripSpec(strip.name, frames[edge.Tail], frames[edge.Head]))
		}
	}
}

// NewLocation returns a tile's location, rounded to about a metre.
func NewLocation(longitude, latitude float64) []float64 {
	return []float64{math.Round(longitude*1e5) / 1e5, math.Round(latitude*1e5) / 1e5}
}

// drawParallelCounts gives each border one overlap, and draws the borders of the others by weight.
func (n *network) drawParallelCounts(overlapCount int) []int {
	cumulativeWeights, total := make([]float64, len(n.borders)), 0.0
	for index, border := range n.borders {
		total += border.weight
		cumulativeWeights[index] = total
	}
	counts := slices.Repeat([]int{1}, len(n.borders))
	for range overlapCount - len(n.borders) {
		counts[sort.SearchFloat64s(cumulativeWeights, n.random.Float64()*total)]++
	}
	return counts
}

// frame maps one tile's coordinates on one strip to coordinates common to the strip. Restriction
// maps that are derived from frames close around every loop.
type frame struct{ position, signalOffset sheaf.Map }

func (n *network) drawFrame() frame {
	return frame{
		position:     sheaf.Map{Reversed: n.random.Float64() < reversedShare, Offset: n.random.Int64N(maxChainageOffset)},
		signalOffset: sheaf.Map{Offset: n.random.Int64N(SignalCycle)},
	}
}

func newStripSpec(name string, first, second frame) topology.StripSpec {
	return topology.StripSpec{Name: name, Maps: map[string][]topology.MapSpec{
		FieldPosition:     NewMapPair(first.position, second.position, 0),
		FieldSignalOffset: NewMapPair(first.signalOffset, second.signalOffset, SignalCycle),
	}}
}

// NewMapPair returns the restriction maps of an overlap that uses its first tile's coordinates,
// given each tile's map to coordinates common to the strip.
func NewMapPair(first, second sheaf.Map, modulus int64) []topology.MapSpec {
	return []topology.MapSpec{{}, topology.NewMapSpec(second.Then(first.Invert(modulus), modulus))}
}
