// Package sheaf holds the mathematics of a cellular sheaf on a graph: restriction maps,
// the coboundary, the Laplacian, obstructions and shortcuts. It does no I/O.
package sheaf

import "fmt"

// Map is the restriction map y = scale*x + Offset, where scale is -1 if Reversed and 1 otherwise.
// The zero value is the identity. Every method takes the field's modulus, or 0 if it has none.
type Map struct {
	Reversed bool
	Offset   int64
}

// Apply returns the image of value.
func (m Map) Apply(value, modulus int64) int64 {
	if m.Reversed {
		value = -value
	}
	return Reduce(value+m.Offset, modulus)
}

// Then returns the map that applies m and then next.
func (m Map) Then(next Map, modulus int64) Map {
	return Map{Reversed: m.Reversed != next.Reversed, Offset: next.Apply(m.Offset, modulus)}
}

// Invert returns the inverse of m.
func (m Map) Invert(modulus int64) Map {
	if m.Reversed {
		return Map{Reversed: true, Offset: Reduce(m.Offset, modulus)}
	}
	return Map{Offset: Reduce(-m.Offset, modulus)}
}

// Reduce returns the representative of value in [0, modulus), or value if modulus is 0.
func Reduce(value, modulus int64) int64 {
	if modulus == 0 {
		return value
	}
	if value %= modulus; value < 0 {
		value += modulus
	}
	return value
}

// ReduceSigned returns the representative of value that is nearest to 0, or value if modulus is 0.
func ReduceSigned(value, modulus int64) int64 {
	if value = Reduce(value, modulus); value > modulus/2 {
		value -= modulus
	}
	return value
}

// ComputeDistance returns |a - b|, or the circular distance if modulus is not 0.
func ComputeDistance(a, b, modulus int64) int64 {
	difference := ReduceSigned(a-b, modulus)
	return max(difference, -difference)
}

// String returns the map as a formula, such as "-x+52000".
func (m Map) String() string {
	if m.Reversed {
		return fmt.Sprintf("-x%+d", m.Offset)
	}
	return fmt.Sprintf("x%+d", m.Offset)
}
