package agreement

// A node that owns both tiles of an overlap sees both states at one instant. If neither has
// changed since the coordinator's latest version, a round could only report that version again, so
// the edge reports it without messages. In a packed node most heartbeats are of this kind
// (journal/packed-node.md). Every change, probe and search still takes the ordinary exchange.

// canConfirmLocally reports that the edge would send only to serve a watch, and that both sides are on
// this node, have their leases, hold the latest version and know its number. No higher version can have been reported,
// because the coordinator issues or accepts every version first.
func (e *Edge) canConfirmLocally() bool {
	if e.opposite == nil || len(e.reads) > 0 || !e.isVerified || e.isReplyOwed || e.isProbeDue || e.search != nil || e.backlog.HasEagerCells() {
		return false
	}
	latest := e.versions.latest
	return latest.version != 0 && latest == e.opposite.versions.latest &&
		latest.digest == e.TakeView().Digest && latest.digest == e.opposite.TakeView().Digest && e.tile.isLeased() && e.opposite.tile.isLeased()
}

// confirmLocally serves the edge's watches, as a round that begins and ends now.
func (e *Edge) confirmLocally() {
	version, now := e.versions.latest.version, e.engine.Clock.Now
	e.receivedAt = now
	e.opposite.history.record(version, e.opposite.TakeView(), now)
	e.reportAgreed(Outcome{Version: version, View: e.TakeView(), BeganAt: now}, e.nextID, 0, true)
}
