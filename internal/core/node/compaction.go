package node

import "time"

const (
	// compactionInterval is a small part of the minute within which the space of deleted data is freed.
	compactionInterval = 2 * time.Second
	// cellOverhead estimates the memory of a cell beyond its encoding.
	cellOverhead = 160
)

// compactState frees what has become unnecessary by the passing of time, or by writes that no others follow.
func (n *Node) compactState() {
	for t := range n.listOwnedTiles() {
		t.producers.DropOldReceipts(n.clock.Now)
		t.forgetProducers()
		t.endRetryWindow()
		t.logRewriter.advance()
	}
	n.checkpointer.requestIfShrunk()
	n.compactionTimer.SetAfter(compactionInterval)
}

// EstimateMemory returns about the number of bytes that the node's logs, cells, receipts and history take.
func (n *Node) EstimateMemory() uint64 {
	total := n.host.CountBytes() + uint64(n.store.HistoryBytes)
	for _, t := range n.tiles {
		total += t.estimateRewriteBytes() + cellOverhead*uint64(t.section.CellCount)
	}
	return total
}
