package sheaf

// constraint states that x[Head] - sign*x[Tail] should be difference. sign is 1 or -1, and weight is positive.
type constraint struct {
	Edge
	sign, difference, weight float64
}

func (c constraint) computeResidual(values []float64) float64 {
	return c.difference - (values[c.Head] - c.sign*values[c.Tail])
}

// predictValue returns the value of vertex, one of the two ends, that satisfies c if the other end has oppositeValue.
func (c constraint) predictValue(vertex int, oppositeValue float64) float64 {
	if vertex == c.Head {
		return c.difference + c.sign*oppositeValue
	}
	return c.sign * (oppositeValue - c.difference)
}

// signedGraph is a sheaf with one real number at each vertex, whose restriction maps multiply by 1 or -1.
type signedGraph struct {
	*Graph
	// constraints is parallel to Edges.
	constraints []constraint
}

func newSignedGraph(vertexCount int, constraints []constraint) *signedGraph {
	edges := make([]Edge, len(constraints))
	for index := range constraints {
		edges[index] = constraints[index].Edge
	}
	return &signedGraph{NewGraph(vertexCount, edges), constraints}
}

// mergeConstraints returns one constraint for each pair of vertices and sign, which has the same least-squares solutions.
func mergeConstraints(constraints []constraint) (merged []constraint) {
	type key struct {
		tail, head int32
		isReversed bool
	}
	indexes := map[key]int{}
	for _, current := range constraints {
		if current.Tail > current.Head {
			current.Edge, current.difference = current.SortEnds(), -current.sign*current.difference
		}
		ends := key{int32(current.Tail), int32(current.Head), current.sign < 0}
		index, exists := indexes[ends]
		if !exists {
			indexes[ends] = len(merged)
			merged = append(merged, current)
			continue
		}
		sum := &merged[index]
		sum.weight += current.weight
		sum.difference += (current.difference - sum.difference) * current.weight / sum.weight
	}
	return merged
}

// fitValues returns values that minimize the weighted squared residuals, which solves Lx = δᵀWd for the sheaf Laplacian L.
// Unless ground is -1, that vertex is held at 0. The multiple of a global section that can be added is arbitrary.
//
// L is not a graph Laplacian, but that of the double cover is: there, vertex v stands for x[v] and VertexCount + v for -x[v].
func (g *signedGraph) fitValues(ground int) []float64 {
	size := g.VertexCount
	liftVertex := func(vertex int, sign float64) int {
		if sign < 0 && vertex != ground {
			return size + vertex
		}
		return vertex
	}
	edges, weights := make([]Edge, 0, 2*len(g.constraints)), make([]float64, 0, 2*len(g.constraints))
	target := make([]float64, 2*size)
	for _, current := range g.constraints {
		for _, sheet := range [2]float64{1, -1} {
			edge := Edge{Tail: liftVertex(current.Tail, sheet*current.sign), Head: liftVertex(current.Head, sheet)}
			if edge.Tail != edge.Head {
				edges, weights = append(edges, edge), append(weights, current.weight)
				target[edge.Head] += sheet * current.weight * current.difference
				target[edge.Tail] -= sheet * current.weight * current.difference
			}
		}
	}
	solution := newWeightedLaplacian(2*size, edges, weights).solve(target)
	values := make([]float64, size)
	for vertex := range values {
		values[vertex] = (solution[vertex] - solution[liftVertex(vertex, -1)]) / 2
	}
	return values
}

// component is a connected part of a signedGraph.
type component struct {
	vertices []int
	// hasSection reports that no loop reverses sign, so that the signs are a global section and span H⁰.
	hasSection bool
}

// partition lists the components of a signedGraph.
type partition struct {
	components []component
	// For each vertex, indexes gives its component, and signs the product of the signs on a path to that component's first vertex.
	indexes []int
	signs   []float64
}

func (g *signedGraph) findComponents() partition {
	forest := g.BuildForest(0)
	found := partition{indexes: make([]int, g.VertexCount), signs: make([]float64, g.VertexCount)}
	start := 0
	for position, vertex := range forest.Order {
		if edge := forest.ParentEdges[vertex]; edge >= 0 {
			found.signs[vertex] = g.constraints[edge].sign * found.signs[forest.GetParent(vertex)]
		} else {
			found.signs[vertex], start = 1, position
			found.components = append(found.components, component{hasSection: true})
		}
		found.indexes[vertex] = len(found.components) - 1
		found.components[found.indexes[vertex]].vertices = forest.Order[start : position+1]
	}
	for _, current := range g.constraints {
		if found.signs[current.Head] != current.sign*found.signs[current.Tail] {
			found.components[found.indexes[current.Head]].hasSection = false
		}
	}
	return found
}
