package sheaf

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
)

// Without a preconditioner, conjugate gradients need about one step for each vertex of a corridor. An exact Cholesky
// factorization fills in on a well-connected graph. The approximate factorization of Kyng and Sachdeva has neither problem:
//
//  1. It eliminates the vertex with the fewest edges.
//  2. Exact elimination would join all pairs of its neighbours. It adds a random tree on them instead, whose expected
//     Laplacian is that of the clique. The number of edges therefore falls, and each component stays connected.
//
// With at most two neighbours the tree is the clique, so the factors of a tree, a corridor or a ring are exact.

// arc is an edge as one of its ends lists it.
type arc struct {
	vertex int
	weight float64
}

// elimination is one column of the factor. The weights of its arcs are divided by their sum, degree.
type elimination struct {
	vertex int
	degree float64
	arcs   []arc
}

// factorization lists the vertices in the order of their elimination. The last of each component has no arcs.
type factorization []elimination

// eliminationGraph is what remains of a graph during factorize.
type eliminationGraph struct {
	// arcs may hold parallel arcs, and arcs to eliminated vertices. arcCounts leaves out the latter.
	arcs         [][]arc
	arcCounts    []int
	isEliminated []bool
	// buckets[k] lists vertices that had k arcs when they were added. lowestBucket is at most the first that is not empty.
	buckets      [][]int
	lowestBucket int
}

func (l *Laplacian) factorize() factorization {
	size := l.Simple.VertexCount
	graph := &eliminationGraph{arcs: make([][]arc, size), arcCounts: make([]int, size), isEliminated: make([]bool, size)}
	for index, edge := range l.Simple.Edges {
		graph.addEdge(edge.Tail, edge.Head, l.weights[index])
	}
	for vertex := range size {
		graph.enqueueVertex(vertex)
	}
	factors, random := make(factorization, size), rand.New(rand.NewPCG(1, 1))
	var suffixSums []float64
	for step := range factors {
		vertex := graph.dequeueVertex()
		arcs := graph.removeVertex(vertex)
		suffixSums = append(suffixSums[:0], make([]float64, len(arcs)+1)...)
		for index, current := range slices.Backward(arcs) {
			suffixSums[index] = suffixSums[index+1] + current.weight
		}
		degree := suffixSums[0]
		for index := 0; index < len(arcs)-1; index++ {
			// The other end is one of the later arcs, drawn by weight.
			drawn := random.Float64() * suffixSums[index+1]
			other := sort.Search(len(arcs), func(candidate int) bool { return suffixSums[candidate+1] <= drawn })
			graph.addEdge(arcs[index].vertex, arcs[max(other, index+1)].vertex, arcs[index].weight*suffixSums[index+1]/degree)
		}
		for index := range arcs {
			arcs[index].weight /= degree
			graph.enqueueVertex(arcs[index].vertex)
		}
		factors[step] = elimination{vertex, degree, arcs}
	}
	return factors
}

func (g *eliminationGraph) addEdge(tail, head int, weight float64) {
	g.arcs[tail] = append(g.arcs[tail], arc{head, weight})
	g.arcs[head] = append(g.arcs[head], arc{tail, weight})
	g.arcCounts[tail]++
	g.arcCounts[head]++
}

func (g *eliminationGraph) enqueueVertex(vertex int) {
	count := g.arcCounts[vertex]
	for len(g.buckets) <= count {
		g.buckets = append(g.buckets, nil)
	}
	g.buckets[count] = append(g.buckets[count], vertex)
	g.lowestBucket = min(g.lowestBucket, count)
}

// dequeueVertex returns a remaining vertex with the fewest arcs.
func (g *eliminationGraph) dequeueVertex() int {
	for {
		bucket := g.buckets[g.lowestBucket]
		if len(bucket) == 0 {
			g.lowestBucket++
			continue
		}
		vertex := bucket[len(bucket)-1]
		g.buckets[g.lowestBucket] = bucket[:len(bucket)-1]
		if !g.isEliminated[vertex] && g.arcCounts[vertex] == g.lowestBucket {
			return vertex
		}
	}
}

// removeVertex returns one arc to each remaining neighbour of vertex, the lightest first.
func (g *eliminationGraph) removeVertex(vertex int) []arc {
	g.isEliminated[vertex] = true
	arcs := slices.DeleteFunc(g.arcs[vertex], func(candidate arc) bool { return g.isEliminated[candidate.vertex] })
	slices.SortFunc(arcs, func(a, b arc) int { return a.vertex - b.vertex })
	merged := arcs[:0]
	for _, current := range arcs {
		g.arcCounts[current.vertex]--
		if last := len(merged) - 1; last >= 0 && merged[last].vertex == current.vertex {
			merged[last].weight += current.weight
		} else {
			merged = append(merged, current)
		}
	}
	slices.SortFunc(merged, func(a, b arc) int { return cmp.Compare(a.weight, b.weight) })
	return merged
}

// solve sets solution to about L⁻¹ times target, with the last vertex of each component at 0.
func (f factorization) solve(solution, target []float64) {
	copy(solution, target)
	for _, column := range f {
		for _, current := range column.arcs {
			solution[current.vertex] += current.weight * solution[column.vertex]
		}
	}
	for _, column := range slices.Backward(f) {
		value := 0.0
		if len(column.arcs) > 0 {
			value = solution[column.vertex] / column.degree
		}
		for _, current := range column.arcs {
			value += current.weight * solution[current.vertex]
		}
		solution[column.vertex] = value
	}
}
