package section

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func (c *Cell) computeDigest(register cell.Register) cell.Digest {
	if register.IsEmpty() {
		return cell.Digest{}
	}
	hash := xxh3.HashString128Seed(string(register), c.KeyHash)
	return cell.Digest{High: hash.Hi, Low: hash.Lo}
}

// GetDigest returns the digest of the strip's present cells.
func (s *Strip) GetDigest() cell.Digest { return s.digest }

// ContinueAudit recomputes the digests of up to maxCellCount further cells, and returns how many it
// covered. A lower count ends the audit, and the next call begins another. An error means that the sum
// differs from the strip's digest, so memory is corrupt. The cells may change between calls.
func (s *Strip) ContinueAudit(maxCellCount int) (cellCount int, err error) {
	cells := s.ListCellsFrom(s.auditedSerial)
	cells = cells[:min(maxCellCount, len(cells))]
	for index := range cells {
		c := GetPrefetched(cells, index)
		s.auditedSerial, s.auditedDigest = c.Serial+1, s.auditedDigest.Add(c.computeDigest(c.Register()))
	}
	if len(cells) == maxCellCount {
		return len(cells), nil
	}
	if s.auditedDigest != s.digest {
		err = fmt.Errorf("tile %q strip %q: digest is %x, but its cells give %x", s.Tile.Name, s.Name, s.digest, s.auditedDigest)
	}
	s.auditedSerial, s.auditedDigest = 0, cell.Digest{}
	return len(cells), err
}

// addToDigest accounts for a change of the digest of c by difference.
func (s *Strip) addToDigest(c *Cell, difference cell.Digest) {
	if s.digest = s.digest.Add(difference); c.Serial < s.auditedSerial {
		s.auditedDigest = s.auditedDigest.Add(difference)
	}
}
