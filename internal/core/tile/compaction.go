package tile

// cellOverhead estimates the memory of a cell beyond its encoding.
const cellOverhead = 160

// Compact frees what has become unnecessary by the passing of time, or by writes that no others follow.
func (h *Host) Compact() {
	for t := range h.listOwnedTiles() {
		t.producers.DropOldReceipts(h.Clock.Now)
		t.forgetProducers()
		t.endRetryWindow()
		t.logRewriter.advance()
	}
}

// EstimateMemory returns about the number of bytes that the tiles' cells, receipts and history take.
func (h *Host) EstimateMemory() uint64 {
	total := uint64(h.Store.HistoryBytes)
	for _, t := range h.tiles {
		total += t.estimateRewriteBytes() + cellOverhead*uint64(t.section.CellCount)
	}
	return total
}
