package tile

// maxFlushPageCells is about a millisecond of building pages.
const maxFlushPageCells = 2 * maxPageCells

// pageQueue spreads the pages of tile reads over several calls of Flush. One round can end thousands of
// reads, and building all their pages at once would hold up the commits (journal/decisions/review.md). A later
// page is as valid, because its cells are compared with the agreed versions when it is built.
type pageQueue struct {
	// reads is bounded by the server's limit on pending reads.
	reads []*tileRead
	// cellCount counts the cells of the pages built since the last call of advance.
	cellCount int
}

func (q *pageQueue) addRead(r *tileRead) {
	if len(q.reads) == 0 && q.cellCount < maxFlushPageCells {
		q.cellCount += r.finish()
	} else {
		q.reads = append(q.reads, r)
	}
}

// advance builds queued pages until cellCount reaches maxCellCount, and then resets cellCount.
func (q *pageQueue) advance(maxCellCount int) {
	for len(q.reads) > 0 && q.cellCount < maxCellCount {
		q.cellCount += q.reads[0].finish()
		q.reads[0], q.reads = nil, q.reads[1:]
	}
	q.cellCount = 0
}
