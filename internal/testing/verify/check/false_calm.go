package check

import (
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// countNaivePolicy measures a policy that calls an overlap agreed whenever its last residual estimate is 0.
// The policy is wrong if the local read lacks a write that the neighbour had before the read began. The count
// is a lower bound: it omits the writes that only the reading tile had, which the history cannot prove.
func (c *checker) countNaivePolicy(local *read, overlap *model.Overlap, state *sheafv1.OverlapState) {
	if state.Residual == nil || state.GetResidual() != 0 {
		return
	}
	c.report.NaiveClaims++
	r, neighbour := *local, overlap.FindNeighbour(local.tile)
	r.keys = c.listKeys(overlap.Strips)
	if r.findUnseenAcknowledged(neighbour) != nil || c.findUnseenHeld(&r, neighbour) != nil {
		c.report.NaiveErrors++
	}
}

// countAgreedShare counts a ReadOverlap call, failed or not, if both tiles kept their owners, and those and the
// called node were running and connected. With external faults, running means answering the liveness probes, and
// partitions are not known.
func (c *checker) countAgreedShare(record *history.Record, overlap *model.Overlap, status sheafv1.OverlapStatus) {
	e, from, to := c.environment, record.Start, record.End
	nodes := slices.Concat(e.tiles[overlap.Tiles[0]].listOwners(from, to), e.tiles[overlap.Tiles[1]].listOwners(from, to), []string{record.Node})
	if record.IsLibraryCall() || !all(overlap.Tiles[:], func(tile *model.Tile) bool { return e.tiles[tile].keptEpoch(from, to) }) ||
		record.Failure != nil && record.Failure.NotOwner || e.externalFaults && !e.wereResponsive(nodes, from, to) ||
		!all(nodes, func(name string) bool { return e.wereConnected(nodes[0], name, from, to) }) {
		return
	}
	agreedCount := 0
	if status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
		agreedCount = 1
	}
	c.report.RunningReads++
	c.report.RunningAgreedReads += agreedCount
	if overlap.Name == c.header.BusiestOverlap {
		c.report.BusiestReads++
		c.report.BusiestAgreedReads += agreedCount
	}
}

// countBusiestWrite counts an acknowledged write to strip, if that belongs to the busiest overlap alone.
func (c *checker) countBusiestWrite(strip *model.Strip) {
	if len(strip.Overlaps) == 1 && strip.Overlaps[0].Name == c.header.BusiestOverlap {
		c.report.BusiestWrites++
	}
}
