package check

import (
	"slices"
	"sort"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// checkMetPrecondition requires a conditional write to supersede exactly the siblings that it expected.
func (c *checker) checkMetPrecondition(record *history.Record, proposed *sheafv1.Write, written *write) {
	if proposed.GetPrecondition() == nil {
		return
	}
	c.countCase(RulePrecondition)
	if !written.predecessors.hasVersions(proposed.GetPrecondition().GetVersions()) {
		c.addViolation(RulePrecondition, record, "%s: %s supersedes %v, which differs from its precondition", written.key, written, written.predecessors)
	}
}

// checkFailedPrecondition forbids failed_precondition if every precondition of the request provably held.
func (c *checker) checkFailedPrecondition(record *history.Record, message *sheafv1.WriteRequest) {
	if record.Failure.Code != connect.CodeFailedPrecondition || !record.Failure.FromNode || record.Failure.NotOwner {
		return
	}
	c.countCase(RulePrecondition)
	tile := c.model.Tiles[message.GetTile()]
	for _, proposed := range message.GetWrites() {
		key := c.findKey(tile, proposed.GetStrip(), proposed.GetField(), proposed.GetKey())
		if precondition := proposed.GetPrecondition(); precondition != nil && !c.heldExactly(record, tile, key, key.findWrites(precondition.GetVersions())) {
			return
		}
	}
	c.addViolation(RulePrecondition, record, "the write failed its precondition, although the tile held exactly the expected siblings")
}

// heldExactly reports whether tile provably had exactly the expected siblings throughout record: it held them
// before, and every write that had been sent is one of them or directly superseded by them.
func (c *checker) heldExactly(record *history.Record, tile *model.Tile, key *key, expected siblings) bool {
	span, intact := c.environment.tiles[tile].findSpan(scopeEpoch, record.Start, record.End)
	if !intact || key.foreign || key.uncertainFrom < record.End {
		return false
	}
	timelines := key.findTimelines(tile)
	held, _ := timelines.held[scopeEpoch].findBefore(record.Start, span).join(timelines.acknowledged.findBefore(record.Start, 0))
	if slices.ContainsFunc(expected, func(w *write) bool { return !slices.Contains(held, w) || w.mayBePurged(record.End) }) {
		return false
	}
	for _, writes := range key.acknowledged {
		sentCount := sort.Search(len(writes), func(index int) bool { return writes[index].earliestSentOnwards >= record.End })
		if sentCount > 0 && !expected.coversDirectly(writes[sentCount-1]) {
			return false
		}
	}
	return true
}
