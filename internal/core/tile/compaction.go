package tile

// Compact frees what has become unnecessary by the passing of time, or by writes that no others follow.
func (h *Host) Compact() {
	for t := range h.listOwnedTiles() {
		t.producers.DropOldReceipts(h.Clock.Now)
		t.forgetProducers()
		t.endRetryWindow()
		t.dropShownCells()
		t.logRewriter.advance()
	}
}
