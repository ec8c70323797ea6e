package section

import (
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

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

func (c *Cell) computeDigest(register cell.Register) Digest {
	if register == "" {
		return Digest{}
	}
	hash := xxh3.HashString128Seed(string(register), c.KeyHash)
	return Digest{hash.Hi, hash.Lo}
}

// ContinueAudit recomputes the digests of up to maxCellCount further cells, and returns how many it
// covered. A lower count ends the audit, and the next call begins another. An error means that the sum
// differs from the strip's digest, so memory is corrupt. The cells may change between calls.
func (s *Strip) ContinueAudit(maxCellCount int) (cellCount int, err error) {
	cells := s.Cells[s.auditedCount:min(s.auditedCount+maxCellCount, len(s.Cells))]
	for index := range cells {
		c := GetPrefetched(cells, index)
		s.auditedDigest = s.auditedDigest.Add(c.computeDigest(c.Current().Register))
	}
	if s.auditedCount += len(cells); len(cells) == maxCellCount {
		return len(cells), nil
	}
	if s.auditedDigest != s.digest {
		err = fmt.Errorf("tile %q strip %q: digest is %x, but its cells give %x", s.Tile.Name, s.Name, s.digest, s.auditedDigest)
	}
	s.auditedCount, s.auditedDigest = 0, Digest{}
	return len(cells), err
}

// replaceDigest accounts for a change of c from the state old to the state current.
func (s *Strip) replaceDigest(c *Cell, old, current *State) {
	difference := current.Digest.Subtract(old.Digest)
	if s.digest = s.digest.Add(difference); int(c.Index) < s.auditedCount {
		s.auditedDigest = s.auditedDigest.Add(difference)
	}
}
