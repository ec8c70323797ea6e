package generate

import (
	"math/rand/v2"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// swapsPerTile is the number of swaps that the search tries. maxSwapCount bounds its time to a few seconds.
	swapsPerTile = 5000
	maxSwapCount = 30_000_000
	// initialTemperature is a multiple of the mean number of overlaps between two neighbouring tiles.
	initialTemperature = 2
)

// neighbour is a tile with which another shares overlapCount overlaps.
type neighbour struct{ tile, overlapCount int }

// partition assigns tiles to nodes, both by index. Its cut is the number of overlaps whose tiles are on different nodes.
type partition struct {
	neighbours [][]neighbour
	nodes      []int
	// temperature is the growth of the cut that a swap is expected to be allowed at the start of the search.
	temperature float64
}

// reduceCut returns an assignment of the tiles of file in which each node has as many tiles as in nodes, and
// fewer overlaps join two nodes. If it finds none, it returns nodes. Equal arguments give equal results.
//
// An overlap inside a node needs no packet for a write, a read or a watch. The search is simulated annealing over swaps
// of two tiles. It uses only the graph, since the load is not known yet (journal/decisions/placement.md).
func reduceCut(file *topology.File, nodes []int) []int {
	p := newPartition(file, slices.Clone(nodes))
	tilesByNode := make([][]int, len(file.Nodes))
	for tile, node := range nodes {
		tilesByNode[node] = append(tilesByNode[node], tile)
	}
	random, swapCount, totalGrowth := rand.New(rand.NewPCG(1, 1)), min(swapsPerTile*len(nodes), maxSwapCount), 0
	for remainingCount := swapCount; remainingCount > 0; remainingCount-- {
		tile := random.IntN(len(nodes))
		if len(p.neighbours[tile]) == 0 {
			continue
		}
		source, target := p.nodes[tile], p.nodes[p.neighbours[tile][random.IntN(len(p.neighbours[tile]))].tile]
		if source == target {
			continue
		}
		otherIndex := random.IntN(len(tilesByNode[target]))
		other := tilesByNode[target][otherIndex]
		// A tile with no neighbour on its new node would give that node more peers.
		if !slices.ContainsFunc(p.neighbours[other], func(n neighbour) bool { return p.nodes[n.tile] == source }) {
			continue
		}
		growth := p.moveTile(tile, target) + p.moveTile(other, source)
		if float64(growth) >= p.temperature*float64(remainingCount)/float64(swapCount)*random.ExpFloat64() {
			p.nodes[tile], p.nodes[other] = source, target
			continue
		}
		totalGrowth += growth
		tilesByNode[target][otherIndex], tilesByNode[source][slices.Index(tilesByNode[source], tile)] = tile, other
	}
	if totalGrowth >= 0 {
		return nodes
	}
	return p.nodes
}

func newPartition(file *topology.File, nodes []int) *partition {
	indexes := make(map[string]int, len(file.Tiles))
	for index, tile := range file.Tiles {
		indexes[tile.Name] = index
	}
	p, neighbourCount := &partition{neighbours: make([][]neighbour, len(nodes)), nodes: nodes}, 0
	for _, overlap := range file.Overlaps {
		for side, name := range overlap.Tiles {
			list, other := &p.neighbours[indexes[name]], indexes[overlap.Tiles[1-side]]
			index := slices.IndexFunc(*list, func(n neighbour) bool { return n.tile == other })
			if index < 0 {
				index, *list = len(*list), append(*list, neighbour{tile: other})
				neighbourCount++
			}
			(*list)[index].overlapCount++
		}
	}
	p.temperature = initialTemperature * float64(2*len(file.Overlaps)) / float64(max(neighbourCount, 1))
	return p
}

// moveTile assigns tile to the node target, and returns the growth of the cut.
func (p *partition) moveTile(tile, target int) (growth int) {
	for _, other := range p.neighbours[tile] {
		switch p.nodes[other.tile] {
		case p.nodes[tile]:
			growth += other.overlapCount
		case target:
			growth -= other.overlapCount
		}
	}
	p.nodes[tile] = target
	return growth
}
