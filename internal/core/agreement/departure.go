package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A write outlives its writer: a tile leaves a strip only after a tile that stays has committed its cells. They travel
// along the strip's spanning tree, in ordinary exchanges. A bound says when the last has arrived, and counts only if
// the digests prove that the receiver holds the sender's view. For the line A - B - C, which B and C leave:
//
//	controller        commits revision R              B and C are leaving, and A is sealing
//	B, C              refuse writes, commit a record  no later owner accepts a write
//	C -> B            Bound(DepartureRevision R)      B holds all of C's cells
//	B -> A            Bound(DepartureRevision R)      A holds all of B's and C's cells
//	A                 logs them and seals the strip
//	A -> controller   Report(DepartureRevision R)
//	controller        commits the generation          B and C are former members
//
// A purged delete outlives its tiles too, although only their watermarks record it. Such a bound therefore counts only once the
// receiver has adopted its watermark. The sender's watermark may rise after its last bound, so a leaving tile purges nothing.

// departure is a tree's part of the cluster state's topology.Departure.
type departure struct {
	revision uint64
	leaving  []topology.Membership
	// hasStopped reports that this tile is leaving, and that none of its owners will write the strip again.
	hasStopped bool
}

// SetDeparture follows the departure of local, which may have none.
func (tree *StripTree) SetDeparture(local *topology.Local, hasStopped bool) {
	tree.departure = departure{local.DepartureRevision, local.Departure.Leaving, hasStopped}
	tree.Poll()
	tree.sendFinalCells()
}

// IsLeaving reports that the tile leaves the strip in the present departure.
func (tree *StripTree) IsLeaving() bool {
	return topology.Membership{Tile: tree.strip.Section.ID, Strip: tree.strip.ID}.IsIn(tree.departure.leaving)
}

// HasFinalCells reports that the tile holds all cells of its leaving neighbours in the tree.
func (tree *StripTree) HasFinalCells() bool {
	return !slices.ContainsFunc(tree.links, (*treeLink).lacksFinalCells)
}

func (l *treeLink) lacksFinalCells() bool {
	if l.finalRevision >= l.tree.departure.revision {
		return false
	}
	return topology.Membership{Tile: l.endpoint.Overlap.NeighbourID, Strip: l.tree.strip.ID}.IsIn(l.tree.departure.leaving)
}

// applyFinalBound handles a bound with a new DepartureRevision. isVerified reports that the tile holds its view.
func (l *treeLink) applyFinalBound(bound wire.Bound, isVerified bool) {
	if isVerified && l.adoptWatermark(bound.Watermark) {
		l.finalRevision = bound.DepartureRevision
		l.tree.sendFinalCells()
	}
}

func (l *treeLink) hasFinalCellsToSend() bool {
	return l.tree.departure.hasStopped && !slices.ContainsFunc(l.tree.links, func(other *treeLink) bool { return other != l && other.lacksFinalCells() })
}

func (tree *StripTree) sendFinalCells() {
	for _, link := range tree.links {
		if link.hasFinalCellsToSend() {
			link.send()
		}
	}
}
