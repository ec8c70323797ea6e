package section

import "github.com/sarnhold-transit/sheafstore/internal/core/coverage"

// maxBoundedCellCount keeps the scan of GetExpiryBounds, which may follow each expiry, below about 300 µs.
const maxBoundedCellCount = 8192

// expiryBounds is the result of the last scan of a strip, widened by the values that it has gained since.
type expiryBounds struct {
	coverage.ExpiryBounds
	// scannedDigest is the strip's ExpiryDigest at that scan.
	scannedDigest uint64
}

// GetExpiryBounds returns bounds that are valid until the strip's next change. They are empty if it has no expired value, or
// more than maxBoundedCellCount cells.
func (s *Strip) GetExpiryBounds() coverage.ExpiryBounds {
	if s.ExpiryDigest == 0 || len(s.Cells) > maxBoundedCellCount {
		return coverage.ExpiryBounds{}
	}
	if s.expiryBounds == nil {
		s.expiryBounds = new(expiryBounds)
	}
	bounds := s.expiryBounds
	if bounds.scannedDigest != s.ExpiryDigest {
		bounds.scannedDigest = s.ExpiryDigest
		bounds.Reset()
		for _, c := range s.Cells {
			bounds.addCell(c)
		}
	}
	return bounds.ExpiryBounds
}

// ExpirySummary describes the expired values of one state of a strip.
type ExpirySummary struct {
	Digest uint64
	Bounds coverage.ExpiryBounds
}

// CopyFrom makes s a copy of other, in the memory that s has.
func (s *ExpirySummary) CopyFrom(other ExpirySummary) {
	s.Digest = other.Digest
	s.Bounds.CopyFrom(other.Bounds)
}

// SummarizeExpiries returns a summary that is valid until the strip's next change.
func (s *Strip) SummarizeExpiries() ExpirySummary {
	return ExpirySummary{s.ExpiryDigest, s.GetExpiryBounds()}
}

// AddJoinedCells turns the copied summary of strip at the change v.Sequence into that of strip in v.
func (s *ExpirySummary) AddJoinedCells(strip *Strip, v *View) {
	hasBounds := len(s.Bounds.FirstFresh) > 0
	for c, register := range v.overlay {
		if c.Strip != strip {
			continue
		}
		s.Digest += c.hashExpiredValues(register) - c.hashExpiredValues(c.getStateAt(v.Sequence).register)
		if hasBounds {
			s.Bounds.AddValues(uint32(c.Field.ID), register)
		}
	}
}

// addCell also takes a field without a TTL, whose values may have expired before that was removed.
func (b *expiryBounds) addCell(c *Cell) {
	b.AddValues(uint32(c.Field.ID), c.register)
}
