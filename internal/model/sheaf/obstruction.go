package sheaf

import "errors"

// MaxPathOffset bounds the offset of a map composed along a path of a spanning tree. Moving a value
// between two vertices adds two such offsets to a magnitude of at most 2^54, so the result, and
// the difference of two results, fit an int64.
const MaxPathOffset = 1 << 60

// ErrOffsetOverflow reports that the offsets along a path add up to more than MaxPathOffset.
var ErrOffsetOverflow = errors.New("the offsets along a path add up to more than 2^60")

// Restriction holds the two restriction maps of an edge: the tail's and the head's.
type Restriction [2]Map

// ComputeTransport returns the map from the tail's coordinates to the head's.
func (r Restriction) ComputeTransport(modulus int64) Map {
	return r[0].Then(r[1].Invert(modulus), modulus)
}

// ComputeCohomology returns the dimensions of H⁰ and H¹ for one key, on a graph whose loops close.
// H⁰ is the space of global sections: one free value for each component. H¹ is the space of offsets
// that no values can satisfy: one misclosure for each independent loop.
func (f *Forest) ComputeCohomology() (h0Dimension, h1Dimension int) {
	return len(f.Roots), len(f.Graph.Edges) - f.Graph.VertexCount + len(f.Roots)
}

// Obstruction is a loop whose maps do not close, so that no section can take every value on it.
type Obstruction struct {
	// Edge is the edge that closes the loop in the forest. Forest.TraceLoop lists the loop.
	Edge int
	// Holonomy is what one turn around the loop, from the edge's tail through its head, does to a
	// value in the tail's coordinates. It is not the identity. Its offset is the misclosure.
	Holonomy Map
}

// ComposeToRoots returns, for each vertex, the map from its coordinates to those of its root, along
// the forest. restrictions is parallel to the graph's edges, with offsets of at most 2^53.
func (f *Forest) ComposeToRoots(restrictions []Restriction, modulus int64) ([]Map, error) {
	toRoots := make([]Map, f.Graph.VertexCount)
	for _, vertex := range f.Order {
		edge := f.ParentEdges[vertex]
		if edge < 0 {
			continue
		}
		toParent := restrictions[edge].ComputeTransport(modulus)
		if f.Graph.Edges[edge].Head == vertex {
			toParent = toParent.Invert(modulus)
		}
		toRoots[vertex] = toParent.Then(toRoots[f.GetParent(vertex)], modulus)
		if ComputeDistance(toRoots[vertex].Offset, 0, 0) > MaxPathOffset {
			return nil, ErrOffsetOverflow
		}
	}
	return toRoots, nil
}

// FindObstructions returns the fundamental loops of the forest that do not close, given the result
// of ComposeToRoots. Those loops generate all others, so an empty result proves that every loop
// closes. The arithmetic is exact.
func (f *Forest) FindObstructions(restrictions []Restriction, toRoots []Map, modulus int64) []Obstruction {
	var obstructions []Obstruction
	for index, edge := range f.Graph.Edges {
		holonomy := restrictions[index].ComputeTransport(modulus).
			Then(toRoots[edge.Head], modulus).
			Then(toRoots[edge.Tail].Invert(modulus), modulus)
		if holonomy != (Map{}) {
			obstructions = append(obstructions, Obstruction{Edge: index, Holonomy: holonomy})
		}
	}
	return obstructions
}
