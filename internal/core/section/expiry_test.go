package section_test

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// K561. 0971154d leaves such a value out of the digest, and a district compares the digests of both releases.
func TestExpiredValueOfAFieldWithoutTTLIsReportedAndNotDigested(t *testing.T) {
	west, reportCount := sectiontest.NewSide(t, "west"), 0
	west.Strip.Section.OnExpiringChange = func(*section.Cell, cell.Register) { reportCount++ }
	west.Write("train", 1)
	c := west.GetCell("train")
	west.Store.Join(section.Update{Cell: c, Register: c.Register().Expire(func(cell.Version) bool { return true })})
	if reportCount != 1 || west.Strip.ExpiryDigest != 0 {
		t.Errorf("there are %d reports and ExpiryDigest is %d, expected 1 and 0", reportCount, west.Strip.ExpiryDigest)
	}
}
