package cell

import "math/bits"

// Digest is the sum modulo 2^128 of the hashes of a set of cells, so it is updated in constant time
// and does not depend on their order. A cell's hash covers its strip, field, key and register.
// Registers hold values in their origin's coordinates, so two tiles with equal digests and an equal
// overlap definition have equal restricted values. The hash detects accidents, not forgeries.
type Digest struct{ High, Low uint64 }

// Add returns the digest of the union of two disjoint sets.
func (d Digest) Add(other Digest) Digest {
	low, carry := bits.Add64(d.Low, other.Low, 0)
	return Digest{d.High + other.High + carry, low}
}

// Subtract is the inverse of Add.
func (d Digest) Subtract(other Digest) Digest {
	low, borrow := bits.Sub64(d.Low, other.Low, 0)
	return Digest{d.High - other.High - borrow, low}
}
