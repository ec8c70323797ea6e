package agreement

// A tile's watermark does not show that the other tiles hold its deletes, and one that lacks a delete can still write a
// concurrent value. A purge therefore waits for the common watermark, the minimum of all tiles' committed watermarks. It travels
// along the tree like the cutoffs, in verified views, so its receiver holds every write that is concurrent with a delete below it.
//
// No log records it: a new owner asks its neighbours again.

// computeCommonWatermark returns the least watermark of the tiles that are not behind excluded.
func (tree *StripTree) computeCommonWatermark(excluded *treeLink) uint64 {
	watermark := tree.strip.Watermark
	for _, link := range tree.links {
		if link != excluded {
			watermark = min(watermark, link.receivedCommon)
		}
	}
	return watermark
}

// GetCommonWatermark returns a watermark that every tile of the strip has committed.
func (tree *StripTree) GetCommonWatermark() uint64 { return tree.computeCommonWatermark(nil) }

// getCommonTarget returns the common watermark for which the tile polls. Every other tile can reach it without a new cutoff.
func (tree *StripTree) getCommonTarget() uint64 { return min(tree.Target, tree.strip.Watermark) }
