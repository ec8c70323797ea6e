package node

import "time"

// An agreed version includes all that its tiles have shown before. On a stale wide strip, a new owner may lack a cell that
// its predecessor has shown from neighbour X, so it suspends agreement with its other neighbours until it has synchronized
// with X. The overlaps exchange cells meanwhile, so new owners that wait for each other cannot deadlock. If X is unreachable,
// agreement resumes without it: no version of those overlaps has had the cell (shown_cells.go).

const (
	// unreachableTimeout is the time without an answer after which a neighbour is not waited for. It outlasts a failover.
	unreachableTimeout      = 700 * time.Millisecond
	suspensionCheckInterval = 50 * time.Millisecond
)

func (t *ownedTile) updateSuspensions() {
	isSuspended := make([]bool, len(t.edges.Edges))
	t.suspensionTimer.Stop()
	for index, strip := range t.section.Strips {
		if !t.strips[index].isStale || !isWide(strip) {
			continue
		}
		for _, awaited := range strip.Overlaps {
			if !t.mayLackCells(strip.LocalStrip, awaited) || t.node.clock.Now-t.edges.Edges[awaited.Index].AnsweredAt() >= unreachableTimeout {
				continue
			}
			t.suspensionTimer.SetAfter(suspensionCheckInterval)
			for _, overlap := range strip.Overlaps {
				isSuspended[overlap.Index] = isSuspended[overlap.Index] || overlap.NeighbourID != awaited.NeighbourID
			}
		}
	}
	for index, edge := range t.edges.Edges {
		edge.SetSuspended(isSuspended[index])
	}
}
