package sheaf

import "slices"

// sourcesPerSearch is the number of breadth-first searches that run together, one bit for each.
const sourcesPerSearch = 64

// ComputeDiameter returns the greatest distance between two vertices. The graph must be connected.
//
// Two vertices within d of a central vertex are within 2d of each other. It therefore searches from
// the outermost vertices first, and stops when the others cannot be further apart than a pair found.
func (g *Graph) ComputeDiameter() int {
	if g.VertexCount == 0 {
		return 0
	}
	sweep := g.BuildForest(g.BuildForest(0).Order[g.VertexCount-1])
	centre := sweep.Order[g.VertexCount-1]
	diameter := sweep.Depths[centre]
	for sweep.Depths[centre] > diameter/2 {
		centre = sweep.GetParent(centre)
	}
	forest := g.BuildForest(centre)
	slices.Reverse(forest.Order)
	for sources := range slices.Chunk(forest.Order, sourcesPerSearch) {
		if 2*forest.Depths[sources[0]] <= diameter {
			break
		}
		diameter = max(diameter, g.computeEccentricity(sources))
	}
	return diameter
}

// computeEccentricity returns the greatest distance from any of sources to any vertex.
func (g *Graph) computeEccentricity(sources []int) int {
	// Bit i of reached[v] says that sources[i] has reached v; arrivals holds the bits of the next level.
	reached, arrivals := make([]uint64, g.VertexCount), make([]uint64, g.VertexCount)
	for bit, source := range sources {
		reached[source] = 1 << bit
	}
	frontier := slices.Clone(sources)
	var nextFrontier []int
	for distance := 0; ; distance++ {
		for _, vertex := range frontier {
			for _, edge := range g.GetIncidentEdges(vertex) {
				neighbour := g.Edges[edge].GetOpposite(vertex)
				if bits := reached[vertex] &^ reached[neighbour]; bits != 0 {
					if arrivals[neighbour] == 0 {
						nextFrontier = append(nextFrontier, neighbour)
					}
					arrivals[neighbour] |= bits
				}
			}
		}
		if len(nextFrontier) == 0 {
			return distance
		}
		for _, vertex := range nextFrontier {
			reached[vertex] |= arrivals[vertex]
			arrivals[vertex] = 0
		}
		frontier, nextFrontier = nextFrontier, frontier[:0]
	}
}
