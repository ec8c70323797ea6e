package sheaf

import "slices"

// Edge joins two vertices. Its direction only orients the maps that are attached to it.
type Edge struct{ Tail, Head int }

// GetOpposite returns the end of e that is not vertex.
func (e Edge) GetOpposite(vertex int) int { return e.Tail + e.Head - vertex }

// SortEnds returns the edge with its lower vertex as the tail, which identifies an unordered pair.
func (e Edge) SortEnds() Edge { return Edge{Tail: min(e.Tail, e.Head), Head: max(e.Tail, e.Head)} }

// Graph is an immutable undirected multigraph on the vertices [0, VertexCount).
type Graph struct {
	VertexCount int
	Edges       []Edge
	// incident[starts[v]:starts[v+1]] lists the edges at vertex v.
	starts   []int
	incident []int
}

// NewGraph returns the graph with the given edges. It keeps the slice.
func NewGraph(vertexCount int, edges []Edge) *Graph {
	graph := &Graph{
		VertexCount: vertexCount,
		Edges:       edges,
		starts:      make([]int, vertexCount+1),
		incident:    make([]int, 2*len(edges)),
	}
	for _, edge := range edges {
		graph.starts[edge.Tail]++
		graph.starts[edge.Head]++
	}
	for vertex := range vertexCount {
		graph.starts[vertex+1] += graph.starts[vertex]
	}
	for index, edge := range slices.Backward(edges) {
		for _, vertex := range [2]int{edge.Tail, edge.Head} {
			graph.starts[vertex]--
			graph.incident[graph.starts[vertex]] = index
		}
	}
	return graph
}

// GetIncidentEdges returns the indexes of the edges at vertex, in increasing order.
func (g *Graph) GetIncidentEdges(vertex int) []int {
	return g.incident[g.starts[vertex]:g.starts[vertex+1]]
}

// Forest is a breadth-first spanning forest of a graph.
type Forest struct {
	Graph *Graph
	// Order lists every vertex, one tree after another, each vertex after its parent.
	Order []int
	// Roots lists one vertex for each connected component.
	Roots []int
	// ParentEdges gives each vertex's edge towards its root, or -1 for a root.
	ParentEdges []int
	// Depths gives each vertex's distance from its root.
	Depths []int
}

// BuildForest searches from firstRoot, and then from each vertex not yet reached, lowest first.
func (g *Graph) BuildForest(firstRoot int) *Forest {
	forest := &Forest{
		Graph:       g,
		Order:       make([]int, 0, g.VertexCount),
		ParentEdges: slices.Repeat([]int{-1}, g.VertexCount),
		Depths:      slices.Repeat([]int{-1}, g.VertexCount),
	}
	for root := range g.VertexCount {
		if root == 0 {
			forest.addTree(firstRoot)
		}
		if forest.Depths[root] < 0 {
			forest.addTree(root)
		}
	}
	return forest
}

func (f *Forest) addTree(root int) {
	f.Roots = append(f.Roots, root)
	f.Depths[root] = 0
	f.Order = append(f.Order, root)
	for next := len(f.Order) - 1; next < len(f.Order); next++ {
		vertex := f.Order[next]
		for _, edge := range f.Graph.GetIncidentEdges(vertex) {
			if neighbour := f.Graph.Edges[edge].GetOpposite(vertex); f.Depths[neighbour] < 0 {
				f.Depths[neighbour] = f.Depths[vertex] + 1
				f.ParentEdges[neighbour] = edge
				f.Order = append(f.Order, neighbour)
			}
		}
	}
}

// GetParent returns the parent of vertex, which must not be a root.
func (f *Forest) GetParent(vertex int) int {
	return f.Graph.Edges[f.ParentEdges[vertex]].GetOpposite(vertex)
}

// ListRoots returns the root of each vertex's tree.
func (f *Forest) ListRoots() []int {
	roots := make([]int, len(f.Order))
	for _, vertex := range f.Order {
		if roots[vertex] = vertex; f.ParentEdges[vertex] >= 0 {
			roots[vertex] = roots[f.GetParent(vertex)]
		}
	}
	return roots
}

// SelectLargestComponent returns the largest tree's vertex count, and those of edges that have both
// ends in that tree, renumbered from 0.
func (f *Forest) SelectLargestComponent(edges []Edge) (vertexCount int, selected []Edge) {
	roots, sizes, numbers := f.ListRoots(), make([]int, len(f.Order)), make([]int, len(f.Order))
	largest := 0
	for vertex, root := range roots {
		numbers[vertex] = sizes[root]
		if sizes[root]++; sizes[root] > vertexCount {
			largest, vertexCount = root, sizes[root]
		}
	}
	for _, edge := range edges {
		if roots[edge.Tail] == largest && roots[edge.Head] == largest {
			selected = append(selected, Edge{Tail: numbers[edge.Tail], Head: numbers[edge.Head]})
		}
	}
	return vertexCount, selected
}

// TraceLoop returns the vertices of the loop that edge closes in the forest: the edge's tail, its
// head, and then the path in the tree back towards the tail.
func (f *Forest) TraceLoop(edge int) []int {
	tail, head := f.Graph.Edges[edge].Tail, f.Graph.Edges[edge].Head
	var fromHead, fromTail []int
	for tail != head {
		if f.Depths[head] >= f.Depths[tail] {
			fromHead, head = append(fromHead, head), f.GetParent(head)
		} else {
			fromTail, tail = append(fromTail, tail), f.GetParent(tail)
		}
	}
	slices.Reverse(fromTail)
	loop := slices.Concat(fromHead, []int{head}, fromTail)
	return slices.Concat(loop[len(loop)-1:], loop[:len(loop)-1])
}

// OrderByLocality lists the vertices so that neighbours are close: a depth-first preorder from a
// vertex far from vertex 0. A path comes out from one end to the other, and a ring in cyclic
// order. The result does not depend on the order of the edges or on parallel edges.
func (g *Graph) OrderByLocality() []int {
	if g.VertexCount == 0 {
		return nil
	}
	depths := g.BuildForest(0).Depths
	// The stack's lower part holds every vertex, so that the search reaches every component.
	stack := make([]int, g.VertexCount, 2*g.VertexCount)
	for index := range stack {
		stack[index] = g.VertexCount - 1 - index
	}
	stack = append(stack, slices.Index(depths, slices.Max(depths)))
	order := make([]int, 0, g.VertexCount)
	isVisited := make([]bool, g.VertexCount)
	for len(order) < g.VertexCount {
		top := len(stack) - 1
		vertex := stack[top]
		if stack = stack[:top]; isVisited[vertex] {
			continue
		}
		isVisited[vertex] = true
		order = append(order, vertex)
		for _, edge := range g.GetIncidentEdges(vertex) {
			if neighbour := g.Edges[edge].GetOpposite(vertex); !isVisited[neighbour] {
				stack = append(stack, neighbour)
			}
		}
		slices.Sort(stack[top:])
	}
	return order
}
