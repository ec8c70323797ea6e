package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// A tile that joins an existing strip begins with none of its cells, so two such neighbours have equal digests although
// the strip is not empty. The tile therefore reports no agreement on the strip's overlaps until it holds a view of a
// neighbour that has the cells. It accepts writes sooner, once it has inherited a neighbour's cutoff. For the line
// A - B - C, which B and C join:
//
//	B -> A, C -> B   Bound(request)              B and C are unsettled, with ReasonBacklog
//	A -> B           Bound(Cutoff, HasCells)     B commits the cutoff, and passes it to C
//	A -> B           cells, until the digests match
//	B -> C           Bound(HasCells)             B agrees with A, and logs the end of its join
//	B -> C           cells, until the digests match
//
// Any neighbour will do, inside the spanning tree or not: no watermark exceeds the cutoff of any member.
// The neighbour's watermark stands for the deletes that it has purged, so the tile has its cells only once it has adopted that too.
//
// Once the strip's founders have left, every member with the cells or a cutoff may have been abandoned. A joining tile then also
// collects a view of every member, as rejoin.go shows. With those it has all cells that remain, and a cutoff if any member has one.

// minCutoff is the cutoff of a strip that has none: no write has a timestamp of 1 or less.
const minCutoff = 1

// LacksCells reports that the tile has joined the strip, and has not received its cells.
func (tree *StripTree) LacksCells() bool { return tree.lacksCells }

func (tree *StripTree) isJoining() bool { return tree.NeedsCutoff || tree.lacksCells }

func (tree *StripTree) sendToAllNeighbours() {
	for _, link := range slices.Concat(tree.links, tree.joinLinks) {
		link.send()
	}
}

func (t *Tile) addJoinCount(strip *section.Strip, delta int) {
	for _, overlap := range strip.Overlaps {
		e := t.Endpoints[overlap.Index]
		e.joinCount, e.hasUnsentDemand = e.joinCount+delta, true
		e.markDirty()
	}
}

// repeatJoinRequests runs when a message may have been lost. Requests wait for the join, and so cannot wait for a Poll.
func (e *Endpoint) repeatJoinRequests() {
	for _, link := range e.links {
		if link.tree.isJoining() || link.needsSubtreeCells() {
			link.attach()
		}
	}
}

// advanceJoins compares digests again until isVerified reports that the tile holds a view with the cells of arrivingLinks.
func (e *Endpoint) advanceJoins(isVerified bool) {
	if !isVerified {
		e.probe()
		return
	}
	for _, link := range e.arrivingLinks {
		tree := link.tree
		if tree.lacksCells && link.adoptWatermark(link.joinWatermark) {
			tree.lacksCells = false
			e.tile.addJoinCount(tree.strip, -1)
			tree.sendToAllNeighbours()
		}
		e.tile.owner.HandleTree(tree.strip)
	}
	e.arrivingLinks = slices.DeleteFunc(e.arrivingLinks, func(link *treeLink) bool { return !link.tree.lacksCells })
}
