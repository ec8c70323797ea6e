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

// addCell also takes a field without a TTL, whose values may have expired before that was removed.
func (b *expiryBounds) addCell(c *Cell) {
	b.AddValues(uint32(c.Field.ID), c.register)
}
