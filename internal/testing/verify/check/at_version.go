package check

import (
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// versionRetention is how long both tiles keep an agreed version.
const versionRetention = 5 * time.Second

// checkHistoricalRead requires atVersion to return exactly the version that was agreed, on either side.
func (c *checker) checkHistoricalRead(record *history.Record, tile *model.Tile, overlap *model.Overlap) {
	number := record.Request.(*sheafv1.ReadOverlapRequest).GetAtVersion()
	if record.Failure != nil {
		if record.Failure.FromNode && record.Failure.Code == connect.CodeNotFound && !c.isUnknownAtNode(record) {
			c.checkRetention(record, tile, overlap, number)
		}
		return
	}
	c.report.Reads++
	c.countCase(RuleAtVersion)
	response := record.Response.(*sheafv1.ReadOverlapResponse)
	if response.GetStatus() != sheafv1.OverlapStatus_OVERLAP_STATUS_HISTORICAL || response.GetVersion() != number {
		c.addViolation(RuleAtVersion, record, "atVersion %d returned %s at version %d", number, response.GetStatus(), response.GetVersion())
		return
	}
	c.checkVersionContent(c.decodeOverlapRead(record, tile, overlap), overlap, number, true)
}

// checkRetention forbids not_found for a version that was agreed recently, in the tile's current epoch.
// An attached cluster is exempt, since other clients may have filled its memory limit.
func (c *checker) checkRetention(record *history.Record, tile *model.Tile, overlap *model.Overlap, number uint64) {
	chain := c.findChain(overlap)
	index, found := chain.search(number)
	if !found || c.environment.externalFaults {
		return
	}
	agreed := chain.versions[index]
	if agreed.reportedAt < record.Start && record.End-agreed.readStart < versionRetention &&
		c.environment.tiles[tile].keptEpoch(agreed.readStart, record.End) {
		c.countCase(RuleAtVersion)
		c.addViolation(RuleAtVersion, record, "version %d of overlap %q is not found, although a read from %v to %v reported it as agreed",
			number, overlap.Name, agreed.readStart, agreed.reportedAt)
	}
}
