package sheaf

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	// tolerance is the relative change, or relative residual, at which an iteration has converged.
	tolerance = 1e-10
	// In exact arithmetic the Lanczos iteration ends within one step for each vertex. Rounding delays it,
	// so the limit is a multiple of that.
	maxStepsPerVertex = 20
	// maxSolverStepCount is far above the 20 to 50 steps that solve needs on any graph.
	maxSolverStepCount = 1000
)

// Laplacian is L = δᵀδ for one key on a graph whose loops close. In the coordinates of one vertex all
// maps are identities, so L is the graph Laplacian, with parallel edges adding up.
type Laplacian struct {
	// Simple is the graph with no parallel edge and no self-loop.
	Simple  *Graph
	weights []float64
}

// NewLaplacian returns the Laplacian of the graph with the given edges.
func NewLaplacian(vertexCount int, edges []Edge) *Laplacian {
	return newWeightedLaplacian(vertexCount, edges, slices.Repeat([]float64{1}, len(edges)))
}

// newWeightedLaplacian returns δᵀWδ, for positive edgeWeights that are parallel to edges.
func newWeightedLaplacian(vertexCount int, edges []Edge, edgeWeights []float64) *Laplacian {
	indexes := make(map[Edge]int, len(edges))
	var simpleEdges []Edge
	var weights []float64
	for position, edge := range edges {
		if index, exists := indexes[edge.SortEnds()]; exists {
			weights[index] += edgeWeights[position]
		} else if edge.Tail != edge.Head {
			indexes[edge.SortEnds()] = len(weights)
			simpleEdges, weights = append(simpleEdges, edge), append(weights, edgeWeights[position])
		}
	}
	return &Laplacian{Simple: NewGraph(vertexCount, simpleEdges), weights: weights}
}

// multiply sets product to L times vector.
func (l *Laplacian) multiply(product, vector []float64) {
	clear(product)
	for index, edge := range l.Simple.Edges {
		flow := l.weights[index] * (vector[edge.Head] - vector[edge.Tail])
		product[edge.Head] += flow
		product[edge.Tail] -= flow
	}
}

// solve returns an x with Lx = target by preconditioned conjugate gradients. target must add up to 0 on each component.
// The constant that can be added to x on a component is arbitrary.
func (l *Laplacian) solve(target []float64) []float64 {
	factors := l.factorize()
	solution, product, preconditioned := make([]float64, len(target)), make([]float64, len(target)), make([]float64, len(target))
	residual := slices.Clone(target)
	factors.solve(preconditioned, residual)
	direction, squaredNorm := slices.Clone(preconditioned), floats.Dot(residual, preconditioned)
	threshold := squaredNorm * tolerance * tolerance
	for step := 0; squaredNorm > threshold && step < maxSolverStepCount; step++ {
		l.multiply(product, direction)
		curvature := floats.Dot(direction, product)
		if curvature <= 0 {
			break // Only rounding error in the kernel of L is left.
		}
		floats.AddScaled(solution, squaredNorm/curvature, direction)
		floats.AddScaled(residual, -squaredNorm/curvature, product)
		factors.solve(preconditioned, residual)
		previous := squaredNorm
		squaredNorm = floats.Dot(residual, preconditioned)
		floats.AddScaledTo(direction, preconditioned, squaredNorm/previous, direction)
	}
	return solution
}

// ComputeSpectralGap returns λ₂, the second smallest eigenvalue. The graph must be connected. The
// result for a single vertex is 0.
//
// It runs the Lanczos iteration on the vectors that add up to 0, which excludes λ₁ = 0. The basis is
// not stored or reorthogonalised: rounding then repeats eigenvalues, but does not move the smallest.
// A dense solver takes cubic time, and inverse iteration repeats this work for each of its solves.
func (l *Laplacian) ComputeSpectralGap() float64 {
	size := l.Simple.VertexCount
	if size < 2 {
		return 0
	}
	previous, current, next := make([]float64, size), make([]float64, size), make([]float64, size)
	random := rand.New(rand.NewPCG(1, 1))
	for index := range current {
		current[index] = random.NormFloat64()
	}
	normalize := func(vector []float64) float64 {
		floats.AddConst(-floats.Sum(vector)/float64(size), vector)
		norm := math.Sqrt(floats.Dot(vector, vector))
		floats.Scale(1/norm, vector)
		return norm
	}
	normalize(current)

	// subdiagonal[i] joins rows i-1 and i.
	var diagonal []float64
	subdiagonal := []float64{0}
	estimate, nextCheck := math.Inf(1), 8
	for step := 0; ; step++ {
		l.multiply(next, current)
		diagonal = append(diagonal, floats.Dot(current, next))
		floats.AddScaled(next, -diagonal[step], current)
		floats.AddScaled(next, -subdiagonal[step], previous)
		subdiagonal = append(subdiagonal, normalize(next))
		previous, current, next = current, next, previous
		if subdiagonal[step+1] <= tolerance*diagonal[0] || step >= maxStepsPerVertex*size {
			return findSmallestEigenvalue(diagonal, subdiagonal)
		}
		if step == nextCheck {
			improved := findSmallestEigenvalue(diagonal, subdiagonal)
			if estimate-improved <= tolerance*improved {
				return improved
			}
			estimate, nextCheck = improved, step+step/4+8
		}
	}
}

// findSmallestEigenvalue bisects for the smallest eigenvalue of a positive definite tridiagonal matrix
// T. T - xI is positive definite, so that all its pivots are positive, exactly if x is below it.
func findSmallestEigenvalue(diagonal, subdiagonal []float64) float64 {
	low, high := 0.0, diagonal[0]
	for middle := high / 2; low < middle && middle < high; middle = (low + high) / 2 {
		pivot := 1.0
		for row := 0; row < len(diagonal) && pivot > 0; row++ {
			pivot = diagonal[row] - middle - subdiagonal[row]*subdiagonal[row]/pivot
		}
		if pivot > 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
