package tile

// An agreed version includes all that its tiles have shown before. On a stale wide strip, a new owner may lack a cell that
// its predecessor has shown from neighbour X, so it suspends agreement with its other neighbours until it has synchronized
// with X. The overlaps exchange cells meanwhile, so new owners that wait for each other cannot deadlock.
// There is no timeout: the wait ends when X has an owner in reach, which one failure delays only by its failover.

func (t *ownedTile) updateSuspensions() {
	isSuspended := make([]bool, len(t.endpoints.Endpoints))
	for index, strip := range t.section.Strips {
		if !t.strips[index].isStale || !isWide(strip) {
			continue
		}
		for _, awaited := range strip.Overlaps {
			if !t.mayLackCells(strip.LocalStrip, awaited) {
				continue
			}
			for _, overlap := range strip.Overlaps {
				isSuspended[overlap.Index] = isSuspended[overlap.Index] || overlap.NeighbourID != awaited.NeighbourID
			}
		}
	}
	// An overlap can be removed while this tile is out of reach, and its successor's versions begin at the limit.
	t.exceedsEpochLimit = t.host.Installed.State != nil && t.OwnerEpoch() >= t.host.Installed.State.GetOwnerEpochLimit()
	for index, endpoint := range t.endpoints.Endpoints {
		endpoint.SetSuspended(isSuspended[index] || t.lost.evidence != nil || t.exceedsEpochLimit && endpoint.Overlap.IsCoordinator)
	}
}
