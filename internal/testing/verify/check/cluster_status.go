package check

import (
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// checkClusterStatus forbids a cluster to be reported as settled, or as redundant, when it provably is not.
func (c *checker) checkClusterStatus(record *history.Record) {
	request, status := record.Request.(*sheafv1.GetClusterStatusRequest), record.Response.(*sheafv1.GetClusterStatusResponse)
	c.checkNoNewVerdict(record, status.GetController())
	if !status.GetSettled() && !status.GetRedundancyRestored() {
		return
	}
	c.countCase(RuleClusterStatus)
	if !all(status.GetUnreachableNodes(), func(name string) bool { return slices.Contains(status.GetVacantNodes(), name) }) {
		c.addViolation(RuleClusterStatus, record, "the cluster is settled or redundant with unreachable nodes %v", status.GetUnreachableNodes())
	}
	for name, node := range c.environment.nodes {
		if node.certainlyDown.contains(record.Start, record.End) && !c.mayBeVacant(record, name) {
			c.addViolation(RuleClusterStatus, record, "the cluster is settled or redundant, although node %q was down throughout the call", name)
		}
	}
	if !status.GetSettled() {
		return
	}
	if request.GetPassive() || status.GetUnsettledOverlapCount() > 0 {
		c.addViolation(RuleClusterStatus, record, "the cluster is settled with passive=%t and %d unsettled overlaps",
			request.GetPassive(), status.GetUnsettledOverlapCount())
		return
	}
	for _, state := range status.GetOverlaps() {
		if overlap := c.model.Overlaps[state.GetOverlap()]; overlap != nil {
			c.checkSettledOverlap(record, overlap, state)
		}
	}
	for _, strip := range c.strips {
		c.noteSettledStrip(record, strip)
	}
}

// mayBeVacant reports whether the survey of record says that the node has no replica, and the placements allow that.
func (c *checker) mayBeVacant(record *history.Record, name string) bool {
	for _, tile := range c.environment.tiles {
		if tile.hadReplica(name, record.Start, record.End) {
			return false
		}
	}
	return slices.Contains(record.Response.(*sheafv1.GetClusterStatusResponse).GetVacantNodes(), name)
}

func (c *checker) checkSettledOverlap(record *history.Record, overlap *model.Overlap, state *sheafv1.OverlapState) {
	if !c.checkStatus(record, overlap, state) {
		c.addViolation(RuleClusterStatus, record, "the cluster is settled, but overlap %q is not agreed", overlap.Name)
		return
	}
	c.checkVersionOrder(record, record.Start, overlap, state.GetVersion())
	chain := c.findChain(overlap)
	agreed := chain.versions[chain.findVersion(state.GetVersion(), 0)]
	if !agreed.complete {
		return
	}
	for _, strip := range overlap.Strips {
		r := &read{record: record, start: record.Start, view: agreed.view, keys: c.keysByStrip[strip]}
		for _, tile := range strip.Tiles {
			if missing := r.findUnseenAcknowledged(tile); missing != nil {
				c.addViolation(RuleClusterStatus, record, "the cluster is settled, but version %d of overlap %q lacks %s of %s",
					state.GetVersion(), overlap.Name, missing, missing.key)
				return
			}
		}
	}
}

// noteSettledStrip records what a settled cluster implies: every tile of the strip holds every write that
// any of them acknowledged before the call. RuleHeld then catches a tile that does not.
func (c *checker) noteSettledStrip(record *history.Record, strip *model.Strip) {
	implied := &read{record: record, start: record.Start, view: view{}, keys: c.keysByStrip[strip]}
	for _, key := range implied.keys {
		for _, timelines := range key.timelines {
			implied.view[key], _ = implied.view[key].join(timelines.acknowledged.findBefore(record.Start, 0))
		}
	}
	for _, tile := range strip.Tiles {
		if c.added.tiles[tile.Name].to <= record.Start {
			c.noteHeld(implied, tile)
		}
	}
}
